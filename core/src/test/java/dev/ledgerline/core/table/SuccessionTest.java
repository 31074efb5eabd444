package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private static final Duration QUIET = Duration.ofMillis(250);

    @Test
    void aFollowerThatWasAwayDoesNotTakeItsOwnAbsenceForAQuietLog() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node healthy = cluster.startRemote("healthy");
            Cluster.Node away = cluster.startRemote("away");
            healthy.append(1);
            away.append(1);
            away.version();
            Entry.Fence term = away.table().log().head().peek().sequencer();
            long leftNanos = cluster.clock.nanoTime();
            cluster.clock.advance(Duration.ofSeconds(3));
            healthy.append(1);
            cluster.clock.onNextSleepOf(QUIET, () -> healthy.append(1));

            assertThat(away.table().router().deposeIfQuiet(term, leftNanos)).isFalse();

            assertThat(away.table().describe(At.newest()).sequencer()).isEqualTo("healthy");
        }
    }

    @Test
    void aSequencerThatWritesOnInItsSilenceIsReplacedWithoutAWaitForAQuietLog() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node mute = cluster.start("mute");
            Cluster.Node second = cluster.start("second");
            Cluster.Node third = cluster.start("third");
            mute.append(1);
            second.append(1);
            third.version();
            cluster.clock.advance(Duration.ofSeconds(5));
            third.ledger.watch();
            second.prompt.add("third");
            second.link = delivery -> {
                cluster.clock.advance(Duration.ofSeconds(1));
                mute.append(1);
                throw new PeerUnreachableException("cut off");
            };
            long startNanos = cluster.clock.nanoTime();

            assertThat(second.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(4);

            assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos))
                    .isLessThan(Duration.ofSeconds(1).plus(QUIET));
        }
    }

    @Test
    void theSequencerBeforeServesAsTheThirdThoughItIsNoWitnessYet() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node former = cluster.start("former");
            Cluster.Node second = cluster.start("second");
            Cluster.Node mute = cluster.start("mute");
            former.append(1);
            second.append(1);
            TableFixture.takeOver(mute.table());
            second.append(1);
            second.link = delivery -> {
                throw new PeerUnreachableException("cut off");
            };
            cluster.clock.onNextSleepOf(QUIET, () -> mute.append(1));

            assertThat(second.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(5);
        }
    }

    @Test
    void aSuccessorThatIsCutOffInTurnGetsHalfASecondInAll() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node frozen = cluster.startRemote("frozen");
            Cluster.Node successor = cluster.startRemote("successor");
            Cluster.Node third = cluster.startRemote("third");
            frozen.append(1);
            third.append(1);
            third.version();
            third.hearsPings = false;
            List<Duration> questions = new ArrayList<>();
            third.link = delivery -> {
                TableFixture.takeOver(successor.table());
                successor.append(1);
                third.feedLink = question -> {
                    questions.add(third.feedPatience);
                    cluster.clock.advance(third.feedPatience);
                    return new byte[0];
                };
                throw new PeerUnreachableException("cut off");
            };

            assertThat(third.send(Edit.add("b", 1), CommitOptions.NONE)).isEqualTo(4);

            assertThat(questions).containsOnly(QUIET);
            assertThat(third.shortPings).isEqualTo(1);
        }
    }

    /** A call to the store takes a coordinator with 256 MiB about 5 ms of processor time, and this one has one core left. */
    @Test
    void aBusyCoordinatorThatHasBeenAwayTakesOverWithinThreeSeconds() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100))) {
            Cluster.Node frozen = cluster.start("frozen");
            Cluster.Node away = cluster.start("away");
            frozen.append(1);
            away.append(1);
            frozen.append(500);
            away.store.onEveryStep(step -> {
                if (step.kind() == StoreStep.Kind.READ || step.kind() == StoreStep.Kind.LIST) {
                    cluster.clock.advance(Duration.ofMillis(5));
                }
            });
            away.link = delivery -> {
                cluster.clock.advance(Duration.ofSeconds(1));
                throw new PeerUnreachableException("frozen");
            };
            long startNanos = cluster.clock.nanoTime();

            away.send(Edit.add("b", 1), CommitOptions.NONE);

            assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(3));
        }
    }

    /** As above, but with many tables, whose takeovers share that core. */
    @Test
    @KnownBug(value = "failover-on-busy-coordinators", failsWith = "the wait for a hundred takeovers")
    void soDoesOneThatInheritsAHundredTables() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node frozen = cluster.startRemote("frozen");
            Cluster.Node busy = cluster.startRemote("busy");
            List<String> tables = IntStream.range(0, 100).mapToObj(i -> "t" + i).toList();
            for (String name : tables) {
                frozen.ledger.create(name, Cluster.DEFINITION);
                TableFixture.commit(frozen.ledger.table(name), Edit.add("a", 1), true, CommitOptions.NONE);
                TableFixture.commit(busy.ledger.table(name), Edit.add("b", 1), true, CommitOptions.NONE);
            }
            AtomicInteger calls = new AtomicInteger();
            Set<StoreStep.Kind> counted = Set.of(StoreStep.Kind.CREATE, StoreStep.Kind.READ, StoreStep.Kind.LIST);
            busy.store.onEveryStep(step -> calls.addAndGet(counted.contains(step.kind()) ? 1 : 0));
            busy.hearsPings = false;
            busy.link = delivery -> {
                throw new PeerUnreachableException("frozen");
            };

            for (String name : tables) {
                TableFixture.commit(busy.ledger.table(name), Edit.add("c", 1), true, CommitOptions.NONE);
            }

            Duration silence = Duration.ofSeconds(1);
            assertThat(Duration.ofMillis(5).multipliedBy(calls.get()).plus(silence))
                    .as("the wait for a hundred takeovers")
                    .isLessThan(Duration.ofSeconds(3));
        }
    }

    @Test
    void writesThatWaitDuringOneTrialOfASequencerShareItsOutcome() throws InterruptedException {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node working = cluster.start("working");
            Cluster.Node cutOff = cluster.start("cutOff");
            working.append(1);
            cutOff.append(1);
            cutOff.hearsPings = false;
            cutOff.link = delivery -> {
                throw new PeerUnreachableException("cut off");
            };
            List<Throwable> failures = new CopyOnWriteArrayList<>();
            Runnable write =
                    () -> failures.add(catchThrowable(() -> cutOff.send(Edit.add("b", 1), CommitOptions.NONE)));
            Thread second = new Thread(write);
            // The log moves in the first trial alone, so any further one would depose the sequencer.
            cluster.clock.onNextSleepOf(QUIET, () -> {
                working.append(1);
                second.start();
                while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                    Thread.onSpinWait();
                }
            });

            write.run();
            second.join();

            assertThat(failures)
                    .hasSize(2)
                    .hasOnlyElementsOfType(LedgerlineException.class)
                    .doesNotContainNull();
            assertThat(working.table().describe(At.newest()).sequencer()).isEqualTo("working");
        }
    }

    @Test
    void readingsAfterAnAbsenceFetchWhatWasMissedOnce() throws InterruptedException {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("sequencer");
            Cluster.Node away = cluster.start("away");
            sequencer.append(1);
            away.version();
            Head head = away.table().log().head();
            String missed = cluster.slotName(head.peek().slot() + 1);
            cluster.clock.advance(Duration.ofSeconds(3));
            sequencer.append(2);
            Thread second = new Thread(head::look);
            AtomicInteger fetches = new AtomicInteger();
            away.store.onEveryStep(step -> {
                if (StoreStep.Kind.READ.of(missed).test(step) && fetches.incrementAndGet() == 1) {
                    second.start();
                    while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                        Thread.onSpinWait();
                    }
                }
            });

            head.look();
            second.join();

            assertThat(fetches).hasValue(1);
        }
    }

    @Test
    void aProcessThatStartsDoesNotReplayEveryTableThatHasHadTheName() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("sequencer");
            for (int table = 0; table < 50; table++) {
                sequencer.table().drop();
                sequencer.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
                sequencer.send(Edit.add("only", table), CommitOptions.NONE);
            }
            sequencer.ledger.clean();
            Cluster.Node restarted = cluster.start("restarted");
            List<StoreStep> steps = restarted.store.recordSteps();

            assertThat(restarted.files(At.newest())).containsOnlyKeys("only");

            assertThat(steps).filteredOn(StoreStep.Kind.READ.of("/log/")).hasSizeLessThan(30);
            assertThat(restarted.files(At.version(0))).isEmpty();
            assertThat(restarted.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aWriteThatGoesOnToASuccessorWaitsForItWithoutAThread() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node deposed = cluster.start("deposed");
            Cluster.Node follower = cluster.start("follower");
            Cluster.Node successor = cluster.start("successor");
            deposed.append(1);
            follower.version();
            TableFixture.takeOver(successor.table());
            byte[] lines = Edit.add("b", 1).jsonLines(true);
            List<Pending<CommitResult>> waiting = new ArrayList<>();
            List<CommitResult> results = new ArrayList<>();

            follower.table()
                    .beginCommit(lines, lines.length, CommitOptions.NONE)
                    .advance(results::add, waiting::add);

            assertThat(results).isEmpty();
            assertThat(successor.version()).isEqualTo(1);
            assertThat(waiting)
                    .singleElement()
                    .satisfies(repeat -> assertThat(repeat.finish().version()).isEqualTo(2));
        }
    }
}
