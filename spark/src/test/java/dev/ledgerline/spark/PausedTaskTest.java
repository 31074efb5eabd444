package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.spark.write.TableStore;
import java.util.List;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.junit.jupiter.api.Test;

class PausedTaskTest extends OnSpark {
    @Test
    void vacuumLearnsOfTheFilesThatATaskStoresAfterItsNoteWasTaken() {
        sql("CREATE TABLE ledger.paused (id INT)");
        var relation =
                Trees.nodes(spark.table("ledger.paused").queryExecution().analyzed(), DataSourceV2Relation.class);
        TableRef table = ((LedgerlineTable) relation.get(0).table()).ref();
        WriteNotes notes = new WriteNotes(Stores.open(table.location()), Platform.system());

        new TableStore(table).noting(List.of("late.parquet"), () -> notes.withdraw(notes.notesAfter("", 10)));

        assertThat(notes.anyLists(table.id(), "late.parquet")).isTrue();
    }
}
