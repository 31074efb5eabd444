package dev.ledgerline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.Checker;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.LoadSettings.Removals;
import dev.ledgerline.bench.history.MergeTimes;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Ids;
import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Schema;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.synth.Inventory;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Synthetic tables and their load, against a real coordinator. */
class LoadGeneratorTest {
    private static final String TABLE = "shipments";

    @TempDir
    Path folder;

    private Coordinator coordinator;
    private LedgerlineClient client;

    @BeforeEach
    void start() {
        startWith(folder.resolve("local"));
    }

    private void startWith(Path localDir) {
        coordinator = Coordinator.start(CoordinatorConfig.of(store(), localDir).withListen("127.0.0.1:0"));
        client = LedgerlineClient.connect(coordinator.url());
    }

    @AfterEach
    void stop() {
        client.close();
        coordinator.close();
    }

    @ParameterizedTest
    @CsvSource({"DATED, 40, 7000, 7000", "FLAT, 3, 0, 0", "HASHED, 45, 90000, 7000"})
    void aSyntheticTableHasItsCountsAndTheOraclesFilesAtEveryVersion(
            Layout layout, int columns, long removed, long deadRows) {
        TableSpec spec = synthesize(new TableSpec(20_000, removed, deadRows, layout, columns, 5, 8_000));

        assertThat(client.table(TABLE).describe().liveFiles()).isEqualTo(20_000);
        assertThat(client.table(TABLE).describe().removalRecords()).isEqualTo(removed);
        assertThat(client.table(TABLE).verify().problems()).isEmpty();
        Windows windows = new Windows(spec);
        try (Session session = new Session(coordinator.url(), TABLE, LoadSettings.appends(1))) {
            for (long version = 1; version <= windows.lastVersion(); version++) {
                session.planAt(version, Query.ALL, 0);
            }
            assertThat(Checker.problems(session.history())).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "NESTED, PAYMENTS, NARROW, false",
        "LONG, SHIPMENTS, NARROW, true",
        "HASHED, PAYMENTS, RANDOM, false",
        "DATED, SHIPMENTS, ASCENDING, true"
    })
    void theLoadGetsRightAnswersFromTablesOfOtherShapes(Layout layout, Schema schema, Ids ids, boolean grown) {
        TableSpec spec = new TableSpec(30_000, 10_000, 10_000, layout, 8, 5, 16_000, schema, false).withIds(ids);
        if (grown) {
            Growth.grow(spec.grownBy(500), client, TABLE);
        } else {
            synthesize(spec);
        }

        assertThat(client.table(TABLE).describe().liveFiles()).isEqualTo(30_000);
        assertThat(Checker.problems(run(load(Removals.USUAL, 1, grown)))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"DATED, SHIPMENTS", "NESTED, PAYMENTS"})
    void synthStoresJustWhatCommittingTheSameFilesWould(Layout layout, Schema schema) {
        TableSpec spec = synthesize(new TableSpec(3_000, 0, 0, layout, 40, 5, 8_000, schema, false));
        StringBuilder actions = new StringBuilder();
        ActionText text = new ActionText(new Shipments(spec));
        IntStream.range(0, 3_000).forEach(file -> text.appendAdd(file, actions));
        TableClient committed = client.create("committed", spec.definition());

        committed.commit(Actions.jsonLines(actions.toString().getBytes(StandardCharsets.UTF_8)));

        assertThat(files(client.table(TABLE))).hasSize(3_000).containsExactlyInAnyOrderElementsOf(files(committed));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "0, 2"})
    void shardsShareALoadAndTheirHistoriesMergeIntoARightOne(int analysts, int workers) {
        synthesize(new TableSpec(30_000, 10_000, 10_000, Layout.DATED, 8, 5, 16_000));
        LoadSettings load = load(Removals.USUAL, 2, false);
        List<Session> shards = IntStream.range(0, 3)
                .mapToObj(shard -> new Session(coordinator.url(), TABLE, load))
                .toList();
        Instant start = Instant.now();

        History history = History.read(Threads.map("shard", 3, 3, shard -> {
            try (Session session = shards.get(shard)) {
                Path file = folder.resolve("history-" + shard);
                LoadGenerator.run(session, new Fleet(new Shard(shard, 3), analysts, workers), start)
                        .writeTo(file);
                return file;
            }
        }));

        assertThat(Checker.problems(history)).isEmpty();
        EnumSet<RequestClass> asked = EnumSet.range(RequestClass.NEEDLE, RequestClass.FINAL_CHECK);
        asked.remove(RequestClass.COSTLY);
        assertThat(history.observations()).extracting(Observation::type).containsAll(asked);
        assertThat(history.answered(RequestClass.COMMIT)).hasSize(150);
        assertThat(MergeTimes.of(history)).hasSize(2).allMatch(merge -> merge.files() > 900);
    }

    @Test
    void aTableThatARunHasChangedIsRefusedUntilItIsReset() {
        synthesize(new TableSpec(30_000, 10_000, 10_000, Layout.HASHED, 8, 5, 16_000));
        assertThat(Checker.problems(run(load(Removals.STEADY, 1, true)))).isEmpty();
        assertThatThrownBy(() -> Baseline.require(client.table(TABLE))).hasMessageContaining("bench reset");

        Baseline.reset(client.table(TABLE));

        Baseline.require(client.table(TABLE));
        assertThat(Checker.problems(run(load(Removals.USUAL, 1, false)))).isEmpty();
    }

    @Test
    void runsContinueEachOtherAndAreCheckedOnlyTogether() {
        synthesize(new TableSpec(30_000, 10_000, 10_000, Layout.DATED, 8, 5, 16_000));
        List<Path> files = new ArrayList<>();
        History.Header earlier = null;
        // The last run's merges come round to days that were merged before.
        for (LoadSettings load : List.of(
                load(Removals.USUAL, 0, false), load(Removals.STEADY, 8, false), load(Removals.USUAL, 8, true))) {
            try (Session session = new Session(coordinator.url(), TABLE, load, earlier, Duration.ofSeconds(60))) {
                files.add(folder.resolve("history-" + files.size()));
                LoadGenerator.run(session, Fleet.ALONE, Instant.now()).writeTo(files.get(files.size() - 1));
                earlier = session.history().header();
            }
            assertThat(History.read(files).header()).isEqualTo(earlier);
            assertThat(Checker.problems(History.read(files))).isEmpty();
        }
        assertThatThrownBy(() -> History.read(files.subList(1, 3))).hasMessageContaining("earlier run");
    }

    @Test
    void writesThatGaveUpAreSettledWhetherOrNotTheyHadLanded() {
        long base = new Windows(synthesize(new TableSpec(3_000, 0, 0, Layout.DATED, 3, 5, 16_000))).lastVersion();
        try (Session session = new Session(coordinator.url(), TABLE, LoadSettings.appends(5));
                Session twin = new Session(coordinator.url(), TABLE, LoadSettings.appends(5));
                LedgerlineClient cutOff = LedgerlineClient.builder(stoppedCoordinator())
                        .retryFor(Duration.ZERO)
                        .connect()) {
            twin.commit(twin.table(), 0, twin.actions(0), 0);
            session.commit(cutOff.table(TABLE), 0, session.actions(0), 0);
            session.commit(cutOff.table(TABLE), 1, session.actions(1), 0);
            session.commit(session.table(), 2, session.actions(2), 0);

            session.settle();

            LoadGenerator.readBack(session);
            assertThat(Checker.problems(session.history()))
                    .satisfiesExactlyInAnyOrder(
                            first -> assertThat(first).contains("number 0", "told version " + (base + 1)),
                            second -> assertThat(second).contains("number 1", "told version " + (base + 3)));
        }
    }

    @Test
    void theLastCommitsOfOtherShardsAreReadBackToo() {
        synthesize(new TableSpec(30_000, 0, 0, Layout.DATED, 8, 5, 16_000));
        try (Session session = new Session(coordinator.url(), TABLE, load(Removals.NONE, 0, false))) {
            LoadGenerator.readBack(session);

            FileEntry last =
                    new FileEntry(session.model()).moveTo(session.workload().firstAdded(150) - 1);
            assertThat(session.history().answered(RequestClass.FINAL_CHECK))
                    .anyMatch(plan -> plan.query().mayMatch(last));
        }
    }

    @Test
    void aShardThatStopsEarlySaysSoInItsHistory() {
        synthesize(new TableSpec(30_000, 0, 0, Layout.DATED, 8, 5, 16_000));
        try (Session session = new Session(coordinator.url(), TABLE, load(Removals.NONE, 1, true))) {
            client.table(TABLE).drop();
            Fleet worker = new Fleet(new Shard(1, 2), 0, 1);

            assertThatThrownBy(() -> LoadGenerator.run(session, worker, Instant.now()))
                    .hasMessageContaining("no table");

            assertThat(Checker.problems(session.history()))
                    .singleElement()
                    .asString()
                    .contains("stopped early");
        }
    }

    @Test
    void theStoresRoundTripIsTimedEachSecondAndLeavesNothing() {
        synthesize(new TableSpec(3_000, 0, 0, Layout.DATED, 3, 5, 16_000));
        try (Session session = new Session(coordinator.url(), TABLE, load(Removals.NONE, 0, false))) {
            Store table = Stores.open(session.location());
            List<String> before = table.list("_s", "", Integer.MAX_VALUE);

            new StoreProbe(session, table).run();

            assertThat(session.history().answered(RequestClass.STORE_PUT)).hasSize(3);
            assertThat(session.history().answered(RequestClass.STORE_GET)).hasSize(3);
            assertThat(Checker.problems(session.history())).isEmpty();
            assertThat(table.list("_s", "", Integer.MAX_VALUE)).isEqualTo(before);
        }
    }

    @Test
    void rewindingLeavesJustWhatSynthWroteAndBringsBackItsRoots() {
        // A running coordinator could find the table, and add its fence before the listing.
        stop();
        synthesize(new TableSpec(30_000, 10_000, 10_000, Layout.DATED, 8, 5, 16_000));
        Store metadata = Catalog.placementOf(Stores.open(store()), TABLE).logFolder(Stores.open(store()));
        List<String> written = metadata.list("", "", Integer.MAX_VALUE);
        startWith(folder.resolve("first"));
        run(load(Removals.USUAL, 1, false));
        stop();
        metadata.delete(metadata.list("checkpoints/", "", Integer.MAX_VALUE));

        new Inventory(Stores.open(store()), TABLE).rewind();

        assertThat(metadata.list("", "", Integer.MAX_VALUE)).isEqualTo(written);
        // The old local directory knows of the commits that are gone.
        startWith(folder.resolve("empty"));
        Baseline.require(client.table(TABLE));
        assertThat(Checker.problems(run(load(Removals.USUAL, 1, false)))).isEmpty();
    }

    @Test
    void aTableThatHasLostARunIsNotRewound() {
        synthesize(new TableSpec(3_000, 0, 0, Layout.DATED, 3, 5, 16_000));
        Store metadata = Catalog.placementOf(Stores.open(store()), TABLE).logFolder(Stores.open(store()));
        metadata.delete(metadata.list("runs/", "", 1));

        assertThatThrownBy(new Inventory(Stores.open(store()), TABLE)::rewind).hasMessageContaining("is gone");
    }

    private String stoppedCoordinator() {
        try (Coordinator other = Coordinator.start(
                CoordinatorConfig.of(store(), folder.resolve("other")).withListen("127.0.0.1:0"))) {
            return other.url();
        }
    }

    private static LoadSettings load(Removals removals, int merges, boolean upload) {
        return new LoadSettings(
                Duration.ZERO, Duration.ofSeconds(3), 10, 50, 10, removals, 40, 2, 1, 10, upload, merges, 0, 7, upload);
    }

    private History run(LoadSettings load) {
        try (Session session = new Session(coordinator.url(), TABLE, load)) {
            return LoadGenerator.run(session, Fleet.ALONE, Instant.now());
        }
    }

    private static List<DataFile> files(TableClient table) {
        try (Plan plan = table.plan(PlanRequest.ALL.withStats(true))) {
            return plan.toList();
        }
    }

    private TableSpec synthesize(TableSpec spec) {
        try (Resources resources = Resources.temporary(256L << 20, 1L << 30)) {
            Synthesizer.write(spec, store(), TABLE, Synthesizer.RETENTION, resources);
        }
        return spec;
    }

    private String store() {
        return folder.resolve("store").toString();
    }
}
