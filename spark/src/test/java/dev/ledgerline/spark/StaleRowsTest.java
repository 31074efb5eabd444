package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.absentKey;
import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static dev.ledgerline.spark.UntracedRowsTest.overwrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import dev.ledgerline.spark.UntracedRowsTest.Trip;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that rest on a read which is out of date are refused, however they have come. */
class StaleRowsTest extends OnSpark {
    @Test
    void rowsThatComeBackFromFilesLoseNoAppendIfTheirVersionIsStated() throws Exception {
        String table = newTable();
        String copy = FOLDER.resolve(table + "-copy").toString();
        long read = clientOf(table).describe().version();
        spark.table(table).write().parquet(copy);

        appendOutside(table, 4, "d");

        assertRefused(table, () -> spark.read()
                .parquet(copy)
                .write()
                .option("readVersion", read)
                .mode("overwrite")
                .saveAsTable(table));
    }

    @Test
    void anOldListLosesNoAppendOnceTheTableHasBeenReadAgain() throws Exception {
        String table = newTable();
        List<Row> old = spark.table(table).collectAsList();

        appendOutside(table, 4, "d");
        spark.table(table).collectAsList();

        assertConflict(() ->
                overwrite(table, spark.createDataFrame(old, spark.table(table).schema())));
    }

    @Test
    void aDeleteOfWhatCollectedRowsLackLosesNoAppend() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table).filter("id <> 7")).createOrReplaceTempView("kept");

        appendOutside(table, 4, "d");
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM %s WHERE id NOT IN (1, 3, 7)",
                "DELETE FROM %s WHERE part NOT IN ('a', 'b', 'c')",
                "UPDATE %s SET id = 0 WHERE NOT id IN (1, 3, 7)"
            })
    void aListOfCollectedValuesToKeepLosesNoAppend(String statement) throws Exception {
        String table = newTable();
        spark.table(table).collectAsList();
        appendOutside(table, 4, "d");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql(statement.formatted(table)));

        assertThat(ids(table)).contains(1, 3, 7).doesNotContain(4);
    }

    @Test
    void norDoesOneInOtherLettersOrFromAnRdd() throws Exception {
        String table = newTable();
        String behindAnRdd = newTable();
        assertThat(spark.table(table).select("ID").collectAsList()).hasSize(4);
        assertThat(spark.table(behindAnRdd).queryExecution().toRdd().count()).isEqualTo(4);
        appendOutside(table, 4, "d");
        appendOutside(behindAnRdd, 4, "d");

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (1, 3, 7)"));
        assertRefused(behindAnRdd, () -> sql("DELETE FROM " + behindAnRdd + " WHERE id NOT IN (1, 3, 7)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s SET id = 2 WHERE id = 1",
                "DELETE FROM %s WHERE part = 'c'",
                "MERGE INTO %s t USING kept s ON t.id = s.id + 1 WHEN NOT MATCHED THEN INSERT *"
            })
    void anOverwriteFromCollectedRowsUndoesNoChangeOfItsOwnApplication(String change) {
        String table = newTable();
        Dataset<Row> old = Trip.LIST.of(spark.table(table));
        old.createOrReplaceTempView("kept");
        sql(change.formatted(table));

        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwrite(table, old));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void anAppendedRowThatTheApplicationHasUpdatedSinceIsNotLost() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("listed");
        appendOutside(table, 4, "d");
        sql("UPDATE " + table + " SET part = 'e' WHERE id = 4");

        assertRefused(
                table, () -> sql("DELETE FROM " + table + " WHERE part = 'e' AND id NOT IN (SELECT id FROM listed)"));
    }

    @Test
    void underSerializableAKeyThatTheProgramFoundAbsentIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        assertThat(ids(table)).doesNotContain(9);
        appendOutside(table, 9, "z");

        assertRefused(table, () -> UntracedRowsTest.newRow(table).write().insertInto(table));
    }

    @Test
    void aKeyThatWasFoundAbsentInTwoStepsIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        spark.sql("SELECT id FROM " + table + " UNION ALL SELECT 9")
                .localCheckpoint()
                .createOrReplaceTempView("kept");
        appendOutside(table, 9, "z");

        assertRefused(
                table,
                () -> sql("INSERT INTO " + table
                        + " SELECT id, 'z' FROM kept WHERE id = 9 GROUP BY id HAVING count(*) = 1"));
    }

    @Test
    void anAppendedRowThatWasPackedSinceIsNotLost() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("listed");
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");
        appendOutside(table, 4, "d");
        appendOutside(table, 5, "d");
        product.output("optimize", table.substring("ledger.".length()));
        assertThat(paths(table.substring("ledger.".length()), "part = 'd'")).hasSize(1);

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM listed)"));
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @Test
    void aKeyThatTheProgramFoundAbsentIsNotAppendedAfterAnothersMerge() throws Exception {
        String table = newTable();
        assertThat(ids(table)).doesNotContain(9);
        mergeOutside(table, 9, "z");

        assertRefused(table, () -> UntracedRowsTest.newRow(table).write().insertInto(table));
    }

    @Test
    void aKeyThatACheckpointFoundAbsentIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();
        appendOutside(table, 9, "z");

        assertRefused(table, () -> loser.write().insertInto(table));
    }

    @Test
    void aMergeThatOnlyInsertsCollectedRowsUndoesNoDelete() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("kept");

        product.output("delete", table.substring("ledger.".length()), "--where", "id = 3");
        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING kept s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"));
    }

    @Test
    void anAppendFromABroadcastBehindAnRddNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = Detour.RDD_WITHOUT_A_QUERY.of(absentKey(9, table));

        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    void twoCheckpointsOfOneApplicationNeverLeaveAKeyTwice() {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        absentKey(9, table).localCheckpoint().write().insertInto(table);

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    void anAppendAfterItsApplicationsDeleteNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        sql("DELETE FROM " + table + " WHERE part = 'c'");
        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }
}
