package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Pin;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Worker;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.rows.command.PackHandler;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** File n holds the ids 100n to 100n + 99, and shipments from all over their range. */
@Timeout(300)
class UpkeepTest {
    private static final int FILES = 20;
    private static final String TOTALS = "SELECT count(*), count(DISTINCT id), sum(shipment) FROM t";

    @AutoClose("shutdownNow")
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AutoClose
    private TestCluster cluster;

    private TableClient table;

    @BeforeEach
    void createTheTable(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create(
                "t",
                Schemas.table("id long; shipment long")
                        .withProperties(Map.of("upkeep", "auto", "clusterBy", "shipment")));
        addFiles(0, FILES);
    }

    @Test
    void aWorkerPacksAndSortsTheBacklogAndVacuumFollows() throws Exception {
        List<String> before = cluster.select(TOTALS);
        long bytes = table.plan(PlanRequest.ALL).toList().stream()
                .mapToLong(DataFile::size)
                .sum();
        assertThat(table.upkeep()).isEqualTo(new UpkeepStatus(FILES, 0, bytes, FILES, FILES, false, null));

        workUntil(() -> table.upkeep().backlogFiles() == 0);
        cluster.expireAllButTheNewestVersion("t");
        workUntil(() -> cluster.storedPaths("t").size() == 1);

        assertThat(cluster.storedPaths("t")).isEqualTo(cluster.livePaths("t"));
        assertThat(cluster.select(TOTALS)).isEqualTo(before);
        assertThat(shipmentsByFile()).singleElement().satisfies(file -> assertThat(file)
                .isSorted());
    }

    @Test
    void filesThatCannotBeReadHoldUpFewOthers() throws Exception {
        addFiles(FILES, 2 * FILES);
        cluster.store("t").delete(List.of(nameOf(3), nameOf(30)));
        cluster.putParquet("t", nameOf(30), "SELECT 'no number' AS id");

        workUntil(() -> table.upkeep().problem() != null);

        assertThat(table.upkeep().problem()).contains(nameOf(30));
        assertThat(cluster.livePaths("t"))
                .contains(nameOf(3), nameOf(30))
                .filteredOn(path -> path.startsWith("in-"))
                .hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void aFileThatFailsItsEntrysChecksumIsNotPacked() throws Exception {
        DataFile entry = table.plan(PlanRequest.ALL).toList().get(0).withCrc32c(7L);
        table.commit(Actions.of(List.of(entry), List.of()));

        workUntil(() -> table.upkeep().problem() != null);

        assertThat(table.upkeep().problem()).contains(entry.path() + " is damaged: its crc32c is");
        assertThat(cluster.livePaths("t")).contains(entry.path());
    }

    @Test
    void aMergeWithEndlessTasksLeavesPackingAWorker() {
        table.openMerge(MergeRequest.of(null, 1000).withWork(Json.mapper().createObjectNode()));

        for (int leases = 0;
                cluster.client
                        .lease()
                        .map(Lease::kind)
                        .filter(Lease.PACKING::equals)
                        .isEmpty();
                leases++) {
            assertThat(leases).isLessThan(900);
            Platform.system().sleep(Duration.ofMillis(100));
        }
    }

    @Test
    void packingWaitsForAnOpenMergeAndTheNextMergeForPacking() throws Exception {
        MergeClient first =
                table.merge(table.openMerge(MergeRequest.of(null, 1)).id());
        CountDownLatch hasTurn = new CountDownLatch(1);
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            var reply = call.forward();
            if (call.is("PUT", ".*/packing-turns/.*")) {
                hasTurn.countDown();
            }
            return reply;
        })) {
            Future<OptimizeReport> packing = threads.submit(() -> new Rows(proxy.client).optimize("t", null, null));
            assertThat(hasTurn.await(2, TimeUnit.MINUTES)).isTrue();
            Future<MergeInfo> second = threads.submit(() -> table.openMerge(MergeRequest.of(null, 1)));

            first.putResult(0, Actions.of(List.of(), List.of(nameOf(0))));
            long merged = first.commit();

            assertThat(packing.get()).isEqualTo(new OptimizeReport(merged + 1, FILES - 1, 1, 1));
            assertThat(second.get().readVersion()).isEqualTo(merged + 1);
        }
        assertThat(cluster.select("SELECT count(*), min(id) FROM t")).containsExactly("(1900, 100)");
    }

    @Test
    void aMergeThatOpensJustBeforeThePackersCommitStillWins() throws IOException {
        Queue<MergeClient> open = new ConcurrentLinkedQueue<>();
        AtomicBoolean isFirst = new AtomicBoolean(true);
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("POST", ".*/commits") && isFirst.getAndSet(false)) {
                open.add(table.merge(table.openMerge(MergeRequest.of(null, 1)).id()));
            }
            var reply = call.forward();
            MergeClient merge = call.is("POST", ".*/commits") ? open.poll() : null;
            if (merge != null) {
                merge.putResult(0, Actions.of(List.of(), List.of(nameOf(0))));
                merge.commit();
            }
            return reply;
        })) {
            assertThat(new Rows(proxy.client).optimize("t", null, null))
                    .isEqualTo(new OptimizeReport(FILES + 2, FILES - 1, 1, 1));
        }
        assertThat(cluster.select("SELECT count(*), min(id) FROM t")).containsExactly("(1900, 100)");
        assertThat(cluster.storedPaths("t")).hasSize(FILES + 1);
    }

    @Test
    void aPackersCommitYieldsToAHoldButNotToAPin() {
        Actions packing = Actions.streamed(actions -> actions.remove(nameOf(0), false));
        CommitOptions yielding = CommitOptions.NONE.withBesideMerges(List.of());
        try (Pin hold = table.hold()) {
            assertThat(hold.info().version()).isEqualTo(FILES);
            assertThatThrownBy(() -> table.commit(packing, yielding)).hasMessageContaining("holds the table's files");
        }
        try (Pin pin = table.pin()) {
            assertThat(table.commit(packing, yielding)).isEqualTo(pin.info().version() + 1);
        }
    }

    @Test
    void optimizeCutsAClusteredTableIntoFilesThatDoNotOverlap() {
        table.alter(new TableChange(
                null,
                null,
                Map.of(
                        "upkeep",
                        "manual",
                        "targetFileSize",
                        Long.toString(table.upkeep().bytes() / 4))));
        List<String> before = cluster.select(TOTALS);
        assertThat(table.upkeep().backlogFiles()).isZero();

        cluster.rows.optimize("t", null, null);

        List<List<Long>> files = shipmentsByFile();
        assertThat(files).hasSize(4);
        assertThat(files.stream()
                        .sorted(Comparator.comparing(file -> file.get(0)))
                        .flatMap(List::stream)
                        .toList())
                .isSorted();
        assertThat(cluster.select(TOTALS)).isEqualTo(before);
    }

    @Test
    void aLargeAppendIsSortedAtOnceAndACorrectionKeepsItsFilesApart() {
        cluster.rows.delete("t", "true", RewriteOptions.DEFAULTS);
        table.alter(new TableChange(null, null, Map.of("targetFileSize", "16KiB")));
        cluster.append(
                "t",
                IntStream.range(0, 10_000)
                        .mapToObj(id -> id + "," + id * 7919 % 10007)
                        .collect(Collectors.joining("\n", "id,shipment\n", "")));
        int files = cluster.livePaths("t").size();

        cluster.rows.delete("t", "id % 100 = 0", RewriteOptions.DEFAULTS);

        assertThat(cluster.livePaths("t")).hasSize(files).hasSizeGreaterThan(2);
        assertThat(table.plan(PlanRequest.where("shipment = 4242")).toList()).hasSize(1);
        assertThat(cluster.select("SELECT count(DISTINCT id), count(*), min(id % 100) FROM t"))
                .containsExactly("(9900, 9900, 1)");
    }

    @Test
    void sortingKeepsPartitionsApartAndColumnsThatTheTableLacks() {
        TableClient days = cluster.client.create(
                "days",
                TableDefinition.of(Schemas.fields("id long; day string"), List.of("day"))
                        .withProperties(Map.of("clusterBy", "ID")));
        cluster.append("days", "id,day\n3,a\n,a\n2,b\n1,\n");
        cluster.append("days", "id,day\n1,a\n4,b\n0,\n");
        cluster.putParquet("days", "wide.parquet", "SELECT 7::BIGINT AS id, 'kept' AS note");
        days.commit(Actions.of(
                List.of(DataFile.of("wide.parquet", cluster.store("days").size("wide.parquet"))
                        .withPartitionValues(Map.of("day", "b"))),
                List.of()));
        List<String> before = cluster.select("SELECT id, day FROM days");

        cluster.rows.optimize("days", null, null);
        days.alter(new TableChange(Schemas.fields("note string"), null, Map.of("clusterBy", "note")));

        assertThat(cluster.livePaths("days")).hasSize(3);
        assertThat(cluster.select("SELECT id, day FROM days")).containsExactlyInAnyOrderElementsOf(before);
        assertThat(cluster.select("SELECT id, note FROM days WHERE note IS NOT NULL"))
                .containsExactly("(7, kept)");
    }

    @ParameterizedTest
    @CsvSource({
        "upkeep, on, auto or manual",
        "Upkeep, auto, Spell",
        "clusterBy, none, not a top-level column",
        "clusterBy, 'id,ID', twice",
        "targetFileSize, 12, from 1KiB",
        "targetFileSize, 9999999GiB, from 1KiB"
    })
    void aSettingThatCannotBeFollowedIsRefused(String name, String value, String reason) {
        assertThatThrownBy(() -> table.alter(new TableChange(null, null, Map.of(name, value))))
                .hasMessageContaining(reason);
        assertThat(table.describe().version()).isEqualTo(FILES);
    }

    private void workUntil(BooleanSupplier isDone) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        try (Resources resources = Resources.temporary(256L << 20, 1L << 30)) {
            Future<?> working;
            try (Worker worker = new Worker(cluster.client, resources, List.of(new PackHandler()))) {
                working = threads.submit(() -> {
                    worker.work();
                    return true;
                });
                while (!isDone.getAsBoolean()) {
                    assertThat(System.nanoTime() - deadline).as("time is left").isNegative();
                    Platform.system().sleep(Duration.ofMillis(20));
                }
            }
            working.get();
        }
    }

    private List<List<Long>> shipmentsByFile() {
        try (Engine engine = Engine.open()) {
            return cluster.livePaths("t").stream()
                    .map(path -> engine.list(
                            "SELECT shipment FROM '" + cluster.store("t").location() + "/" + path + "'",
                            row -> row.getLong(1)))
                    .toList();
        }
    }

    private void addFiles(int from, int to) {
        try (Engine engine = Engine.open()) {
            for (int n = from; n < to; n++) {
                Path file = engine.scratch().newPath();
                engine.execute(
                        "COPY (SELECT range AS id, range * 7919 %% 10007 AS shipment FROM range(%d, %d)) TO '%s' (FORMAT parquet)"
                                .formatted(100 * n, 100 * n + 100, file));
                cluster.store("t").putFile(nameOf(n), file);
                cluster.commit("t", nameOf(n), null);
            }
        }
    }

    private static String nameOf(int file) {
        return "in-%02d.parquet".formatted(file);
    }
}
