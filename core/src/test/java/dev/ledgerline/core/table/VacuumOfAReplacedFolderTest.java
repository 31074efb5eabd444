package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A claim goes with its folder, and says nothing about the files of the next. */
class VacuumOfAReplacedFolderTest {
    @Test
    void aVacuumThatWasHeldUpSparesTheNextTablesFiles() {
        List<String> paths = List.of("a/file", "b/file");
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.store.aimDeletes();
            Cluster.Node node = cluster.start();
            paths.forEach(path -> node.commit(Edit.add(path, 1)));
            paths.forEach(path -> node.commit(Edit.remove(path)));
            cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
            node.pauseAt(Kind.DELETE.of("a/file"), () -> {
                MemoryStore objects = cluster.store.objects();
                objects.delete(List.copyOf(objects.names()));
                cluster.start().ledger.create(NAME, Cluster.DEFINITION);
                paths.forEach(path -> objects.create(NAME + "/" + path, ByteBuffer.allocate(2)));
            });

            assertRefused(ErrorCode.BUSY, () -> node.table().vacuum().run(false, path -> {}));

            assertThat(paths).allMatch(cluster::hasDataFile);
        }
    }
}
