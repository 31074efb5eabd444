package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest(name = "remote: {0}, at the sequencer: {1}")
    @CsvSource({"false,true", "false,false", "true,true", "true,false"})
    void soItDoesIfTheWholeStoreIsEmptiedAtAnyOfItsSteps(boolean remote, boolean atSequencer) {
        int step = 0;
        while (isEmptiedAt(step, remote, atSequencer)) {
            step++;
        }
        assertThat(step).isGreaterThan(10);
    }

    /** False if the vacuum has fewer steps. */
    private static boolean isEmptiedAt(int step, boolean remote, boolean atSequencer) {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.store.tellObjectsApart();
            Cluster.Node sequencer = remote ? cluster.startRemote("a") : cluster.start("a");
            leaveDeadFiles(cluster, sequencer);
            Cluster.Node node = atSequencer ? sequencer : remote ? cluster.startRemote("b") : cluster.start("b");
            Table table = node.table();
            AtomicInteger steps = new AtomicInteger();
            node.pauseAt(any -> steps.getAndIncrement() == step, () -> {
                MemoryStore objects = cluster.store.objects();
                objects.delete(objects.names());
                cluster.start().ledger.create(NAME, Cluster.DEFINITION);
                PATHS.forEach(path -> objects.create(NAME + "/" + path, ByteBuffer.allocate(2)));
            });

            Throwable failure = catchThrowable(() -> table.vacuum().run(false, path -> {}));

            if (steps.get() <= step) {
                assertThat(failure).isNull();
                return false;
            }
            assertThat(PATHS).as("step %d", step).allMatch(cluster::hasDataFile);
            return true;
        }
    }

    private static void leaveDeadFiles(Cluster cluster, Cluster.Node node) {
        PATHS.forEach(path -> node.commit(Edit.add(path, 1)));
        PATHS.forEach(path -> node.commit(Edit.remove(path)));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
    }

    private void replaceFolderAtFirstDelete(Cluster.Node node) {
        leaveDeadFiles(cluster, node);
        node.pauseAt(Kind.DELETE.of("a/file"), () -> {
            MemoryStore objects = cluster.store.objects();
            cluster.start().table().drop();
            objects.delete(objects.list(NAME + "/", "", Integer.MAX_VALUE));
            cluster.start().ledger.create(NAME, Cluster.DEFINITION);
            PATHS.forEach(path -> objects.create(cluster.dataFile(path), ByteBuffer.allocate(2)));
        });
    }
}
