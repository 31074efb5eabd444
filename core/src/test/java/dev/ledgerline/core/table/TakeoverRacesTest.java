package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover among a predecessor's slots, its readers and a rival's fence. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass(name = "in format 4: {0}")
@ValueSource(booleans = {false, true})
class TakeoverRacesTest {

    private final boolean isOldStore;
    private final Cluster cluster;
    private final Cluster.Node sequencer;
    private final Cluster.Node successor;
    private final Cluster.Node follower;
    private TableState start;
    private long first;

    TakeoverRacesTest(boolean isOldStore) {
        this.isOldStore = isOldStore;
        this.cluster = new Cluster(Cluster.DEFINITION, isOldStore);
        this.sequencer = cluster.startRemote("sequencer");
        this.successor = cluster.startRemote("successor");
        this.follower = cluster.startRemote("follower");
    }

    @BeforeEach
    void lead() {
        sequencer.append(3);
        successor.assertCurrent();
        follower.assertCurrent();
        start = sequencer.table().log().head().peek();
        first = start.slot() + 1;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aSuccessorEndsTheTermBeforeItReadsTheLog() {
        List<Boolean> ended = new ArrayList<>();
        Runnable look = () -> ended.add(cluster.hasLastTermEnded()
                && !follower.table()
                        .log()
                        .log()
                        .markers()
                        .hasMarker(start.sequencer().term()));
        successor.pauseAt(Cluster.END_OF_TERM, () -> successor.pauseAt(Kind.LIST.of("log/"), look));
        successor.pauseAt(Kind.CREATE.of("log/"), look);

        succeed();

        assertThat(ended).containsExactly(true, true);
        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @ParameterizedTest(name = "{0} won, {1} void")
    @CsvSource({"0, 1", "0, 7", "3, 0", "3, 2", "6, 7"})
    void versionsAreFoundByNumberAndByTimeBesideSlotsThatCameTooLate(int won, int voids) {
        successor.pauseAt(Cluster.END_OF_TERM, () -> {
            for (int i = 0; i < won; i++) {
                commitLater(sequencer);
            }
            // The lost slot holds no commit, so the first void one has the very version that comes next.
            crashWithInFlight(first + won, voids);
        });
        TableFixture.takeOver(successor.table());

        for (int i = 0; i < 9; i++) {
            commitLater(successor);
            Table table = follower.table();
            List<CommitInfo> history = table.history(Long.MAX_VALUE, 100);
            assertThat(history).extracting(CommitInfo::author).containsOnlyNulls();
            for (CommitInfo commit :
                    history.stream().filter(c -> c.version() > 3).toList()) {
                assertThat(table.commitAt(commit.version()).info()).isEqualTo(commit);
                assertThat(versionAt(commit.time())).isEqualTo(commit.version());
                assertThat(versionAt(commit.time().plusMillis(500))).isEqualTo(commit.version());
                assertThat(versionAt(commit.time().minusMillis(1))).isEqualTo(commit.version() - 1);
            }
        }
    }

    @Test
    void aLateCheckOfAnOlderTermDoesNotGetALeftOutSlotConfirmed() {
        int steps = 0;
        while (checksAnOlderTermAfter(steps)) {
            steps++;
        }
        assertThat(steps).isGreaterThan(10);
    }

    /**
     * The sequencer is deposed twice, the second time unawares. Amid its next commit, it checks its first term, as a stalled
     * write of that would. Returns false if the commit takes fewer steps.
     */
    private boolean checksAnOlderTermAfter(int steps) {
        try (Cluster own = new Cluster(Cluster.DEFINITION, isOldStore)) {
            Cluster.Node twice = own.startRemote("twice");
            Cluster.Node rival = own.startRemote("rival");
            twice.append(1);
            Head head = twice.table().log().head();
            Entry.Fence older = head.peek().sequencer();
            Stream.of(rival, twice, rival).forEach(node -> TableFixture.takeOver(node.table()));
            rival.append(1);
            List<Boolean> checks = new ArrayList<>();
            twice.store.at(steps, step -> true, () -> checks.add(head.liveness().lasts(older)));

            long version = sendUnread(twice, Edit.add("acknowledged", 1), CommitOptions.NONE);

            assertThat(rival.files(At.version(version)))
                    .as("the acknowledged version, after %d steps", steps)
                    .containsKey("acknowledged");
            assertThat(checks).doesNotContain(true);
            return !checks.isEmpty();
        }
    }

    @Test
    @KnownBug(value = "doubled-slot-hides-a-removed-folder", failsWith = "the commit into a removed folder")
    void aLastSlotThatLandsAgainDoesNotHideThatItsFolderWasRemoved() {
        try (Cluster own = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100), isOldStore)) {
            Cluster.Node next = own.startRemote("next");
            own.startRemote("first").append(2);
            next.assertCurrent();
            String last = own.logFolder()
                    + own.slotName(next.table().log().head().peek().slot());
            own.store
                    .objects()
                    .delete(own.objects("").stream()
                            .filter(name -> !name.equals(last))
                            .toList());

            Throwable refusal = catchThrowable(() -> {
                TableFixture.takeOver(next.table());
                sendUnread(next, Edit.add("late", 1), CommitOptions.NONE);
            });

            assertThat(refusal).as("the commit into a removed folder").isInstanceOf(LedgerlineException.class);
        }
    }

    @Test
    void aSlotThatLandsAfterTheSuccessorHasReadTheLogIsNeitherAcknowledgedNorServed() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        try (Pause fence = successor.store.pauseAt(Kind.CREATE.of("/fence"))) {
            CompletableFuture<Void> takeover =
                    CompletableFuture.runAsync(() -> TableFixture.takeOver(successor.table()));
            fence.awaitReached();
            sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
                follower.pauseAt(Kind.ANSWER.of("/fence"), () -> {
                    fence.resume();
                    takeover.join();
                });
                assertThat(follower.table().log().current().sequencerAddress()).isEqualTo("successor");
            });

            assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(NotSequencerException.class);
        }
        successor.append(1);
        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @Test
    void aReaderThatHearsOfAFenceAmidSlotsThatItLeftOutSeesNoDamage() {
        try (Pause fence = successor.store.pauseAt(Kind.CREATE.of("/fence"))) {
            CompletableFuture<Void> takeover = CompletableFuture.runAsync(this::succeed);
            fence.awaitReached();
            landLate(0);
            landLate(1);
            TableLog reader = follower.table().log();
            follower.resources.resources().cache().clear();
            follower.pauseAt(Kind.ANSWER.of(cluster.slotName(first)), () -> {
                fence.resume();
                takeover.join();
                reader.log().terms().findLater();
            });
            List<StoreStep> steps = follower.store.recordSteps();

            assertThat(reader.head().look().version()).isEqualTo(4);

            assertThat(steps).as("a new load, as after damage").noneMatch(Kind.READ.of("checkpoints/"));
        }
        follower.assertCurrent();
    }

    @Test
    void aDeposedSequencerThatHasReadTheFenceDoesNotVouchForItsOwnSlotOfThatNumber() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            TableFixture.takeOver(successor.table());
            sequencer.assertCurrent();
        });
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> assertThat(
                        follower.table().log().current().sequencerAddress())
                .isEqualTo("successor"));

        assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(NotSequencerException.class);

        follower.assertCurrent();
    }

    @Test
    void aSlotThatTheSuccessorHasReadIsAcknowledgedAfterItsTermHasEnded() {
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> TableFixture.takeOver(successor.table()));

        submitUpkeep(sequencer.table().log().leadership().sequencer());

        assertThat(follower.table().log().current().slot()).isEqualTo(first + 1);
    }

    @Test
    void aSuccessorThatStandsStillBeforeItsFenceHoldsNobodyUpAndThenUndoesNothing() {
        successor.pauseAt(Kind.CREATE.of("/fence"), () -> sequencer.append(2));

        succeed();

        follower.assertCurrent();
        cluster.assertDurable();
    }

    @Test
    void aTermIsNotRevivedByUndoingItsEnd() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        succeed();
        if (isOldStore) {
            follower.table().log().log().markers().create(term.term());
        } else {
            cluster.store.objects().delete(cluster.store.objects().list(Tenures.FOLDER, "", 100));
        }

        assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(NotSequencerException.class);
    }

    @Test
    void cleanupDeletesTheSlotsThatCameTooLate() {
        String late = cluster.slotName(first + 2);
        crashWithInFlight(first, 2);
        assertThat(cluster.objects(late)).hasSize(1);
        succeed();

        successor.outliveRetention();

        assertThat(cluster.objects(late)).isEmpty();
        cluster.assertDurable();
    }

    @Test
    void slotsThatCameTooLateForTheirTermAndFillAGapOfCleanupAreNotTakenForTheLog() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        String late = cluster.slotName(first);
        sequencer.pauseAt(Kind.CREATE.of(late), () -> {
            succeed();
            successor.outliveRetention();
        });
        assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(NotSequencerException.class);
        assertThat(cluster.objects(late)).hasSize(1);

        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @ParameterizedTest(name = "proofs are offered: {0}")
    @ValueSource(booleans = {false, true})
    void aTermThatNeverLedGetsNoWordFromAnEarlierTermOfItsProcess(boolean isOfferedProofs) {
        follower.isOfferedProofs = isOfferedProofs;
        Entry.Fence rival =
                Entry.Fence.of(new Term(7, start.sequencer().tenure()), "sequencer", true, start.termOrdinal() + 1);
        Log log = follower.table().log().log();
        if (isOldStore) {
            log.markers().create(rival.term());
            log.markers().delete(start.sequencer().term());
        } else {
            cluster.endLastTerm();
        }
        log.contend(
                rival.ordinal(),
                new Slot(
                        rival.term(),
                        start.digest(),
                        first,
                        start.version(),
                        start.version(),
                        start.timeMillis(),
                        0,
                        List.of(rival)));
        List<byte[]> answers = new ArrayList<>();
        follower.feedLink = delivery -> {
            answers.add(delivery.arrive());
            return answers.get(answers.size() - 1);
        };
        follower.proofLink = follower.feedLink;

        follower.assertCurrent();

        // The first question is of the earlier term, unless a proof has shown its end. Longer answers are to a roll
        // call.
        assertThat(answers)
                .map(answer -> answer.length)
                .contains(0)
                .filteredOn(length -> length > 0 && length <= Long.BYTES)
                .isEqualTo(isOfferedProofs ? List.of() : List.of(Long.BYTES));
    }

    @Test
    void everyVersionIsFoundAmongMoreTermsThanARootRecords() {
        for (int term = 0; term < 100; term++) {
            Cluster.Node next = term % 2 == 0 ? successor : sequencer;
            TableFixture.takeOver(next.table());
            next.append(1);
        }

        Cluster.Node fresh = cluster.startRemote("fresh");
        List<StoreStep> steps = fresh.store.recordSteps();
        fresh.assertCurrent();
        assertThat(steps)
                .filteredOn(Kind.READ.of("/fence"))
                .filteredOn(step -> cluster.store.objects().size(step.name()) >= 0)
                .hasSizeLessThan(10);
        Table table = fresh.table();
        for (long version = 1; version <= cluster.model.version(); version += 7) {
            assertThat(table.commitAt(version).info().version()).isEqualTo(version);
        }
    }

    @Test
    void noMoreSlotsAreInFlightThanAListingLooksAhead() {
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            sendInVain(Log.MAX_IN_FLIGHT - 1);
            assertRefused(ErrorCode.BUSY, () -> sequencer.send(Edit.add("waits", 1), CommitOptions.NONE));
        });
        sequencer.send(Edit.add("first", 1), CommitOptions.NONE);

        assertThat(cluster.objects(cluster.slotName(first + Log.MAX_IN_FLIGHT))).isEmpty();
    }

    @Test
    void aSlotThatWasWrittenBehindALostOneIsNotAcknowledged() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        try (Pause lost = sequencer.store.pauseAt(Kind.CREATE.of(cluster.slotName(first)))) {
            CompletableFuture<Void> earlier = CompletableFuture.runAsync(() -> submitUpkeep(term));
            lost.awaitReached();
            // The second proposer sleeps only once its own slot has landed.
            cluster.clock.onNextSleepOf(Duration.ofMillis(1), () -> {
                assertThat(cluster.objects(cluster.slotName(first + 1))).hasSize(1);
                succeed();
                lost.resume();
                assertThatThrownBy(earlier::join).hasCauseInstanceOf(NotSequencerException.class);
            });

            assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(NotSequencerException.class);
        }
    }

    @Test
    void aDeposedSequencerPassesNoRefusalOn() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        succeed();

        assertThatThrownBy(() -> term.submit(draft -> {
                    throw LedgerlineException.conflict("It rests on an old state.", draft.version());
                }))
                .isInstanceOf(NotSequencerException.class);
    }

    @Test
    void aRivalWhoseFenceCameFirstKeepsItsTerm() {
        successor.pauseAt(
                Kind.DELETE.of("terms/").or(Kind.CREATED.of(Tenures.FOLDER)),
                () -> TableFixture.takeOver(follower.table()));

        succeed();

        assertThat(successor.table().describe(At.newest()).sequencer()).isEqualTo("follower");
        assertThat(follower.ledger.status().get(0).takeovers()).isOne();
        assertThat(cluster.isLastTermUnended()).isTrue();
        assertThat(cluster.objects("terms/")).hasSize(isOldStore ? 1 : 0);
    }

    /** Release 0.1 reads format 1 alone, and would take over without deleting the marker. */
    @Test
    void everyFenceHasAFormatThatACoordinatorWithoutMarkersRefuses() {
        succeed();

        int formatOffset = "LDGRS".length();
        assertThat(cluster.objects("log/"))
                .allMatch(name -> cluster.store.objects().read(name)[formatOffset] > 1);
    }

    private void succeed() {
        TableFixture.takeOver(successor.table());
        successor.append(1);
    }

    /** Stores a slot of the sequencer's term, with so many in flight before it. */
    private void landLate(int unconfirmed) {
        Log log = sequencer.table().log().log();
        Slot slot = new Slot(
                start.sequencer().term(),
                start.digest(),
                first + unconfirmed,
                start.version(),
                start.version(),
                start.timeMillis(),
                unconfirmed,
                List.of());
        log.put(start.termOrdinal(), slot, log.seal(slot));
    }

    private void commitLater(Cluster.Node node) {
        cluster.clock.advance(Duration.ofSeconds(1));
        Edit edit = Edit.add("file-" + (cluster.model.version() + 1), 1);
        assertThat(sendUnread(node, edit, CommitOptions.NONE)).isEqualTo(cluster.model.apply(edit));
    }

    /** With no read before it, by which a sequencer would learn that its term has ended. */
    private static long sendUnread(Cluster.Node node, Edit edit, CommitOptions options) {
        byte[] lines = edit.jsonLines(true);
        return node.table().commitLines(lines, lines.length, options).version();
    }

    private long versionAt(Instant time) {
        return follower.table().describe(At.timestamp(time)).version();
    }

    /** The sequencer dies with a slot of upkeep that never lands, and {@code behindIt} slots of one commit each. */
    private void crashWithInFlight(long slot, int behindIt) {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        cluster.clock.advance(Duration.ofSeconds(1));
        sequencer.pauseAt(Kind.CREATE.of(cluster.slotName(slot)), () -> {
            sendInVain(behindIt);
            sequencer.store.crash();
        });
        assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(SimulatedCrash.class);
    }

    private void sendInVain(int commits) {
        for (int i = 0; i < commits; i++) {
            Edit edit = Edit.add("void-" + i, 1);
            assertRefused(
                    ErrorCode.OUTCOME_UNKNOWN,
                    () -> sendUnread(sequencer, edit, CommitOptions.NONE.withAuthor("void")));
        }
    }

    private static void submitUpkeep(Sequencer term) {
        term.submit(draft -> List.of(new Entry.FilesRewritten(List.of(), List.of(), List.of())));
    }
}
