package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers that ask the sequencer for the end of the log. */
class FeedRacesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = remote("sequencer");
    private final Cluster.Node follower = remote("follower");

    @BeforeEach
    void follow() {
        sequencer.append(1);
        follower.assertCurrent();
        follower.ledger.follow();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aFollowerAsksTheStoreNothingAndTheSequencerForOneSlot() {
        sequencer.append(4);
        List<StoreStep> ofFollower = follower.store.recordSteps();
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();

        assertThat(follower.version()).isEqualTo(5);
        assertThat(ofFollower).isEmpty();
        assertThat(ofSequencer).filteredOn(Kind.READ.of("log/")).hasSize(1);
        assertThat(ofSequencer).noneMatch(Kind.LIST.of(""));
    }

    @Test
    void aDeposedSequencerThatHasNotNoticedGivesNoOldVersion() {
        cluster.start().append(2);

        follower.assertCurrent();
        sequencer.assertCurrent();
    }

    @Test
    void aWriteThatBeganBeforeTheQuestionIsNoProof() throws Exception {
        FutureTask<Long> read = new FutureTask<>(follower::version);
        CountDownLatch waiting = new CountDownLatch(1);
        CountDownLatch written = new CountDownLatch(1);
        // The slot has landed, and the sequencer has not heard so.
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            cluster.start().send(Edit.add("later", 1), CommitOptions.NONE);
            cluster.clock.onNextSleepOf(Duration.ofMillis(1), () -> {
                waiting.countDown();
                await(written);
            });
            new Thread(read).start();
            await(waiting);
        });

        assertThat(sequencer.send(Edit.add("earlier", 1), CommitOptions.NONE)).isEqualTo(2);
        written.countDown();
        assertThat(read.get()).isEqualTo(3);
    }

    @Test
    void aReadAsksAtOnceThoughAnEarlierQuestionIsUnanswered() {
        sequencer.append(1);
        follower.feedLink = delivery -> {
            byte[] early = delivery.arrive();
            follower.feedLink = Cluster.Delivery::arrive;
            sequencer.append(5);
            follower.assertCurrent();
            return early;
        };

        assertThat(follower.version()).isEqualTo(7);
    }

    @Test
    void readsDoNotWaitForASilentSequencerUntilItHasAnsweredInTheBackground() {
        AtomicInteger questions = new AtomicInteger();
        follower.feedLink = delivery -> {
            questions.incrementAndGet();
            return new byte[0];
        };
        for (int i = 0; i < 3; i++) {
            sequencer.append(1);
            follower.assertCurrent();
        }
        assertThat(questions).hasValue(1);

        follower.ledger.follow();
        assertThat(questions).hasValue(2);

        follower.feedLink = Cluster.Delivery::arrive;
        follower.ledger.follow();
        List<StoreStep> steps = follower.store.recordSteps();
        follower.version();
        assertThat(steps).isEmpty();
    }

    @Test
    void patienceGrowsWithTheTimeThatAnswersTake() {
        Duration slow = Duration.ofMillis(80);
        assertThat(follower.lastPatience).isLessThan(slow);
        follower.feedLink = delivery -> {
            cluster.clock.advance(slow);
            return delivery.arrive();
        };
        for (int i = 0; i < 30; i++) {
            follower.version();
        }
        assertThat(follower.lastPatience).isGreaterThan(slow.multipliedBy(3));
    }

    @Test
    void anAnswerThatIsDamagedOrCutShortIsPassedOver() {
        for (int cut : new int[] {0, 1, 9}) {
            follower.feedLink = Cluster.Delivery::arrive;
            follower.ledger.follow();
            sequencer.append(1);
            follower.feedLink = delivery -> {
                byte[] answer = delivery.arrive();
                answer[answer.length - 20] ^= 1;
                return Arrays.copyOf(answer, answer.length - cut);
            };
            follower.assertCurrent();
        }
    }

    @Test
    void aLateFenceInAGapThatCleanupLeftIsNotTakenForTheLog() {
        Cluster.Node late = cluster.start();
        late.version();
        late.pauseAt(Kind.CREATE.of("log/"), sequencer::outliveRetention);
        late.table().router().takeOver(late.table().log().head().peek());
        // Only the number, so that the follower reads the slots from the store.
        follower.feedLink = delivery -> Arrays.copyOf(delivery.arrive(), Long.BYTES);

        follower.assertCurrent();
        assertThat(follower.table().describe(At.newest()).sequencer()).isEqualTo("sequencer");
    }

    private Cluster.Node remote(String address) {
        Cluster.Node node = cluster.start(address);
        node.store.moveFarAway();
        return node;
    }

    private static void await(CountDownLatch latch) {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
