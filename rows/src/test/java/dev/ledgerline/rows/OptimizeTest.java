package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** File n holds the ids 2n and 2n + 1. It has no modification time, and its name does not follow its arrival. */
class OptimizeTest {
    private static final int FILES = 24;
    private static final long ALL_IN_ONE = 1 << 20;

    @AutoClose
    private TestCluster cluster;

    private TableClient table;
    private long fileBytes;

    @BeforeEach
    void createTheTable(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create("t", Schemas.table("id long"));
    }

    @Test
    void aLostRaceCostsOnlyTheFileThatWasTaken() throws IOException {
        addFiles(0, FILES);
        Queue<Integer> doomedIds = new ArrayDeque<>(List.of(0, 4, 40));

        OptimizeReport report = optimizeBehind(call -> {
            if (call.is("POST", ".*/commits") && !doomedIds.isEmpty()) {
                cluster.rows.delete("t", "id = " + doomedIds.remove(), RewriteOptions.DEFAULTS);
            }
            return call.forward();
        });

        assertThat(report).isEqualTo(new OptimizeReport(table.describe().version(), FILES - 3, 1, 3));
        assertThat(cluster.livePaths("t")).hasSize(1 + 3);
        assertThat(cluster.select("SELECT count(*), count(DISTINCT id), count(*) FILTER (id IN (0, 4, 40)) FROM t"))
                .containsExactly("(45, 45, 0)");
    }

    @Test
    void aMergeThatOpensDuringTheRewriteKeepsOnlyItsOwnFiles() throws IOException {
        addFiles(0, FILES);
        AtomicInteger looks = new AtomicInteger();

        OptimizeReport report = optimizeBehind(call -> {
            if (call.is("GET", ".*/merges") && looks.incrementAndGet() == 2) {
                table.openMerge(MergeRequest.of("id = 7", 1));
            }
            return call.forward();
        });

        assertThat(report).isEqualTo(new OptimizeReport(table.describe().version(), FILES - 1, 1, 1));
        assertThat(cluster.livePaths("t")).hasSize(2).contains(nameOf(3));
    }

    @Test
    void aRunThatPacksNothingForOthersSakeFails(@TempDir Path folder) throws IOException {
        addFiles(0, 2);
        table.openMerge(MergeRequest.of(null, 1));

        try (Product product = Product.in(folder)) {
            Product.Result result = product.run("optimize", "t", "--coordinator", cluster.coordinator.url());

            assertThat(result.status()).isEqualTo(4);
            assertThat(result.err()).contains("other work was using 2 small files");
        }
    }

    @Test
    void aRunThatFailsLateSaysWhatItHasCommitted() {
        addFiles(0, 8);
        cluster.store("t").delete(List.of(nameOf(7)));

        assertThatThrownBy(() -> cluster.rows.optimize("t", null, 4 * fileBytes - fileBytes / 2, null))
                .hasMessageContaining("Packed 4 files, up to version 9");
    }

    @Test
    void filesWithoutATimeArePackedInTheOrderOfTheirCommits() {
        addFiles(0, FILES / 2);
        for (int i = 0; i < 260; i++) {
            table.commit(Actions.of(List.of(), List.of()));
        }
        addFiles(FILES / 2, FILES);

        cluster.rows.optimize("t", null, 4 * fileBytes - fileBytes / 2, null);

        assertThat(cluster.livePaths("t")).hasSize(FILES / 4);
        for (int id = 0; id < 2 * FILES; id += 8) {
            assertThat(table.plan(PlanRequest.where("id BETWEEN " + id + " AND " + (id + 7)))
                            .toList())
                    .hasSize(1);
        }
    }

    @Test
    void filesWhoseCommitsHaveExpiredArePackedAllTheSame() {
        addFiles(0, 8);
        cluster.expireAllButTheNewestVersion("t");

        assertThat(cluster.rows.optimize("t", null, 4 * fileBytes - fileBytes / 2, null))
                .isEqualTo(new OptimizeReport(11, 8, 2, 0));
    }

    @Test
    void aRunWhoseVersionExpiresGoesOnFromTheNewest() throws IOException {
        assertThat(optimizeWhileVersionsExpire(1).packedFiles()).isEqualTo(4);
        assertThat(cluster.livePaths("t")).hasSize(1);
        assertThat(cluster.select("SELECT count(*), count(DISTINCT id) FROM t")).containsExactly("(8, 8)");
    }

    @Test
    void aRunEndsEvenIfEveryBatchOutlastsTheRetention() throws IOException {
        assertThat(optimizeWhileVersionsExpire(100).packedFiles()).isEqualTo(4);
        assertThat(cluster.livePaths("t")).hasSize(1);
        assertThat(cluster.select("SELECT count(*), count(DISTINCT id) FROM t")).containsExactly("(8, 8)");
    }

    @Test
    void aRemovalAmongExpiredChangesStands() throws IOException {
        optimizeWhileVersionsExpire(
                100,
                () -> cluster.client.table("t").commit(Actions.of(List.of(), List.of(nameOf(3))), CommitOptions.NONE));

        assertThat(cluster.livePaths("t")).hasSize(1);
        assertThat(cluster.select("SELECT count(*), max(id) FROM t")).containsExactly("(6, 5)");
    }

    @Test
    void aFileThatTookThePathOfAReadOneAmongExpiredChangesStays() throws IOException {
        optimizeWhileVersionsExpire(100, () -> {
            Store store = cluster.store("t");
            byte[] other = store.read(nameOf(2));
            assertThat(other).hasSize((int) store.size(nameOf(3)));
            store.delete(List.of(nameOf(3)));
            store.create(nameOf(3), ByteBuffer.wrap(other));
            cluster.commit("t", nameOf(3), null);
        });

        assertThat(cluster.livePaths("t")).hasSize(2).contains(nameOf(3));
        assertThat(cluster.select("SELECT count(*), max(id) FROM t")).containsExactly("(8, 5)");
    }

    private OptimizeReport optimizeWhileVersionsExpire(int times) throws IOException {
        return optimizeWhileVersionsExpire(times, () -> {});
    }

    private OptimizeReport optimizeWhileVersionsExpire(int times, Runnable onceFilesAreRead) throws IOException {
        addFiles(0, 4);
        AtomicInteger looks = new AtomicInteger();
        return optimizeBehind(call -> {
            if (call.is("GET", ".*/merges") && looks.incrementAndGet() <= times) {
                if (looks.get() == 3) {
                    onceFilesAreRead.run();
                }
                cluster.commit("t", nameOf(0), null);
                cluster.commit("t", nameOf(1), null);
                cluster.expireAllButTheNewestVersion("t");
            }
            return call.forward();
        });
    }

    private OptimizeReport optimizeBehind(Proxy.Script script) throws IOException {
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), script)) {
            return new Rows(proxy.client).optimize("t", null, ALL_IN_ONE, null);
        }
    }

    private void addFiles(int from, int to) {
        try (Engine engine = Engine.open()) {
            for (int n = from; n < to; n++) {
                Path file = engine.scratch().newPath();
                engine.execute("COPY (SELECT range AS id FROM range(%d, %d)) TO '%s' (FORMAT parquet)"
                        .formatted(2 * n, 2 * n + 2, file));
                fileBytes = file.toFile().length();
                cluster.store("t").putFile(nameOf(n), file);
                cluster.commit(
                        "t",
                        nameOf(n),
                        "{\"numRecords\":2,\"minValues\":{\"id\":%d},\"maxValues\":{\"id\":%d}}"
                                .formatted(2 * n, 2 * n + 1));
            }
        }
    }

    private static String nameOf(int file) {
        return "%02d.parquet".formatted(file * 7 % FILES);
    }
}
