package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What it takes a coordinator that has fallen behind to reach the end of the log. */
class CatchUpTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(20));
    private final Cluster.Node sequencer = cluster.startRemote("sequencer");

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatIsFarBehindGoesOnFromTheNewestRoot(boolean isRemote) {
        Cluster.Node away = behindBy(205, isRemote);
        List<StoreStep> steps = away.store.recordSteps();

        assertThat(away.version()).isEqualTo(206);

        assertThat(steps).filteredOn(Kind.READ.of("log/")).hasSizeLessThan(isRemote ? 20 : 100);
        assertThat(cluster.isLastTermUnended()).isTrue();
        away.assertCurrent();
        assertThat(away.files(At.version(50))).hasSize(50);
    }

    @Test
    void soDoesATakeover() {
        Cluster.Node away = behindBy(205, true);
        List<StoreStep> steps = away.store.recordSteps();
        Head head = away.table().log().head();

        away.table().log().takeover().attempt(head.peek(), "away");

        assertThat(head.leads(head.peek())).isTrue();
        assertThat(steps).filteredOn(Kind.READ.of("log/")).hasSizeLessThan(40);
        away.append(30);
        sequencer.assertCurrent();
        cluster.assertDurable();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatFindsThatRootDamagedFollowsTheLog(boolean isRemote) {
        Cluster.Node away = behindBy(105, isRemote);
        String newest = cluster.objects("checkpoints/").get(0);
        cluster.store.objects().delete(List.of(newest));
        cluster.store.objects().create(newest, ByteBuffer.allocate(100));

        away.assertCurrent();

        assertThat(away.table().log().head().peek().upkeep().hasDiverged()).isFalse();
    }

    @Test
    void aProbeThatOthersKeepOvertakingEndsWithTheSlotsThatItFoundFirst() {
        Cluster.Node writer = cluster.start();
        Cluster.Node reader = cluster.start();
        writer.append(1);
        Head head = reader.table().log().head();
        reader.store.moveFarAway();
        head.probe();
        AtomicInteger readings = new AtomicInteger();
        AtomicBoolean isOvertaking = new AtomicBoolean();
        // The state moves during each reading, but never as far as that.
        reader.store.onEveryStep(step -> {
            if (Kind.LIST.of("log/").test(step) && !isOvertaking.getAndSet(true)) {
                if (readings.incrementAndGet() < 20) {
                    writer.append(1);
                    head.look();
                    writer.append(1);
                }
                isOvertaking.set(false);
            }
        });

        assertThat(head.probe().version()).isGreaterThanOrEqualTo(3);

        assertThat(readings).hasValueLessThan(5);
    }

    @Test
    void aReadWaitsForASequencerLongerThanAFullCollectionLasts() {
        Cluster.Node follower = behindBy(1, true);
        follower.feedLink = delivery ->
                follower.feedPatience.compareTo(Duration.ofMillis(599)) > 0 ? delivery.arrive() : new byte[0];

        follower.assertCurrent();

        assertThat(cluster.isLastTermUnended()).isTrue();
        assertThat(follower.feedPatience).isEqualTo(Duration.ofMillis(600));
    }

    @Test
    void slotsThatHaveLeftTheSequencersMemoryComeFromItsDisk() {
        Cluster.Node follower = severalAnswersBehind(cluster.startFarAway("leader"));
        List<StoreStep> steps = follower.store.recordSteps();
        AtomicInteger questions = new AtomicInteger();
        follower.feedLink = delivery -> {
            questions.incrementAndGet();
            return delivery.arrive();
        };

        assertThat(follower.version()).isEqualTo(240);

        assertThat(steps).noneMatch(Kind.LIST.of("")).noneMatch(Kind.READ.of("log/"));
        assertThat(questions).hasValueBetween(2, 4);
    }

    @Test
    @KnownBug(value = "waits-for-overdue-slots", failsWith = "questions to the sequencer")
    void aFollowerStopsAskingOnceTheSlotThatItWasToldOfIsOverdue() {
        Cluster.Node leader = cluster.startFarAway("leader");
        Cluster.Node follower = severalAnswersBehind(leader);
        AtomicInteger questions = new AtomicInteger();
        follower.feedLink = delivery -> {
            byte[] answer = questions.incrementAndGet() > 1000 ? new byte[0] : delivery.arrive();
            if (questions.get() == 1) {
                cluster.clock.advance(Duration.ofSeconds(2));
            }
            return answer;
        };
        leader.pauseAt(Kind.CREATED.of("log/"), () -> {
            // The sequencer serves the slot before it has confirmed it.
            leader.table().log().head().probe();
            assertThat(follower.version()).isEqualTo(241);
        });

        leader.send(Edit.add("unconfirmed", 1), CommitOptions.NONE);

        assertThat(questions).as("questions to the sequencer").hasValueBetween(2, 10);
    }

    @Test
    @KnownBug(value = "waits-for-overdue-slots", failsWith = "the read's wait")
    void aReadDoesNotGoOnWaitingForTheOverdueSlotOfASequencerThatHasDied() {
        Cluster.Node follower = following();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            follower.table().log().head().keepUp();
        });
        sequencer.append(1);
        List<Duration> waits = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            follower.feedLink = last -> {
                follower.feedLink = dead -> new byte[0];
                follower.proofLink = follower.feedLink;
                follower.suspects.add("sequencer");
                return last.arrive();
            };
            long startNanos = cluster.clock.nanoTime();
            assertThat(follower.version()).isGreaterThanOrEqualTo(2);
            waits.add(Duration.ofNanos(cluster.clock.nanoTime() - startNanos));
        });

        sequencer.append(1);

        assertThat(waits.get(0)).as("the read's wait").isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void confirmedSlotsComeFromTheSequencerThoughALaterOneIsOverdue() {
        Cluster.Node follower = following();
        sequencer.append(5);
        List<StoreStep> steps = follower.store.recordSteps();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            follower.table().log().head().keepUp();
        });

        sequencer.append(1);

        assertThat(follower.table().log().head().peek().version()).isEqualTo(6);
        assertThat(steps).isEmpty();
    }

    @Test
    void oneLateAnswerDoesNotCostASequencerWithASlowWriteItsTerm() {
        Cluster.Node follower = following();
        follower.feedLink = late -> {
            follower.feedLink = Cluster.Delivery::arrive;
            return new byte[0];
        };
        sequencer.pauseAt(
                Kind.CREATED.of("log/"), () -> assertThat(follower.version()).isEqualTo(2));

        sequencer.append(1);

        assertKeepsItsTerm();
    }

    @Test
    void norDoesItsLackOfPlacesForProofs() {
        Cluster.Node follower = following();
        follower.proofLink = refused -> new byte[0];
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            assertThat(follower.version()).isEqualTo(2);
        });

        sequencer.append(1);

        assertKeepsItsTerm();
    }

    @Test
    void aReadThatHasWaitedInVainForAnOverdueSlotStillFindsIt() {
        Cluster.Node follower = following();
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            follower.table().log().head().keepUp();
        });
        sequencer.append(1);
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            cluster.clock.advance(Duration.ofSeconds(2));
            assertThat(follower.version()).isEqualTo(3);
        });

        sequencer.append(1);

        assertKeepsItsTerm();
    }

    private void assertKeepsItsTerm() {
        Head head = sequencer.table().log().head();
        assertThat(head.leads(head.current())).isTrue();
    }

    /** A follower that has had the word of a sequencer in force. */
    private Cluster.Node following() {
        TableFixture.takeOver(sequencer.table());
        sequencer.append(1);
        Cluster.Node follower = cluster.startRemote("follower");
        follower.assertCurrent();
        follower.assertCurrent();
        return follower;
    }

    private Cluster.Node severalAnswersBehind(Cluster.Node leader) {
        TableFixture.takeOver(leader.table());
        Cluster.Node follower = cluster.startRemote("follower");
        follower.version();
        follower.version();
        Random random = new Random(1);
        for (int commit = 0; commit < 240; commit++) {
            Map<String, Long> adds = new HashMap<>();
            for (int file = 0; file < 60; file++) {
                adds.put(new BigInteger(4000, random).toString(36), 1L);
            }
            leader.send(new Edit(adds, Set.of()), CommitOptions.NONE);
        }
        return follower;
    }

    private Cluster.Node behindBy(int commits, boolean isRemote) {
        Cluster.Node node = isRemote ? cluster.startRemote("away") : cluster.start("away");
        sequencer.append(1);
        node.version();
        sequencer.append(commits);
        // The sequencer tells its last slot, but has kept none.
        node.feedLink = delivery -> Arrays.copyOf(delivery.arrive(), Long.BYTES);
        return node;
    }
}
