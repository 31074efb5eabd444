package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableInfo;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.QueryExecution;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements that replace or delete rows take away those that they name, or leave the table untouched. */
class ReplaceTest extends OnSpark {
    /** At version 1, the ids 1, 1, 2 and 3 in the partitions a, a, b and c. */
    private static void create(String name) {
        sql(
                "CREATE TABLE ledger." + name
                        + " (id INT, part STRING) PARTITIONED BY (part) TBLPROPERTIES (retention = 'P30D')",
                "INSERT INTO ledger." + name + " VALUES (1, 'a'), (1, 'a'), (2, 'b'), (3, 'c')");
    }

    private static List<Integer> ids(String table) {
        return spark.sql("SELECT id FROM ledger." + table).collectAsList().stream()
                .map(row -> row.getInt(0))
                .sorted()
                .toList();
    }

    private static void assertRefused(String table, String cause, ThrowingCallable statement) {
        TableInfo before = client.table(table).describe();

        assertThatThrownBy(statement, cause).hasStackTraceContaining(cause);

        TableInfo after = client.table(table).describe();
        assertThat(after.id()).isEqualTo(before.id());
        assertThat(after.version()).isEqualTo(before.version());
    }

    @Test
    void everyWayToReplaceATableIsOneCommitThatKeepsItsHistory() throws Exception {
        create("again");
        TableInfo before = client.table("again").describe();
        Dataset<Row> next = spark.table("ledger.again").selectExpr("id + 10 AS id", "part");

        sql("CREATE OR REPLACE TABLE ledger.again AS SELECT DISTINCT * FROM ledger.again");
        assertThat(ids("again")).containsExactly(1, 2, 3);
        sql("REPLACE TABLE ledger.again PARTITIONED BY (part) AS SELECT * FROM ledger.again WHERE id > 1");
        next.write().mode("overwrite").saveAsTable("ledger.again");
        next.writeTo("ledger.again").replace();
        next.writeTo("ledger.again").createOrReplace();
        assertThat(ids("again")).containsExactly(32, 33);
        sql("REPLACE TABLE ledger.again (id INT, part STRING)");

        TableInfo after = client.table("again").describe();
        assertThat(after.id()).isEqualTo(before.id());
        assertThat(after.definition()).isEqualTo(before.definition());
        assertThat(after.version()).isEqualTo(7);
        assertThat(ids("again")).isEmpty();
        assertThat(ids("again VERSION AS OF 1")).containsExactly(1, 1, 2, 3);
    }

    @Test
    void aReplacementByNoRowsOrByAnEarlierVersionRemovesThePresentOnes() {
        create("back");

        sql("INSERT INTO ledger.back VALUES (4, 'd')");
        sql("CREATE OR REPLACE TABLE ledger.back AS SELECT * FROM ledger.back VERSION AS OF 1");
        assertThat(ids("back")).containsExactly(1, 1, 2, 3);

        sql("CREATE OR REPLACE TABLE ledger.back AS SELECT * FROM ledger.back WHERE false");
        assertThat(ids("back")).isEmpty();
    }

    @Test
    void aReplacementThatFailsOrDefinesAnotherTableChangesNothing() {
        create("kept");
        Map<String, String> causes = Map.of(
                "AS SELECT CAST(part AS INT) id, part FROM ledger.kept", "CAST_INVALID_INPUT",
                "AS SELECT id FROM ledger.kept", "cannot change its columns",
                "AS SELECT part, id FROM ledger.kept", "cannot change its columns",
                "AS SELECT *, 1 more FROM ledger.kept", "ADD COLUMN",
                "AS SELECT 1L id, 'a' part", "cannot change its columns",
                "(id INT NOT NULL, part STRING)", "cannot change its columns",
                "PARTITIONED BY (id) AS SELECT * FROM ledger.kept", "cannot change its partitioning",
                "TBLPROPERTIES (retention = 'P1D') AS SELECT * FROM ledger.kept", "cannot change its retention",
                "TBLPROPERTIES (colour = 'red') AS SELECT * FROM ledger.kept", "colour");

        causes.forEach((rest, cause) ->
                assertRefused("kept", cause, () -> sql("CREATE OR REPLACE TABLE ledger.kept " + rest)));

        assertThat(ids("kept")).containsExactly(1, 1, 2, 3);
    }

    @Test
    void aNewTableWhoseQueryFailsIsNotLeftBehind() {
        for (String create : List.of("CREATE", "CREATE OR REPLACE")) {
            assertThatThrownBy(() -> sql(create + " TABLE ledger.fresh AS SELECT 1 DIV id AS id FROM range(2)"))
                    .hasStackTraceContaining("DIVIDE_BY_ZERO");
            assertThat(client.tables()).doesNotContain("fresh");
        }
        assertThatThrownBy(() -> sql("REPLACE TABLE ledger.fresh AS SELECT 1 id"))
                .hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");

        sql("CREATE OR REPLACE TABLE ledger.fresh AS SELECT 1 id");

        assertThat(ids("fresh")).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"overwritten, INSERT OVERWRITE ledger.%s", "replaced, CREATE OR REPLACE TABLE ledger.%s AS"})
    void anAppendThatRacesAReplacementFromTheTableItselfIsKeptOnce(String table, String replace) throws Exception {
        create(table);
        QueryExecution waiting = analyzed(replace.formatted(table) + " SELECT DISTINCT * FROM ledger." + table);

        sql("INSERT INTO ledger." + table + " VALUES (4, 'd')");
        waiting.assertCommandExecuted();

        assertThat(ids(table)).containsExactly(1, 2, 3, 4);
    }

    @Test
    void anAppendIsNotLostToAReplacementFromAnOlderCachedCopy() {
        create("cached");
        sql("CACHE TABLE ledger.cached");
        spark.conf().set("spark.sql.catalog.other", LedgerlineCatalog.class.getName());
        spark.conf()
                .set("spark.sql.catalog.other.coordinator", spark.conf().get("spark.sql.catalog.ledger.coordinator"));
        // Through another catalog, as another application would, so that Spark keeps its copy.
        sql("INSERT INTO other.cached VALUES (4, 'd')");

        sql("INSERT OVERWRITE ledger.cached SELECT DISTINCT * FROM ledger.cached", "CLEAR CACHE");

        assertThat(ids("cached")).containsExactly(1, 2, 3, 4);
    }

    @Test
    void anOverwriteTakesABooleanPartition() {
        sql(
                "CREATE TABLE ledger.flagged (id INT, b BOOLEAN, part STRING) PARTITIONED BY (b, part)",
                "INSERT INTO ledger.flagged VALUES (1, true, 'a'), (2, false, 'a'), (3, null, 'a'), (4, false, 'b')");

        sql(
                "INSERT OVERWRITE ledger.flagged PARTITION (b = true) VALUES (5, 'a')",
                "INSERT OVERWRITE ledger.flagged PARTITION (b = false, part = 'a') VALUES (6)");

        assertThat(ids("flagged")).containsExactly(3, 4, 5, 6);
    }

    @Test
    void anOverwriteTakesAColumnInAnyLetterCase() {
        create("cased");

        sql("INSERT INTO ledger.cased REPLACE WHERE PART = 'a' OR NOT (Part IN ('a', 'c')) SELECT 9, 'a'");

        assertThat(ids("cased")).containsExactly(3, 9);
    }

    @Test
    void anOverwriteTakesABinaryPartition() {
        sql(
                "CREATE TABLE ledger.bytes (id INT, c BINARY) PARTITIONED BY (c)",
                "INSERT INTO ledger.bytes VALUES (1, X'41'), (2, X'42')");

        assertThatCode(() -> sql("INSERT INTO ledger.bytes REPLACE WHERE c = X'41' VALUES (9, X'41')"))
                .doesNotThrowAnyException();

        assertThat(ids("bytes")).containsExactly(2, 9);
    }

    @Test
    void aDeleteTakesAnAggregateThatIsCorrelatedByAnInequality() {
        create("unequal");

        assertThatCode(() -> sql("DELETE FROM ledger.unequal t"
                        + " WHERE id > (SELECT max(id) FROM ledger.unequal o WHERE o.part < t.part)"))
                .doesNotThrowAnyException();

        assertThat(ids("unequal")).containsExactly(1, 1);
    }

    @Test
    void aDeleteHonoursThePartsOfItsConditionThatNoPlanCanState() {
        create("partly");

        sql("DELETE FROM ledger.partly WHERE part = 'a' OR id % 2 = 0");

        assertThat(ids("partly")).containsExactly(3);
    }

    @Test
    void anOverwriteHonoursThePartsOfItsConditionThatNoPlanCanState() {
        create("where");

        sql("INSERT INTO ledger.where REPLACE WHERE upper(part) = 'A' OR id % 2 = 0 SELECT 9, 'a'");

        assertThat(ids("where")).containsExactly(3, 9);
    }

    @Test
    void aWriteOptionThatWouldBeIgnoredIsRefused() {
        create("ignored");
        String table = "ledger.ignored";
        Dataset<Row> row = spark.sql("SELECT 9 id, 'a' part");
        var repeatable = row.write().mode("overwrite").option("txnAppId", "loader");

        assertRefused("ignored", "txnAppId", () -> repeatable.insertInto(table));
        assertRefused("ignored", "txnAppId", () -> repeatable.saveAsTable(table));
        assertRefused("ignored", "replaceWhere", () -> row.writeTo(table)
                .option("replaceWhere", "part = 'a'")
                .append());
        assertRefused("ignored", "partitionOverwriteMode", () -> row.writeTo(table)
                .option("partitionOverwriteMode", "dynamic")
                .createOrReplace());
    }

    @Test
    void theOtherStatementsThatLedgerlineCannotCarryOutChangeNothing() {
        create("other");
        Map<String, String> causes = Map.of(
                "DROP TABLE ledger.other PURGE", "PURGE",
                "TRUNCATE TABLE ledger.other PARTITION (part = 'a')", "partition management",
                "ALTER TABLE ledger.other DROP PARTITION (part = 'a')", "partition management",
                "ALTER TABLE ledger.other DROP COLUMN part", "partitions the table",
                "ALTER TABLE ledger.other RENAME COLUMN part TO key", "partitions the table",
                "ALTER TABLE ledger.other ALTER COLUMN id TYPE DOUBLE", "cannot change from",
                "ALTER TABLE ledger.other REPLACE COLUMNS (id INT, part STRING)", "REPLACE COLUMNS",
                "ALTER TABLE ledger.other ADD COLUMN kg INT DEFAULT 5", "default",
                "ALTER TABLE ledger.other ADD CONSTRAINT positive CHECK (id > 0)", "onstraint",
                "CREATE OR REPLACE TABLE ledger.other (id INT CHECK (id > 0), part STRING)", "onstraint");

        causes.forEach((statement, cause) -> assertRefused("other", cause, () -> sql(statement)));
    }
}
