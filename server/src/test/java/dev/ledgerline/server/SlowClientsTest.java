package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowClientsTest {
    /** Enough for a plan that no socket buffer swallows. */
    private static final int FILES = 150_000;

    private static final String LARGE = "/v1/tables/large";

    private static Served served;

    private final List<Wire> stalled = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) {
        served = new Served(folder);
        served.commit(served.create("large"), adds(0, FILES));
    }

    @AfterEach
    void whoeverLeavesGivesEverythingBack() {
        stalled.forEach(Wire::close);
        Served.await(
                "all is given back",
                () -> running("streams") + running("uploads") == 0
                        && served.metric("ledgerline_memory_used_bytes{use=\"network\"}") == 0
                        && served.metric("ledgerline_memory_used_bytes{use=\"plan\"}") == 0);
        assertThat(served.metric("ledgerline_refusals_total{code=\"internal\"}"))
                .isZero();
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    @Test
    void aReaderThatPausesGetsItsWholePlanAtItsVersion() throws IOException {
        try (Wire reader = served.connect().begin("GET " + LARGE + "/files").awaitFirstByte()) {
            served.commit(LARGE, Served.remove(Served.path(FILES - 1)));
            served.commit(LARGE, adds(FILES - 1, FILES));
            assertThat(reader.reply().paths()).hasSize(FILES).doesNotHaveDuplicates();
        }
    }

    @Test
    void stalledReadersNeverDelaySmallWorkAndLoseTheirPlacesToOthers() throws IOException {
        Wire first = stall("GET " + LARGE + "/files").awaitFirstByte();
        for (int i = 0; i < 5; i++) {
            stall("GET " + LARGE + "/files");
        }
        smallWorkGoesOn("beside_readers");

        assertThat(served.get(LARGE + "/files").paths()).hasSize(FILES);
        assertThatThrownBy(first::reply).as("a plan that was given up").isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void uploadersThatAnnounceMuchAndSendLittleTakeNoPlace() {
        String table = served.create("announced");
        for (int i = 0; i < 300; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + (i % 2 == 0 ? 400_000 : 1 << 30))
                    .send(adds(i, i + 1));
        }
        smallWorkGoesOn("beside_idlers");
        assertThat(running("uploads")).isZero();
        assertThat(served.commit(table, adds(0, 20_000))).isEqualTo(1);
    }

    @Test
    void uploadersThatStallHalfwayLoseTheirPlacesAndWriteNothing() {
        String table = served.create("halfway");
        double places = served.metric("ledgerline_lane_places{lane=\"uploads\"}");
        for (int i = 0; i < places; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + (1 << 30)).send(adds(0, 10_000));
        }
        Served.await("every place is taken", () -> running("uploads") == places);
        smallWorkGoesOn("beside_uploaders");

        assertThat(served.commit(table, adds(50_000, 70_000))).isEqualTo(1);
        assertThat(served.get(table + "/files").paths()).hasSize(20_000);
        assertThat(served.metric("ledgerline_stalled_clients_total")).isPositive();
    }

    @Test
    void uploadersThatStallDoNotKeepTheMemoryForSortingFromAnotherTable() {
        String table = served.create("sorting");
        double places = served.metric("ledgerline_lane_places{lane=\"uploads\"}");
        for (int i = 0; i < places; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + (1 << 30)).send(adds(0, 10_000));
        }
        Served.await("every place is taken", () -> running("uploads") == places);

        assertThat(served.commit(served.create("beside_sorts"), adds(0, 20_000)))
                .isEqualTo(1);
    }

    @Test
    void aBurstOfBodiesBeyondTheBudgetWaitsAndIsServed() {
        String table = served.create("burst");
        String body = "\uFEFF" + adds(0, 2_500);
        int bytes = body.getBytes(StandardCharsets.UTF_8).length;
        for (int i = 0; i < 60; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + (bytes + 1))
                    .send(body);
        }
        stalled.forEach(wire -> wire.send("\n"));

        stalled.forEach(wire -> wire.reply().expect(200));
    }

    @Test
    void aCrowdOfSmallCommitsBeyondTheBudgetWaitsAndIsServed() {
        String table = served.create("crowd");
        String body = adds(0, 250);
        for (int i = 0; i < 400; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + body.length());
        }
        stalled.forEach(wire -> wire.send(body));

        stalled.forEach(wire -> wire.reply().expect(200));
    }

    @Test
    void followersOfChangesBeyondTheLimitGetBusyAndOtherWorkGoesOn() {
        String table = served.create("followed");
        double refusedBefore = served.metric("ledgerline_refusals_total{code=\"busy\"}");
        for (int i = 0; i < 1200; i++) {
            stall("GET " + table + "/changes?from=0&wait=60");
            if (i % 100 == 0) {
                served.get(table).expect(200);
            }
        }
        Served.await(
                "some are refused", () -> served.metric("ledgerline_refusals_total{code=\"busy\"}") > refusedBefore);
        smallWorkGoesOn("beside_followers");

        served.commit(table, adds(0, 1));
        assertThat(stalled.stream().map(wire -> wire.reply().status())).containsOnly(200, 503);
    }

    @Test
    void aFloodOfStalledCommitsNeverPassesTheBudget() {
        String table = served.create("stalled");
        String most = adds(0, 2_500);
        for (int i = 0; i < 60; i++) {
            stall("POST " + table + "/commits", "Content-Length: " + (most.length() + 1))
                    .send(most);
        }
        double places = served.metric("ledgerline_lane_places{lane=\"uploads\"}");
        Served.await("every place is taken", () -> running("uploads") == places);
        assertThat(served.metric("ledgerline_memory_used_bytes{use=\"network\"}"))
                .isLessThan(8 << 20);
        smallWorkGoesOn("beside_stalled");
    }

    @Test
    void aFloodOfBodiesThatCannotWaitGetsBusyAndNeverPassesTheBudget() {
        String table = served.create("flooded");
        String most = adds(0, 2_500);
        for (int i = 0; i < 60; i++) {
            stall("POST " + table + "/files", "Content-Length: " + (most.length() + 1))
                    .send(most);
        }
        Served.await("some are refused", () -> served.metric("ledgerline_refusals_total{code=\"busy\"}") > 0);
        assertThat(served.metric("ledgerline_memory_used_bytes{use=\"network\"}"))
                .isLessThan(8 << 20);
        smallWorkGoesOn("beside_flood");
    }

    @Test
    void headersThatNeverEndAreChargedToo() {
        double cutOffBefore = served.metric("ledgerline_stalled_clients_total");
        for (int i = 0; i < 200; i++) {
            stalled.add(served.connect().send("GET /health HTTP/1.1\r\n" + "a: " + "b".repeat(30_000)));
        }
        Served.await("most are cut off", () -> served.metric("ledgerline_stalled_clients_total") > cutOffBefore + 150);
        assertThat(served.metric("ledgerline_memory_used_bytes{use=\"network\"}"))
                .isBetween(1.0, 3.0 * (1 << 20));
        smallWorkGoesOn("beside_headers");
    }

    @Test
    void aLongUrlIsServedThoughItArrivesInPieces() {
        try (Wire wire = served.connect()) {
            wire.send("GET " + LARGE + "/files?where=id+IN+(7" + ",-1".repeat(10_000));
            Served.await("it is charged", () -> served.metric("ledgerline_memory_used_bytes{use=\"network\"}") > 0);
            assertThat(wire.send(") HTTP/1.1\r\nHost: localhost\r\n\r\n")
                            .reply()
                            .paths())
                    .containsExactly(Served.path(7));
        }
    }

    private Wire stall(String request, String... headers) {
        Wire wire = served.connect().begin(request, headers);
        stalled.add(wire);
        return wire;
    }

    private static void smallWorkGoesOn(String name) {
        served.get("/health").expect(200);
        assertThat(served.commit(served.create(name), adds(0, 10))).isEqualTo(1);
        assertThat(served.get(LARGE + "/files?where=id%3D7").paths()).containsExactly(Served.path(7));
    }

    private static double running(String lane) {
        return served.metric("ledgerline_lane_running{lane=\"" + lane + "\"}");
    }
}
