package dev.ledgerline.rows.append;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedEpochTest {
    private static CommitOptions epoch(long number) {
        return CommitOptions.NONE.withEpoch("scanner", number);
    }

    private static AppendReport append(TestCluster cluster, long epoch, int id) {
        return cluster.rows.append(
                "t", List.of(cluster.file("id\n" + id + "\n")), AppendOptions.DEFAULTS.withCommit(epoch(epoch)));
    }

    @Test
    void aCorrectedEpochIsSkippedUntilARestoreHasUndoneTheWrongOne(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            append(cluster, 1, 1);
            append(cluster, 2, 666);
            TableClient table = cluster.client.table("t");
            assertThat(append(cluster, 2, 2).repeated()).isTrue();
            assertThat(table.commitForResult(Actions.of(List.of(DataFile.of("unused", 1)), List.of()), epoch(2)))
                    .isEqualTo(new CommitResult(2, true));

            table.restore(1, CommitOptions.NONE);

            assertThat(append(cluster, 2, 2).repeated()).isFalse();
            assertThat(cluster.select("FROM t ORDER BY id")).containsExactly("(1,)", "(2,)");
        }
    }
}
