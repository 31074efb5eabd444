package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.spark.write.Effect;
import dev.ledgerline.spark.write.LedgerlineWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.LogicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.Test;

class WriteAcrossABackupTest extends OnSpark {
    @Test
    void filesThatWentWithAReplacedFolderAreNotCommitted() throws Exception {
        sql("CREATE TABLE ledger.swapped_for_backup AS SELECT 1L id");
        Path folder = Path.of(client.table("swapped_for_backup").describe().location());
        Path backup = FOLDER.resolve("replaced-backup");
        FileUtils.copyDirectory(folder.toFile(), backup.toFile());
        TableCatalog catalog =
                (TableCatalog) spark.sessionState().catalogManager().catalog("ledger");
        LedgerlineTable table = (LedgerlineTable) catalog.loadTable(Identifier.of(new String[0], "swapped_for_backup"));
        LogicalWriteInfo info = new LogicalWriteInfoImpl(
                "query",
                StructType.fromDDL("id BIGINT"),
                CaseInsensitiveStringMap.empty(),
                Optional.empty(),
                Optional.empty());
        BatchWrite job = new LedgerlineWrite(table, info, transaction -> Effect.append()).toBatch();
        WriterCommitMessage[] results = {oneRowOf(job)};

        FileUtils.moveDirectory(folder.toFile(), FOLDER.resolve("replaced-old").toFile());
        FileUtils.moveDirectory(backup.toFile(), folder.toFile());

        assertThatThrownBy(() -> job.commit(results)).hasMessageContaining("was replaced");
        assertThat(number("SELECT sum(id) FROM ledger.swapped_for_backup")).isOne();
    }

    private static WriterCommitMessage oneRowOf(BatchWrite job) throws IOException {
        try (DataWriter<InternalRow> task =
                job.createBatchWriterFactory(() -> 1).createWriter(0, 0)) {
            task.write(new GenericInternalRow(new Object[] {2L}));
            return task.commit();
        }
    }
}
