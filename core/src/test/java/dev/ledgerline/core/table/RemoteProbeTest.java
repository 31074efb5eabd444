package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.store.StoreStep;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteProbeTest {
    @Test
    void aProbeOfAGrowingLogAsksForSeveralSlotsAtOnceAndOfAQuietOneForOne() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            writer.append(1);
            follower.assertCurrent();
            writer.append(2);

            assertThat(slotsAskedByAProbe(follower)).as("two new slots").hasSizeGreaterThan(3);
            assertThat(slotsAskedByAProbe(follower)).as("just after them").hasSizeGreaterThan(2);
            assertThat(slotsAskedByAProbe(follower)).as("quiet again").hasSize(1);
        }
    }

    @Test
    void aSlotThatLandsDuringARoundIsNotSkippedForALaterOne() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            writer.append(2);
            long known = follower.table().log().head().current().slot();
            writer.append(1);
            follower.table().log().head().current();
            follower.store.at(0, StoreStep.Kind.ANSWER.of(Log.nameOf(known + 2)), () -> writer.append(3));

            assertThat(follower.table().log().head().current().slot()).isEqualTo(known + 1);
            assertThat(follower.table().log().head().current().slot()).isEqualTo(known + 4);
            follower.assertCurrent();
        }
    }

    private static List<StoreStep> slotsAskedByAProbe(Cluster.Node node) {
        Table table = node.table();
        List<StoreStep> steps = node.store.recordSteps();
        table.log().head().current();
        return steps.stream().filter(StoreStep.Kind.READ.of("log/")).toList();
    }
}
