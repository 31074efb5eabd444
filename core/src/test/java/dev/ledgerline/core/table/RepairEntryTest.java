package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.table.Cluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairEntryTest {
    @Test
    void aReplayThatLooksForEveryObjectTakesARepairWithUnfoldedRuns() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node node = cluster.start();
            node.append(4);
            TableLog table = node.table().log();
            TableState head = table.current();
            assertThat(head.layout().runs()).anyMatch(RunRef::isInline);
            Transitions wary = Transitions.avoiding(
                    table.storage(), id -> cluster.objects(id.objectName("")).isEmpty());

            TableState next = wary.apply(head, new Entry.Repaired(head.layout(), List.of()));

            assertThat(next.upkeep().hasDiverged()).isFalse();
        }
    }
}
