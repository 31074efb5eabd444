package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.TableChange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.execution.QueryExecution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A MERGE is planned and judged by its source's keys. The bounds of the table's two files overlap. */
class MergeKeysTest extends OnSpark {
    private static final AtomicInteger TABLES = new AtomicInteger();
    private static final String UPDATE = " WHEN MATCHED THEN UPDATE SET v = 1";
    private static final String INSERT = " WHEN NOT MATCHED THEN INSERT (id, part, v) VALUES (s.id, 'c', 1)";

    private static String newTable() {
        String table = "ledger.scattered" + TABLES.incrementAndGet();
        sql("CREATE TABLE " + table + " (id INT, code STRING, part STRING, v INT) PARTITIONED BY (part)");
        clientOf(table).alter(TableChange.ofKeyColumns(List.of("id", "code")));
        sql("INSERT INTO " + table + " SELECT /*+ COALESCE(1) */ * FROM VALUES (1, '01', 'a', 0), (100, 'z', 'a', 0),"
                + " (NULL, NULL, 'a', 0), (2, 'm', 'b', 0), (99, 'n', 'b', 0)");
        return table;
    }

    private static String merge(String table, String source, String rest) {
        return "MERGE INTO " + table + " t USING (SELECT " + source + ") s ON " + rest;
    }

    private static long changed(String table) {
        return spark.table(table).filter("v = 1").count();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "2 id | t.id = s.id" + UPDATE + INSERT,
                "id FROM range(2, 9, 1, 1) LIMIT 1 | s.id = t.id" + UPDATE,
                "2 + 97 * (id % 2) id FROM range(0, 8, 1, 8) LIMIT 1 | s.id = t.id" + UPDATE,
                "2Y id | t.id = s.id AND t.v < 5" + UPDATE,
                "'2' id | t.id = s.id" + UPDATE,
                "explode(array(2.0, 1.5, NULL)) id | t.id = s.id" + UPDATE,
                "'M' code | t.code = lower(s.code)" + UPDATE,
                "explode(array(1, 2)) id, 'm' code | t.id = s.id AND t.code = s.code" + UPDATE,
                "explode(array(2, 50)) id | t.id = s.id" + INSERT,
                "CAST(id AS INT) id FROM range(2, 9, 1, 1) LIMIT 2 | t.id = s.id" + INSERT
            })
    void itOpensNoFileThatLacksItsKeys(String source, String rest) throws Exception {
        String table = newTable();
        List<String> others = paths(clientOf(table).name(), "part = 'a'");
        assertThat(others).hasSize(1);
        Path other = Path.of(clientOf(table).describe().location(), others.get(0));
        Path away = Files.move(other, other.resolveSibling("away"));

        sql(merge(table, source, rest));

        Files.move(away, other);
        assertThat(changed(table)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "1 | CAST(NULL AS INT) id | t.id <=> s.id" + UPDATE,
                "4 | 2 id | t.id = s.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = 1",
                "2 | 2 id | t.id = s.id OR t.code = 'z'" + UPDATE,
                "1 | 1 id | try_cast(t.code AS INT) = s.id" + UPDATE,
                "1 | 'Z' code | t.code COLLATE UTF8_LCASE = s.code" + UPDATE,
                "1 | 'Z' COLLATE UTF8_LCASE code | t.code = s.code COLLATE UTF8_LCASE" + UPDATE,
                "1 | 100 id | t.id = s.id + t.v" + UPDATE
            })
    void otherJoinsMissNoRow(int rows, String source, String rest) {
        String table = newTable();

        sql(merge(table, source, rest));

        assertThat(changed(table)).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {UPDATE + INSERT, INSERT})
    void itConflictsOnlyWithAMergeOfOneOfItsKeys(String clauses) throws Exception {
        String table = newTable();
        QueryExecution other = analyzed(merge(table, "50 id", "t.id = s.id" + clauses));
        QueryExecution same = analyzed(merge(table, "60 id", "t.id = s.id" + clauses));

        sql(merge(table, "explode(array(1, 40, 60)) id", "t.id = s.id" + UPDATE + INSERT));

        other.assertCommandExecuted();
        assertConflict(same::assertCommandExecuted);
        assertThat(changed(table)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.id <=> s.id" + INSERT, "t.id = s.id WHEN NOT MATCHED BY SOURCE AND v = 1 THEN DELETE"})
    void otherJoinsAreNotJudgedByKeys(String rest) throws Exception {
        String table = newTable();
        QueryExecution waiting = analyzed(merge(table, "explode(array(50, NULL)) id", rest));

        sql(merge(table, "CAST(NULL AS INT) id", "t.id = s.id" + INSERT));

        assertConflict(waiting::assertCommandExecuted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", UPDATE, " WHEN NOT MATCHED AND s.id < 0 THEN INSERT (id) VALUES (0)"})
    void oneWhoseValuesReadTheTargetIsNotJudgedByKeys(String earlierClause) throws Exception {
        String table = newTable();
        String rest = "t.id = s.id" + earlierClause
                + " WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, (SELECT max(v) + 1 FROM " + table + "))";
        QueryExecution waiting = analyzed(merge(table, "50 id", rest));

        sql(merge(table, "60 id", rest));

        assertConflict(waiting::assertCommandExecuted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", UPDATE})
    void oneOfCollectedRowsIsNotJudgedByKeys(String earlierClause) throws Exception {
        String table = newTable();
        var next = spark.sql("SELECT 50 id, max(v) + 1 v FROM " + table);
        spark.createDataFrame(next.collectAsList(), next.schema()).createOrReplaceTempView("next_number");
        QueryExecution waiting = analyzed(merge(
                table,
                "* FROM next_number",
                "t.id = s.id" + earlierClause + " WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, s.v)"));

        sql(merge(table, "60 id", "t.id = s.id" + INSERT));

        assertConflict(waiting::assertCommandExecuted);
    }

    @Test
    void aMergeThatOnlyInsertsJoinsTheRowsWhoseKeysItPlannedBy() {
        String table = newTable();
        sql("INSERT INTO " + table + " SELECT id, NULL, id, 0 FROM range(200, 240)");
        String anyHeldKey = "200 + CAST(40 * double(reflect('java.lang.Math', 'random')) AS INT) id FROM range(1)";

        sql(merge(table, anyHeldKey, "t.id = s.id" + INSERT));

        assertThat(changed(table)).isZero();
    }
}
