package dev.ledgerline.spark;

import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static dev.ledgerline.spark.UntracedRowsTest.overwrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import dev.ledgerline.spark.UntracedRowsTest.Trip;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that rest on a read which is out of date, and that the connector takes for new ones. */
class UnguardedRowsTest extends OnSpark {
    private static final String BUG = "spark-stale-rows-that-pass-for-new";

    static Dataset<Row> absentKey(int id, String table) {
        return spark.range(id, id + 1)
                .selectExpr("CAST(id AS INT) id", "'z' part")
                .join(spark.table(table).select("id").hint("broadcast"), "id", "anti");
    }

    @Test
    @KnownBug(BUG)
    void rowsThatComeBackFromFilesLoseNoAppend() throws Exception {
        String table = newTable();
        String copy = FOLDER.resolve(table + "-copy").toString();
        spark.table(table).write().parquet(copy);

        appendOutside(table, 4, "d");

        assertConflict(() -> overwrite(table, spark.read().parquet(copy)));
    }

    @Test
    @KnownBug(BUG)
    void anOldListLosesNoAppendOnceTheTableHasBeenReadAgain() throws Exception {
        String table = newTable();
        List<Row> old = spark.table(table).collectAsList();

        appendOutside(table, 4, "d");
        spark.table(table).collectAsList();

        assertConflict(() ->
                overwrite(table, spark.createDataFrame(old, spark.table(table).schema())));
    }

    @Test
    @KnownBug(BUG)
    void aDeleteOfWhatCollectedRowsLackLosesNoAppend() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table).filter("id <> 7")).createOrReplaceTempView("kept");

        appendOutside(table, 4, "d");
        runUnlessItConflicts("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)");

        assertThat(ids(table)).contains(4);
    }

    @Test
    @KnownBug(BUG)
    void aMergeThatOnlyInsertsCollectedRowsUndoesNoDelete() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("kept");

        product.output("delete", table.substring("ledger.".length()), "--where", "id = 3");
        runUnlessItConflicts("MERGE INTO " + table + " t USING kept s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");

        assertThat(ids(table)).doesNotContain(3);
    }

    @Test
    @KnownBug("spark-absence-by-an-outer-join")
    void keysThatWerePickedBeforeTheirCheckpointLoseNoAppend() throws Exception {
        String table = newTable();
        absentKey(4, table).localCheckpoint().createOrReplaceTempView("gone");

        appendOutside(table, 4, "d");
        runUnlessItConflicts("DELETE FROM " + table + " WHERE id IN (SELECT id FROM gone)");

        assertThat(ids(table)).contains(4);
    }

    @ParameterizedTest
    @KnownBug("spark-absence-by-an-outer-join")
    @ValueSource(
            strings = {
                "id > (WITH mark AS (SELECT max(id) m FROM kept) SELECT m FROM mark)",
                "id > (SELECT id FROM kept ORDER BY id DESC LIMIT 1)",
                "id > (SELECT max(k) FROM (SELECT id k FROM kept))",
                "id IN (WITH j AS (SELECT x.id, k.id k FROM %s x LEFT JOIN kept k ON x.id = k.id) SELECT id FROM j WHERE k IS NULL)",
                "id IN (SELECT id FROM (SELECT x.id, CASE WHEN k.id IS NULL THEN 'D' ELSE 'U' END op FROM %s x LEFT JOIN kept k ON x.id = k.id) WHERE op = 'D')",
                "-id < (SELECT min(-id) FROM (SELECT * FROM kept WHERE id IS NOT NULL))",
                "id - (SELECT max(id) FROM kept) > 0",
                "id IN (SELECT x.id FROM %s x JOIN (SELECT max(id) m FROM kept) ON x.id > m)",
                "array_position((SELECT collect_list(id) FROM kept), id) = 0",
                "EXISTS (SELECT count(*) FROM kept k WHERE k.id = t.id HAVING count(*) = 0)",
                "id IN (SELECT id FROM (SELECT id FROM %s UNION ALL SELECT id FROM kept) GROUP BY id HAVING count(*) = 1)"
            })
    void absenceInOtherWordsLosesNoAppend(String condition) throws Exception {
        String table = newTable();
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");

        appendOutside(table, 8, "d");
        runUnlessItConflicts("DELETE FROM " + table + " t WHERE " + condition.formatted(table));

        assertThat(ids(table)).contains(8);
    }

    @ParameterizedTest
    @KnownBug("spark-absence-by-an-outer-join")
    @ValueSource(
            strings = {
                "UPDATE %s t SET id = (SELECT max(id) FROM kept k WHERE k.id = t.id) WHERE id IS NULL OR part = 'd'",
                "MERGE INTO %1$s t USING (SELECT DISTINCT x.id, k.id k FROM %1$s x LEFT JOIN kept k ON x.id = k.id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = CASE WHEN s.k IS NULL THEN 0 ELSE t.id END"
            })
    void absenceInAnAssignmentOverwritesNoAppend(String statement) throws Exception {
        String table = newTable();
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");

        appendOutside(table, 8, "d");
        runUnlessItConflicts(statement.formatted(table));

        assertThat(ids(table)).contains(8);
    }

    private static void runUnlessItConflicts(String statement) {
        try {
            sql(statement);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
        }
    }

    @Test
    @KnownBug(BUG)
    void anAppendFromABroadcastBehindAnRddNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = Detour.RDD_WITHOUT_A_QUERY.of(absentKey(9, table));

        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    @KnownBug(BUG)
    void twoCheckpointsOfOneApplicationNeverLeaveAKeyTwice() {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        absentKey(9, table).localCheckpoint().write().insertInto(table);

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    @KnownBug(BUG)
    void anAppendAfterItsApplicationsDeleteNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        sql("DELETE FROM " + table + " WHERE part = 'c'");
        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }
}
