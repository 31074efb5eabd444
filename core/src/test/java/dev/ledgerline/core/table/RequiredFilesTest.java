package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.write.commit.KeySearch;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit needs its files, unless its table says otherwise. */
class RequiredFilesTest {
    private static final long SIZE = 500;

    private final Cluster cluster = new Cluster(TableFixture.FILES_REQUIRED);
    private final Cluster.Node node = cluster.start("a");

    @AfterEach
    void close() {
        cluster.close();
    }

    private static Edit adds(String prefix, int count) {
        return new Edit(
                IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> prefix + i, i -> SIZE)), Set.of());
    }

    private void store(Edit edit) {
        edit.adds()
                .forEach((path, size) ->
                        cluster.store.create(cluster.dataFile(path), ByteBuffer.allocate(size.intValue())));
    }

    private void commit(Edit edit) {
        store(edit);
        send(edit);
    }

    private void append(int commits) {
        IntStream.rangeClosed(1, commits).forEach(i -> commit(Edit.add("file-" + i, SIZE)));
    }

    private long send(Edit edit) {
        return node.send(edit, CommitOptions.NONE);
    }

    private void state(String requireFiles) {
        Map<String, String> properties = Collections.singletonMap(TableProperties.REQUIRE_FILES, requireFiles);
        node.table().alter(new TableChange(List.of(), null, properties), CommitOptions.NONE);
    }

    /** Leaves the table as release 0.5.0 would have. */
    private void unsettle() {
        TableLog log = node.table().log();
        TableDefinition silent = log.current()
                .definition()
                .withProperties(Collections.singletonMap(TableProperties.REQUIRE_FILES, null));
        log.sequencer()
                .submit(draft -> List.of(new Entry.Commit(
                        draft.version() + 1,
                        draft.timeMillis(),
                        "alter",
                        null,
                        null,
                        Change.EMPTY,
                        List.of(),
                        KeySearch.hash("unsettle"),
                        false,
                        silent,
                        null,
                        null,
                        null)));
    }

    private @Nullable String stated() {
        return cluster.start("b").table().describe(At.newest()).properties().get(TableProperties.REQUIRE_FILES);
    }

    private static void assertLacks(String path, ThrowingCallable commit) {
        assertRefused(ErrorCode.CONFLICT, commit).hasMessageContaining("'" + path + "', which has no file");
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "10,true", "100,true", "5000,false", "5000,true"})
    void oneAbsentFileRefusesTheCommit(int files, boolean isRemote) {
        commit(adds("real-", 1));
        Cluster.Node other = cluster.start("b");
        if (isRemote) {
            node.store.moveFarAway();
            other.store.moveFarAway();
        }
        Edit edit = adds("day=1/f", files);
        store(edit);
        String lost = "day=1/f" + (files - 1);
        cluster.store.delete(List.of(cluster.dataFile(lost)));

        assertLacks(lost, () -> other.send(edit, CommitOptions.NONE));

        cluster.store.create(cluster.dataFile(lost));
        assertThat(other.send(edit, CommitOptions.NONE)).isEqualTo(2);
    }

    @Test
    void theRefusalLastsAndARepeatOfASuccessNeedsNoFile() {
        append(3);
        CommitOptions first = CommitOptions.NONE.withIdempotencyKey("first");
        CommitOptions second = CommitOptions.NONE.withIdempotencyKey("second");
        assertLacks("late", () -> node.send(Edit.add("late", SIZE), first));
        store(Edit.add("late", SIZE));

        assertLacks("late", () -> node.send(Edit.add("late", SIZE), first));
        assertThat(node.send(Edit.add("late", SIZE), second)).isEqualTo(4);
        cluster.store.delete(List.of(cluster.dataFile("late")));
        assertThat(node.send(Edit.add("late", SIZE), second)).isEqualTo(4);
    }

    @Test
    @Timeout(60)
    void aBacklogOfCommitsSharesOneSampleOfATableOfEntriesAlone() throws InterruptedException {
        state("false");
        send(adds("entry-", 1000));
        unsettle();
        Predicate<StoreStep> sampling = Kind.READ.of("/entry-");
        List<StoreStep> steps = node.store.recordSteps();
        // The test's clock lets nobody wait for a turn at the log, so either commit may then be refused.
        Thread second = new Thread(() -> {
            var unused = catchThrowable(() -> send(Edit.add("second", SIZE)));
        });
        node.pauseAt(sampling, () -> {
            second.start();
            while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
        });

        var unused = catchThrowable(() -> send(Edit.add("first", SIZE)));
        second.join();

        assertThat(steps).filteredOn(sampling).hasSize(128);
    }

    @Test
    void aWritersPositionExcusesNoFile() {
        append(1);
        Table table = node.table();
        table.describe(At.newest());

        assertLacks("x", () -> node.send(Edit.add("x", SIZE), CommitOptions.NONE.withStoredAfter(table.position())));
    }

    @Test
    void aMergeNeedsItsFilesAtItsCommit() {
        append(1);
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        Edit result = adds("m", 400);
        store(result);
        node.handIn(merge, 0, result);
        cluster.store.delete(List.of(cluster.dataFile("m7")));

        assertLacks("m7", () -> merges.commit(merge));

        cluster.store.create(cluster.dataFile("m7"));
        assertThat(merges.commit(merge, CommitOptions.NONE.withIdempotencyKey("anew")))
                .isEqualTo(2);
    }

    @Test
    void scatteredFilesInABucketAreLookedForAsResultsArriveAndSampledAtTheCommit() {
        node.store.moveFarAway();
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        Edit result = new Edit(
                IntStream.range(0, 12_000).boxed().collect(Collectors.toMap(i -> "m" + i + "/file", i -> 1L)),
                Set.of());
        store(result);
        AtomicInteger looks = new AtomicInteger();
        node.store.onEveryStep(
                step -> looks.addAndGet(step.kind() == Kind.READ && step.name().endsWith("/file") ? 1 : 0));

        node.handIn(merge, 0, result);
        assertThat(looks.getAndSet(0)).isEqualTo(12_000);

        assertThat(merges.commit(merge)).isEqualTo(1);
        assertThat(looks).hasValue(6000);
    }

    @Test
    @KnownBug(value = "large-merge-misses-a-scattered-file", failsWith = "the refusal of a deleted file")
    void evenOneOfThoseThatGoesAfterItsResultIsMissed() {
        node.store.moveFarAway();
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        Edit result = new Edit(
                IntStream.range(0, 12_000).boxed().collect(Collectors.toMap(i -> "m" + i + "/file", i -> 1L)),
                Set.of());
        store(result);
        node.handIn(merge, 0, result);
        cluster.store.delete(List.of(cluster.dataFile("m1/file")));

        assertThat(catchThrowable(() -> merges.commit(merge)))
                .as("the refusal of a deleted file")
                .isNotNull();
    }

    @ParameterizedTest(name = "in a bucket: {0}, lost before its result: {1}")
    @CsvSource({"false,false", "true,false", "true,true"})
    void aLargeMergeThatLacksOneFileIsRefused(boolean isRemote, boolean isBefore) {
        if (isRemote) {
            node.store.dateListings();
            node.store.moveFarAway();
        }
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        store(adds("m", 12_000));
        Runnable loss = () -> cluster.store.delete(List.of(cluster.dataFile("m1")));
        if (isBefore) {
            loss.run();
        }
        node.handIn(merge, 0, adds("m", 12_000));
        loss.run();

        assertLacks("m1", () -> merges.commit(merge));
    }

    @Test
    void aNameThatNoStoredFileCanHaveIsAbsent() {
        assertLacks(".ledgerline-tmp-x", () -> send(Edit.add(".ledgerline-tmp-x", SIZE)));
    }

    @Test
    void aLookThatIsDeniedNamesTheWayOnAndSettlesNoEarlierReleasesTable() {
        node.store.onEveryStep(step -> {
            if (step.name().equals("t/x")) {
                throw new StoreException("Denied.", null, StoreException.Kind.DENIED);
            }
        });

        assertRefused(ErrorCode.BUSY, () -> send(Edit.add("x", SIZE))).hasMessageContaining("requireFiles=false");

        append(1);
        unsettle();
        assertRefused(ErrorCode.BUSY, () -> send(Edit.add("x", SIZE))).hasMessageContaining("requireFiles=false");
        assertThat(stated()).isNull();
    }

    @Test
    void aTableThatIsToBeFilledKeepsItsDefinitionUntilItsFirstCommit() {
        Table table = node.ledger.create("filled", TableFixture.DEFINITION, TableInfo.AWAITS_ROWS + "key");

        assertThat(table.describe(At.newest()).definition()).isEqualTo(TableFixture.DEFINITION);
        assertLacks("x", () -> TableFixture.commit(table, Edit.add("x", SIZE), true, CommitOptions.NONE));
    }

    @Test
    void aResultThatCameWhileNoFileWasRequiredIsNotTakenForFound() {
        state("false");
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        store(adds("m", 5000));
        cluster.store.delete(List.of(cluster.dataFile("m2341")));
        node.handIn(merge, 0, adds("m", 5000));
        state("true");

        assertLacks("m2341", () -> merges.commit(merge));
    }

    @Test
    void manyFilesAreLookedForAsBulkWork() {
        store(adds("many-", 300));
        Set<IoClass> classes = ConcurrentHashMap.newKeySet();
        node.pauseAt(Kind.READ.of("/many-"), () -> classes.add(IoClass.current()));

        send(adds("many-", 300));

        assertThat(classes).containsExactly(IoClass.BULK);
    }

    @ParameterizedTest
    @CsvSource({"true,,true", "false,,false", "true,false,false", "false,true,true"})
    void aNewTableStatesWhatItsDefinitionOrElseItsProcessSays(boolean byDefault, String given, String stored) {
        try (TestResources resources = TestResources.inline(96 << 20);
                Ledger ledger =
                        new Ledger(new MemoryStore(), resources.resources(), Peers.NONE, ReadProof.STORE, byDefault)) {
            Table table = ledger.create(
                    "new",
                    TableFixture.DEFINITION.withProperties(
                            Collections.singletonMap(TableProperties.REQUIRE_FILES, given)));

            assertThat(table.describe(At.newest()).properties()).containsEntry(TableProperties.REQUIRE_FILES, stored);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, SIZE})
    void anEmptyTableAndOneThatWasEmptiedNeedTheirFiles(long size) {
        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.add("first", size)))
                .hasMessageContainingAll("'first'", "ledgerline alter t --property requireFiles=false");
        append(1);
        send(Edit.remove("file-1"));

        assertLacks("next", () -> send(Edit.add("next", size)));
    }

    @Test
    void lostFilesDoNotLiftTheRule() {
        append(2);
        cluster.store.delete(List.of(cluster.dataFile("file-1"), cluster.dataFile("file-2")));

        assertLacks("x", () -> send(Edit.add("x", SIZE)));
    }

    @Test
    void aStatedFalseIsNeverOverriddenAndUnsettingItGivesTrue() {
        append(3);
        state("false");
        List<StoreStep> steps = node.store.recordSteps();

        assertThat(send(Edit.add("later", SIZE))).isEqualTo(5);
        assertThat(looksAt("", steps)).noneMatch(step -> step.name().equals("t/later"));
        assertRefused(ErrorCode.BAD_REQUEST, () -> state("no"));

        state(null);
        assertThat(stated()).isEqualTo("true");
    }

    @ParameterizedTest(name = "{0} entries alone, {1} with files: {2}")
    @CsvSource({"0,0,true", "0,5,true", "100,1,true", "100,0,false"})
    void anEarlierReleasesTableIsSettledByItsNextCommit(int alone, int real, boolean needsFiles) {
        state("false");
        Edit entries = adds("entry-", alone + real);
        store(adds("entry-", real));
        if (alone + real > 0) {
            send(entries);
        }
        unsettle();
        long version = node.version();
        if (needsFiles) {
            assertLacks("x", () -> send(Edit.add("x", SIZE)));
        }

        store(adds("next", needsFiles ? 1 : 0));
        send(adds("next", 1));

        assertThat(node.version()).isEqualTo(version + 1);
        assertThat(stated()).isEqualTo(Boolean.toString(needsFiles));
    }

    @Test
    void neitherTheRemovalOfLostFilesNorARefusedCommitSettlesItAsFalse() {
        append(3);
        unsettle();
        cluster.store.delete(
                Stream.of("file-1", "file-2", "file-3").map(cluster::dataFile).toList());
        send(Edit.remove("file-1"));
        assertRefused(ErrorCode.CONFLICT, () -> node.send(Edit.add("x", SIZE), CommitOptions.NONE.withVersion(1L)));

        store(Edit.add("file-2", SIZE));

        assertLacks("y", () -> send(Edit.add("y", SIZE)));
        assertThat(stated()).isNull();
    }

    @Test
    void aTableWithNoRoomForThePropertyStillNeedsItsFiles() {
        append(1);
        unsettle();
        Map<String, String> notes = IntStream.range(0, TableProperties.MAX_COUNT)
                .boxed()
                .collect(Collectors.toMap(i -> "note" + i, i -> ""));
        node.table().alter(new TableChange(List.of(), null, notes), CommitOptions.NONE);

        commit(Edit.add("next", SIZE));

        assertLacks("x", () -> send(Edit.add("x", SIZE)));
    }

    @Test
    void theReceiverLooksInTheSequencersPlace() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        Cluster.Node receiver = cluster.startRemote("b");
        receiver.version();
        store(Edit.add("new", SIZE));
        List<StoreStep> received = receiver.store.recordSteps();
        List<StoreStep> sequenced = node.store.recordSteps();

        assertThat(receiver.send(Edit.add("new", SIZE), CommitOptions.NONE)).isEqualTo(2);

        assertThat(looksAt("new", received)).hasSize(1);
        assertThat(looksAt("new", sequenced)).isEmpty();
        assertLacks("x", () -> receiver.send(Edit.add("x", SIZE), CommitOptions.NONE));
    }

    @Test
    void aReceiverThatCannotLookLeavesItToTheSequencer() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        Cluster.Node receiver = cluster.startRemote("b");
        receiver.version();
        receiver.store.failAlways(Kind.READ.of("t/x"));

        assertLacks("x", () -> receiver.send(Edit.add("x", SIZE), CommitOptions.NONE));
    }

    @Test
    void aWriterThatHasJustSeenItsFilesPaysForNoLook() {
        commit(adds("real-", 1));
        store(Edit.add("new", SIZE));
        List<StoreStep> steps = node.store.recordSteps();

        node.send(Edit.add("new", SIZE), CommitOptions.NONE.withSender(Sender.UNKNOWN.havingSeenFiles(true)));

        assertThat(looksAt("new", steps)).isEmpty();
    }

    @Test
    void neighboursTakeOneListingUntilOneHasBeenInVain() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        store(adds("near/", 10));
        store(adds("far/", 400));
        List<StoreStep> steps = node.store.recordSteps();

        send(adds("near/", 10));
        send(adds("far/", 10));
        send(adds("far/", 10));

        assertThat(looksAt("near/", steps)).extracting(StoreStep::kind).containsExactly(Kind.LIST);
        assertThat(looksAt("far/", steps)).filteredOn(Kind.LIST.of("")).hasSize(1);
    }

    private List<StoreStep> looksAt(String path, List<StoreStep> steps) {
        String start = cluster.dataFile(path);
        return List.copyOf(steps).stream()
                .filter(step -> step.kind() != Kind.ANSWER && step.name().startsWith(start))
                .toList();
    }
}
