package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dynamic overwrites and those with a condition, beside other writers and on awkward tables. */
class PartialOverwriteTest extends OnSpark {
    private static final String SETTING = "spark.sql.sources.partitionOverwriteMode";

    @BeforeEach
    void overwriteDynamically() {
        spark.conf().set(SETTING, "dynamic");
    }

    @AfterEach
    void resetSession() {
        spark.conf().unset(SETTING);
    }

    /** The ids 1 and 2 in the partition 1, and 3 in the partition 2, each in one file. */
    private static void create(String name, String properties) {
        sql(
                "CREATE TABLE ledger." + name + " (id INT, p INT) PARTITIONED BY (p) " + properties,
                "INSERT INTO ledger." + name + " VALUES (1, 1), (2, 1), (3, 2)");
    }

    /** By another program, so that this one has read nothing. */
    private static List<Integer> ids(String table) throws Exception {
        return product.output("query", "SELECT id FROM " + table + " ORDER BY id", "--format=csv")
                .lines()
                .skip(1)
                .map(Integer::valueOf)
                .toList();
    }

    private static void appendElsewhere(String table, String csv) throws Exception {
        Path rows = Files.writeString(FOLDER.resolve(table + ".csv"), csv);
        product.output("append", table, rows.toString());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "raced_dynamic | INSERT OVERWRITE $t VALUES (1, 1)",
                "raced_rows | INSERT INTO $t REPLACE WHERE id < 3 VALUES (1, 1)"
            })
    void onlyAChangeOfWhatItReplacesConflicts(String table, String text) throws Exception {
        create(table, "");
        String statement = text.replace("$t", "ledger." + table);

        QueryExecution beside = analyzed(statement);
        product.output("update", table, "--set", "id = 30", "--where", "p = 2");
        appendElsewhere(table, "id,p\n0,1\n");
        beside.assertCommandExecuted();
        assertThat(ids(table)).containsExactly(0, 1, 30);

        QueryExecution late = analyzed(statement);
        product.output("update", table, "--set", "id = 2", "--where", "id = 1");
        long files = filesOnDisk(table);
        assertThatThrownBy(late::assertCommandExecuted).hasStackTraceContaining("is out of date");
        assertThat(ids(table)).containsExactly(0, 2, 30);
        assertThat(filesOnDisk(table)).isEqualTo(files);
    }

    @Test
    void twoFirstLoadsOfOnePartitionConflict() throws Exception {
        create("partial_twice", "");
        QueryExecution late = analyzed("INSERT OVERWRITE ledger.partial_twice VALUES (4, 3)");

        sql("INSERT OVERWRITE ledger.partial_twice VALUES (4, 3)");

        assertThatThrownBy(late::assertCommandExecuted).hasStackTraceContaining("is out of date");
        assertThat(ids("partial_twice")).containsExactly(1, 2, 3, 4);
    }

    @Test
    void aStatedVersionIsCheckedInTheWrittenPartitionsAlone() throws Exception {
        create("stated_parts", "");
        appendElsewhere("stated_parts", "id,p\n4,2\n");
        String overwrite = "INSERT OVERWRITE ledger.stated_parts WITH (readVersion = 1) VALUES ";

        assertThatThrownBy(() -> sql(overwrite + "(9, 2)")).hasStackTraceContaining("is out of date");
        sql(overwrite + "(9, 1)");

        assertThat(ids("stated_parts")).containsExactly(3, 4, 9);
    }

    @Test
    void morePartitionsThanAConditionCanNameAreReplacedExactly() throws Exception {
        String rows = " SELECT %s, id %% 2, concat(repeat('x', 40), id) FROM range(120)";
        sql(
                "CREATE TABLE ledger.partial_wide (id BIGINT, odd BIGINT, p STRING) PARTITIONED BY (odd, p)",
                "INSERT INTO ledger.partial_wide" + rows.formatted("id") + " UNION ALL SELECT 500, 0, 'y'");
        QueryExecution waiting =
                analyzed("INSERT OVERWRITE ledger.partial_wide" + rows.formatted("-1") + " WHERE id % 10 > 0");

        product.output("update", "partial_wide", "--set", "id = 501", "--where", "p = 'y'");
        waiting.assertCommandExecuted();

        assertThat(
                        rows(
                                "SELECT count(*) n, count_if(id < 0) new, sum(id) FILTER (WHERE id > 0) old FROM ledger.partial_wide"))
                .containsExactly("{\"n\":121,\"new\":108,\"old\":1161}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "of_time | TIMESTAMP | 2026-12-01T10:00:00.500Z | TIMESTAMP '2026-12-01 10:00:00.5Z' | now()",
                "of_decimal | DECIMAL(5,2) | 1.5 | 1.50 | 2",
                "of_nan | DOUBLE | NaN | double('NaN') | 1",
                "of_float | FLOAT | 0.1 | float(0.1) | 0.2",
                "of_truth | BOOLEAN | true | true | false",
                "of_text | STRING | it's | \"'it\\'s'\" | 'It'"
            })
    void partitionsOfAnotherWriterAreFoundByTheirValues(
            String table, String type, String text, String same, String other) throws Exception {
        sql(
                "CREATE TABLE ledger." + table + " (id INT, p " + type + ") PARTITIONED BY (p)",
                "INSERT INTO ledger." + table + " SELECT 1, " + other);
        appendElsewhere(table, "id,p\n2," + text + "\n");

        sql("INSERT OVERWRITE ledger." + table + " SELECT 3, " + same);

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @Test
    void paddingMakesNoDifference() throws Exception {
        String definition = """
                {"schema":[{"name":"id","type":"integer"},
                 {"name":"code","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}},
                 {"name":"p","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}}],
                 "partitionBy":["p"]}""";
        client.create("spaced", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));
        appendElsewhere("spaced", "id,code,p\n1,x,A\n2,x,\"A   \"\n3,x,B\n4,y,B\n5,y,C\n");

        sql(
                "INSERT OVERWRITE ledger.spaced VALUES (6, 'z', 'A')",
                "INSERT INTO ledger.spaced REPLACE WHERE code = 'x' VALUES (7, 'x', 'B')",
                "INSERT OVERWRITE ledger.spaced PARTITION (p = 'C') VALUES (8, 'z')");

        assertThat(spark.sql("SELECT id FROM ledger.spaced").as(Encoders.INT()).collectAsList())
                .containsExactlyInAnyOrder(4, 6, 7, 8);
    }

    @Test
    void aConditionOnRowsRewritesOnlyTheFilesThatItSplitsAndRevivesNoRow() throws Exception {
        create("split", "TBLPROPERTIES (deletionVectors = true)");
        sql(
                "INSERT INTO ledger.split SELECT id, 3 FROM range(10, 16, 1, 1)",
                "DELETE FROM ledger.split WHERE id = 11",
                "ALTER TABLE ledger.split RENAME COLUMN id TO key",
                "ALTER TABLE ledger.split ADD COLUMN id INT");
        String file = "SELECT _file FROM ledger.split WHERE p = 1";
        List<String> untouched = rows(file);
        long before = version("split");

        sql("INSERT INTO ledger.split REPLACE WHERE key % 3 = 0 AND id IS NULL VALUES (6, 2, NULL)");

        assertThat(spark.sql("SELECT key FROM ledger.split").as(Encoders.INT()).collectAsList())
                .containsExactlyInAnyOrder(1, 2, 6, 10, 13, 14);
        assertThat(rows(file)).isEqualTo(untouched);
        assertThat(version("split")).isEqualTo(before + 1);
    }

    @Test
    void aRowOutsideTheConditionIsNamedAndLeavesNoFile() throws Exception {
        create("outside", "");

        assertThatThrownBy(() -> sql("INSERT INTO ledger.outside REPLACE WHERE p = 1 VALUES (4, 1), (5, 2)"))
                .hasStackTraceContaining("A new row with (p = 2) does not meet");

        assertThat(ids("outside")).containsExactly(1, 2, 3);
        assertThat(filesOnDisk("outside")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"varying, rand() < 0.5", "nested, id IN (SELECT 1)", "numeric, id", "hidden, _file = 'x'"})
    void aConditionThatARowDoesNotDecideIsRefused(String table, String condition) {
        create(table + "_condition", "");

        assertThatThrownBy(() -> spark.sql("SELECT 1 id, 1 p WHERE false")
                        .writeTo("ledger." + table + "_condition")
                        .overwrite(expr(condition)))
                .hasMessageNotContaining("INTERNAL_ERROR")
                .isNotInstanceOf(ClassCastException.class);

        assertThat(version(table + "_condition")).isOne();
    }

    @Test
    void theFirstLoadCreatesTheTable() throws Exception {
        for (int p = 1; p <= 2; p++) {
            var day = spark.sql("SELECT " + p + " id, " + p + " p");
            day.write().mode("overwrite").partitionBy("p").saveAsTable("ledger.first_dynamic");
            day.write().mode("overwrite").option("replaceWhere", "p = " + p).saveAsTable("ledger.first_where");
        }

        assertThat(ids("first_dynamic")).containsExactly(1, 2);
        assertThat(ids("first_where")).containsExactly(1, 2);
    }

    @Test
    void saveAsTableIsKnownWhenItsPlanRunsAfterTheWriterHasReturnedAsInSparkConnect() throws Exception {
        create("connected", "");
        var writer = (DataFrameWriter<?>) spark.sql("SELECT 9 id, 1 p").write().mode("overwrite");
        LogicalPlan command = writer.saveAsTableCommand("ledger.connected");

        ((org.apache.spark.sql.classic.SparkSession) spark)
                .sessionState()
                .executePlan(command, CommandExecutionMode.ALL())
                .assertCommandExecuted();
        assertThat(ids("connected")).containsExactly(3, 9);

        sql("CREATE OR REPLACE TABLE ledger.connected AS SELECT 8 id, 1 p");
        assertThat(ids("connected")).containsExactly(8);
    }
}
