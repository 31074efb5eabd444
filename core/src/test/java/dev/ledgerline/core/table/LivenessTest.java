package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.write.commit.KeySearch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private static final Cluster.Link CUT = delivery -> {
        throw new PeerUnreachableException("cut off");
    };

    @Test
    void aSequencerWhoseRepliesAreLostIsReplacedThoughItsLogMoves() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node second = cluster.start("second");
            first.append(1);
            second.append(1);
            witness(cluster);

            second.link = CUT;
            writeWhileWatched(cluster, second, first);
            assertThat(second.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(4);
            assertThat(second.table().describe(At.newest()).sequencer()).isEqualTo("second");

            first.link = CUT;
            writeWhileWatched(cluster, first, second);
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(Edit.add("c", 1), CommitOptions.NONE));
            assertThat(first.table().describe(At.newest()).sequencer()).isEqualTo("second");
        }
    }

    @Test
    void ofTwoCoordinatorsASequencerThatHearsButIsNotHeardGivesTheTableUp() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node mute = cluster.start("mute");
            Cluster.Node second = cluster.start("second");
            mute.append(1);
            second.append(1);

            second.link = delivery -> {
                delivery.arrive();
                return CUT.carry(delivery);
            };
            second.complaintLink = Cluster.Delivery::arrive;
            second.hearsPings = false;
            writeWhileWatched(cluster, second, mute);

            assertThat(second.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(3);
            assertThat(second.table().describe(At.newest()).sequencer()).isEqualTo("second");
            assertThat(second.files(At.newest())).hasSize(3);
        }
    }

    @Test
    void aSequencerThatReachesWhoeverComplainsKeepsTheTable() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node second = cluster.start("second");
            first.append(1);
            second.append(1);

            second.link = delivery -> {
                delivery.arrive();
                return CUT.carry(delivery);
            };
            second.complaintLink = Cluster.Delivery::arrive;
            second.hearsPings = false;
            first.isMendedJustInTime = true;
            writeWhileWatched(cluster, second, first);

            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> second.send(Edit.add("b", 1), CommitOptions.NONE));
            assertThat(second.table().describe(At.newest()).sequencer()).isEqualTo("first");
        }
    }

    @Test
    void aCoordinatorThatReachesNobodyLeavesAWorkingSequencerAlone() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node mute = cluster.start("mute");
            first.append(1);
            mute.append(1);
            witness(cluster);

            mute.link = CUT;
            mute.hearsPings = false;
            writeWhileWatched(cluster, mute, first);

            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> mute.send(Edit.add("b", 1), CommitOptions.NONE));
            assertThat(mute.table().describe(At.newest()).sequencer()).isEqualTo("first");
        }
    }

    @Test
    void aCoordinatorWhoseOwnNetworkIsMendedLeavesAWorkingSequencerAlone() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node mended = cluster.start("mended");
            first.append(1);
            mended.append(1);
            witness(cluster);

            mended.link = CUT;
            mended.isMendedJustInTime = true;
            writeWhileWatched(cluster, mended, first);

            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> mended.send(Edit.add("b", 1), CommitOptions.NONE));
            assertThat(mended.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(4);
            assertThat(mended.table().describe(At.newest()).sequencer()).isEqualTo("first");
        }
    }

    @Test
    void aSequencerThatIsMuteFromTheStartIsReplacedThoughItsLogMoves() {
        assertThat(sequencerAfterAStrangerStaysSilent(false)).isEqualTo("second");
    }

    @Test
    void aSuccessorThatIsCutOffInTurnIsReplacedWithoutASecondWaitAndOnlyOnce() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node frozen = cluster.start("frozen");
            Cluster.Node successor = cluster.start("successor");
            Cluster.Node third = cluster.start("third");
            frozen.append(1);
            successor.append(1);
            third.append(1);
            third.version();
            AtomicInteger silences = new AtomicInteger();
            third.hearsPings = false;
            third.link = delivery -> {
                silences.incrementAndGet();
                successor.table().router().takeOver(successor.table().log().current());
                return CUT.carry(delivery);
            };

            assertThat(third.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(4);
            assertThat(silences).hasValue(1);

            successor.link = CUT;
            successor.hearsPings = false;
            writeWhileWatched(cluster, successor, third);
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> successor.send(Edit.add("c", 1), CommitOptions.NONE));
            assertThat(third.table().describe(At.newest()).sequencer()).isEqualTo("third");
        }
    }

    @Test
    void aStrangerThatAnotherCoordinatorReachesIsLeftAlone() {
        assertThat(sequencerAfterAStrangerStaysSilent(true)).isEqualTo("stranger");
    }

    private static String sequencerAfterAStrangerStaysSilent(boolean witnessed) {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node second = cluster.start("second");
            Cluster.Node stranger = cluster.start("stranger");
            first.append(1);
            second.append(1);
            stranger.table().router().takeOver(stranger.table().log().current());
            if (witnessed) {
                witness(cluster);
            }
            second.link = delivery -> {
                cluster.clock.advance(Duration.ofSeconds(1));
                stranger.send(Edit.add("meanwhile", 1), CommitOptions.NONE);
                return CUT.carry(delivery);
            };
            writeWhileWatched(cluster, second, stranger);

            if (witnessed) {
                assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> second.send(Edit.add("b", 1), CommitOptions.NONE));
            } else {
                assertThat(second.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(5);
            }
            return second.table().describe(At.newest()).sequencer();
        }
    }

    @Test
    void writesThatComeLateToATakeoverAskTheStoreNothing() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node successor = cluster.start("successor");
            TableState seen = successor.table().log().current();
            successor.table().router().takeOver(seen);
            Router router = successor.table().router();
            List<StoreStep> steps = successor.store.recordSteps();

            router.takeOver(seen);
            assertThat(router.deposeIfQuiet(seen.sequencer(), 0)).isTrue();
            assertThat(steps).isEmpty();
        }
    }

    @Test
    void aFollowerOfABusyTableHasFetchedWhatASearchForAKeyNeeds() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node first = cluster.start("first");
            Cluster.Node follower = cluster.startFarAway("follower");
            TableLog log = follower.table().log();
            for (int round = 0; round < 2; round++) {
                first.append(6);
                log.current();
                boolean worked = true;
                while (worked) {
                    worked = follower.ledger.warmDue();
                }
            }
            List<StoreStep> steps = follower.store.recordSteps();

            assertThat(log.head().peek().layout().keys()).isNotEmpty();
            new KeySearch(log.storage(), KeySearch.mint(cluster.clock))
                    .findIn(log.head().peek().layout());
            assertThat(steps).isEmpty();
        }
    }

    private static void witness(Cluster cluster) {
        Cluster.Node third = cluster.start("third");
        third.version();
        cluster.clock.advance(Duration.ofSeconds(5));
        third.ledger.watch();
    }

    /** Has {@code writer} commit while {@code watcher} next waits to see whether the log stands still. */
    private static void writeWhileWatched(Cluster cluster, Cluster.Node watcher, Cluster.Node writer) {
        watcher.version();
        cluster.clock.onNextSleepOf(Duration.ofMillis(250), () -> writer.send(Edit.add("busy", 1), CommitOptions.NONE));
    }

    @Test
    void verifyDoesNotTakeCleanupForDamage() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            writer.append(30);
            Cluster.Node checker = cluster.start();
            checker.version();

            checker.pauseAt(StoreStep.Kind.READ_RANGE.of("runs/"), writer::outliveRetention);

            assertThat(checker.table().verify().problems()).isEmpty();
            assertThat(writer.table().log().log().floor()).isPositive();
        }
    }
}
