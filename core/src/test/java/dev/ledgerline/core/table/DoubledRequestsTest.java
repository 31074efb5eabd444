package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.vacuum.TombstoneLimit;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A write or a delete is answered, and lands a second time after its object has gone or come back. */
@ParameterizedClass(name = "in format 4: {0}")
@ValueSource(booleans = {false, true})
class DoubledRequestsTest {
    private static final Duration WINDOW = Duration.ofMinutes(40);

    @AutoClose
    private final Cluster cluster;

    DoubledRequestsTest(boolean isOldStore) {
        this.cluster = new Cluster(Cluster.DEFINITION, isOldStore);
    }

    @Test
    void aWriteOfATakeoverThatLandsAgainConfirmsNoSlotThatTheFenceLeavesOut() {
        Cluster.Node deposed = cluster.startRemote("");
        deposed.store.doubleWrites(Kind.CREATE.of("terms/").or(Cluster.END_OF_TERM));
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

    @Test
    void aPathIsRefusedWhileItsDeleteMayLandAgainAndThenNeedsItsFile() {
        Cluster.Node node = startOnAPlainBucket();
        node.store.doubleWrites(Kind.DELETE.of("/a"));
        addAndVacuum(node, "a");
        cluster.store.create("t/a");
        cluster.clock.advance(WINDOW.minusSeconds(1));
        vacuum(node);

        assertRefused(ErrorCode.CONFLICT, () -> node.send(Edit.add("a", 1), CommitOptions.NONE))
                .hasMessageContaining("may land again");

        cluster.store.landCopies();
        cluster.clock.advance(WINDOW);
        assertRefused(ErrorCode.CONFLICT, () -> node.send(Edit.add("a", 1), CommitOptions.NONE))
                .hasMessageContaining("vacuum has deleted");
        node.commit(Edit.add("a", 1));
    }

    @Test
    void soIsOneThatAReleaseWithoutHoldsHasJustVacuumed() {
        Cluster.Node old = cluster.startRemote("");
        old.commit(Edit.add("a", 1));
        old.commit(Edit.remove("a"));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        old.table().vacuum().run(false, path -> {});
        Cluster.Node upgraded = startOnAPlainBucket();
        cluster.store.create("t/a");

        assertRefused(ErrorCode.CONFLICT, () -> upgraded.send(Edit.add("a", 1), CommitOptions.NONE))
                .hasMessageContaining("may land again");

        cluster.clock.advance(WINDOW.plusSeconds(5));
        upgraded.commit(Edit.add("a", 1));
    }

    @Test
    void laterVacuumsNeitherKeepAPathOutNorPileUpTombstones() {
        Cluster.Node node = startOnAPlainBucket();
        for (int round = 0; round < 12; round++) {
            addAndVacuum(node, "file-" + round % 3);
            assertThat(States.newestOf(node.table()).layout().claims()).hasSizeBetween(1, 3);
        }
    }

    private Cluster.Node startOnAPlainBucket() {
        cluster.store.repeatDeletesWithin(WINDOW);
        return cluster.startRemote("");
    }

    private void addAndVacuum(Cluster.Node node, String path) {
        node.commit(Edit.add(path, 1));
        node.commit(Edit.remove(path));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        assertThat(vacuum(node)).isOne();
    }

    /** Forgets every tombstone that it may. */
    private static long vacuum(Cluster.Node node) {
        return node.table()
                .vacuum()
                .run(false, path -> {}, new TombstoneLimit(0, Duration.ZERO))
                .files();
    }
}
