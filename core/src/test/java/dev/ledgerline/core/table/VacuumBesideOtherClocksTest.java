package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No two coordinators agree on the very moment at which a removal expires. */
class VacuumBesideOtherClocksTest {
    @Test
    void aVacuumLeavesWhatHasNotYetExpiredForTheSequencer() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("a");
            Cluster.Node follower = cluster.start("b");
            sequencer.append(2);
            sequencer.commit(Edit.remove("file-1"));
            cluster.clock.advance(Duration.ofMinutes(1));
            sequencer.commit(Edit.remove("file-2"));
            cluster.clock.advance(Cluster.RETENTION.plusSeconds(5));
            follower.link = delivery -> {
                cluster.clock.setWrongBy(Duration.ofSeconds(-10));
                try {
                    return delivery.arrive();
                } finally {
                    cluster.clock.setWrongBy(Duration.ZERO);
                }
            };
            List<String> deleted = new ArrayList<>();

            follower.table().vacuum().run(false, deleted::add);
            assertThat(deleted).containsExactly("file-1");

            cluster.clock.advance(Duration.ofSeconds(10));
            follower.table().vacuum().run(false, deleted::add);
            assertThat(deleted).containsExactly("file-1", "file-2");
        }
    }
}
