package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Worker;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.rows.command.RewriteHandler;
import dev.ledgerline.rows.rewrite.Optimize;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.rewrite.Task;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RewriteTest {
    @AutoClose
    private TestCluster cluster;

    @AutoClose("shutdown")
    private final ExecutorService threads = Executors.newCachedThreadPool();

    private TableClient table;

    @BeforeEach
    void threeFiles(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create("t", table("id long; city string; kg double", "city"));
        cluster.append("t", "id,city,kg\n1,Oslo,1\n9,Oslo,9\n");
        cluster.append("t", "id,city,kg\n2,Oslo,2\n4,Oslo,\n");
        cluster.append("t", "id,city,kg\n20,Bern,20\n");
    }

    @Test
    void anUpsertRewritesOnlyTheFilesThatHoldAMatch() {
        RewriteReport report = upsert("id,city,kg\n2,Bern,\n3,Oslo,3\n");

        assertThat(report).isEqualTo(new RewriteReport(4, 2, 1, 1, 0, 1, 1));
        assertThat(cluster.select("FROM t WHERE id < 5"))
                .containsExactly("(1, Oslo, 1.0)", "(2, Bern, NULL)", "(3, Oslo, 3.0)", "(4, Oslo, NULL)");
    }

    @Test
    void columnsThatTheSourceLacksKeepTheirValues() {
        upsert("id,kg\n20,21\n");

        assertThat(cluster.select("FROM t WHERE id = 20")).containsExactly("(20, Bern, 21.0)");
    }

    @Test
    void aSourceWithADuplicateKeyIsRefused() {
        assertThatThrownBy(() -> upsert("id,city\n7,Oslo\n8,Oslo\n7,Bern\n"))
                .hasMessageContaining("duplicate key: rows 1 and 3 both have id = 7");
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void aSourceWithMoreKeysThanAConditionCanListStillPrunesAndMatches() {
        RewriteReport report = upsert(IntStream.range(10, 30_010)
                .mapToObj(id -> id + ",Oslo\n")
                .collect(Collectors.joining("", "id,city\n", "")));

        assertThat(report).isEqualTo(new RewriteReport(4, 1, 1, 1, 0, 29_999, 1));
    }

    @Test
    void concurrentUpsertsOfOneNewKeyLeaveItOnce() throws Exception {
        List<Callable<RewriteReport>> rivals = IntStream.range(0, 5)
                .<Callable<RewriteReport>>mapToObj(rival -> () -> upsert("id,city\n77,city " + rival + "\n"))
                .toList();

        long inserted = 0;
        for (Future<RewriteReport> report : threads.invokeAll(rivals)) {
            inserted += report.get().insertedRows();
        }

        assertThat(inserted).isEqualTo(1);
        assertThat(cluster.select("SELECT count(*) FROM t WHERE id = 77")).containsExactly("(1,)");
        assertNothingIsLeftOver();
    }

    @Test
    void aDeleteKeepsRowsWhoseConditionIsUnknown() {
        assertThat(delete("t.kg < 5 AND now() > '2020-01-01' -- light ones").matchedRows())
                .isEqualTo(2);
        assertThat(cluster.select("SELECT id FROM t")).containsExactly("(20,)", "(4,)", "(9,)");
    }

    @Test
    void aDeleteThatMatchesNothingTakesNoVersion() {
        assertThat(delete("id = 3").version()).isEqualTo(3);
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void aDeleteTakesOneRepeatableConditionOnTheRowItself() {
        assertThatThrownBy(() -> delete("kg > (SELECT avg(kg) FROM t)")).hasMessageContaining("subquery");
        assertThatThrownBy(() -> delete("random() < 0.5")).hasMessageContaining("random()");
        assertThatThrownBy(() -> delete("false) OR (true")).hasMessageContaining("malformed");
        assertThatThrownBy(() -> delete("")).hasMessageContaining("malformed");
        assertThatThrownBy(() -> delete("weight > 1")).hasMessageContaining("weight");
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void aFaultThatAWorkerFindsReachesTheCommand() {
        try (Resources resources = Resources.temporary(128L << 20, 1L << 30);
                Worker worker = new Worker(cluster.client, resources, List.of(new RewriteHandler()))) {
            Future<?> working = threads.submit(() -> {
                worker.work();
                return null;
            });

            assertThatThrownBy(() -> cluster.rows.delete(
                            "t", "(city || id)::INTEGER = 1", new RewriteOptions(false, 2, true, null)))
                    .hasMessageContaining("Could not convert");
            assertThat(working).isNotDone();
        }
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void aCommandThatWaitsForWorkersEndsWithTheCauseWhenATaskKeepsFailing() {
        String lost = cluster.livePaths("t").get(0);
        cluster.store("t").delete(List.of(lost));
        Future<?> delete =
                threads.submit(() -> cluster.rows.delete("t", "id + 0 >= 0", new RewriteOptions(false, 1, true, null)));
        Lease task = leaseFrom(delete);

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> Task.carryOut(cluster.client, task)).hasMessageContaining(lost);
        }

        assertThatThrownBy(delete::get).hasMessageContaining("three times").hasMessageContaining(lost);
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void aWorkerCarriesOutTheTaskOfAMergeThatHasOutlivedItsVersion() throws Exception {
        Future<RewriteReport> delete =
                threads.submit(() -> cluster.rows.delete("t", "id < 3", new RewriteOptions(false, 1, true, null)));
        Lease task = leaseFrom(delete);
        table.alter(new TableChange(Schemas.table("note string").schema(), Duration.ZERO));
        cluster.append("t", "id,city,note\n21,Bern,new\n");

        Task.carryOut(cluster.client, task);

        assertThat(delete.get().matchedRows()).isEqualTo(2);
        assertThat(cluster.select("SELECT id, note FROM t"))
                .containsExactly("(20, NULL)", "(21, new)", "(4, NULL)", "(9, NULL)");
    }

    @Test
    void aCommandWhoseMergeIsAbandonedFindsItGoneAndDoesNotStartAgain() {
        Future<RewriteReport> delete =
                threads.submit(() -> cluster.rows.delete("t", "id < 3", new RewriteOptions(false, 1, true, null)));

        table.merge(leaseFrom(delete).id()).abandon();

        assertThatThrownBy(() -> delete.get(2, TimeUnit.MINUTES))
                .cause()
                .hasMessageContaining("abandoned")
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        assertThat(table.describe().version()).isEqualTo(3);
    }

    @Test
    void optimizePacksEachPartitionAndChangesNoRow() {
        List<String> before = cluster.select("FROM t");

        assertThat(optimize()).isEqualTo(new OptimizeReport(4, 2, 1, 0));

        assertThat(cluster.select("FROM t")).isEqualTo(before);
        assertThat(table.history(null, 1)).extracting(CommitInfo::dataChange).containsExactly(false);
        assertThat(optimize()).isEqualTo(new OptimizeReport(4, 0, 0, 0));
    }

    @Test
    void optimizeStaysClearOfFilesThatAnOpenMergePlanned() {
        cluster.append("t", "id,city\n21,Bern\n");
        MergeInfo open = table.openMerge(MergeRequest.of("city = 'Oslo'", 1));

        assertThat(optimize()).isEqualTo(new OptimizeReport(5, 2, 1, 2));

        table.merge(open.id()).abandon();
        assertThat(optimize()).isEqualTo(new OptimizeReport(6, 2, 1, 0));
    }

    @Test
    void optimizeStaysClearOfAnOpenMergeThatHasOutlivedItsVersion() {
        table.openMerge(MergeRequest.of("city = 'Oslo'", 2));
        cluster.append("t", "id,city\n21,Bern\n");
        cluster.expireAllButTheNewestVersion("t");

        assertThat(optimize()).isEqualTo(new OptimizeReport(6, 2, 1, 2));
    }

    @Test
    void optimizeBesideAppendsAndUpsertsLosesAndRepeatsNothing() throws Exception {
        List<Callable<Object>> users = List.of(
                () -> IntStream.range(100, 112)
                        .mapToObj(id -> cluster.append("t", "id,city\n" + id + ",Oslo\n"))
                        .toList(),
                () -> IntStream.rangeClosed(1, 6)
                        .mapToObj(kg -> upsert("id,kg\n1," + kg + "\n"))
                        .toList(),
                () -> IntStream.range(0, 8).mapToObj(round -> optimize()).toList());

        for (Future<Object> user : threads.invokeAll(users)) {
            user.get();
        }

        assertThat(cluster.select("SELECT count(*), count(DISTINCT id), sum(kg) FROM t"))
                .containsExactly("(17, 17, 37.0)");
        assertNothingIsLeftOver();
    }

    private Lease leaseFrom(Future<?> command) {
        Optional<Lease> lease = Optional.empty();
        while (lease.isEmpty() && !command.isDone()) {
            lease = cluster.client.lease();
        }
        return lease.orElseThrow();
    }

    private void assertNothingIsLeftOver() {
        table.alter(new TableChange(List.of(), Duration.ZERO));
        cluster.append("t", "id,city\n999,Oslo\n");
        table.vacuum(false, path -> {});
        assertThat(cluster.storedPaths("t")).isEqualTo(cluster.livePaths("t"));
    }

    private RewriteReport upsert(String csv) {
        return cluster.rows.merge("t", cluster.file(csv), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private RewriteReport delete(String where) {
        return cluster.rows.delete("t", where, RewriteOptions.DEFAULTS);
    }

    private OptimizeReport optimize() {
        return cluster.rows.optimize("t", null, Optimize.DEFAULT_TARGET_BYTES, null);
    }
}
