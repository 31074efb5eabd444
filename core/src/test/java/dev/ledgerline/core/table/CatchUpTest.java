package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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
