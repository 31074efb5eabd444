package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTest {
    @TempDir
    Path folder;

    @Test
    void coordinatorsThatPassWritesToEachOtherUnderLoadGiveEachCommitOneVersion() {
        ExecutorService writers = Executors.newFixedThreadPool(100);
        try (Served first = new Served(folder);
                Served second = new Served(folder)) {
            String atFirst = first.create("a");
            String atSecond = second.create("b");
            List<CompletableFuture<Long>> versions = IntStream.range(0, 600)
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> (i % 2 == 0 ? second : first).commit(i % 2 == 0 ? atFirst : atSecond, adds(i, i + 1)),
                            writers))
                    .toList();

            assertThat(versions.stream().map(CompletableFuture::join).sorted())
                    .containsExactlyElementsOf(
                            LongStream.range(2, 602).map(i -> i / 2).boxed().toList());
            assertThat(second.get(atFirst).json().get("sequencer").asText()).isEqualTo(first.url());
            second.send("POST " + atFirst + "/commits?version=1", adds(0, 1)).problem(409, "conflict");
        } finally {
            writers.shutdown();
        }
    }

    @Test
    void onlyTheSequencerOfATableThatGrowsSaysThatItIsSequencing() {
        try (Served sequencer = new Served(folder);
                Served follower = new Served(folder)) {
            String table = sequencer.create("t");
            assertThat(sequencer.get("/health").headers()).doesNotContainKey("ledgerline-sequencing");
            AtomicInteger file = new AtomicInteger();

            Served.await("it says so", () -> {
                follower.commit(table, adds(file.get(), file.incrementAndGet()));
                return sequencer.get("/health").headers().containsKey("ledgerline-sequencing");
            });

            assertThat(sequencer.get(table).headers().get("ledgerline-sequencing"))
                    .matches("([0-9]+)/\\1");
            assertThat(follower.get(table).headers()).doesNotContainKey("ledgerline-sequencing");
        }
    }

    @Test
    void aCoordinatorThatStopsFinishesWhatItBeganAndHandsOver() {
        try (Served leaving = new Served(folder);
                Served staying = new Served(folder);
                Wire upload = leaving.connect()) {
            String table = leaving.create("t");
            String body = adds(0, 10);
            upload.begin("POST " + table + "/commits", "Content-Length: " + body.length(), "Expect: 100-continue");
            upload.reply().expect(100);

            CompletableFuture<Void> stopped = CompletableFuture.runAsync(leaving::close);
            Served.await(
                    "it stops taking requests", () -> leaving.get("/health").status() == 503);
            leaving.send("POST " + table + "/commits", adds(20, 21)).problem(503, "busy");
            assertThat(staying.commit(table, adds(30, 31))).isEqualTo(1);
            assertThat(upload.send(body).reply().version()).isEqualTo(2);
            stopped.join();

            assertThat(staying.get(table).json().get("sequencer").asText()).isNotEqualTo(leaving.url());
            assertThat(staying.commit(table, adds(40, 41))).isEqualTo(3);
        }
    }

    @Test
    void aFailedStartSaysWhyAndKeepsNothing() {
        try (Served first = new Served(folder)) {
            CoordinatorConfig config = CoordinatorConfig.of(first.config().store(), folder.resolve("second"));
            assertThatThrownBy(() -> Coordinator.start(
                            config.withListen(URI.create(first.url()).getAuthority())))
                    .hasMessageContaining("--listen");
            assertThatThrownBy(() -> Coordinator.start(config.withListen("7070")))
                    .hasMessageContaining("HOST:PORT");
            assertThatThrownBy(() -> Coordinator.start(config.withAdvertisedUrl("localhost:7070")))
                    .hasMessageContaining("--advertise");
            Coordinator.start(config).close();
        }
    }
}
