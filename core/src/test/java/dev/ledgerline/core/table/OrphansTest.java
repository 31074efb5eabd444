package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A writer has noted and stored its files, and then stands still for any time, or for good. */
class OrphansTest {
    private static final Edit LATE = Edit.add("orphan", 7);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node vacuum = cluster.start();
    private final Cluster.Node writer = cluster.start();
    private final Store folder = cluster.store.objects().under(TableFixture.NAME);
    private final String tableId = writer.table().log().current().id();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void uncommittedFilesGoWithTheirNoteOnceTheWriterHasHadItsTime() {
        noteAndStore("orphan");
        note(tableId, List.of("never stored"));
        folder.create("nobody's", ByteBuffer.allocate(1));
        assertThat(deletedBy(vacuum, false)).isEmpty();

        outwaitTheWriter();
        assertThat(deletedBy(vacuum, true)).containsExactly("orphan");
        assertThat(deletedBy(vacuum, false)).containsExactly("orphan");

        assertThat(folder.list("", "_ledgerline/~", 10)).containsExactly("nobody's");
        assertThat(vacuum.version()).isZero();
    }

    @Test
    void theCopiesOfAnImportStayWhileItCanBeRunAgain() {
        new WriteNotes(folder, cluster.clock).write(tableId, List.of("copy"), WriteNotes.Author.IMPORT);
        folder.create("copy", ByteBuffer.allocate(1));
        noteAndStore("orphan");
        outwaitTheWriter();
        assertThat(deletedBy(vacuum, false)).containsExactly("orphan");

        writer.commit(Edit.add("own", 1));

        assertThat(deletedBy(vacuum, false)).containsExactly("copy");
    }

    @Test
    void whatIcebergsWritersLeaveGoesOnceItIsOld() {
        cluster.store.setClock(cluster.clock::nowMillis);
        StockFolders stock = StockFolders.of(tableId);
        String committed = stock.data() + "/day=1/committed";
        String abandoned = stock.data() + "/day=1/abandoned";
        String manifest = stock.manifests() + "/m0.avro";
        String vectors = stock.manifests() + "/v.puffin";
        String guard = stock.manifests() + "/w.guard";
        Store dated = cluster.store.under(TableFixture.NAME);
        List.of(committed, abandoned, manifest, vectors, guard, stock.listOf(1, 0), "data/nobody's")
                .forEach(path -> dated.create(path, ByteBuffer.allocate(1)));
        writer.commit(Edit.add(committed, 1));
        assertThat(deletedBy(vacuum, false)).isEmpty();

        outwaitTheWriter();
        cluster.clock.advance(Cluster.DEFINITION.retention());
        dated.create(stock.data() + "/young", ByteBuffer.allocate(1));

        assertThat(deletedBy(vacuum, true)).containsExactly(abandoned, manifest, vectors, guard);
        assertThat(deletedBy(vacuum, false)).containsExactly(abandoned, manifest, vectors, guard);
        assertThatThrownBy(() -> TableFixture.commit(writer.table(), Edit.add(abandoned, 1), true, CommitOptions.NONE))
                .hasMessageContaining("acuum");
    }

    @Test
    void aWriterWhoseClockIsSlowHasItsTimeToo() {
        long nowMillis = cluster.clock.nowMillis();
        cluster.store.setClock(() -> nowMillis);
        cluster.clock.setWrongBy(WriteNotes.PATIENCE.plusHours(1).negated());
        new WriteNotes(cluster.store.under(TableFixture.NAME), cluster.clock).write(tableId, List.of("new"));
        folder.create("new", ByteBuffer.allocate(1));
        cluster.clock.setWrongBy(Duration.ZERO);

        assertThat(deletedBy(vacuum, false)).isEmpty();
    }

    @Test
    void aNotedPathThatNoCommitCouldNameStopsNoVacuum() {
        note(tableId, List.of("day=" + "x".repeat(1024) + "/part", "../outside", "a//b", "", "_ledgerline/x"));
        noteAndStore("orphan");
        outwaitTheWriter();

        assertThat(deletedBy(vacuum, true)).containsExactly("orphan");
        assertThat(deletedBy(vacuum, false)).containsExactly("orphan");
        assertThat(folder.list("", "_ledgerline/~", 10)).isEmpty();
    }

    @Test
    void theFilesOfAWriterThatDiedAfterItsCommitStayWhileAnyVersionListsThem() {
        noteAndStore("live", "removed");
        writer.commit(Edit.add("live", 1));
        writer.commit(Edit.add("removed", 1));
        outwaitTheWriter();
        writer.commit(Edit.remove("removed"));

        assertThat(deletedBy(vacuum, false)).isEmpty();
        assertThat(folder.list("", "_ledgerline/~", 10)).containsExactly("live", "removed");
    }

    @Test
    void aCommitThatComesJustBeforeTheClaimKeepsItsFiles() {
        noteAndStore("orphan");
        outwaitTheWriter();
        vacuum.pauseAt(Kind.CREATE.of("runs/"), () -> writer.commit(LATE));

        assertThat(deletedBy(vacuum, false)).isEmpty();
        assertThat(cluster.hasDataFile("orphan")).isTrue();
    }

    @Test
    void aCommitThatComesAfterTheClaimIsRefusedForGood() {
        noteAndStore("orphan");
        outwaitTheWriter();
        vacuum.pauseAt(Kind.DELETE.of("orphan"), this::assertLateCommitIsRefused);
        assertThat(deletedBy(vacuum, false)).containsExactly("orphan");

        for (int day = 0; day < 3; day++) {
            noteAndStore("orphan-" + day);
            outwaitTheWriter();
            assertThat(deletedBy(vacuum, false)).containsExactly("orphan-" + day);
            writer.outliveRetention();
            assertLateCommitIsRefused();
        }

        assertThat(writer.table().log().current().layout().claims()).hasSize(1);
        cluster.assertDurable();
    }

    @Test
    void twoVacuumsAtOnceLoseNoClaim() {
        noteAndStore("orphan");
        outwaitTheWriter();
        deletedBy(vacuum, false);
        noteAndStore("second");
        outwaitTheWriter();
        vacuum.pauseAt(Kind.CREATE.of("runs/"), () -> assertThat(deletedBy(writer, false))
                .containsExactly("second"));

        assertThat(deletedBy(vacuum, false)).isEmpty();

        assertLateCommitIsRefused();
        assertRefused(ErrorCode.CONFLICT, () -> writer.send(Edit.add("second", 1), CommitOptions.NONE));
    }

    @Test
    void theNextVacuumFinishesOneThatCrashed() {
        noteAndStore("orphan");
        outwaitTheWriter();
        vacuum.pauseAt(Kind.DELETE.of("orphan"), () -> {
            throw new SimulatedCrash("before the delete");
        });
        assertThatThrownBy(() -> deletedBy(vacuum, false)).isInstanceOf(SimulatedCrash.class);

        assertThat(deletedBy(writer, false)).containsExactly("orphan");

        assertThat(folder.list("", "_ledgerline/~", 10)).isEmpty();
        assertLateCommitIsRefused();
    }

    @Test
    void aNoteFromADroppedTableDeletesNothing() {
        note("an earlier table's id", List.of("kept"));
        folder.create("kept", ByteBuffer.allocate(1));
        outwaitTheWriter();

        assertThat(deletedBy(vacuum, false)).isEmpty();
    }

    @Test
    void manyFilesGoInSeveralRounds() {
        String[] paths = IntStream.range(0, 20_000).mapToObj(i -> "orphan-" + i).toArray(String[]::new);
        noteAndStore(paths);
        outwaitTheWriter();

        assertThat(deletedBy(vacuum, false).stream().distinct()).hasSize(paths.length);
        assertThat(folder.list("", "_ledgerline/~", 10)).isEmpty();
    }

    @Test
    void manySmallNotesShareARound() {
        IntStream.range(0, 1_200).forEach(task -> noteAndStore("orphan-" + task));
        outwaitTheWriter();
        long before = writer.table().log().current().slot();

        assertThat(deletedBy(vacuum, false).stream().distinct()).hasSize(1_200);
        assertThat(writer.table().log().current().slot() - before).isLessThan(20);
        assertThat(folder.list("", "_ledgerline/~", 10)).isEmpty();
    }

    private void assertLateCommitIsRefused() {
        assertRefused(ErrorCode.CONFLICT, () -> writer.send(LATE, CommitOptions.NONE));
    }

    private void noteAndStore(String... paths) {
        note(tableId, List.of(paths));
        List.of(paths).forEach(path -> folder.create(path, ByteBuffer.allocate(1)));
    }

    private void note(String tableId, List<String> paths) {
        new WriteNotes(folder, cluster.clock).write(tableId, paths);
    }

    private void outwaitTheWriter() {
        cluster.clock.advance(WriteNotes.PATIENCE.plusMinutes(1));
    }

    private static List<String> deletedBy(Cluster.Node node, boolean dryRun) {
        List<String> deleted = new ArrayList<>();
        node.table().vacuum().run(dryRun, deleted::add);
        return deleted;
    }
}
