package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static dev.ledgerline.spark.UntracedRowsTest.newRow;
import static dev.ledgerline.spark.UntracedRowsTest.overwrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.UntracedRowsTest.Trip;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.execution.QueryExecution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list that the program keeps while it goes on working stays guarded by the read that gave it. */
class KeptListsTest extends OnSpark {
    private static final String MERGE = "MERGE INTO %s t USING listed s ON t.id = s.id ";
    private static final String UPDATE = MERGE + "WHEN MATCHED THEN UPDATE SET * ";
    private static final String INSERT = "WHEN NOT MATCHED THEN INSERT *";

    private static void list(String table, List<Row> rows) {
        spark.createDataFrame(rows, spark.table(table).schema()).createOrReplaceTempView("listed");
    }

    private static List<Row> keptPastAWrite(String table) {
        List<Row> kept = spark.table(table).distinct().collectAsList();
        list(table, kept);
        sql("INSERT OVERWRITE " + table + " SELECT * FROM listed WHERE id <> 7");
        return kept.stream().filter(row -> row.getInt(0) != 7).toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE %s SELECT * FROM listed",
                "DELETE FROM %s WHERE id NOT IN (SELECT id FROM listed)",
                "DELETE FROM %s WHERE id IN (SELECT id FROM %1$s EXCEPT SELECT id FROM listed)",
                MERGE + "WHEN NOT MATCHED BY SOURCE THEN DELETE"
            })
    void keptPastAWriteAndARepeatedReadItLosesNoAppend(String statement) throws Exception {
        String table = newTable();
        List<Row> kept = keptPastAWrite(table);
        appendOutside(table, 4, "d");
        assertThat(spark.table(table).distinct().collectAsList()).hasSize(3);
        list(table, kept);

        assertRefused(table, () -> sql(statement.formatted(table)));
    }

    @Test
    void norDoesItUndoAnUpdate() throws Exception {
        String table = newTable();
        List<Row> kept = keptPastAWrite(table);
        mergeOutside(table, 1, "z");
        assertThat(spark.table(table).distinct().collectAsList()).hasSize(2);
        list(table, kept);

        assertRefused(table, () -> sql((UPDATE + INSERT).formatted(table)));
    }

    @Test
    void aLoopOfOverwritesBesideAppendersPassesByItsRetryInEveryRound() throws Exception {
        String table = newTable();
        Runnable round = () -> overwrite(table, Trip.LIST.of(spark.table(table).filter("id <> 7")));
        round.run();

        for (int id = 4; id < 6; id++) {
            appendOutside(table, id, "d");
            assertRefused(table, round);
            round.run();
        }

        assertThat(ids(table)).containsExactly(1, 3, 4, 5);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MERGE + "WHEN MATCHED THEN UPDATE SET part = 'done'",
                "DELETE FROM %s WHERE id IN (SELECT id FROM listed)"
            })
    void aLoopThatTakesNewRowsByTheirKeysIsNeverRefused(String statement) throws Exception {
        String table = newTable();

        for (int id = 4; id < 6; id++) {
            appendOutside(table, id, "d");
            list(table, spark.table(table).filter("part = 'd'").collectAsList());
            sql(statement.formatted(table));
        }

        assertThat(spark.table(table).filter("part = 'd'").count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s SET part = 'z' WHERE id = 3",
                "MERGE INTO %s t USING (SELECT 3 id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET part = 'z'"
            })
    void aMergeUndoesNoUpdateOfItsOwnApplication(String change) {
        String table = newTable();
        list(table, spark.table(table).filter("id <> 7").collectAsList());
        sql(UPDATE.formatted(table), change.formatted(table));

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql(UPDATE.formatted(table)));
    }

    @ParameterizedTest
    @ValueSource(strings = {UPDATE + INSERT, MERGE + INSERT})
    void aMergeBringsBackNoRowThatItsOwnApplicationHasDeleted(String merge) {
        String table = newTable();
        list(table, spark.table(table).filter("id <> 7").collectAsList());
        sql("DELETE FROM " + table + " WHERE id = 3");

        assertRefused(table, () -> sql(merge.formatted(table)));

        list(table, spark.table(table).filter("id <> 7").collectAsList());
        sql(merge.formatted(table));
        assertThat(ids(table)).containsExactly(1, 7, 7);
    }

    @Test
    void aListIsMergedInPartsPastTheApplicationsChangeOfOtherFiles() {
        String table = newTable();
        sql("INSERT INTO " + table + " VALUES (4, 'd')");
        List<Row> kept = spark.table(table).filter("id <> 7").sort("id").collectAsList();
        sql("UPDATE " + table + " SET id = 5 WHERE id = 4");

        for (Row row : kept.subList(0, 2)) {
            list(table, List.of(row));
            sql((MERGE + "WHEN MATCHED THEN UPDATE SET id = s.id + 10").formatted(table));
        }

        assertThat(ids(table)).containsExactly(5, 7, 7, 11, 13);
    }

    @Test
    void byDefaultAnothersPlainAppendOfAnAbsentKeyCountsAsComingAfterwards() throws Exception {
        String table = newTable();
        assertThat(ids(table)).doesNotContain(9);
        appendOutside(table, 9, "z");

        newRow(table).write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 3, 7, 7, 9, 9);
    }

    @Test
    void anAbsentKeyIsNotAppendedAfterAnothersMergeAndARepeatedRead() throws Exception {
        String table = newTable();
        assertThat(ids(table)).doesNotContain(9);
        mergeOutside(table, 9, "z");
        assertThat(ids(table)).contains(9);

        assertRefused(table, () -> newRow(table).write().insertInto(table));
    }

    @Test
    void norAfterAnothersRewriteThatBringsItUnderTheLabelOfADelete() throws Exception {
        assertNineIsNotAppendedAfterARewriteBringsIt(newTable(), "delete");
    }

    @Test
    void norAfterAnothersOverwriteThatBringsItWithinTheOldBounds() throws Exception {
        String table = newTable();
        appendOutside(table, 10, "a");
        assertNineIsNotAppendedAfterARewriteBringsIt(table, "overwrite");
    }

    private static void assertNineIsNotAppendedAfterARewriteBringsIt(String table, String label) throws Exception {
        var other = Jobs.clientOf(table);
        assertThat(ids(table)).doesNotContain(9);
        String donor = newTable();
        appendOutside(donor, 9, "a");
        DataFile nine = Jobs.clientOf(donor)
                .plan(PlanRequest.where("id = 9").withStats(true))
                .toList()
                .get(0);
        Files.copy(
                Path.of(Jobs.clientOf(donor).describe().location(), nine.path()),
                Path.of(other.describe().location(), "nine.parquet"));
        other.commit(
                Actions.of(
                        List.of(DataFile.of("nine.parquet", nine.size())
                                .withPartitionValues(nine.partitionValues())
                                .withStats(nine.stats())),
                        paths(other.name(), "part = 'a'")),
                CommitOptions.NONE.withReadVersion(other.describe().version()).withOperation(label));

        assertRefused(table, () -> newRow(table).write().insertInto(table));
    }

    private static String serializableAndSeenToLackNine() {
        String table = newTable();
        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        assertThat(ids(table)).doesNotContain(9);
        return table;
    }

    @Test
    void serializableStopsAnAppendThatAnotherOvertakesWhileItRuns() throws Exception {
        String table = serializableAndSeenToLackNine();
        newRow(table).createOrReplaceTempView("listed");
        QueryExecution waiting = analyzed("INSERT INTO " + table + " SELECT * FROM listed");
        appendOutside(table, 9, "z");

        assertConflict(waiting::assertCommandExecuted);

        assertThat(ids(table)).containsOnlyOnce(9);
    }

    @Test
    void serializableGuardsEveryAppendAfterTheRead() throws Exception {
        String table = serializableAndSeenToLackNine();
        for (int id = 4; id < 6; id++) {
            list(table, List.of(RowFactory.create(id, "a")));
            sql("INSERT INTO " + table + " SELECT * FROM listed");
        }
        appendOutside(table, 9, "z");

        assertRefused(table, () -> newRow(table).write().insertInto(table));
    }

    @Test
    void serializableCountsTheApplicationsOwnInsert() {
        String table = serializableAndSeenToLackNine();
        sql("INSERT INTO " + table + " VALUES (9, 'z')");

        assertRefused(table, () -> newRow(table).write().insertInto(table));
    }
}
