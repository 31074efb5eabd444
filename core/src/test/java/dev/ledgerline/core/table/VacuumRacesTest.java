package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A path that was removed, and comes back at each moment of a vacuum. */
class VacuumRacesTest {
    private static final Edit REVIVE = Edit.add("file-1", 7);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node vacuum = cluster.start();
    private final Cluster.Node writer = cluster.start();

    @BeforeEach
    void expireARemoval() {
        writer.append(2);
        writer.commit(new Edit(Map.of(), Set.of("file-1", "file-2")));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private static List<String> deletedBy(Cluster.Node node) {
        List<String> deleted = new ArrayList<>();
        node.table().vacuum().run(false, deleted::add);
        return deleted;
    }

    @Test
    void onlyAPathsLatestRemovalCounts() {
        writer.commit(REVIVE);
        writer.commit(Edit.remove("file-1"));

        assertThat(deletedBy(vacuum)).containsExactly("file-2");
    }

    @Test
    void aPathThatComesBackBeforeTheClaimIsSpared() {
        vacuum.pauseAt(Kind.CREATE.of("runs/"), () -> writer.commit(REVIVE));

        assertThat(deletedBy(vacuum)).containsExactly("file-2");
        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @Test
    void aClaimWhoseRunCleanupHasDeletedIsRefusedAndNotCorrupt() {
        Cluster.Node sequencer = cluster.start("sequencer");
        Cluster.Node paused = cluster.start("paused");
        sequencer.table().router().takeOver(sequencer.table().log().current());
        paused.link = delivery -> {
            for (int i = 0; i < 5; i++) {
                sequencer.outliveRetention();
            }
            return delivery.arrive();
        };

        assertRefused(ErrorCode.BUSY, () -> deletedBy(paused));

        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @Test
    void aClaimedPathCannotBeAddedUntilItsFileIsGone() {
        vacuum.pauseAt(
                Kind.DELETE.of("file-1"),
                () -> assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE)));

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");

        writer.commit(REVIVE);
    }

    @Test
    void aPathStaysClaimedWhileADeleteThatWasRetriedMayStillLand() {
        vacuum.pauseAt(Kind.DELETE.of("file-1"), () -> {
            throw new FaultyStore.LateWrite();
        });

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");

        writer.outliveRetention();
        assertThat(deletedBy(writer)).isEmpty();
        assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE));
    }

    @Test
    void onlyTheBatchThatWasRetriedStaysClaimed() {
        Map<String, Long> many = new TreeMap<>();
        IntStream.range(10_000, 19_500).forEach(i -> many.put("many-" + i, 1L));
        writer.commit(new Edit(many, Set.of()));
        writer.commit(new Edit(Map.of(), many.keySet()));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        vacuum.pauseAt(Kind.DELETE.of("many-18500"), () -> {
            throw new FaultyStore.LateWrite();
        });

        assertThat(deletedBy(vacuum)).hasSize(9502);

        assertRefused(ErrorCode.CONFLICT, () -> writer.send(Edit.add("many-18500", 2), CommitOptions.NONE));
        writer.commit(new Edit(Map.of("many-10500", 2L, "many-19499", 2L), Set.of()));
    }

    @Test
    void aClaimOutlivesItsTable() {
        vacuum.pauseAt(Kind.DELETE.of("file-1"), () -> {
            writer.table().drop();
            writer.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
            assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE));
            vacuum.store.crash();
        });

        assertThatThrownBy(() -> deletedBy(vacuum)).isInstanceOf(SimulatedCrash.class);

        assertThat(deletedBy(writer)).containsExactly("file-1", "file-2");
    }

    @Test
    void aPathStaysClaimedWhileAVacuumThatWasOvertakenMayStillDeleteIt() {
        vacuum.pauseAt(Kind.DELETE.of("file-1"), () -> {
            assertThat(deletedBy(writer)).containsExactly("file-1", "file-2");
            assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE));
        });

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");
    }
}
