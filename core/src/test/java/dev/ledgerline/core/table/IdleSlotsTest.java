package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.StoreStep;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleSlotsTest {
    private static final int REFUSALS = 2_300;

    @Test
    void slotsThatMakeNoVersionDoNotLengthenAReplayWithoutBound() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(4);
            for (int i = 0; i < REFUSALS; i++) {
                refuse(node, "key-" + i);
                node.ledger.checkpointDue();
            }
            TableState head = node.table().log().current();
            assertThat(head.slot()).isGreaterThan(REFUSALS);
            assertThat(head.slot() - head.upkeep().checkpointSlot()).isLessThan(1_100);

            Cluster.Node restarted = cluster.start();
            List<StoreStep> steps = restarted.store.recordSteps();
            restarted.assertCurrent();
            assertThat(steps.stream().map(StoreStep::name).distinct().count()).isLessThan(1_100);

            node.append(8);
            for (int version = 0; version <= 12; version++) {
                assertThat(restarted.files(At.version(version))).isEqualTo(cluster.model.at(version));
            }
            assertThat(node.table().verify().problems()).isEmpty();
        }
    }

    private static void refuse(Cluster.Node node, String key) {
        CommitOptions outdated = CommitOptions.NONE.withVersion(1).withIdempotencyKey(key);
        assertRefused(ErrorCode.CONFLICT, () -> node.send(Model.Edit.add("refused", 1), outdated));
    }
}
