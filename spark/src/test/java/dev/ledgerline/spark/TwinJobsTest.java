package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.absentKey;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static dev.ledgerline.spark.UntracedRowsTest.overwrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary jobs that look like those of {@link StaleRowsTest} to the connector. Each has a way on. */
class TwinJobsTest extends OnSpark {
    @Test
    void aCopyInFilesUndoesABadLoad() throws Exception {
        String table = newTable();
        String copy = FOLDER.resolve(table + "-backup").toString();
        spark.table(table).write().parquet(copy);
        appendOutside(table, 4, "d");

        runOnceItSaysThatItsRowsArePlainValues(
                table, () -> overwrite(table, spark.read().parquet(copy)));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void aJobPutsBackWhatItCollectedBeforeItsOwnInsert() {
        String table = newTable();
        Dataset<Row> before = spark.createDataFrame(
                spark.table(table).collectAsList(), spark.table(table).schema());
        sql("INSERT INTO " + table + " VALUES (4, 'd')");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwrite(table, before));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void aJobDropsARowThatItsSecondReadShowed() throws Exception {
        String table = newTable();
        assertThat(spark.table(table).collectAsList()).hasSize(4);
        appendOutside(table, 4, "d");
        List<Row> wanted = spark.table(table).collectAsList().stream()
                .filter(row -> row.getInt(0) != 4)
                .toList();

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> overwrite(
                        table, spark.createDataFrame(wanted, spark.table(table).schema())));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void anRddThatBroadcastOtherRowsIsAppendedAfterAReadOfTheTable() throws Exception {
        String table = newTable();
        String other = newTable();
        Detour.RDD_WITHOUT_A_QUERY.of(absentKey(8, table));
        Dataset<Row> unrelated = Detour.RDD_WITHOUT_A_QUERY.of(absentKey(8, other));
        mergeOutside(table, 9, "z");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> unrelated.write().insertInto(table));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7, 8, 9);
    }

    private static void programsList(Integer... ids) {
        spark.createDataset(List.of(ids), Encoders.INT()).toDF("id").createOrReplaceTempView("listed");
    }

    @Test
    void aListOfKeysToKeepReachesWhatWasAppendedAfterAReadOfTheTable() throws Exception {
        String table = newTable();
        assertThat(spark.table(table).filter("id <> 7").collectAsList()).hasSize(2);
        programsList(1, 3);
        appendOutside(table, 4, "d");

        runOnceItSaysThatItsRowsArePlainValues(
                table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM listed)"));

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @Test
    void aListOfRequiredKeysPutsBackOneThatAnotherHasDeleted() throws Exception {
        String table = newTable();
        assertThat(spark.table(table).collectAsList()).hasSize(4);
        programsList(1, 3, 7);
        product.output("delete", table.substring("ledger.".length()), "--where", "id = 3");

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql(
                        "MERGE INTO " + table
                                + " t USING listed s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, part) VALUES (s.id, 'c')"));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void twoCheckpointsAppendDifferentAbsentKeys() {
        String table = newTable();
        Dataset<Row> first = absentKey(8, table).localCheckpoint();
        absentKey(9, table).localCheckpoint().write().insertInto(table);

        runOnceItSaysThatItsRowsArePlainValues(table, () -> first.write().insertInto(table));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7, 8, 9);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id + 5 id, part FROM %s JOIN (SELECT 3 id) USING (id)",
                "SELECT * FROM %s WHERE id > 7 UNION ALL SELECT 8, 'z'"
            })
    void rowsThatCannotRestOnAnAbsenceAreAppendedBesideOthers(String query) throws Exception {
        String table = newTable();
        Dataset<Row> rows = spark.sql(query.formatted(table)).localCheckpoint();
        appendOutside(table, 4, "d");

        rows.write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7, 8);
    }

    @Test
    void aJobClaimsRowsAndMergesItsResultsBesideOthersAppends() throws Exception {
        String table = newTable();
        assertThat(spark.table(table).collectAsList()).hasSize(4);
        sql("UPDATE " + table + " SET part = 'running' WHERE id = 3");
        assertThat(spark.table(table).collectAsList()).hasSize(4);
        appendOutside(table, 4, "d");
        programsList(3);

        sql("MERGE INTO " + table + " t USING listed s ON t.id = s.id WHEN MATCHED THEN UPDATE SET part = 'done'");

        assertThat(number("SELECT id FROM " + table + " WHERE part = 'done'")).isEqualTo(3);
    }

    @Test
    void aJobEmptiesTheTableAndPutsBackWhatItCollected() {
        String table = newTable();
        Dataset<Row> rows = UntracedRowsTest.Trip.LIST.of(spark.table(table).distinct());
        sql("TRUNCATE TABLE " + table);

        overwrite(table, rows);

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void anUpsertByDeleteAndAppendPassesOthersAppends() throws Exception {
        String table = newTable();
        Dataset<Row> successors = spark.table(table)
                .join(spark.sql("SELECT 3 id"), "id")
                .selectExpr("id + 5 id", "part")
                .localCheckpoint();
        appendOutside(table, 4, "d");
        sql("DELETE FROM " + table + " WHERE id = 3");
        appendOutside(table, 5, "d");

        successors.write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 4, 5, 7, 7, 8);
    }

    @Test
    void aJobThatHasDeletedRowsAppendsTheirSuccessorsDespiteAnothersMerge() throws Exception {
        String table = newTable();
        Dataset<Row> successors = absentKey(8, table).localCheckpoint();
        sql("DELETE FROM " + table + " WHERE part = 'c'");
        mergeOutside(table, 9, "z");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> successors.write().insertInto(table));

        assertThat(ids(table)).containsExactly(1, 7, 7, 8, 9);
    }
}
