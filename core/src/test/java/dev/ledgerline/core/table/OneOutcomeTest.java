package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key gives one outcome, whatever happens to the table between the copies of its request. */
class OneOutcomeTest {
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");
    private static final MergeRequest MERGE = MergeRequest.of(null, 1);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void lead() {
        sequencer.append(2);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "'\"heavy\"', true", "'\"heavy\"', false"})
    void aRepeatIsKnownThoughAColumnOfItsStatisticsHasBeenAdded(String weight, boolean streamed) {
        long version = send(sequencer, weighing("a", weight), streamed);
        addWeight();

        assertThat(send(sequencer, weighing("a", weight), streamed)).isEqualTo(version);
        assertThat(send(follower, weighing("a", weight), streamed)).isEqualTo(version);
        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower, weighing("b", weight), streamed));
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "rename", "drop"})
    void aRepeatIsKnownIfTheColumnsChangedWhileTheFirstCopyWasRead(String change) {
        byte[] lines = weighing("a", "2");
        long version;
        addColumn("spare");
        try (CommitUpload first = sequencer.table().newUpload(KEYED)) {
            first.feed(lines, lines.length);
            changeColumns(change);
            version = first.commit(lines, 0).version();
        }

        assertThat(send(follower, lines, true)).isEqualTo(version);
        assertThat(send(follower, lines, false)).isEqualTo(version);
    }

    @ParameterizedTest
    @CsvSource({"add, 2", "add, '\"heavy\"'", "rename, 2", "drop, 2"})
    void aRepeatIsKnownAfterItsColumnsHaveChangedAndExpired(String change, String weight) {
        addColumn("spare");
        byte[] lines = weighing("a", weight);
        long version = send(sequencer, lines, false);
        changeColumns(change);
        expireVersions();

        assertThat(send(follower, lines, true)).isEqualTo(version);
        assertThat(send(follower, lines, false)).isEqualTo(version);
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> send(follower, weighing("a", weight + " "), false));
        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower, weighing("b", "2"), false));
    }

    @Test
    void noRefusalComesBeforeTheLookAtAForgottenKey() {
        Table first = follower.table();
        String merge = first.merges().open(MERGE).id();
        follower.handIn(merge, 0, Edit.add("merged", 1));
        Position sentAt = first.position();
        byte[] handle = sequencer.stored(Edit.add("handled", 1)).toBytes();
        byte[] lines = weighing("a", "\"heavy\"");
        List<Consumer<Table>> writes = List.of(
                table -> table.merges().commit(merge),
                table -> table.commitHandle(handle, CommitOptions.NONE.withIdempotencyKey("handle")),
                table -> table.commitLines(lines, lines.length, KEYED),
                table -> table.commitLines(lines, lines.length, KEYED.withSchemaVersion(0)));
        writes.forEach(write -> write.accept(first));
        changeColumns("add");
        changeColumns("rename");
        sequencer.table().checkpoint(true);
        outliveKeys();
        expireVersions();
        expireVersions();

        for (Consumer<Table> write : writes) {
            assertRefused(
                    ErrorCode.OUTCOME_UNKNOWN,
                    () -> write.accept(follower.table().forRequestAfter(sentAt)));
        }
    }

    @Test
    void anUndatedCopyGetsItsFirstAnswerHoweverLateItIs() {
        Table undated = follower.table().forUndatedRequest();
        CommitOptions sixth = CommitOptions.NONE.withIdempotencyKey("early").withVersion(6);
        assertRefused(ErrorCode.CONFLICT, () -> TableFixture.commit(undated, Edit.add("c", 1), true, sixth));
        assertThat(TableFixture.commit(undated, Edit.add("a", 1), true, KEYED)).isEqualTo(3);
        sequencer.send(Edit.remove("a"), CommitOptions.NONE);
        outliveKeys();
        assertThat(TableFixture.commit(undated, Edit.add("b", 1), true, KEYED)).isEqualTo(5);
        outliveKeys();
        sequencer.table().checkpoint(true);

        Table later = cluster.start().table().forUndatedRequest();
        assertThat(TableFixture.commit(later, Edit.add("a", 1), true, KEYED)).isEqualTo(3);
        assertThat(TableFixture.commit(later, Edit.add("b", 1), true, KEYED)).isEqualTo(5);
        assertRefused(ErrorCode.CONFLICT, () -> TableFixture.commit(later, Edit.add("c", 1), true, sixth));
        assertThat(later.verify().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lostKeysThatAreKeptForGoodAreRebuiltFromTheLog(boolean lostBeforeTheyExpire) {
        TableFixture.commit(follower.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED);
        sequencer.table().checkpoint(false);
        if (!lostBeforeTheyExpire) {
            outliveKeys();
        }
        loseRunsOfKeys();
        Cluster.Node later = startAndForgetKeys();

        assertThat(TableFixture.commit(later.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED))
                .isEqualTo(3);
    }

    @Test
    void orElseNoCopyThatTheyMayHaveKnownIsLetIn() {
        TableFixture.commit(follower.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED);
        cluster.model.apply(Edit.add("a", 1));
        sequencer.table().checkpoint(false);
        for (int i = 0; i < 5; i++) {
            sequencer.outliveRetention();
        }
        lose(sequencer.table().log().current().layout().keys().subList(0, 1));
        Cluster.Node later = startAndForgetKeys();

        assertRefused(
                        ErrorCode.CORRUPT,
                        () -> TableFixture.commit(later.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED))
                .hasMessageContaining("Ledgerline-Position");
        assertThat(later.send(Edit.add("b", 1), CommitOptions.NONE.withIdempotencyKey("dated")))
                .isEqualTo(cluster.model.version() + 1);
        assertThat(later.table().verify().problems())
                .anyMatch(problem -> problem.contains("lost old idempotency keys"));
    }

    private void loseRunsOfKeys() {
        lose(sequencer.table().log().current().layout().keys());
    }

    private void lose(List<DatedRun> runs) {
        assertThat(runs).isNotEmpty();
        cluster.store
                .objects()
                .delete(runs.stream()
                        .flatMap(keys -> keys.ref().objectNames().stream())
                        .map(name -> cluster.logFolder() + name)
                        .toList());
    }

    private Cluster.Node startAndForgetKeys() {
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
        Cluster.Node later = cluster.start();
        later.table().checkpoint(false);
        // Each round does one job, and one that fails is followed by a rest.
        for (int round = 0; round < 12; round++) {
            later.ledger.compactDue(Compactor.Size.SMALL);
            cluster.clock.advance(Duration.ofMinutes(1));
        }
        return later;
    }

    @Test
    void aRefusedDropStaysRefusedWhicheverObjectOfItsDecisionIsLost() {
        sequencer.table().drop();
        assertRefused(
                ErrorCode.NOT_FOUND,
                () -> sequencer.ledger.tableToEnd(TableFixture.NAME, null).drop("key"));
        sequencer.ledger.create(TableFixture.NAME, Cluster.DEFINITION);

        assertThat(cluster.store.objects().names())
                .filteredOn(name -> name.contains("/keys/"))
                .isNotEmpty()
                .allSatisfy(lost -> {
                    try (Cluster copy = cluster.fork()) {
                        copy.store.objects().delete(List.of(lost));
                        assertRefused(ErrorCode.NOT_FOUND, () -> copy.start()
                                .ledger
                                .tableToEnd(TableFixture.NAME, null)
                                .drop("key"));
                    }
                });
    }

    @Test
    void noSecondResultTakesThePlaceOfALostOne() {
        String merge = sequencer.table().merges().open(MERGE).id();
        follower.handIn(merge, 0, Edit.add("first", 1));
        cluster.store
                .objects()
                .delete(cluster.objects("runs/").stream()
                        .filter(name -> name.endsWith(".result-0"))
                        .toList());

        assertRefused(ErrorCode.CORRUPT, () -> follower.handIn(merge, 0, Edit.add("second", 1)));
        assertRefused(ErrorCode.CORRUPT, () -> follower.table().merges().commit(merge));
        assertRefused(ErrorCode.CORRUPT, () -> follower.table().merges().commit(merge, KEYED));
        assertThat(follower.table().verify().problems())
                .singleElement()
                .asString()
                .contains(".result-0");
    }

    @Test
    void theLossOfKeysThatAreKeptForGoodStopsNoLaterMerge() {
        TableFixture.commit(follower.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED);
        cluster.model.apply(Edit.add("a", 1));
        outliveKeys();
        for (int i = 0; i < 5; i++) {
            sequencer.outliveRetention();
        }
        lose(sequencer.table().log().current().layout().keys().stream()
                .filter(LastingKeys::include)
                .toList());

        Cluster.Node later = cluster.start();
        assertRefused(
                ErrorCode.CORRUPT,
                () -> TableFixture.commit(later.table().forUndatedRequest(), Edit.add("a", 1), true, KEYED));
        long version = later.send(Edit.add("b", 1), CommitOptions.NONE.withIdempotencyKey("dated"));
        String merge = later.table().merges().open(MERGE).id();
        later.handIn(merge, 0, Edit.add("merged", 1));
        assertThat(later.table().merges().commit(merge)).isEqualTo(version + 1);
    }

    @Test
    void aRepeatIsAnsweredThoughTheStoreTakesNoWrites() {
        String merge = sequencer.table().merges().open(MERGE).id();
        sequencer.handIn(merge, 0, Edit.add("merged", 1));
        byte[] handle = smallHandle();
        List<ToLongFunction<Cluster.Node>> writes = List.of(
                node -> node.table().merges().commit(merge),
                node -> send(node, weighing("b", "2"), false),
                node -> send(node, weighing("b", "2"), true),
                node -> node.table()
                        .commitHandle(handle, CommitOptions.NONE.withIdempotencyKey("handle"))
                        .version(),
                node -> node.table().restore(1, CommitOptions.NONE.withIdempotencyKey("restore")));
        List<Long> versions =
                writes.stream().map(write -> write.applyAsLong(sequencer)).toList();

        Cluster.Node reader = cluster.start("sequencer");
        reader.store.failAlways(step -> step.kind() == Kind.CREATE || step.kind() == Kind.DELETE);

        assertThat(writes.stream().map(write -> write.applyAsLong(reader))).isEqualTo(versions);
        assertThatThrownBy(() -> send(reader, weighing("other", "2"), false)).isInstanceOf(LedgerlineException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aMergeThatEndsWhileTheListIsSentIsLeftOut(int retentions) {
        Merges merges = sequencer.table().merges();
        String ended = merges.open(MERGE).id();
        Iterator<MergeInfo> listed = follower.table().merges().eachOpen().iterator();
        merges.abandon(ended);
        for (int i = 0; i < retentions; i++) {
            sequencer.outliveRetention();
        }

        assertThat(listed).toIterable().isEmpty();
    }

    @Test
    void aMergeNeverLandsByARequestThatGotAConflict() {
        Merges merges = follower.table().merges();
        sequencer.commit(Edit.remove("file-1"));
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        assertRefused(ErrorCode.CONFLICT, () -> merges.commit(merge, KEYED)).hasMessageContaining("no result yet");
        follower.handIn(merge, 0, Edit.remove("file-1"));
        assertRefused(ErrorCode.CONFLICT, () -> merges.commit(merge)).hasMessageContaining("not live");
        sequencer.table().restore(2, CommitOptions.NONE);
        outliveKeys();

        assertRefused(ErrorCode.CONFLICT, () -> merges.commit(merge));
        assertRefused(ErrorCode.CONFLICT, () -> merges.commit(merge, KEYED));
        assertThat(merges.commit(merge, CommitOptions.NONE.withIdempotencyKey("anew")))
                .isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEarlyCommitOfAMergeLeavesNoCallThatCouldLandLater(boolean repeatedElsewhere) {
        String merge = sequencer.table().merges().open(MERGE).id();
        List<Cluster.Delivery> calls = new ArrayList<>();
        follower.link = delivery -> {
            calls.add(delivery);
            if (repeatedElsewhere) {
                assertRefused(
                        ErrorCode.CONFLICT, () -> sequencer.table().merges().commit(merge));
                sequencer.handIn(merge, 0, Edit.add("merged", 1));
            }
            return delivery.arrive();
        };
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().merges().commit(merge));
        follower.link = Cluster.Delivery::arrive;
        sequencer.handIn(merge, 0, Edit.add("merged", 1));

        calls.forEach(Cluster.Delivery::arrive);

        assertThat(sequencer.version()).isEqualTo(2);
        assertThat(follower.table().merges().commit(merge, KEYED)).isEqualTo(3);
    }

    @Test
    void norDoesACopyThatReachesItsCoordinatorAfterTheLastResult() {
        String merge = sequencer.table().merges().open(MERGE).id();
        ThrowingCallable request = () -> follower.table().merges().commit(merge);
        assertRefused(ErrorCode.CONFLICT, request);
        assertRefused(ErrorCode.CONFLICT, request);
        sequencer.handIn(merge, 0, Edit.add("merged", 1));

        Throwable refusal = catchThrowable(request);

        assertThat(sequencer.version())
                .as("the version after the copy of a refused commit")
                .isEqualTo(2);
        assertThat(refusal).hasMessageContainingAll("has all its results", "with an Idempotency-Key");
        assertRefused(ErrorCode.CONFLICT, request);
        assertThat(follower.table().merges().commit(merge, KEYED)).isEqualTo(3);
        assertThat(follower.table().merges().commit(merge)).isEqualTo(3);
    }

    @Test
    void aLastingKeyAnswersThoughAnotherWriteHasTakenTheKey() {
        addUndated("a");
        outliveKeys();
        addUndated("b");

        assertThat(addUndated("a")).isEqualTo(3);
        sequencer.table().checkpoint(false);
        assertThat(addUndated("a")).isEqualTo(3);
        assertThat(addUndated("b")).isEqualTo(4);
        assertRefused(ErrorCode.BAD_REQUEST, () -> addUndated("c"));
    }

    @Test
    void aLastingConflictLeavesItsKeyToOtherActions() {
        assertRefused(ErrorCode.CONFLICT, () -> removeUndated("absent"));
        outliveKeys();

        assertThat(removeUndated("file-1")).isEqualTo(3);
    }

    @Test
    void everyUndatedTextThatGotAConflictKeepsIt() {
        assertRefused(ErrorCode.CONFLICT, () -> removeUndated("file-3"));
        assertRefused(ErrorCode.CONFLICT, () -> removeUndated("file-4"));
        sequencer.append(2);
        outliveKeys();

        assertRefused(ErrorCode.CONFLICT, () -> removeUndated("file-3"));
        assertRefused(ErrorCode.CONFLICT, () -> removeUndated("file-4"));
        assertThat(sequencer.files(At.newest())).containsKeys("file-3", "file-4");
    }

    @ParameterizedTest
    @CsvSource({"tag, NOT_FOUND", "version, NOT_FOUND", "untag, NOT_FOUND", "index, BAD_REQUEST"})
    void aRestoreOrAlterationStaysRefusedOnceWhatItNamesExists(String kind, ErrorCode code) {
        Runnable write = () -> {
            Table table = follower.table();
            switch (kind) {
                case "tag" -> table.restore(new At(null, null, "good"), KEYED);
                case "version" -> table.restore(3, KEYED);
                case "untag" -> table.alter(change("{\"tags\":{\"good\":null}}"), KEYED);
                default -> table.alter(change("{\"indexColumns\":[\"weight\"]}"), KEYED);
            }
        };
        assertRefused(code, write::run);
        sequencer.table().alter(change("{\"tags\":{\"good\":1}}"));
        addWeight();

        assertRefused(code, write::run);
        sequencer.table().checkpoint(false);
        assertRefused(code, write::run);
        assertThat(cluster.start().version()).isEqualTo(4);
    }

    @Test
    void aRestoreKeepsItsConflictThoughItsTagHasMoved() {
        sequencer.table().alter(change("{\"tags\":{\"good\":1}}"));
        At good = new At(null, null, "good");
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().restore(good, KEYED.withVersion(6)));
        sequencer.table().alter(change("{\"tags\":{\"good\":null}}"));
        sequencer.table().alter(change("{\"tags\":{\"good\":2}}"));

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().restore(good, KEYED.withVersion(6)));
    }

    private static TableChange change(String json) {
        return Json.readRequest(json.getBytes(UTF_8), TableChange.class);
    }

    private long removeUndated(String path) {
        return TableFixture.commit(follower.table().forUndatedRequest(), Edit.remove(path), true, KEYED);
    }

    private long addUndated(String path) {
        return TableFixture.commit(follower.table().forUndatedRequest(), Edit.add(path, 1), true, KEYED);
    }

    @Test
    void readersOfALargeSlotShareOneCopyThoughTheCacheHasNone() {
        commitEpochsOfManyApps();
        long number = States.newestOf(sequencer.table()).slot();
        TableLog table = sequencer.table().log();
        table.storage().resources().cache().clear();
        Slot held = table.log().require(number);
        table.storage().resources().cache().clear();

        assertThat(held.commits().get(0).restoredEpochs()).hasSize(10_000);
        assertThat(table.log().require(number)).withFailMessage("a second copy").isSameAs(held);
    }

    @Test
    void aLargeSlotCountsForAsLongAsItsReaderHasItInHand() {
        commitEpochsOfManyApps();
        long number = States.newestOf(sequencer.table()).slot();
        TableLog table = sequencer.table().log();
        Allowance memory = table.storage().resources().largeSlots();
        table.storage().resources().cache().clear();
        AtomicLong counted = new AtomicLong();
        AtomicLong lent = new AtomicLong(-table.storage().resources().cache().lentBytes());

        table.log().readFrom(number, number, slot -> {
            lent.addAndGet(table.storage().resources().cache().lentBytes());
            return counted.addAndGet(memory.usedBytes()) > 0;
        });

        assertThat(counted).hasValueGreaterThan(500_000);
        assertThat(lent).hasValue(counted.get());
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void onlyALargeSlotWaitsWhileOthersHaveTheMemory() {
        commitEpochsOfManyApps();
        long number = States.newestOf(sequencer.table()).slot();
        TableLog table = sequencer.table().log();
        table.storage().resources().cache().clear();

        try (Allowance.Share unused = table.storage().resources().largeSlots().take(Long.MAX_VALUE)) {
            assertThat(table.log().require(number - 1).number()).isEqualTo(number - 1);
            assertRefused(ErrorCode.BUSY, () -> table.log().require(number));
        }

        assertThat(table.log().require(number).number()).isEqualTo(number);
    }

    @Test
    void aSmallSlotComesWithItsSizeWhileOthersHaveTheMemory() {
        long number = States.newestOf(sequencer.table()).slot();
        TableLog table = sequencer.table().log();
        table.storage().resources().cache().clear();
        sequencer.store.moveFarAway();
        List<StoreStep> steps = sequencer.store.recordSteps();

        try (Allowance.Share unused = table.storage().resources().largeSlots().take(Long.MAX_VALUE)) {
            assertThat(table.log().require(number).number()).isEqualTo(number);
        }

        // This store serves one streamed range as a size and a read.
        assertThat(steps).extracting(StoreStep::kind).containsExactly(Kind.READ, Kind.ANSWER, Kind.READ_RANGE);
    }

    @Test
    void aQuestionForTheSizeOfASlotCountsAsSilenceWhileItHangs() {
        long number = States.newestOf(sequencer.table()).slot();
        TableLog table = sequencer.table().log();
        table.storage().resources().cache().clear();
        AtomicBoolean wasSilent = new AtomicBoolean();
        sequencer.pauseAt(step -> true, () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            wasSilent.set(table.log().hasBeenSilentFor(Duration.ofSeconds(1)));
        });

        try (Allowance.Share unused = table.storage().resources().largeSlots().take(Long.MAX_VALUE)) {
            table.log().require(number);
        }

        assertThat(wasSilent).isTrue();
    }

    @Test
    void aCommittedMergeWhoseResultsAreCleanedUpIsNotTakenForUnfinished() {
        String merge = sequencer.table().merges().open(MERGE).id();
        sequencer.handIn(merge, 0, Edit.add("merged", 1));
        follower.assertCurrent();
        follower.pauseAt(step -> step.name().contains(".result-"), () -> {
            sequencer.table().merges().commit(merge);
            cluster.model.apply(Edit.add("merged", 1));
            for (int i = 0; i < 5; i++) {
                sequencer.outliveRetention();
            }
            assertThat(cluster.objects("runs/")).noneMatch(name -> name.contains(".result-"));
        });

        assertThat(follower.table().merges().commit(merge)).isEqualTo(3);
        assertThat(sequencer.version()).isGreaterThan(3);
    }

    @Test
    void aRefusalLastsThoughItsTokenGetsAnotherRole() {
        CommitOptions fourth = KEYED.withVersion(4);
        assertRefused(
                ErrorCode.CONFLICT,
                () -> follower.send(Edit.add("a", 1), fourth.withSender(new Sender("job", true, false))));
        sequencer.append(1);

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.add("a", 1), fourth));
    }

    @Test
    void noRouteCommitsAFileOfAnEarlierTablesFolder() {
        sequencer.table().drop();
        sequencer.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
        String merge = follower.table().merges().open(MERGE).id();

        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.send(Edit.add("file-1", 1), KEYED));
        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.handIn(merge, 0, Edit.add("file-1", 1)))
                .hasMessageContaining("an earlier table");
    }

    @Test
    void noBatchIsSkippedForTheEpochOfAnotherToken() {
        CommitOptions scanner = CommitOptions.NONE.withSender(new Sender("scanner", true, false));
        CommitOptions backfill = CommitOptions.NONE.withSender(new Sender("backfill", true, false));
        follower.send(Edit.add("a", 1), scanner.withEpoch("app", 1));
        follower.send(Edit.add("b", 1), backfill.withEpoch("app", 100));
        sequencer.table().checkpoint(false);

        assertThat(follower.send(Edit.add("b", 1), backfill.withEpoch("app", 100)))
                .isEqualTo(4);
        assertRefused(ErrorCode.CONFLICT, () -> cluster.start().send(Edit.add("c", 1), scanner.withEpoch("app", 2)))
                .hasMessageContaining("backfill");
    }

    @Test
    @KnownBug(value = "apps-never-give-way", failsWith = "the first batch of one more app")
    void aNewAppCanCommitHoweverManyHaveEnded() {
        commitEpochsOfManyApps();
        cluster.clock.advance(Duration.ofDays(365));

        assertThat(catchThrowable(() -> sequencer.send(Edit.add("a", 1), CommitOptions.NONE.withEpoch("new", 1))))
                .as("the first batch of one more app")
                .isNull();
    }

    @Test
    void aForwardedWriteWithoutAKeyHasOneOutcomeThoughItsCallLandsTwice() {
        List<Cluster.Delivery> calls = new ArrayList<>();
        follower.link = delivery -> {
            calls.add(delivery);
            return delivery.arrive();
        };
        follower.send(Edit.add("a", 1), CommitOptions.NONE);
        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.remove("b"), CommitOptions.NONE));
        long version = sequencer.send(new Edit(Map.of("b", 1L), Set.of("a")), CommitOptions.NONE);

        calls.forEach(Cluster.Delivery::arrive);
        outliveKeys();
        calls.forEach(Cluster.Delivery::arrive);

        assertThat(sequencer.version()).isEqualTo(version);
    }

    @Test
    void aSmallHandleServesOnce() {
        Merges merges = follower.table().merges();
        String merge = merges.open(MERGE).id();
        byte[] handle = smallHandle();
        assertRefused(
                ErrorCode.CONFLICT, () -> follower.table().commitHandle(handle, CommitOptions.NONE.withVersion(9)));
        long version = follower.table().commitHandle(handle, KEYED).version();
        sequencer.table().checkpoint(true);

        assertThat(follower.table().commitHandle(handle, KEYED).version()).isEqualTo(version);
        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().commitHandle(handle, CommitOptions.NONE));
        assertRefused(
                ErrorCode.BAD_REQUEST,
                () -> merges.fetchResult(merge, 0, handle).get().run());
        byte[] joined = Change.concat(List.of(Change.fromBytes(handle), sequencer.stored(Edit.add("b", 1))))
                .toBytes();
        assertRefused(ErrorCode.BAD_REQUEST, () -> cluster.start().table().commitHandle(joined, CommitOptions.NONE))
                .hasMessageContaining("used before");
    }

    @Test
    void aSmallHandleIsUsedUpByATask() {
        Merges merges = follower.table().merges();
        String merge = merges.open(MergeRequest.of(null, 2)).id();
        byte[] handle = smallHandle();
        merges.fetchResult(merge, 0, handle).get().run();
        merges.fetchResult(merge, 0, handle).get().run();

        assertRefused(
                ErrorCode.BAD_REQUEST,
                () -> merges.fetchResult(merge, 1, handle).get().run());
        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().commitHandle(handle, KEYED));
    }

    private byte[] smallHandle() {
        try (ChangeBuilder builder = follower.table().newChange()) {
            return TableFixture.build(builder, Edit.add("a", 1), true).toBytes();
        }
    }

    @Test
    void aKeyOpensOneMerge() {
        String merge = follower.table().merges().open(MERGE, "key").id();
        sequencer.table().checkpoint(false);

        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().merges().open(MergeRequest.of("id = 1", 1), "key"));
        assertThat(follower.table().merges().open(MERGE, "key").id()).isEqualTo(merge);
    }

    @Test
    void aTablesIsolationBindsEveryWriteThatChangesRows() {
        String merge = follower.table().merges().open(MERGE).id();
        follower.handIn(merge, 0, Edit.remove("file-1"));
        sequencer.append(1);
        sequencer.ledger.tend();
        sequencer
                .table()
                .alter(Json.readRequest(
                        "{\"properties\":{\"isolation\":\"serializable\"}}".getBytes(UTF_8), TableChange.class));
        CommitOptions read = CommitOptions.NONE.withReadVersion(2);
        Edit rewrite = new Edit(Map.of("rewritten", 1L), Set.of("file-2"));

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().merges().commit(merge));
        assertRefused(ErrorCode.CONFLICT, () -> follower.send(rewrite, read));
        assertThat(TableFixture.commit(follower.table(), rewrite, false, read)).isEqualTo(5);
    }

    private void changeColumns(String how) {
        switch (how) {
            case "add" -> addWeight();
            case "rename" -> sequencer.table().alter(TableChange.of(ColumnChanges.renaming("id", "number")));
            default -> sequencer.table().alter(TableChange.of(ColumnChanges.dropping("id")));
        }
    }

    private void expireVersions() {
        long newest = sequencer.version();
        for (int i = 0; i < 12; i++) {
            sequencer.table().commit(Change.EMPTY, CommitOptions.NONE);
            sequencer.ledger.checkpointDue();
            cluster.clock.advance(Cluster.RETENTION);
        }
        sequencer.ledger.clean();
        assertThat(sequencer.table().log().current().oldestVersion()).isGreaterThan(newest);
    }

    @Test
    void aRepeatIsKnownThoughCleanupPassesItsVersionWhileItsKeyIsRead() {
        long version = send(sequencer, weighing("a", "2"), true);
        cluster.model.apply(Edit.add("a", 1));
        sequencer.append(3);
        Cluster.Node late = cluster.start("late");
        late.table().id();
        AtomicBoolean passed = new AtomicBoolean();
        late.pauseAt(step -> step.name().contains("runs/"), () -> {
            sequencer.outliveRetention();
            passed.set(late.table().log().current().oldestVersion() > version);
        });

        assertThat(send(late, weighing("a", "2"), true)).isEqualTo(version);
        assertThat(passed).isTrue();
    }

    @Test
    void moreStatisticsOfAColumnThatTheTableAlwaysHadAreOtherActions() {
        addWeight();
        sequencer.table().commitLines(weighing("a", "2"), weighing("a", "2").length, KEYED);

        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower, weighing("a", "3"), true));
    }

    @Test
    void aHandleIsKnownAfterCleanupHasDeletedItsRuns() {
        Change change = sequencer.stored(Edit.add("a", 1));
        long version = sequencer.table().commitHandle(change.toBytes(), KEYED).version();
        cluster.model.apply(Edit.add("a", 1));
        sequencer.table().checkpoint(true);
        sequencer.outliveRetention();
        sequencer.outliveRetention();
        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().commitHandle(change.toBytes(), CommitOptions.NONE))
                .hasMessageContaining("cannot be used");

        assertThat(follower.table().commitHandle(change.toBytes(), KEYED).version())
                .isEqualTo(version);
    }

    @Test
    void aRefusedCommitNeverLandsThoughARestoreEndsTheConflict() {
        Edit rewrite = new Edit(Map.of("rewritten", 1L), Set.of("file-1"));
        sequencer.commit(Edit.remove("file-1"));
        assertRefused(ErrorCode.CONFLICT, () -> sequencer.send(rewrite, KEYED));
        sequencer.table().restore(2, CommitOptions.NONE);
        sequencer.table().checkpoint(false);

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(rewrite, KEYED));
        assertRefused(ErrorCode.CONFLICT, () -> cluster.start().send(rewrite, KEYED));
        assertThat(sequencer.files(At.newest())).containsOnlyKeys("file-1", "file-2");
    }

    @Test
    void aRefusalForTheVersionLastsAndLeavesTheKeyToAnAmendedRequest() {
        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.add("a", 1), KEYED.withVersion(4)));
        sequencer.append(1);

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.add("a", 1), KEYED.withVersion(4)));
        assertThat(follower.send(Edit.add("a", 1), KEYED)).isEqualTo(4);
    }

    @Test
    void aRefusalLastsThoughAColumnOfItsStatisticsHasBeenAdded() {
        byte[] lines = weighing("a", "2");
        CommitOptions fourth = KEYED.withVersion(4);
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().commitLines(lines, lines.length, fourth));
        addWeight();

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().commitLines(lines, lines.length, fourth));
    }

    @Test
    void aRefusedRestoreNeverLands() {
        assertRefused(ErrorCode.CONFLICT, () -> follower.table().restore(1, KEYED.withVersion(4)));
        sequencer.append(1);

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().restore(1, KEYED.withVersion(4)));
    }

    @Test
    void aTakeoverThatFailsAfterALostReplyLeavesTheOutcomeUnknown() {
        follower.link = delivery -> {
            delivery.arrive();
            follower.pauseAt(step -> true, () -> {
                throw LedgerlineException.badRequest("The bucket refuses this.");
            });
            throw new PeerUnreachableException("The reply was lost.");
        };

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> follower.send(Edit.add("a", 1), KEYED));
        assertThat(sequencer.files(At.newest())).containsKey("a");
    }

    @Test
    void aCopyThatIsHeldUpForLongerThanKeysAreKeptIsRefused() {
        Table held = follower.table().forRequestOfAge(Duration.ZERO);
        outliveTheKeyOfAFileThatIsRemoved();

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> TableFixture.commit(held, Edit.add("a", 1), true, KEYED));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> held.restore(sequencer.version(), KEYED));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> held.merges().open(MERGE, "key"));
        assertThat(sequencer.files(At.newest())).doesNotContainKey("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "restore", "opening"})
    void soIsOneThatIsHeldUpOnItsWayToTheSequencer(String kind) {
        Table held = follower.table().forRequestOfAge(Duration.ZERO);
        follower.assertCurrent();
        holdUpNextCall(this::outliveTheKeyOfAFileThatIsRemoved);

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> {
            switch (kind) {
                case "commit" -> TableFixture.commit(held, Edit.add("a", 1), true, KEYED);
                case "restore" -> held.restore(1, KEYED);
                default -> held.merges().open(MERGE, "key");
            }
        });
        assertThat(sequencer.version()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "rewrite", "restore", "opening"})
    void aWriteWithoutAKeyIsNotSentAgainOnceItsOwnMayBeForgotten(String kind) {
        follower.assertCurrent();
        loseNextReply(() -> {
            sequencer.send(Edit.add("later", 1), CommitOptions.NONE);
            outliveKeys();
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> {
            switch (kind) {
                case "commit" -> follower.send(Edit.add("a", 1), CommitOptions.NONE);
                case "rewrite" -> follower.send(Edit.remove("file-1"), CommitOptions.NONE);
                case "restore" -> follower.table().restore(1, CommitOptions.NONE);
                default -> follower.table().merges().open(MERGE);
            }
        });
        assertThat(sequencer.version()).isEqualTo(kind.equals("opening") ? 3 : 4);
    }

    @Test
    void norIfItsRepeatIsHeldUpOnItsWayToTheNextSequencer() {
        Cluster.Node successor = cluster.start("successor");
        follower.assertCurrent();
        loseNextReply(() -> {
            successor.table().router().takeOver(successor.table().log().current());
            holdUpNextCall(() -> {
                successor.send(Edit.remove("a"), CommitOptions.NONE);
                successor.table().checkpoint(false);
                cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
                successor.ledger.compactDue(Compactor.Size.SMALL);
            });
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> follower.send(Edit.add("a", 1), CommitOptions.NONE));
        assertThat(successor.files(At.newest())).doesNotContainKey("a");
    }

    @Test
    void aYoungOneIsSentAgainAndKnown() {
        follower.assertCurrent();
        loseNextReply(() -> cluster.clock.advance(Duration.ofSeconds(10)));

        assertThat(follower.send(Edit.add("a", 1), CommitOptions.NONE)).isEqualTo(3);
        assertThat(follower.version()).isEqualTo(3);
    }

    @Test
    void aWriteWithoutAKeyMayTakeAnyTimeIfItIsSentOnce() {
        follower.assertCurrent();
        holdUpNextCall(this::outliveTheKeyOfAFileThatIsRemoved);

        assertThat(follower.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(5);
    }

    private void loseNextReply(Runnable meanwhile) {
        follower.link = delivery -> {
            follower.link = Cluster.Delivery::arrive;
            delivery.arrive();
            meanwhile.run();
            throw new PeerUnreachableException("The reply was lost.");
        };
    }

    @Test
    void aKeyOutlastsAWriteThatCountsAsYoungHoweverShortTheirRetention() {
        Table table = sequencer.ledger.create("brief", Cluster.DEFINITION.withKeyRetention(Duration.ZERO));
        Table held = sequencer.ledger.table("brief").forRequestOfAge(Duration.ZERO);
        TableFixture.commit(table, Edit.add("a", 1), true, KEYED);
        table.checkpoint(false);
        cluster.clock.advance(Duration.ofMillis(1900));
        sequencer.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(TableFixture.commit(held, Edit.add("a", 1), true, KEYED)).isOne();
    }

    @Test
    void aYoungWriteLandsThoughItsCoordinatorHasNotSeenKeysBeingForgotten() {
        follower.assertCurrent();
        outliveTheKeyOfAFileThatIsRemoved();

        Table young = follower.table().forRequestOfAge(Duration.ZERO);
        assertThat(TableFixture.commit(young, Edit.add("b", 1), true, KEYED)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreIsWorkedOutOnceThoughOlderKeysAreForgottenMeanwhile(boolean forwarded) {
        sequencer.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().minusMinutes(1));
        sequencer.append(2);
        Table young = (forwarded ? follower : sequencer).table().forRequestOfAge(Duration.ZERO);
        follower.assertCurrent();
        AtomicBoolean redone = new AtomicBoolean();
        sequencer.pauseAt(Kind.CREATE.of("runs/"), () -> {
            cluster.clock.advance(Duration.ofMinutes(2));
            sequencer.ledger.compactDue(Compactor.Size.SMALL);
            sequencer.pauseAt(Kind.CREATE.of("runs/"), () -> redone.set(true));
        });

        assertThat(young.restore(3, KEYED)).isEqualTo(5);

        assertThat(sequencer.table().log().head().peek().layout().keys()).noneMatch(keys -> keys.newestVersion() <= 2);
        assertThat(redone).isFalse();
        assertThat(young.restore(3, KEYED)).isEqualTo(5);
    }

    @Test
    void aRestoreIsRefusedIfItsKeyIsUsedAndForgottenWhileItIsWorkedOut() {
        Table held = sequencer.table().forRequestOfAge(Duration.ZERO);
        sequencer.pauseAt(Kind.CREATE.of("runs/"), this::outliveTheKeyOfAFileThatIsRemoved);

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> held.restore(0, KEYED));
        assertThat(sequencer.version()).isEqualTo(4);
    }

    private void holdUpNextCall(Runnable meanwhile) {
        follower.link = delivery -> {
            follower.link = Cluster.Delivery::arrive;
            meanwhile.run();
            return delivery.arrive();
        };
    }

    @Test
    void theKeysOfCreatesAndDropsOutlastAnyNumberOfLaterOnes() {
        Ledger ledger = sequencer.ledger;
        Table first = ledger.create("often", Cluster.DEFINITION, "create");
        first.drop("drop");
        for (int i = 0; i < 300; i++) {
            cluster.clock.advance(Duration.ofDays(1));
            ledger.create("often", Cluster.DEFINITION).drop();
        }

        assertThat(follower.ledger.create("often", Cluster.DEFINITION, "create").id())
                .isEqualTo(first.id());
        assertThat(ledger.tables()).doesNotContain("often");
        ledger.create("often", Cluster.DEFINITION, "another");
        follower.ledger.table("often").drop("drop");
        assertThat(ledger.tables()).contains("often");
    }

    @Test
    void aDropOfAVersionThatWasYetToComeStaysRefusedOnceItHasCome() {
        assertRefused(ErrorCode.CONFLICT, () -> sequencer.table().drop("key", 3L));
        sequencer.append(1);

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().drop("key", 3L));
        assertThat(sequencer.ledger.tables()).contains(TableFixture.NAME);
    }

    @Test
    void aDropWithoutAKeyKnowsItsOwnSealThoughTheReplyIsLost() {
        follower.assertCurrent();
        loseNextReply(() -> sequencer.ledger.create(TableFixture.NAME, Cluster.DEFINITION));

        follower.table().drop();

        assertThat(follower.version()).isZero();
    }

    private void outliveTheKeyOfAFileThatIsRemoved() {
        sequencer.send(Edit.add("a", 1), KEYED);
        sequencer.send(Edit.remove("a"), CommitOptions.NONE);
        outliveKeys();
    }

    private void commitEpochsOfManyApps() {
        Map<String, Entry.Epoch> ended = IntStream.range(0, 10_000)
                .mapToObj(i -> new Entry.Epoch("app-" + i, 1, null))
                .collect(Collectors.toMap(Entry.Epoch::app, epoch -> epoch));
        sequencer
                .table()
                .log()
                .sequencer()
                .submit(draft -> List.of(new Entry.Commit(
                        3,
                        draft.timeMillis(),
                        "append",
                        null,
                        null,
                        Change.EMPTY,
                        List.of(),
                        "0".repeat(32),
                        false,
                        null,
                        null,
                        null,
                        ended)));
    }

    private void outliveKeys() {
        sequencer.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
        sequencer.ledger.compactDue(Compactor.Size.SMALL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aCommittedMergeNeverLooksAbandoned(int retentions) {
        String id = sequencer.table().merges().open(MERGE, "key").id();
        sequencer.handIn(id, 0, Edit.add("merged", 1));
        long version = sequencer.table().merges().commit(id);
        cluster.model.apply(Edit.add("merged", 1));
        for (int i = 0; i < retentions; i++) {
            sequencer.outliveRetention();
        }

        Merges later = cluster.start().table().merges();
        assertThat(List.of(later.get(id), later.open(MERGE, "key"))).allSatisfy(merge -> assertThat(merge)
                .returns(MergeInfo.COMMITTED, MergeInfo::state)
                .returns(version, MergeInfo::version));
    }

    @Test
    void aSlowClockDoesNotShortenTheLifeOfAnOpeningsKey() {
        cluster.store.setClock(() -> cluster.clock.nanoTime() / 1_000_000);
        sequencer.append(1);
        sequencer.table().checkpoint(false);
        cluster.clock.setWrongBy(Duration.ofDays(-2));
        follower.link = delivery -> {
            cluster.clock.setWrongBy(Duration.ZERO);
            return delivery.arrive();
        };
        Merges merges = follower.table().merges();
        merges.abandon(merges.open(MERGE, "key").id());
        sequencer.table().checkpoint(false);
        sequencer.ledger.compactDue(Compactor.Size.SMALL);

        assertRefused(ErrorCode.NOT_FOUND, () -> merges.open(MERGE, "key"));
    }

    @Test
    void aHandleOfSeveralRunsIsUsedUpByATask() {
        String id = sequencer.table().merges().open(MERGE).id();
        Change both = Change.concat(List.of(sequencer.stored(Edit.add("a", 1)), sequencer.stored(Edit.add("b", 1))));
        sequencer.table().merges().fetchResult(id, 0, both.toBytes()).get().run();
        sequencer.table().merges().commit(id);

        assertRefused(ErrorCode.BAD_REQUEST, () -> sequencer.table().commitHandle(both.toBytes(), KEYED))
                .hasMessageContaining("used before");
    }

    @Test
    void aRestoreBringsRowsBackAsChangesOfData() {
        Table table = sequencer.table();
        long packed = TableFixture.commit(
                table, new Edit(Map.of("packed", 1L), Set.of("file-1", "file-2")), false, CommitOptions.NONE);
        sequencer.send(Edit.remove("packed"), CommitOptions.NONE);

        EntryCursor add =
                table.commitAt(table.restore(packed, KEYED)).adds().get(0).entries();

        assertThat(add.advance()).isTrue();
        assertThat(add.flags()).isEqualTo(RowBatch.DATA_CHANGE);
    }

    private void addWeight() {
        addColumn("weight");
    }

    private void addColumn(String name) {
        sequencer.table().alter(new TableChange(List.of(Field.of(name, DataType.Primitive.LONG)), null));
    }

    private static byte[] weighing(String path, String weight) {
        return ("{\"add\":{\"path\":\"%s\",\"size\":1,\"stats\":{\"numRecords\":5,"
                        + "\"minValues\":{\"id\":1,\"weight\":%s},\"maxValues\":{\"id\":1}}}}\n")
                .formatted(path, weight)
                .getBytes(UTF_8);
    }

    /** As a small body is committed, or a large one. */
    private static long send(Cluster.Node node, byte[] lines, boolean streamed) {
        if (!streamed) {
            return node.table().commitLines(lines, lines.length, KEYED).version();
        }
        try (CommitUpload upload = node.table().newUpload(KEYED)) {
            upload.feed(lines, lines.length);
            return upload.commit(lines, 0).version();
        }
    }
}
