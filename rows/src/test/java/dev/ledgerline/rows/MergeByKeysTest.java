package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Lease;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.rewrite.Task;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** File k holds the ids k and 1,000,000 - k, so the bounds of all overlap. */
@Timeout(300)
class MergeByKeysTest {
    private static final int MERGES = 10;

    @AutoClose
    private TestCluster cluster;

    @AutoClose("shutdownNow")
    private final ExecutorService threads = Executors.newCachedThreadPool();

    private TableClient table;

    @BeforeEach
    void scatteredIds(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create(
                "t", table("id long; part integer; v integer", "part").withKeyColumns(List.of("id")));
        cluster.append(
                "t", csv(IntStream.range(0, MERGES), k -> k + "," + k + ",0\n" + (1_000_000 - k) + "," + k + ",0"));
    }

    private static String csv(IntStream numbers, IntFunction<String> rows) {
        return numbers.mapToObj(rows).collect(Collectors.joining("\n", "id,part,v\n", "\n"));
    }

    private RewriteReport merge(String rows, RewriteOptions options, String... on) {
        return cluster.rows.merge("t", cluster.file(rows), List.of(on), TextOptions.DEFAULTS, options);
    }

    @Test
    void aMergeOfMoreKeysThanAConditionHoldsPlansOnlyTheFilesThatHaveOne() {
        RewriteReport report = merge(csv(IntStream.range(8, 60_008), id -> id + ",8,1"), RewriteOptions.DEFAULTS, "id");

        assertThat(report).isEqualTo(new RewriteReport(2, 2, 2, 2, 0, 59_998, 1));
    }

    @Test
    void everyColumnOfACompositeKeyNarrowsThePlan() {
        RewriteReport report = merge("id,part,v\n8,8,1\n9,8,1\n,8,1\n", RewriteOptions.DEFAULTS, "id", "part");

        assertThat(report).isEqualTo(new RewriteReport(2, 1, 1, 1, 0, 2, 1));
    }

    /** All have planned before any task runs, and rows are appended between tasks. Returns how many merges were opened. */
    private int race(IntFunction<String> rowsOfMerge) {
        RewriteOptions byWorkers = new RewriteOptions(false, 1, true, null);
        List<CompletableFuture<RewriteReport>> merges = IntStream.range(0, MERGES)
                .mapToObj(k -> CompletableFuture.supplyAsync(
                        () -> merge(csv(IntStream.of(k), rowsOfMerge), byWorkers, "id"), threads))
                .toList();
        while (table.merges().size() < MERGES && merges.stream().noneMatch(CompletableFuture::isDone)) {
            Platform.system().sleep(Duration.ofMillis(20));
        }
        Set<String> opened = new HashSet<>();
        while (!merges.stream().allMatch(CompletableFuture::isDone)) {
            Optional<Lease> lease = cluster.client.lease().filter(Task::isOffered);
            if (lease.isEmpty()) {
                Platform.system().sleep(Duration.ofMillis(20));
                continue;
            }
            opened.add(lease.get().id());
            cluster.append("t", "id,part,v\n-1,0,-1\n2000000,0,-1\n");
            Task.carryOut(cluster.client, lease.get());
        }
        merges.forEach(CompletableFuture::join);
        return opened.size();
    }

    @Test
    void tenMergesOfDifferentKeysAllCommitAtTheirFirstAttempt() {
        int attempts = race(k -> k + "," + k + ",1\n" + (500 + k) + "," + k + ",1");

        assertThat(attempts).isEqualTo(MERGES);
        assertThat(cluster.select("SELECT count(*), count(DISTINCT id), sum(v) FROM t WHERE v >= 0"))
                .containsExactly("(30, 30, 20)");
    }

    @Test
    void mergesThatShareAFileOrANewKeyLoseAndDoubleNoRow() {
        int attempts =
                race(k -> (k % 2 == 0 ? k / 2 : 1_000_000 - k / 2) + "," + k + ",1\n" + (500 + k % 5) + "," + k + ",1");

        assertThat(attempts).isGreaterThan(MERGES);
        assertThat(cluster.select("SELECT count(*), count(DISTINCT id), sum(v) FROM t WHERE v >= 0"))
                .containsExactly("(25, 25, 15)");
    }
}
