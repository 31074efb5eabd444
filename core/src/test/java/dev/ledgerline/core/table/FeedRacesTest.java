package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers that ask the sequencer for the end of the log. */
class FeedRacesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.startRemote("sequencer");
    private final Cluster.Node follower = cluster.startRemote("follower");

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
    void aReadThatIsOfferedNoProofCostsItsFiveChecksAndTheSequencerNothing() {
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
        reader.store.failAlways(Kind.CREATE.of(""));
        assertThat(reader.version()).isEqualTo(2);
    }

    @Test
    void aCommandReadsAStoreInWhichItMayNotDeleteButACoordinatorDoesNot() {
        Cluster.Node command = cluster.start();
        command.store.onEveryStep(FeedRacesTest::denyDeletes);
        assertThat(command.version()).isEqualTo(1);

        sequencer.append(1);
        follower.feedLink = delivery -> new byte[0];
        cluster.loseMilestones();
        follower.store.onEveryStep(FeedRacesTest::denyDeletes);
        assertRefused(ErrorCode.BUSY, follower::version);
    }

    @Test
    void aCommandWhoseDeleteMerelyFailsServesNoUnconfirmedSlot() {
        Cluster.Node command = cluster.start();
        command.store.failAlways(Kind.DELETE.of(""));
        assertRefused(ErrorCode.BUSY, command::version);
    }

    @Test
    void aProbeThatAMilestoneConfirmsLeavesTheMarker() {
        sequencer.append(1);
        sequencer.ledger.tidy();

        cluster.start().assertCurrent();

        assertThat(cluster.objects("terms/")).hasSize(1);
    }

    @Test
    void aProbeThatALaterSlotConfirmsLeavesTheMarker() {
        Cluster.Node prober = cluster.start();
        prober.pauseAt(Kind.READ.of("terms/"), () -> sequencer.append(1));
        assertThat(prober.table().log().current().version()).isEqualTo(1);
        assertThat(cluster.objects("terms/")).hasSize(1);
    }

    @Test
    void aSequencerWhoseMarkerAReaderDeletedBeginsANewTerm() {
        cluster.start().version();
        assertThat(cluster.objects("terms/")).isEmpty();
        for (int round = 0; round < 2; round++) {
            sequencer.ledger.tidy();
            cluster.clock.advance(Duration.ofSeconds(1));
        }
        sequencer.append(1);
        follower.assertCurrent();

        assertReadsByTheSequencersProof();
    }

    @Test
    void aMarkerThatMayStillLandLateIsNeverUsed() {
        Cluster.Node successor = cluster.startRemote("sequencer");
        successor.store.delayWrite("terms/");
        successor.append(1);
        follower.assertCurrent();
        cluster.start().append(1);
        cluster.store.landLateWrites();
        successor.assertCurrent();
    }

    @Test
    void aSequencerThatResignsTakesItsMarkerAlong() {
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
    void aSlotThatACommandWithoutTheRightToDeleteServedIsNeverTakenBack() {
        Cluster.Node command = cluster.start();
        command.store.onEveryStep(FeedRacesTest::denyDeletes);

        assertNeverTakenBack(command::version);
    }

    @Test
    void cleanupDeletesTheMarkerOfATakeoverThatCrashed() {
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

    private static void assertOnlyChecks(List<StoreStep> steps) {
        assertThat(steps).noneMatch(Kind.LIST.of(""));
        assertThat(steps)
                .filteredOn(Kind.READ.of(""))
                .map(StoreStep::name)
                .satisfiesExactlyInAnyOrder(
                        marker -> assertThat(marker).contains("terms/"),
                        end -> assertThat(end).contains("ended/"),
                        fence -> assertThat(fence).endsWith("/fence"),
                        record -> assertThat(record).startsWith("_catalog/"),
                        slot -> assertThat(slot).contains("log/").doesNotEndWith("/fence"));
    }

    private static void denyDeletes(StoreStep step) {
        if (step.kind() == Kind.DELETE) {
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
