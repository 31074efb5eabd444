package dev.ledgerline.rows.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedEpochTest {
    @Test
    void aFailedReadAfterTheCommitDoesNotPassForARefusal(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            CommitOptions epoch = CommitOptions.NONE.withEpoch("scanner", 1);
            List<DataFile> files = List.of(DataFile.of("batch", 1));
            long version =
                    cluster.client.create("t", Schemas.table("id long")).commit(Actions.of(files, List.of()), epoch);
            Append append = new Append(cluster.client, "t", AppendOptions.DEFAULTS.withCommit(epoch));
            assertThat(append.lostToItsRepeat(files, version)).isFalse();

            cluster.expireAllButTheNewestVersion("t");

            assertThatThrownBy(() -> append.lostToItsRepeat(files, version))
                    .hasMessageContaining("The epoch is committed")
                    .isInstanceOfSatisfying(LedgerlineException.class, failure -> assertThat(failure.code())
                            .isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        }
    }
}
