package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results of 40 columns on a remote store, which are too large to be fetched whole. */
class WideResultsTest {
    private static final int COLUMNS = 40;
    private static final int FILES_OF_TASK = 7000;
    private static final TableDefinition WIDE = TableDefinition.of(
                    IntStream.rangeClosed(0, COLUMNS)
                            .mapToObj(i -> Field.of("c" + i, DataType.Primitive.LONG))
                            .toList(),
                    List.of("c" + COLUMNS))
            .withIndexColumns(List.of("c0", "c20"))
            .withProperties(Map.of(TableProperties.REQUIRE_FILES, "false"));

    private final Cluster cluster = new Cluster(WIDE);
    private final Cluster.Node sequencer = cluster.startFarAway("sequencer");
    private final String merge =
            sequencer.table().merges().open(MergeRequest.of(null, 2)).id();
    private final Cluster.Node member = cluster.startFarAway("member");

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aMemberIndexesResultsWithoutWaitingForTheStore() {
        handInAll();
        member.table().log().current();

        assertThat(stepsWhileIndexing()).isEmpty();

        sequencer.table().merges().commit(merge);
        assertAllIndexed();
    }

    @Test
    void soDoesOneThatHasFetchedThemForTheCommit() {
        handInAll();
        member.table().merges().commit(merge);
        member.table().log().current();

        assertThat(stepsWhileIndexing()).isEmpty();

        assertAllIndexed();
    }

    @ParameterizedTest(name = "its paths were kept before: {0}")
    @ValueSource(booleans = {false, true})
    void aKeptResultHoldsAllThatItsIndexesRead(boolean werePathsKept) {
        RunRef run = result(0).adds().get(0);
        Runs runs = member.table().log().storage().runs();
        List<FacetStreams> columns =
                IndexedColumn.streamsOf(member.table().log().current());
        if (werePathsKept) {
            runs.fetchEntries(run);
        }
        runs.fetchEntries(run, columns.stream().flatMap(FacetStreams::all).toList(), 1);
        Run withoutBlocks = runs.reopen(run);
        List<StoreStep> steps = member.store.recordSteps();

        columns.forEach(column -> member.ledger.planner().indexer().build(withoutBlocks, column, Duration.ZERO));

        assertThat(columns).allMatch(column -> member.ledger.planner().indexes().find(withoutBlocks, column) != null);
        assertThat(steps).isEmpty();
    }

    @Test
    void theCheckOfAFetchedResultAsksTheStoreNothing() {
        List<Supplier<Runnable>> fetched = IntStream.range(0, 2)
                .mapToObj(task -> member.table()
                        .merges()
                        .fetchResult(merge, task, result(task).toBytes()))
                .toList();
        List<StoreStep> steps = member.store.recordSteps();

        List<Runnable> checked = fetched.stream().map(Supplier::get).toList();

        assertThat(steps).isEmpty();
        checked.forEach(Runnable::run);
        member.table().merges().commit(merge);
        assertAllIndexed();
    }

    @Test
    void aResultThatIsFetchedBeforeItsTaskIsCommittedChangesNothing() {
        Supplier<Runnable> late =
                member.table().merges().fetchResult(merge, 0, result(2).toBytes());
        handInAll();
        long version = sequencer.table().merges().commit(merge);
        Map<String, Long> files = sequencer.files(At.newest());

        late.get().run();

        assertThat(member.table().merges().commit(merge)).isEqualTo(version);
        assertThat(member.files(At.newest())).isEqualTo(files).doesNotContainKey("2-0");
    }

    @Test
    void aResultThatIsFetchedBeforeItsMergeIsAbandonedDoesNotReviveIt() {
        sequencer.table().merges().putResult(merge, 1, result(1));
        Supplier<Runnable> late =
                member.table().merges().fetchResult(merge, 0, result(0).toBytes());
        sequencer.table().merges().abandon(merge);

        late.get().run();

        Refusals.assertRefused(
                ErrorCode.NOT_FOUND, () -> member.table().merges().commit(merge));
        assertThat(member.files(At.newest())).isEmpty();
    }

    @Test
    void aMemberTakesTheIndexesThatTheReceiverBuilt() {
        meet();
        handInAll();
        member.table().log().current();
        stepsWhileIndexing();

        sequencer.table().merges().commit(merge);

        assertThat(indexObjects(member)).isEqualTo(indexObjects(sequencer));
    }

    @Test
    void aMergeLandsWithItsIndexesThoughItsSequencerHadNotHeardOfTheResults() {
        meet();
        IntStream.range(0, 2).forEach(task -> member.table().merges().putResult(merge, task, result(task)));

        member.table().merges().commit(merge);

        assertThat(indexObjects(sequencer)).isEqualTo(indexObjects(member));
    }

    @Test
    void aMemberBuildsTheIndexesThatAreLostOrDamaged() {
        meet();
        handInAll();
        List<String> bundles = bundles();
        assertThat(bundles).hasSize(2);
        byte[] damaged = cluster.store.read(bundles.get(0));
        damaged[damaged.length / 2]++;
        cluster.store.delete(bundles);
        cluster.store.create(bundles.get(0), ByteBuffer.wrap(damaged));
        member.table().log().current();
        stepsWhileIndexing();

        sequencer.table().merges().commit(merge);

        assertThat(indexObjects(member)).hasSize(4).doesNotContainAnyElementsOf(indexObjects(sequencer));
    }

    @Test
    void aResultCountsThoughItsIndexesCannotBeStored() {
        meet();
        sequencer.store.failAt(StoreStep.Kind.CREATE.of(".bundle-"));

        handInAll();

        assertThat(bundles()).hasSize(1);
        assertThat(sequencer.table().merges().get(merge).missingTasks()).isEmpty();
    }

    @Test
    void aLoneCoordinatorStoresNoIndexesOfResults() {
        handInAll();

        assertThat(bundles()).isEmpty();
    }

    private void meet() {
        cluster.meet(sequencer, member);
        sequencer.shareDisk();
        member.shareDisk();
    }

    private List<String> bundles() {
        return cluster.store.list("", "", 1000).stream()
                .filter(name -> name.contains(".bundle-"))
                .toList();
    }

    /** Each build names its pieces by a random number. */
    private List<List<String>> indexObjects(Cluster.Node node) {
        TableState state = node.table().log().current();
        Runs runs = node.table().log().storage().runs();
        return state.files().refs().stream()
                .flatMap(run -> IndexedColumn.streamsOf(state).stream()
                        .map(column -> node.ledger.planner().indexes().find(runs.open(run), column)))
                .map(index ->
                        Objects.requireNonNull(index, "an index is lacking").objectNames())
                .toList();
    }

    private List<StoreStep> stepsWhileIndexing() {
        List<StoreStep> steps = new ArrayList<>();
        member.pauseAt(step -> member.ledger.planner().indexer().isBuilding() && !steps.add(step), () -> {});
        do {
            cluster.clock.advance(Duration.ofSeconds(1));
        } while (member.ledger.warmDue());
        return steps;
    }

    private void assertAllIndexed() {
        TableState state = member.table().log().current();
        Runs runs = member.table().log().storage().runs();
        assertThat(state.files().liveFiles()).isEqualTo(2 * FILES_OF_TASK);
        for (RunRef run : state.files().refs()) {
            assertThat(run.bytes()).isBetween(1L << 20, (long) Runs.SMALL_RUN_BYTES);
            assertThat(IndexedColumn.streamsOf(state))
                    .hasSize(2)
                    .allMatch(column -> member.ledger.planner().indexes().find(runs.open(run), column) != null);
        }
    }

    private void handInAll() {
        IntStream.range(0, 2).forEach(task -> sequencer.table().merges().putResult(merge, task, result(task)));
    }

    private Change result(int task) {
        try (ChangeBuilder result = sequencer.table().merges().newResult(merge)) {
            result.readJsonLines(new ByteArrayInputStream(adds(task).getBytes(StandardCharsets.UTF_8)));
            return TableFixture.stored(sequencer.table().log().storage(), result.finish());
        }
    }

    private static String adds(int task) {
        Random random = new Random(task);
        return IntStream.range(0, FILES_OF_TASK)
                .mapToObj(i -> "{\"add\":{\"path\":\"%d-%d\",\"size\":1,\"partitionValues\":{\"c%d\":\"%d\"},"
                                .formatted(task, i, COLUMNS, random.nextInt(20))
                        + "\"stats\":{\"numRecords\":9,\"minValues\":%s,\"maxValues\":%s}}}\n"
                                .formatted(bounds(task, i, 0), bounds(task, i, 1000)))
                .collect(Collectors.joining());
    }

    private static String bounds(int task, int file, long from) {
        Random random = new Random((long) task * FILES_OF_TASK + file);
        return IntStream.range(0, COLUMNS)
                .mapToObj(i -> "\"c" + i + "\":" + (from + random.nextLong(1L << 40)))
                .collect(Collectors.joining(",", "{", "}"));
    }
}
