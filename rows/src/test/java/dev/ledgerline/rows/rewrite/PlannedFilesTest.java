package dev.ledgerline.rows.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannedFilesTest {
    @AutoClose
    private TestCluster cluster;

    private TableClient table;
    private List<DataFile> files;
    private MergeInfo merge;

    @BeforeEach
    void openAMergeOfAllFiles(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create("t", Schemas.table("id long"));
        files = IntStream.range(0, 20)
                .mapToObj(n -> DataFile.of("file-" + n, 1))
                .toList();
        table.commit(Actions.of(files, List.of()));
        merge = table.openMerge(MergeRequest.of(null, 3));
    }

    @Test
    void theFilesOfEveryTaskArePlannedAndLaterOnesAreNot() {
        DataFile later = DataFile.of("later", 1);
        table.commit(Actions.of(List.of(later), List.of()));
        PlannedFiles planned = new PlannedFiles(table);

        assertThat(planned.without(files)).isEmpty();
        assertThat(planned.without(List.of(later))).containsExactly(later);
    }

    @Test
    void aMergeThatEndsAfterItWasListedHasPlannedNothing() {
        table.merge(merge.id()).abandon();

        assertThat(new PlannedFiles(table).hashesOf(merge).toArray()).isEmpty();
    }

    @Test
    void aMergeThatAChangedColumnKeepsFromCommittingHasPlannedNothing() {
        table.alter(TableChange.of(ColumnChanges.renaming("id", "code")));

        assertThat(new PlannedFiles(table).without(files)).isEqualTo(files);
    }
}
