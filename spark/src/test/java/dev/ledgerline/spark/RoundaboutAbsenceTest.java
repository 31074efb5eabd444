package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.absentKey;
import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.overtaken;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a checkpoint lacks can be asked for without a negation. That takes no later append either. */
class RoundaboutAbsenceTest extends OnSpark {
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

        assertRefused(table, () -> sql(merge));
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");
        sql(merge);

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @Test
    void keysThatWerePickedBeforeTheirCheckpointLoseNoAppend() throws Exception {
        String table = newTable();
        absentKey(4, table).localCheckpoint().createOrReplaceTempView("gone");

        appendOutside(table, 4, "d");
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM gone)"));
    }

    @ParameterizedTest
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
        assertRefused(table, () -> sql("DELETE FROM " + table + " t WHERE " + condition.formatted(table)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s t SET id = (SELECT max(id) FROM kept k WHERE k.id = t.id) WHERE id IS NULL OR part = 'd'",
                "MERGE INTO %1$s t USING (SELECT DISTINCT x.id, k.id k FROM %1$s x LEFT JOIN kept k ON x.id = k.id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = CASE WHEN s.k IS NULL THEN 0 ELSE t.id END"
            })
    void absenceInAnAssignmentOverwritesNoAppend(String statement) throws Exception {
        String table = newTable();
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");

        appendOutside(table, 8, "d");
        assertRefused(table, () -> sql(statement.formatted(table)));
    }
}
