package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.store.StoreStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TailerTest {
    private static final Duration WINDOW = Duration.ofMillis(500);

    @Test
    void aFollowerOfABusyLogLeavesItsNextProbeOnlyTheAbsentSlot() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            passWindow(cluster, writer, follower, 10);
            writer.append(3);
            long known = follower.table().log().head().peek().slot();

            follower.ledger.tail();

            assertThat(follower.table().log().head().peek().slot()).isEqualTo(known);
            List<StoreStep> steps = follower.store.recordSteps();
            follower.assertCurrent();
            assertThat(steps)
                    .filteredOn(StoreStep.Kind.READ.of("log/"))
                    .isNotEmpty()
                    .allMatch(step -> step.name().endsWith(Log.nameOf(known + 4)));
        }
    }

    @Test
    void aLogThatHasGoneQuietCostsNoRequests() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            passWindow(cluster, writer, follower, 10);
            passWindow(cluster, writer, follower, 2);
            List<StoreStep> steps = follower.store.recordSteps();

            follower.ledger.tail();

            assertThat(steps).isEmpty();
        }
    }

    @Test
    void theSequencerReadsNothingAhead() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            passWindow(cluster, writer, writer, 10);
            List<StoreStep> steps = writer.store.recordSteps();

            writer.ledger.tail();

            assertThat(steps).isEmpty();
        }
    }

    /** The follower sees a window with so many commits begin and end. */
    private static void passWindow(Cluster cluster, Cluster.Node writer, Cluster.Node follower, int commits) {
        follower.assertCurrent();
        follower.ledger.tail();
        writer.append(commits);
        follower.assertCurrent();
        cluster.clock.advance(WINDOW);
        follower.ledger.tail();
    }
}
