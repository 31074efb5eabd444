package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullCheckpointTest {
    @Test
    @KnownBug("full-checkpoint-shares-runs")
    void itSharesNoRunWithACheckpointThatIsWrittenMeanwhile() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(6);
            List<RunId> before = runsOf(node);
            List<RunId> meanwhile = new ArrayList<>();
            node.pauseAt(
                    step -> Kind.CREATE.of("runs/").test(step) && !runsOf(node).equals(before), () -> {
                        node.append(3);
                        meanwhile.addAll(runsOf(node));
                    });

            node.table().checkpoint(true);

            assertThat(runsOf(node)).noneMatch(meanwhile::contains);
        }
    }

    private static List<RunId> runsOf(Cluster.Node node) {
        TableState state = node.table().log().head().peek();
        return state.files().runs().stream().map(LiveRun::id).toList();
    }
}
