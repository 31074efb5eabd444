package dev.ledgerline.spark;

import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.api.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that asks for what a checkpoint of its target lacks takes no later append. A match finds them. */
class AbsenceTest extends OnSpark {
    /** The table has 1, 3, 7 and 7. The view {@code kept} has some of them. Then another appends. */
    private static String overtaken(String kept, int appended) throws Exception {
        String table = newTable();
        spark.table(table).filter(kept).localCheckpoint().createOrReplaceTempView("kept");
        appendOutside(table, appended, "d");
        return table;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT count(*) FROM kept k WHERE k.id = t.id) = 0",
                "(SELECT max(part) FROM kept k WHERE k.id = t.id) IS NULL",
                "nvl((SELECT sum(id) FROM kept k WHERE k.id = t.id), 0) < 1",
                "CASE WHEN id IN (SELECT id FROM kept) THEN FALSE ELSE TRUE END",
                "id IN (SELECT id FROM (SELECT r.id, k.id k FROM range(9) r LEFT JOIN kept k ON r.id = k.id) WHERE k IS NULL)",
                "id IN (SELECT r.id FROM range(9) r LEFT JOIN kept k ON r.id = k.id GROUP BY r.id HAVING count(k.id) = 0)",
                "id IN (SELECT r.id FROM range(9) r LEFT JOIN kept k ON r.id = k.id GROUP BY r.id HAVING 0 = count(k.id))",
                "id > (SELECT max(id) FROM kept)",
                "id IN (SELECT id FROM range(9) WHERE id NOT IN (SELECT id FROM kept))",
                "id IN (SELECT id FROM range(9) EXCEPT SELECT id FROM kept)",
                "id IN (SELECT r.id FROM range(9) r LEFT JOIN kept k ON r.id = k.id WHERE k.id IS NULL)"
            })
    void aConditionThatHoldsWithoutAMatchIsRefusedUntilItsSourceIsMadeAnew(String condition) throws Exception {
        String table = overtaken("id <> 7", 4);
        String delete = "DELETE FROM " + table + " t WHERE " + condition;

        assertConflict(() -> sql(delete));
        spark.table(table).filter("id <> 7").localCheckpoint().createOrReplaceTempView("kept");
        sql(delete);

        assertThat(ids(table)).containsExactly(1, 3, 4);
    }

    @Test
    void aCheckpointOfWhatAnOlderOneLacksIsRefused() throws Exception {
        String table = overtaken("id <> 7", 4);
        spark.table(table)
                .join(spark.table("kept"), "id", "anti")
                .localCheckpoint()
                .createOrReplaceTempView("gone");
        spark.table(table)
                .join(spark.table("kept"), "id", "semi")
                .localCheckpoint()
                .createOrReplaceTempView("both");

        assertConflict(() -> sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM gone)"));
        sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM `both`)");

        assertThat(ids(table)).containsExactly(4, 7, 7);
    }

    @Test
    void aCutoffIsTakenAtItsWord() throws Exception {
        String table = overtaken("TRUE", 8);

        sql("DELETE FROM " + table + " WHERE id < (SELECT min(id) FROM kept WHERE id > 1)");

        assertThat(ids(table)).containsExactly(3, 7, 7, 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id < (SELECT min(id) FROM kept)",
                "id IN (SELECT x.id FROM (SELECT * FROM %s WHERE part NOT LIKE 'z' AND length(part) IN (SELECT length(part) FROM kept)) x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NULL)",
                "id IN (SELECT x.id FROM (SELECT * FROM %s WHERE id IN (SELECT id FROM kept) OR part = 'd') x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NULL)",
                "id IN (SELECT x.id FROM (SELECT * FROM %s SEMI JOIN range(9) USING (id)) x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NULL)"
            })
    void aBoundOrAFilterThatLetsUnmatchedKeysThroughIsRefused(String condition) throws Exception {
        String table = overtaken("TRUE", 0);

        assertConflict(() -> sql("DELETE FROM " + table + " WHERE " + condition.formatted(table)));
    }

    @ParameterizedTest
    @KnownBug("spark-harmless-statements-get-conflict")
    @ValueSource(
            strings = {
                "(SELECT f.* FROM (SELECT 1 id, 'e' part) f LEFT JOIN kept k ON f.id = k.id WHERE k.part IS NULL OR k.part <> f.part) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *",
                "arrivals s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            })
    void aMergeOfChangedOrNewRowsRuns(String merge) throws Exception {
        String table = overtaken("TRUE", 4);
        spark.table(table)
                .join(spark.table("kept"), "id", "anti")
                .localCheckpoint()
                .createOrReplaceTempView("arrivals");

        assertThatCode(() -> sql("MERGE INTO " + table + " t USING " + merge)).doesNotThrowAnyException();
    }

    @Test
    void aJobThatHasUpdatedRowsSinceIsRefused() throws Exception {
        String table = overtaken("TRUE", 4);
        sql("UPDATE " + table + " SET id = 9 WHERE id = 3");

        assertConflict(() -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.id, k.part FROM range(4, 5) r LEFT JOIN kept k ON r.id = k.id",
                "SELECT id FROM range(5) WHERE id > (SELECT max(id) FROM kept)"
            })
    void keysFromElsewhereThatAreOnlyComparedUpdateAppendedRows(String source) throws Exception {
        String table = overtaken("id <> 7", 4);

        sql("MERGE INTO " + table + " t USING (" + source + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 5");

        assertThat(ids(table)).containsExactly(1, 3, 5, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s t SET id = (SELECT max(id) + 10 FROM kept k WHERE k.id = t.id)",
                "UPDATE %s t SET id = (SELECT max(id) FROM kept k WHERE k.id = t.id) WHERE id IN (SELECT id FROM kept) OR part = 'd'",
                "UPDATE %s SET id = CASE WHEN id NOT IN (SELECT id FROM kept) THEN 0 ELSE id END",
                "MERGE INTO %s t USING (SELECT r.id, k.id k FROM range(9) r LEFT JOIN kept k ON r.id = k.id) s ON t.id = s.id WHEN MATCHED AND s.k IS NULL THEN DELETE"
            })
    void aLookupTakesNothingFromAnAppendedRow(String statement) throws Exception {
        String table = overtaken("TRUE", 4);

        assertConflict(() -> sql(statement.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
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

        sql("UPDATE " + table + " t SET " + assignment);

        assertThat(ids(table)).containsExactly(1, 3, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x.id FROM %s x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NULL",
                "SELECT x.id FROM kept k RIGHT JOIN %s x ON x.id = k.id GROUP BY x.id HAVING count(k.id) = 0",
                "WITH x AS (SELECT id + 0 id FROM %s) SELECT id FROM x FULL JOIN kept k USING (id) WHERE k.part IS NULL",
                "SELECT id FROM (SELECT id, id IN (SELECT id FROM kept) known FROM %s) WHERE known = FALSE",
                "SELECT id FROM %s x, LATERAL (SELECT count(*) n FROM kept k WHERE k.id = x.id) WHERE n = 0"
            })
    void aSourceThatKeepsUnmatchedRowsIsRefusedUntilItIsMadeAnew(String source) throws Exception {
        String table = overtaken("TRUE", 4);
        String merge = "MERGE INTO " + table + " t USING (" + source.formatted(table)
                + ") s ON t.id = s.id WHEN MATCHED THEN DELETE";

        assertConflict(() -> sql(merge));
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");
        sql(merge);

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT 1 FROM kept k WHERE k.id = t.id) OR part = 'z'",
                "(SELECT count(*) FROM kept k WHERE k.id = t.id) > 0",
                "(SELECT max(part) FROM kept k WHERE k.id = t.id) IS NOT NULL",
                "id = (SELECT max(id) FROM kept k WHERE k.id = t.id)",
                "id IN (SELECT max(id) FROM kept)",
                "array_contains((SELECT collect_set(id) FROM kept), id)",
                "id >= (SELECT max(id) FROM kept k WHERE k.id = t.id)",
                "id > (SELECT max(id) - 1 FROM kept)",
                "id > 3 AND id < (SELECT max(id) + 1 FROM kept)",
                "id >= (SELECT avg(id) FROM kept)",
                "id IN (SELECT x.id FROM %s x JOIN kept k ON x.id = k.id GROUP BY x.id HAVING count(*) > 1)",
                "id IN (SELECT x.id FROM %s x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NOT NULL)",
                "id IN (SELECT k.id FROM kept k LEFT JOIN %s x ON x.id = k.id)"
            })
    void aConditionThatNeedsAMatchFindsAppendedRows(String condition) throws Exception {
        String table = overtaken("id = 7", 7);

        sql("DELETE FROM " + table + " t WHERE " + condition.formatted(table));

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @Test
    void soDoesAnUpdateThatLooksUpItsMatches() throws Exception {
        String table = overtaken("id = 7", 7);

        sql("UPDATE " + table + " t SET id = (SELECT max(id) + 1 FROM kept k WHERE k.id = t.id)"
                + " WHERE id IN (SELECT id FROM kept)");

        assertThat(ids(table)).containsExactly(1, 3, 8, 8, 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT f.id, coalesce(k.part, f.part) part FROM f LEFT JOIN %s x ON f.id = x.id LEFT JOIN kept k ON f.id = k.id",
                "SELECT f.id, nvl((SELECT max(part) FROM kept k WHERE k.id = f.id), f.part) part FROM f JOIN %s x USING (id)",
                "SELECT f.* FROM f LEFT JOIN %s x USING (id) WHERE f.id > (SELECT max(id) FROM kept)",
                "SELECT id, max(part) part FROM (SELECT * FROM %s UNION ALL SELECT * FROM kept UNION ALL SELECT * FROM f) GROUP BY id"
            })
    void anUpsertThatReadsBothMatchesAppendedRows(String source) throws Exception {
        String table = overtaken("id <> 7", 4);

        sql(
                "CREATE OR REPLACE TEMP VIEW f AS SELECT 4 id, 'e' part",
                "MERGE INTO " + table + " t USING (" + source.formatted(table)
                        + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 4")).containsExactly("{\"part\":\"e\"}");
    }
}
