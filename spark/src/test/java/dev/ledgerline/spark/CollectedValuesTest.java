package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.withSetting;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any literal may be a value that the program has collected. Under serializable, none undoes a later write. */
class CollectedValuesTest extends OnSpark {
    private static String serializable(boolean hasVectors) {
        String table = newTable();
        sql("ALTER TABLE %s SET TBLPROPERTIES (isolation = 'serializable', deletionVectors = '%s')"
                .formatted(table, hasVectors));
        return table;
    }

    private static long highest(String table) {
        return number("SELECT max(id) FROM " + table);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "DELETE FROM %s WHERE id > 7; false",
                "DELETE FROM %s WHERE id > 7; true",
                "DELETE FROM %s WHERE part > 'c'; false",
                "TRUNCATE TABLE %s; false",
                "UPDATE %s SET id = 0 WHERE id > 7; false",
                "MERGE INTO %s t USING (SELECT 7 id) s ON t.id > s.id WHEN MATCHED THEN DELETE; false"
            })
    void aStatementTakesNoAppendedRowUntilTheProgramHasReadAgain(String statement, boolean hasVectors)
            throws Exception {
        String table = serializable(hasVectors);
        assertThat(highest(table)).isEqualTo(7);
        appendOutside(table, 99, "d");

        assertRefused(table, () -> sql(statement.formatted(table)));

        assertThat(highest(table)).isEqualTo(99);
        sql(statement.formatted(table));
        assertThat(ids(table)).doesNotContain(99);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s SET id = 2 WHERE part = 'a' AND id <> 7",
                "MERGE INTO %s t USING (SELECT 2 id, 'a' part) s ON t.part = s.part AND t.id <> 7"
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            })
    void aCounterLosesNoUpdate(String statement) throws Exception {
        String table = newTable();
        assertThat(ids(table)).contains(1);
        product.output("update", clientOf(table).name(), "--set", "id = 2", "--where", "id = 1");

        withSetting(
                "spark.ledgerline.isolation",
                "serializable",
                () -> assertRefused(table, () -> sql(statement.formatted(table))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.part = s.part AND t.id NOT IN (1, 3, 7)", "t.id > s.id"})
    void aMergeThatIsNoPlainUpsertChangesNoAppendedRow(String condition) throws Exception {
        String table = serializable(false);
        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
        appendOutside(table, 99, "d");

        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING (SELECT 7 id, 'd' part) s ON " + condition
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"));
    }

    @ParameterizedTest
    @CsvSource({"WHEN MATCHED THEN UPDATE SET *, false", "WHEN MATCHED THEN UPDATE SET *, true", "'', false"})
    void aMergeBringsBackNoDeletedRowUntilTheProgramHasReadAgain(String update, boolean hasVectors) throws Exception {
        String table = serializable(hasVectors);
        String merge =
                "MERGE INTO %s t USING (SELECT 3 id, 'c' part) s ON t.id = s.id %s WHEN NOT MATCHED THEN INSERT *"
                        .formatted(table, update);
        assertThat(ids(table)).contains(3);
        product.output("delete", clientOf(table).name(), "--where", "id = 3");

        assertRefused(table, () -> sql(merge));

        assertThat(ids(table)).doesNotContain(3);
        sql(merge);
        assertThat(ids(table)).contains(3);
    }

    @Test
    void otherRowsCanBeChangedAndAnUpsertPassesAnAppend() throws Exception {
        String table = serializable(false);
        assertThat(highest(table)).isEqualTo(7);
        appendOutside(table, 99, "d");

        sql(
                "DELETE FROM " + table + " WHERE id = 3",
                "UPDATE " + table + " SET id = 2 WHERE id = 1",
                "MERGE INTO " + table + " t USING (SELECT 99 id, 'e' part) s ON t.id = s.id"
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(ids(table)).containsExactly(2, 7, 7, 99);
    }

    @Test
    @KnownBug(value = "spark-stale-rows-that-pass-for-new", failsWith = "the other writer's row")
    void byDefaultADeleteByACollectedValueUndoesNoAppend() throws Exception {
        String table = newTable();
        long highest = highest(table);
        appendOutside(table, 99, "d");

        Throwable refusal = catchThrowable(() -> sql("DELETE FROM " + table + " WHERE id > " + highest));

        assertThat(ids(table))
                .as("the other writer's row, after the refusal %s", refusal)
                .contains(99);
    }
}
