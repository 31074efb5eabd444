package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.store.StoreStep;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteProbeTest {
    @Test
    void aProbeReadsTheNewSlotsAndNeverOneThatIsAbsent() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            writer.append(2);
            follower.assertCurrent();
            long known = follower.table().log().head().peek().slot();
            writer.append(2);

            assertThat(slotsAskedByAProbe(follower))
                    .as("two new slots, the last that it knew, and the one that the last copy states")
                    .containsExactly(known + 1, known + 2, known, known + 1);
            assertThat(slotsAskedByAProbe(follower)).as("none since").containsExactly(known + 2, known + 1);
        }
    }

    /** One that the first reading lacked may have been lost and put back, so that is followed by one more. */
    @Test
    void aSlotThatLandsDuringAProbesSecondReadingIsLeftForTheNext() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            writer.append(2);
            long known = follower.table().log().head().current().slot();
            writer.append(1);
            follower.store.at(0, StoreStep.Kind.ANSWER.of(cluster.slotName(known + 1)), () -> writer.append(3));
            // The first look at it is for its copy's sake.
            follower.store.at(1, StoreStep.Kind.ANSWER.of(cluster.slotName(known + 4)), () -> writer.append(2));

            assertThat(follower.table().log().head().current().slot()).isEqualTo(known + 4);
            assertThat(follower.table().log().head().current().slot()).isEqualTo(known + 6);
            follower.assertCurrent();
        }
    }

    @Test
    void aListedSlotThatIsGoneIsNotSkippedForALaterOne() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            writer.append(1);
            long known = follower.table().log().head().current().slot();
            Log log = follower.table().log().log();
            writer.append(4);
            follower.pauseAt(
                    StoreStep.Kind.ANSWER.of("log/"),
                    () -> cluster.store.delete(cluster.objects(cluster.slotName(known + 2))));
            List<Long> read = new ArrayList<>();

            Refusals.assertRefused(ErrorCode.CORRUPT, () -> log.listing()
                            .readToEnd(known + 1, slot -> read.add(slot.number())))
                    .hasMessageContaining(cluster.slotName(known + 2));

            assertThat(read).containsExactly(known + 1);
        }
    }

    @Test
    void aProbeGoesOnPastOnePageOfTheListing() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node writer = cluster.start();
            Cluster.Node follower = cluster.start();
            follower.store.moveFarAway();
            follower.version();
            writer.append(1100);

            follower.assertCurrent();
        }
    }

    private static List<Long> slotsAskedByAProbe(Cluster.Node node) {
        Table table = node.table();
        List<StoreStep> steps = node.store.recordSteps();
        table.log().head().current();
        return steps.stream()
                .filter(StoreStep.Kind.READ.of("log/"))
                .map(step -> Long.valueOf(step.name().replaceAll(".*/", "")))
                .toList();
    }
}
