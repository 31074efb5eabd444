package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A claim goes with its folder, and says nothing about the files of the next. */
class VacuumOfAReplacedFolderTest {
    private static final List<String> PATHS = List.of("a/file", "b/file");

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @Test
    void aVacuumThatWasHeldUpSparesTheNextTablesFiles() {
        cluster.store.aimDeletes();
        Cluster.Node node = cluster.start();
        replaceFolderAtFirstDelete(node);

        assertRefused(ErrorCode.BUSY, () -> node.table().vacuum().run(false, path -> {}));

        assertThat(PATHS).allMatch(cluster::hasDataFile);
    }

    @Test
    @KnownBug("vacuum-went-on-in-the-next-folder")
    void soItDoesInABucketWithoutVersioning() {
        cluster.store.aimDeletes();
        Cluster.Node node = cluster.startRemote("a");
        replaceFolderAtFirstDelete(node);

        // The vacuum itself may fail.
        Throwable unused = catchThrowable(() -> node.table().vacuum().run(false, path -> {}));

        assertThat(PATHS).allMatch(cluster::hasDataFile);
    }

    private void replaceFolderAtFirstDelete(Cluster.Node node) {
        PATHS.forEach(path -> node.commit(Edit.add(path, 1)));
        PATHS.forEach(path -> node.commit(Edit.remove(path)));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.pauseAt(Kind.DELETE.of("a/file"), () -> {
            MemoryStore objects = cluster.store.objects();
            objects.delete(List.copyOf(objects.names()));
            cluster.start().ledger.create(NAME, Cluster.DEFINITION);
            PATHS.forEach(path -> objects.create(NAME + "/" + path, ByteBuffer.allocate(2)));
        });
    }
}
