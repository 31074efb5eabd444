package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A longer retention helps only from then on, also in a bucket whose log has forgotten what was deleted. */
class LongerRetentionTest {
    private static final TableChange LONGER = new TableChange(List.of(), Duration.ofDays(1));

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private Cluster.Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    private Cluster.Node setBackTo(MemoryStore point) {
        MemoryStore objects = cluster.store.objects();
        objects.delete(
                objects.names().stream().filter(name -> point.size(name) < 0).toList());
        return cluster.start();
    }

    @Test
    void aVersionWhoseFileWasVacuumedAfterThePointCannotBeRestored() {
        node.append(1);
        node.commit(Edit.remove("file-1"));
        MemoryStore point = cluster.store.objects().copy();
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.table().vacuum().run(false, path -> {});
        Cluster.Node restored = setBackTo(point);

        restored.table().alter(LONGER);

        assertRefused(ErrorCode.VERSION_EXPIRED, () -> restored.table().restore(1, CommitOptions.NONE));
        cluster.clock.advance(Duration.ofHours(2));
        assertThat(restored.files(At.version(2))).isEmpty();
    }

    @Test
    void aMergeThatWasOpenAtThePointRevivesNoVacuumedVersion() {
        node = inVersionedBucket();
        node.append(1);
        String merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
        node.commit(Edit.remove("file-1"));
        MemoryStore point = cluster.store.objects().copy();
        node.table().merges().abandon(merge);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.table().vacuum().run(false, path -> {});
        Cluster.Node restored = setBackTo(point);

        restored.table().alter(LONGER);

        assertRefused(ErrorCode.VERSION_EXPIRED, () -> restored.files(At.version(1)));
    }

    @Test
    void norDoesAPointBeforeTheRetentionWasShortenedThoughLaterVersionsStay() {
        Cluster.Node writer = inVersionedBucket();
        writer.table().alter(LONGER);
        writer.send(Edit.add("taken", 1), CommitOptions.NONE);
        long removal = writer.send(Edit.remove("taken"), CommitOptions.NONE);
        writer.ledger.clean();
        writer.table().checkpoint(false);
        cluster.clock.advance(Duration.ofHours(1));
        writer.send(Edit.add("kept", 1), CommitOptions.NONE);
        MemoryStore point = cluster.store.objects().copy();
        writer.table().alter(new TableChange(List.of(), Cluster.RETENTION));
        assertThat(writer.table().vacuum().run(false, path -> {}).files()).isOne();

        setBackTo(point);

        for (int restart = 0; restart < 2; restart++) {
            Cluster.Node restored = cluster.startRemote("a");
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> restored.files(At.version(removal - 1)));
            assertThat(restored.files(At.version(removal))).isEmpty();
            restored.send(Edit.add("after-" + restart, 1), CommitOptions.NONE);
            restored.table().vacuum().run(false, path -> {});
        }
    }

    @Test
    void aPointWhoseOwnFilesVacuumTookStopsTheTable() {
        Cluster.Node writer = inVersionedBucket();
        writer.append(2);
        MemoryStore point = cluster.store.objects().copy();
        writer.commit(Edit.remove("file-1"));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        writer.table().vacuum().run(false, path -> {});

        Cluster.Node restored = setBackTo(point);

        assertRefused(ErrorCode.CORRUPT, restored::version).hasMessageContainingAll("file-1", "recover");
        cluster.store.create(cluster.dataFile("file-1"));
        assertThat(restored.files(At.newest())).containsOnlyKeys("file-1", "file-2");
    }

    private Cluster.Node inVersionedBucket() {
        cluster.store.keepVersions();
        Cluster.Node writer = cluster.startRemote("a");
        TableFixture.takeOver(writer.table());
        return writer;
    }

    @Test
    void theStepsThatVerifyNamesExpireSuchVersionsForGood() {
        node.append(1);
        String merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(Duration.ofMinutes(10));
        node.append(2);
        Cluster.Node restored = cluster.start();

        restored.table().merges().abandon(merge);
        restored.table().alter(new TableChange(List.of(), Duration.ofMinutes(5)));
        restored.table().alter(LONGER);

        Cluster.Node reader = cluster.start();
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> reader.files(At.version(1)));
        assertThat(reader.files(At.version(3))).containsOnlyKeys("file-3");
    }

    @Test
    void anOpenMergeKeepsItsVersionThoughThatIsPastTheOldRetention() {
        node.append(2);
        String merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
        node.append(2);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));

        node.table().alter(LONGER);

        assertThat(node.files(At.version(2))).containsOnlyKeys("file-1", "file-2");
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.files(At.version(1)));
        node.handIn(merge, 0, Edit.remove("file-1"));
        assertThat(node.table().merges().commit(merge)).isEqualTo(6);
    }

    @Test
    void slotsThatWereCleanedUpAfterThePointAreNoDamageAndStopNoCleanup() {
        node.append(30);
        cluster.clock.advance(Duration.ofMinutes(20));
        node.append(9);
        MemoryStore point = cluster.store.objects().copy();
        cluster.clock.advance(Duration.ofMinutes(20));
        node.ledger.clean();
        assertThat(cluster.objects("floor/")).hasSize(1);

        setBackTo(point).table().alter(LONGER);

        Cluster.Node restarted = cluster.start();
        assertThat(restarted.table().verify().problems()).isEmpty();
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> restarted.table().commitAt(10));
        restarted.table().checkpoint(false);
        restarted.ledger.clean();
        assertThat(cluster.objects("floor/")).hasSize(1);
    }
}
