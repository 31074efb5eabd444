package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ServerTiming;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
    private static final Path ALERTS = Path.of("../ops/alerts.yml");

    private static Served served;

    @BeforeAll
    static void work(@TempDir Path folder) {
        served = new Served(folder);
        String table = served.create("t");
        served.commit(table, adds(0, 5));
        served.commit(table, adds(5, 7));
        served.get(table + "/files").expect(200);
        served.send("POST " + table + "/files", "{}").expect(200);
        served.send("POST " + table + "/commits?version=1", adds(8, 9)).expect(409);
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    @Test
    void metricsTellWhatHappened() {
        Served.await(
                "both plans are counted",
                () -> served.metric("ledgerline_request_duration_seconds_count{operation=\"plan\"}") == 2);
        assertThat(served.metric("ledgerline_request_duration_seconds_count{operation=\"commit\"}"))
                .isEqualTo(2);
        assertThat(served.metric("ledgerline_refusals_total{code=\"conflict\"}"))
                .isEqualTo(1);
        assertThat(served.metric("ledgerline_refusals_total{code=\"corrupt\"}")).isZero();
        assertThat(served.metric("ledgerline_table_live_files{table=\"t\"}")).isEqualTo(7);
        assertThat(served.metric("ledgerline_checkpoint_lag_versions{table=\"t\"}"))
                .isEqualTo(2);
        assertThat(served.metric("ledgerline_table_sequenced_here{table=\"t\"}"))
                .isEqualTo(1);
        assertThat(served.get("/metrics").body().lines()).allMatch(line -> line.matches("(# \\w+ )?ledgerline_.*"));
    }

    @Test
    void aWorkerIsCountedOnceHoweverOftenItCalls() {
        assertThat(served.metric("ledgerline_workers")).isZero();
        for (String worker : List.of("a", "b", "a")) {
            served.send("POST /v1/statements?full=true&worker=" + worker, "").expect(204);
        }
        assertThat(served.metric("ledgerline_workers")).isEqualTo(2);
    }

    @Test
    void expiredFilesShowAsHeldOrDueUntilTheyAreVacuumed(@TempDir Path folder) {
        String lag = "ledgerline_table_vacuum_lag_seconds{table=\"v\"}";
        String held = "ledgerline_table_vacuum_held_seconds{table=\"v\"}";
        try (Served own = new Served(folder)) {
            String table = own.create("v");
            own.commit(table, adds(0, 2));
            own.send("PATCH " + table, "{\"tags\":{\"kept\":1}}").expect(200);
            own.commit(table, Served.remove(Served.path(0)));
            assertThat(own.metric(lag) + own.metric(held)).isZero();

            own.send("PATCH " + table, "{\"retention\":\"PT0S\"}").expect(200);
            Served.await("the tag holds an expired file", () -> own.metric(held) > 0);
            assertThat(own.metric(lag)).isZero();

            own.send("PATCH " + table, "{\"tags\":{\"kept\":null}}").expect(200);
            assertThat(own.metric(held)).isZero();
            assertThat(own.metric(lag)).isPositive();
            Served.await("a vacuum has caught up", () -> {
                own.send("POST " + table + "/vacuum", "").expect(200);
                return own.metric(lag) == 0;
            });
        }
    }

    @Test
    void requestsSayWhereTheirTimeWent() {
        Served.await(
                "both commits are broken down",
                () -> served.metric("ledgerline_request_phase_seconds_count{operation=\"commit\",phase=\"write\"}")
                        == 2);
        String timing = served.send("POST /v1/tables/t/explain", "{}").headers().get("server-timing");

        assertThat(ServerTiming.parse(timing).micros()).containsKeys("queue", "proof", "processor");
        assertThat(ServerTiming.parse(timing).toHeader()).isEqualTo(timing);
    }

    @Test
    void alertsAndTheManualNameOnlyMetricsThatExist() throws IOException {
        String metrics = served.get("/metrics").body();
        String text = Files.readString(ALERTS) + Files.readString(Path.of("../docs/operations.md"));
        assertThat(Pattern.compile("\\bledgerline_\\w+").matcher(text).results().map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^(# TYPE )?" + name + "[ {]"));
    }

    @Test
    void prometheusAcceptsTheMetricsAndTheAlerts(@TempDir Path folder) throws Exception {
        String promtool = Programs.find("promtool").toString();
        Path metrics = Files.writeString(
                folder.resolve("metrics"), served.get("/metrics").body());
        Programs.run(new ProcessBuilder(promtool, "check", "metrics").redirectInput(metrics.toFile()));
        assertThat(Programs.run(new ProcessBuilder(promtool, "check", "rules", ALERTS.toString())))
                .contains("SUCCESS");
    }

    @Test
    void everyAlertFiresOnItsTroubleAndNoneOnAHealthyCoordinator() throws Exception {
        String promtool = Programs.find("promtool").toString();
        assertThat(Programs.run(new ProcessBuilder(promtool, "test", "rules", "src/test/resources/alerts-test.yml")))
                .contains("SUCCESS");
    }
}
