package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers that ask the sequencer for the end of the log. */
@ParameterizedClass(name = "in format 4: {0}")
@ValueSource(booleans = {false, true})
class FeedRacesTest {
    private static final String FULL = "No space left on device";

    private final boolean isOldStore;
    private final Cluster cluster;
    private final Cluster.Node sequencer;
    private final Cluster.Node follower;

    FeedRacesTest(boolean isOldStore) {
        this.isOldStore = isOldStore;
        this.cluster = new Cluster(Cluster.DEFINITION, isOldStore);
        this.sequencer = cluster.startRemote("sequencer");
        this.follower = cluster.startRemote("follower");
    }

    @BeforeEach
    void follow() {
        sequencer.append(1);
        follower.assertCurrent();
        follower.ledger.follow();
        cluster.loseMilestones();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aReadThatIsOfferedNoProofCostsItsChecksAndTheSequencerNothing() {
        follower.isOfferedProofs = false;
        sequencer.append(4);
        List<StoreStep> ofFollower = follower.store.recordSteps();
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();

        assertThat(follower.version()).isEqualTo(5);
        assertOnlyChecks(ofFollower);
        assertThat(ofSequencer).isEmpty();
    }

    @Test
    void aReadDoesNotWaitForAWriteInFlight() {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(
                Kind.CREATED.of("log/"), () -> served.addAll(List.of(follower.version(), sequencer.version())));
        sequencer.append(1);
        assertThat(served).containsExactly(1L, 1L);
    }

    @Test
    void aPlanThatRanAheadOfAFailedProofIsComputedAgain() {
        follower.isOfferedProofs = false;
        cluster.start().append(2);
        List<Long> planned = new ArrayList<>();
        long served = follower.table().readingAhead(At.newest(), view -> {
            planned.add(view.version());
            return view.version();
        });
        assertThat(planned).containsExactly(1L, 3L);
        assertThat(served).isEqualTo(3);
    }

    @Test
    void aRefusalThatRanAheadOfAFailedProofIsDropped() {
        cluster.start().append(2);
        assertThat(follower.table().readingAhead(At.version(3), View::version)).isEqualTo(3);
    }

    @Test
    void aSlotThatAProbeServedBeforeItsSequencerSawItIsNeverTakenBack() {
        Cluster.Node prober = cluster.start();
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(
                Kind.CREATED.of("log/"),
                () -> served.addAll(List.of(prober.version(), follower.version(), sequencer.version())));
        sequencer.append(1);
        assertThat(served).containsExactly(2L, 2L, 2L);
    }

    @Test
    void aCoordinatorThatOpensTheTableAheadOfItsSequencerIsNeverTakenBack() {
        assertNeverTakenBack(cluster.startRemote("newcomer")::version);
    }

    @Test
    void aLaterSlotThatOverlapsTheProbedOneDoesNotConfirmIt() {
        Cluster.Node prober = cluster.start();
        prober.pauseAt(
                Kind.SYNC.of("log/"),
                () -> assertRefused(
                        ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.add("later", 1), CommitOptions.NONE)));
        assertNeverTakenBack(() -> prober.table().log().current().version());
    }

    @Test
    void aLookBeforeATakeoverLeavesNoUnconfirmedSlotToBeServed() {
        assertNeverTakenBack(() -> {
            follower.table().log().head().look();
            return follower.version();
        });
    }

    @Test
    void aRebuildLeavesNoUnconfirmedSlotToBeServed() {
        assertNeverTakenBack(() -> {
            follower.table().log().head().reload();
            return follower.version();
        });
    }

    @Test
    void aProbeServesAnUnconfirmedSlotFromAStoreThatTakesNoWrites() {
        sequencer.store.crashAt(0, Kind.CREATED.of("log/"));
        assertThatThrownBy(() -> sequencer.append(1)).isInstanceOf(SimulatedCrash.class);
        Cluster.Node reader = cluster.start();
        failCreates(reader, isOldStore ? "The store failed." : FULL);
        assertThat(reader.version()).isEqualTo(2);
    }

    @Test
    void aCommandReadsAStoreInWhichItMayNotEndATermButACoordinatorDoesNot() {
        Cluster.Node command = cluster.start();
        command.store.onEveryStep(this::denyEnding);
        assertThat(command.version()).isEqualTo(1);

        sequencer.append(1);
        follower.feedLink = delivery -> new byte[0];
        cluster.loseMilestones();
        follower.store.onEveryStep(this::denyEnding);
        assertRefused(ErrorCode.BUSY, follower::version);
    }

    @Test
    void aCommandThatMerelyFailsToEndATermServesNoUnconfirmedSlot() {
        Cluster.Node command = cluster.start();
        command.store.failAlways((isOldStore ? Kind.DELETE : Kind.CREATE).of(""));
        assertRefused(ErrorCode.BUSY, command::version);
    }

    @Test
    void aCoordinatorWhoseCreatesFailIsNotTakenBackByASequencerWhoseClocksStoodStill() {
        assertNotTakenBackAfterAFreeze("The store failed.", Duration.ZERO);
    }

    @Test
    void norIsOneInAFullStoreByASequencerWhoseMachineWasSuspended() {
        assertNotTakenBackAfterAFreeze(FULL, Duration.ofSeconds(3));
    }

    @Test
    @KnownBug(value = "read-rested-on-the-sequencers-clock", failsWith = "the versions in the order served")
    void norByOneWhoseClocksStoodStill() {
        assumeFalse(isOldStore);
        assertNotTakenBackAfterAFreeze(FULL, Duration.ZERO);
    }

    /** The sequencer is frozen once its slot has landed, and afterwards its wall clock alone is {@code noticed} ahead. */
    private void assertNotTakenBackAfterAFreeze(String failure, Duration noticed) {
        Cluster.Node reader = cluster.startRemoteWithOwnClock("reader");
        reader.feedLink = frozen -> new byte[0];
        reader.proofLink = reader.feedLink;
        failCreates(reader, failure);
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            try {
                served.add(reader.version());
            } catch (LedgerlineException refused) {
                assertThat(refused.code()).isEqualTo(ErrorCode.BUSY);
                assertThat(failure).isNotEqualTo(FULL);
            }
            cluster.clock.suspendFor(noticed);
            served.addAll(List.of(sequencer.version(), follower.version()));
        });
        sequencer.send(Edit.add("unconfirmed", 1), CommitOptions.NONE);
        assertThat(served).as("the versions in the order served").isNotEmpty().isSorted();
    }

    private static void failCreates(Cluster.Node node, String failure) {
        node.store.onEveryStep(step -> {
            if (step.kind() == Kind.CREATE) {
                throw new StoreException(failure);
            }
        });
    }

    @Test
    void aProbeThatAMilestoneConfirmsLeavesTheTermAlone() {
        sequencer.append(1);
        sequencer.ledger.tidy();

        cluster.start().assertCurrent();

        assertThat(cluster.isLastTermUnended()).isTrue();
    }

    @Test
    void aProbeThatALaterSlotConfirmsLeavesTheTermAlone() {
        Cluster.Node prober = cluster.start();
        prober.pauseAt(Cluster.LOOK_AT_TERM, () -> sequencer.append(1));
        assertThat(prober.table().log().current().version()).isEqualTo(1);
        assertThat(cluster.isLastTermUnended()).isTrue();
    }

    @Test
    void aSequencerWhoseTermAReaderEndedBeginsANewOne() {
        cluster.start().version();
        assertThat(cluster.isLastTermUnended()).isFalse();
        for (int round = 0; round < 2; round++) {
            sequencer.ledger.tidy();
            cluster.clock.advance(Duration.ofSeconds(1));
        }
        sequencer.append(1);
        follower.assertCurrent();

        assertReadsByTheSequencersProof();
    }

    @Test
    void aTakeoversFirstWriteMayLandLate() {
        Cluster.Node successor = cluster.startRemote("sequencer");
        successor.store.delayWrite(isOldStore ? "terms/" : Tenures.FOLDER);
        successor.append(1);
        follower.assertCurrent();
        cluster.start().append(1);
        cluster.store.landLateWrites();
        successor.assertCurrent();
    }

    @Test
    void aSequencerThatResignsGivesNoOldVersion() {
        sequencer.ledger.resign();
        cluster.start().append(1);
        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @Test
    void aDeposedSequencerThatHasNotNoticedGivesNoOldVersion() {
        cluster.start().append(2);

        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @Test
    void aWriteThatLandedBeforeATakeoverIsNoProof() {
        List<Long> served = new ArrayList<>();
        // The slot has landed, and the sequencer has not heard so.
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            cluster.start().send(Edit.add("later", 1), CommitOptions.NONE);
            served.add(follower.version());
        });
        assertThat(sequencer.send(Edit.add("earlier", 1), CommitOptions.NONE)).isEqualTo(2);
        served.add(sequencer.version());
        assertThat(served).containsExactly(3L, 3L);
    }

    @Test
    void readsDoNotWaitForASilentSequencerUntilItHasAnsweredInTheBackground() {
        AtomicInteger questions = new AtomicInteger();
        follower.feedLink = delivery -> {
            questions.incrementAndGet();
            return new byte[0];
        };
        for (int i = 0; i < 3; i++) {
            follower.assertCurrent();
        }
        assertThat(questions).as("one for its word, and one roll call").hasValue(2);
        follower.ledger.follow();
        assertThat(questions).hasValue(3);

        follower.feedLink = Cluster.Delivery::arrive;
        follower.ledger.follow();
        assertReadsByTheSequencersProof();
    }

    @Test
    void anAnswerThatIsDamagedOrCutShortIsPassedOver() {
        for (int cut : new int[] {0, 1, 9}) {
            follower.feedLink = Cluster.Delivery::arrive;
            follower.ledger.follow();
            sequencer.append(1);
            follower.feedLink = delivery -> {
                byte[] answer = delivery.arrive();
                if (answer.length <= Long.BYTES) {
                    return answer;
                }
                answer[answer.length - 20] ^= 1;
                return Arrays.copyOf(answer, answer.length - cut);
            };
            follower.assertCurrent();
        }
    }

    @Test
    void aFollowerThatCleanupHasPassedDoesNotServeWhatItHolds() {
        sequencer.outliveRetention();
        follower.assertCurrent();
    }

    @Test
    void aCommitThatARebuildKeptOutOfTheSequencersStateIsServed() {
        sequencer.pauseAt(Kind.CREATE.of("log/"), sequencer.table().log().head()::reload);
        sequencer.commit(Edit.add("acknowledged", 1));

        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @Test
    void aSlotThatACommandWithoutTheRightToEndATermServedIsNeverTakenBack() {
        Cluster.Node command = cluster.start();
        command.store.onEveryStep(this::denyEnding);

        assertNeverTakenBack(command::version);
    }

    @Test
    void cleanupDeletesTheMarkerOfATakeoverThatCrashed() {
        assumeTrue(isOldStore);
        List<String> inForce = cluster.objects("terms/");
        follower.table().log().log().markers().create(7);

        sequencer.ledger.clean();

        assertThat(cluster.objects("terms/")).hasSize(1).isEqualTo(inForce);
    }

    private void assertReadsByTheSequencersProof() {
        List<StoreStep> ofFollower = follower.store.recordSteps();
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();
        follower.version();
        assertThat(ofFollower).isEmpty();
        assertOnlyChecks(ofSequencer);
    }

    private void assertOnlyChecks(List<StoreStep> steps) {
        assertThat(steps).noneMatch(Kind.LIST.of(""));
        List<String> ofTerm = isOldStore
                ? List.of(".*/terms/.*", ".*/ended/.*")
                : List.of(Tenures.FOLDER + ".*", Tenures.MIRRORS + ".*");
        List<String> wanted = Stream.concat(ofTerm.stream(), Stream.of(".*/fence", "_catalog/t/\\d+", ".*/log/.*\\d"))
                .toList();
        List<StoreStep> reads = steps.stream().filter(Kind.READ.of("")).toList();
        assertThat(reads).hasSameSizeAs(wanted);
        assertThat(wanted)
                .allMatch(name -> reads.stream().anyMatch(read -> read.name().matches(name)));
    }

    private void denyEnding(StoreStep step) {
        if (step.kind() == (isOldStore ? Kind.DELETE : Kind.CREATE)) {
            throw new StoreException("Access Denied (Service: S3, Status Code: 403)");
        }
    }

    /** {@code reader} runs while the sequencer's next slot has landed without its knowing. */
    private void assertNeverTakenBack(LongSupplier reader) {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(
                Kind.CREATED.of("log/"),
                () -> served.addAll(List.of(reader.getAsLong(), follower.version(), sequencer.version())));
        sequencer.send(Edit.add("unconfirmed", 1), CommitOptions.NONE);
        assertThat(served).hasSize(3).isSorted();
    }
}
