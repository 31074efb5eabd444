package dev.ledgerline.spark;

import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that name files: all of them, or one by the hidden column {@code _file}. */
class WholeFilesTest extends OnSpark {
    @Test
    void aDeleteWithoutAConditionEmptiesATableWhosePartitionColumnIsNotLast() {
        sql(
                "CREATE TABLE ledger.emptied (id BIGINT, day DATE, kg DOUBLE) PARTITIONED BY (day)",
                "CREATE OR REPLACE TEMP VIEW emptied_view AS SELECT * FROM ledger.emptied");
        for (String delete : List.of("ledger.emptied", "ledger.emptied t WHERE true", "emptied_view")) {
            sql("INSERT INTO ledger.emptied VALUES (1, DATE '2026-12-01', 912.5)");
            assertThat(spark.sql("EXPLAIN DELETE FROM " + delete).first().getString(0))
                    .doesNotContain("INTERNAL_ERROR");

            sql("DELETE FROM " + delete);

            assertThat(number("SELECT count(*) FROM ledger.emptied")).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM %s WHERE part = 'a'",
                "SELECT * FROM %s WHERE id = 1",
                "SELECT id, string(id) part FROM %s",
                "SELECT * FROM %s LIMIT 1",
                "SELECT * FROM %s VERSION AS OF 1"
            })
    void aDeleteThroughAViewOfOtherRowsOrValuesIsRefused(String query) {
        String table = newTable();
        sql("CREATE OR REPLACE TEMP VIEW some_text AS " + query.formatted(table));
        spark.sql(query.formatted(table)).createOrReplaceTempView("some_frame");

        for (String delete : List.of(
                "DELETE FROM some_text",
                "DELETE FROM some_frame",
                "WITH chosen AS (" + query.formatted(table) + ") DELETE FROM chosen")) {
            assertThatThrownBy(() -> sql(delete + " WHERE part <> 'c'"))
                    .hasStackTraceContaining("Name the table itself");
        }
        for (String change : List.of(
                "UPDATE some_text SET part = 'z'",
                "MERGE INTO some_frame USING (SELECT 1) ON true WHEN MATCHED THEN DELETE")) {
            assertThatThrownBy(() -> sql(change)).hasMessageContaining("support");
        }
        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void aViewOfAllPresentRowsMayStandForItsTable() {
        String table = newTable();
        sql("CREATE OR REPLACE TEMP VIEW all_rows AS SELECT id + 1 next, part FROM " + table);
        spark.read().option("versionAsOf", 1).table(table).createOrReplaceTempView("old_rows");

        sql("DELETE FROM all_rows WHERE part <> 'c'");

        assertThatThrownBy(() -> sql("INSERT OVERWRITE old_rows VALUES (0, 'z')"))
                .hasStackTraceContaining("view of version 1");
        assertThat(ids(table)).containsExactly(3);
    }

    @Test
    void andOneWithACharColumn() {
        String definition = """
                {"schema":[{"name":"code","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(3)"}},
                {"name":"id","type":"integer"}],"partitionBy":["code"]}""";
        client.create(
                "emptied_chars", Json.readRequest(definition.getBytes(StandardCharsets.UTF_8), TableDefinition.class));
        sql("INSERT INTO ledger.emptied_chars VALUES ('a', 1)", "DELETE FROM ledger.emptied_chars");

        assertThat(number("SELECT count(*) FROM ledger.emptied_chars")).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM %s WHERE _file = '%s' AND id = 7",
                "DELETE FROM %s t WHERE _file = '%s' AND EXISTS (SELECT 1 FROM range(5, 9) r WHERE r.id = t.id)",
                "DELETE FROM %s WHERE id = 7 AND _file IN (SELECT _file FROM %1$s WHERE id = 1)",
                "UPDATE %s SET id = 0 WHERE _file = '%s' AND id = 7",
                "UPDATE %s SET id = 0 WHERE _file = '%s' AND id IN (SELECT id FROM range(5, 9))",
                "UPDATE %s SET id = if(_file = '%s', 0, id) WHERE id = 7",
                "MERGE INTO %s t USING (SELECT DISTINCT id FROM %1$s WHERE id IN (SELECT id FROM range(5, 9))) s ON t.id = s.id AND t._file = '%s' WHEN MATCHED THEN UPDATE SET id = 0 WHEN NOT MATCHED THEN INSERT (id, part) VALUES (s.id, 'z')",
                "MERGE INTO %s t USING (SELECT id FROM range(5, 9)) s ON t.id = s.id AND t._file = '%s' WHEN MATCHED THEN DELETE",
                "MERGE INTO %s t USING (SELECT id FROM range(5, 9)) s ON t.id = s.id WHEN MATCHED AND t._file = '%s' THEN UPDATE SET id = 0"
            })
    void aRewriteMayTestTheFileOfARow(String statement) {
        String table = newTable();
        String file = paths(table.substring("ledger.".length()), "part = 'a'").get(0);

        sql(statement.formatted(table, file));

        assertThat(ids(table)).isEqualTo(statement.contains("DELETE") ? List.of(1, 3, 7) : List.of(0, 1, 3, 7));
        assertThat(rows("SELECT part FROM " + table + " WHERE id = 7")).containsExactly("{\"part\":\"b\"}");
    }
}
