package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.overtaken;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that asks for what a checkpoint of its target lacks takes no later append, in whatever words. */
class AbsenceTest extends OnSpark {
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

        assertRefused(table, () -> sql(delete));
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

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM gone)"));
        sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM `both`)");

        assertThat(ids(table)).containsExactly(4, 7, 7);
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

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE " + condition.formatted(table)));
    }

    @Test
    void aJobThatHasUpdatedRowsSinceIsRefused() throws Exception {
        String table = overtaken("TRUE", 4);
        sql("UPDATE " + table + " SET id = 9 WHERE id = 3");

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s t SET id = (SELECT max(id) + 10 FROM kept k WHERE k.id = t.id)",
                "UPDATE %s t SET id = (SELECT max(id) FROM kept k WHERE k.id = t.id) WHERE id IN (SELECT id FROM kept) OR part = 'd'",
                "UPDATE %s SET id = CASE WHEN id NOT IN (SELECT id FROM kept) THEN 0 ELSE id END",
                "MERGE INTO %s t USING (SELECT DISTINCT r.id, k.id k FROM range(9) r LEFT JOIN kept k ON r.id = k.id) s ON t.id = s.id WHEN MATCHED AND s.k IS NULL THEN DELETE"
            })
    void aLookupTakesNothingFromAnAppendedRow(String statement) throws Exception {
        String table = overtaken("TRUE", 4);

        assertRefused(table, () -> sql(statement.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }
}
