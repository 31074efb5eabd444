package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.overtaken;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement from a checkpoint of its target runs if it leaves later appends alone. If it would reach one, it is refused
 * until it says that its rows are plain values, and then does what its SQL says.
 */
class AppendedMatchesTest extends OnSpark {
    @Test
    void aCutoffIsTakenAtItsWord() throws Exception {
        String table = overtaken("TRUE", 8);

        sql("DELETE FROM " + table + " WHERE id < (SELECT min(id) FROM kept WHERE id > 1)");

        assertThat(ids(table)).containsExactly(3, 7, 7, 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO %s t USING (SELECT f.* FROM (SELECT 1 id, 'e' part) f LEFT JOIN kept k ON f.id = k.id WHERE k.part IS NULL OR k.part <> f.part) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *",
                "UPDATE %s t SET part = (SELECT 'e' || left(max(part), 0) FROM kept k WHERE k.id = t.id) WHERE id = 1",
                "UPDATE %s SET part = 'e' WHERE id NOT IN (SELECT id FROM kept WHERE id > 1) AND part <> 'd'"
            })
    void aStatementThatLeavesAppendedRowsAloneRuns(String statement) throws Exception {
        String table = overtaken("TRUE", 4);

        sql(statement.formatted(table));

        assertThat(number("SELECT id FROM " + table + " WHERE part = 'e'")).isOne();
        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @Test
    void anUpsertOfTheRowsBetweenTwoVersionsIsNotPlain() throws Exception {
        String table = overtaken("TRUE", 4);
        spark.table(table)
                .join(spark.table("kept"), "id", "anti")
                .selectExpr("id", "'gone' part")
                .localCheckpoint()
                .createOrReplaceTempView("arrivals");

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql(
                        "MERGE INTO " + table
                                + " t USING arrivals s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"));

        assertThat(number("SELECT id FROM " + table + " WHERE part = 'gone'")).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.id, k.part FROM range(4, 5) r LEFT JOIN kept k ON r.id = k.id",
                "SELECT id FROM range(5) WHERE id > (SELECT max(id) FROM kept)"
            })
    void keysFromElsewhereThatAreOnlyComparedUpdateAppendedRows(String source) throws Exception {
        String table = overtaken("id <> 7", 4);

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql("MERGE INTO " + table + " t USING (" + source
                        + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 5"));

        assertThat(ids(table)).containsExactly(1, 3, 5, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id = coalesce(id, (SELECT max(id) FROM kept k WHERE k.part = t.part))",
                "id = coalesce((SELECT max(id) FROM kept k WHERE k.part = t.part AND k.id = 3), id)",
                "id = (SELECT max(id) FROM kept k WHERE k.part = t.part) WHERE id IS NULL"
            })
    void aLookupThatFillsInNullsReachesAppendedRows(String assignment) throws Exception {
        String table = overtaken("TRUE", 4);
        sql("INSERT INTO " + table + " VALUES (NULL, 'c')");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql("UPDATE " + table + " t SET " + assignment));

        assertThat(ids(table)).containsExactly(1, 3, 3, 4, 7, 7);
    }

    @Test
    void soDoesAnUpdateThatLooksUpItsMatches() throws Exception {
        String table = overtaken("id = 7", 7);

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql("UPDATE " + table + " t SET id = (SELECT max(id) + 1 FROM kept k WHERE k.id = t.id)"
                        + " WHERE id IN (SELECT id FROM kept)"));

        assertThat(ids(table)).containsExactly(1, 3, 8, 8, 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT f.id, coalesce(k.part, f.part) part FROM f LEFT JOIN %s x ON f.id = x.id LEFT JOIN kept k ON f.id = k.id",
                "SELECT f.id, nvl((SELECT max(part) FROM kept k WHERE k.id = f.id), f.part) part FROM f JOIN %s x USING (id)",
                "SELECT f.* FROM f JOIN %s x ON f.id = x.id LEFT JOIN kept k ON f.id = k.id",
                "SELECT f.* FROM f LEFT JOIN %s x USING (id) WHERE f.id > (SELECT max(id) FROM kept)",
                "SELECT id, max(part) part FROM (SELECT * FROM %s UNION ALL SELECT * FROM kept UNION ALL SELECT * FROM f) GROUP BY id"
            })
    void anUpsertThatReadsBothMatchesAppendedRows(String source) throws Exception {
        String table = overtaken("id <> 7", 4);

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql(
                        "CREATE OR REPLACE TEMP VIEW f AS SELECT 4 id, 'e' part",
                        "MERGE INTO " + table + " t USING (" + source.formatted(table)
                                + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"));

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 4")).containsExactly("{\"part\":\"e\"}");
    }
}
