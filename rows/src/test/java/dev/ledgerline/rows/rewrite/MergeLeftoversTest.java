package dev.ledgerline.rows.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.Proxy;
import dev.ledgerline.rows.Proxy.Answer;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeLeftoversTest {
    private static final String FORGOTTEN = "0".repeat(12) + "-" + "a".repeat(32);

    @AutoClose
    private TestCluster cluster;

    private TableClient table;
    private Store store;
    private MergeClient merge;

    @BeforeEach
    void openAMerge(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create("t", Schemas.table("id long"));
        store = cluster.store("t");
        merge = table.merge(table.openMerge(MergeRequest.of(null, 1).withOperation(Work.UPSERT))
                .id());
    }

    @Test
    void filesStayWhileTheirMergeIsOpenAndGoOnceItIsAbandoned() {
        attempt(merge.id(), "lost");

        MergeLeftovers.run(table, store);
        assertThat(cluster.storedPaths("t"))
                .satisfiesExactly(
                        list -> assertThat(list).startsWith(MergeNotes.FOLDER + merge.id() + "/stored-"),
                        note -> assertThat(note).startsWith(MergeNotes.FOLDER + "write-"),
                        file -> assertThat(file).isEqualTo("lost"));

        merge.abandon();
        MergeLeftovers.run(table, store);
        assertThat(cluster.storedPaths("t")).isEmpty();
        assertThat(store.folders(MergeNotes.FOLDER)).isEmpty();
    }

    @Test
    void aFileThatASlowWorkerStoresAfterOneSweepGoesWithTheNext() {
        new MergeNotes(store, merge.id()).announce(table.describe().id(), 0, List.of("late"));
        merge.abandon();
        MergeLeftovers.run(table, store);

        store.create("late", ByteBuffer.allocate(1));
        MergeLeftovers.run(table, store);

        assertThat(cluster.storedPaths("t")).isEmpty();
        assertThat(store.folders(MergeNotes.FOLDER)).isEmpty();
    }

    @Test
    void theCommittedFilesOfAMergeThatTheCoordinatorsNoLongerKnowStay() {
        attempt(FORGOTTEN, "won");
        attempt(FORGOTTEN, "lost");
        merge.putResult(0, Actions.of(List.of(DataFile.of("won", 1)), List.of()));
        merge.commit();

        MergeLeftovers.run(table, store);

        assertThat(cluster.storedPaths("t")).containsExactly("won");
    }

    @Test
    void theFilesOfAMergeWhoseCommitHasExpiredAreLeftToVacuum() {
        attempt(merge.id(), "lost");
        attempt(merge.id(), "won");
        merge.putResult(0, Actions.of(List.of(DataFile.of("won", 1)), List.of()));
        merge.commit();
        cluster.expireAllButTheNewestVersion("t");

        MergeLeftovers.run(table, store);

        assertThat(cluster.storedPaths("t")).contains("won", "lost");
        vacuumADayLater();
        assertThat(cluster.storedPaths("t")).containsExactly("won");
    }

    private void attempt(String id, String path) {
        new MergeNotes(store, id).announce(table.describe().id(), 0, List.of(path));
        store.create(path, ByteBuffer.allocate(1));
    }

    @Test
    void theFilesOfAnOpenMergeStayWhateverErrorSaysThatItIsGone() throws IOException {
        attempt(merge.id(), "pending");
        Answer notFound = new Answer(404, "application/problem+json", "{\"code\":\"not_found\"}");

        try (Proxy proxy = new Proxy(
                cluster, Duration.ofMinutes(1), call -> call.is("GET", ".*/merges/.+") ? notFound : call.forward())) {
            MergeLeftovers.run(proxy.client.table("t"), store);
        }

        assertThat(cluster.storedPaths("t")).contains("pending");
    }

    @Test
    void theFilesOfUsersStayEvenAmongTheNotes() {
        List<String> own = List.of("_staging/" + merge.id() + "/files-1.parquet", "_staging/batch-7/part-0.parquet");
        own.forEach(path -> store.create(path, ByteBuffer.allocate(1)));
        attempt(merge.id(), "lost");
        merge.abandon();

        MergeLeftovers.run(table, store);

        assertThat(cluster.storedPaths("t")).containsExactlyInAnyOrderElementsOf(own);
    }

    @Test
    void aForgottenMergesFilesStayWhateverTheCommitThatAddedThemIsCalled() {
        attempt(FORGOTTEN, "won");
        attempt(FORGOTTEN, "lost");
        MergeClient other = table.merge(
                table.openMerge(MergeRequest.of(null, 1).withOperation("erase")).id());
        other.putResult(0, Actions.of(List.of(DataFile.of("won", 1)), List.of()));
        other.commit();

        MergeLeftovers.run(table, store);

        assertThat(cluster.storedPaths("t")).containsExactly("won");
    }

    @Test
    void earlierReleasesFindNoListToDeleteBy() {
        attempt(merge.id(), "won");

        assertThat(store.list(MergeNotes.FOLDER + merge.id(), "", 10))
                .singleElement()
                .asString()
                .doesNotContain("/files-");
    }

    @Test
    void liveFilesWithNamesLikeNotesStayAndTheNamesOfNotesCannotBeCommitted() {
        List<String> own =
                List.of("_staging/monday/counts-1", "_staging/monday/failure", "_staging/write-0001.parquet");
        for (String path : own) {
            store.create(path, ByteBuffer.allocate(1));
            cluster.commit("t", path, null);
        }

        MergeLeftovers.run(table, store);
        table.vacuum(false, path -> {});

        assertThat(cluster.storedPaths("t")).isEqualTo(own);
        for (String note : List.of(FORGOTTEN + "/counts-1", "write-" + "0".repeat(15) + "-" + new UUID(1, 2))) {
            assertThatThrownBy(() ->
                            table.commit(Actions.of(List.of(DataFile.of(MergeNotes.FOLDER + note, 1)), List.of())))
                    .hasMessageContaining("Ledgerline's own notes");
        }
    }

    @Test
    void vacuumDeletesWhatAKilledCommandLeftIfNoOtherSweeps() {
        attempt(merge.id(), "lost");
        merge.abandon();

        vacuumADayLater();

        assertThat(cluster.storedPaths("t")).doesNotContain("lost");
    }

    private void vacuumADayLater() {
        for (String note : store.list("_staging/write-", "", 10)) {
            store.create(note.replaceFirst("\\d{15}", "0".repeat(15)), ByteBuffer.wrap(store.read(note)));
            store.delete(List.of(note));
        }
        table.vacuum(false, path -> {});
    }
}
