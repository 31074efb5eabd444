package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim goes with its folder, and says nothing about the files of the next. */
class VacuumOfAReplacedFolderTest {
    private static final List<String> PATHS = List.of("a/file", "b/file");

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aVacuumThatWasHeldUpSparesTheNextTablesFiles(boolean remote) {
        Cluster.Node node = remote ? cluster.startRemote("a") : cluster.start();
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
            cluster.start().table().drop();
            objects.delete(objects.list(NAME + "/", "", Integer.MAX_VALUE));
            cluster.start().ledger.create(NAME, Cluster.DEFINITION);
            PATHS.forEach(path -> objects.create(cluster.dataFile(path), ByteBuffer.allocate(2)));
        });
    }
}
