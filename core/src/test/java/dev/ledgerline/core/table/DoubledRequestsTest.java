package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A write or a delete is answered, and lands a second time after its object has gone or come back. */
class DoubledRequestsTest {
    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @Test
    void aMarkerThatComesBackConfirmsNoSlotThatTheFenceLeavesOut() {
        Cluster.Node deposed = cluster.startRemote("");
        deposed.store.doubleWrites(Kind.CREATE.of("terms/"));
        deposed.append(1);
        Cluster.Node successor = cluster.startRemote("");
        successor.pauseAt(Kind.CREATE.of("/fence"), () -> {
            successor.store.crash();
            throw new FaultyStore.LateWrite();
        });
        deposed.pauseAt(Kind.CREATE.of("log/"), () -> {
            assertThatThrownBy(() -> TableFixture.takeOver(successor.table())).isNotNull();
            cluster.store.landCopies();
        });

        deposed.commit(Edit.add("a", 1));
        cluster.store.landLateWrites();

        assertThat(successor.store.hasCrashed()).isTrue();
        cluster.assertDurable();
    }
}
