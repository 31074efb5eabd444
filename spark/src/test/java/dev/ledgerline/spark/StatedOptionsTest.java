package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.withReadVersion;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An option holds for the mention of a table that it is stated on, or is refused, however the statement is spelled. */
class StatedOptionsTest extends OnSpark {
    private static String table = "";
    private static long outdated;

    @BeforeAll
    static void anOvertakenTableWithViews() throws Exception {
        table = newTable();
        outdated = clientOf(table).describe().version();
        spark.table(table).createOrReplaceTempView("of_frame");
        sql("CREATE OR REPLACE TEMPORARY VIEW of_text AS SELECT * FROM " + table);
        appendOutside(table, 4, "d");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE $T $O SELECT * FROM $T WHERE id < 4",
                "INSERT OVERWRITE IDENTIFIER('$T' || '') $O SELECT * FROM $T WHERE id < 4",
                "WITH old AS (SELECT * FROM $T WHERE id < 4) INSERT OVERWRITE $T $O SELECT * FROM old",
                "INSERT INTO $T $O REPLACE WHERE true SELECT * FROM of_text WHERE id < 4",
                "INSERT OVERWRITE of_frame $O VALUES (9, 'z')",
                "INSERT OVERWRITE IDENTIFIER('of_' || 'frame') $O SELECT * FROM of_frame",
                "INSERT INTO of_frame $O REPLACE WHERE true VALUES (9, 'z')"
            })
    void aWriteKeepsItsReadVersion(String statement) {
        assertRefused(
                table,
                () -> sql(statement.replace("$T", table).replace("$O", "WITH (readVersion = " + outdated + ")")));
    }

    /** Spark 4.1.2 would give the target the options of the query's mention. The Spark of these tests would not. */
    @Test
    void aTargetHasItsOptionsBeforeSparkResolvesAnyName() throws Exception {
        LogicalPlan plan = spark.sessionState()
                .sqlParser()
                .parsePlan("INSERT OVERWRITE %1$s WITH (readVersion = 1) SELECT * FROM %1$s".formatted(table));
        for (var rule : Trees.list(spark.sessionState().analyzer().hintResolutionRules())) {
            plan = rule.apply(plan);
        }

        assertThat(((InsertIntoStatement) plan).table())
                .isInstanceOfSatisfying(DataSourceV2Relation.class, target -> assertThat(
                                target.options().get("readVersion"))
                        .isEqualTo("1"));
    }

    @Test
    void aFrameIsWrittenThroughAViewOnlyByACallThatKeepsItsOptions() {
        var rows = spark.sql("SELECT 9 id, 'z' part");
        assertThatThrownBy(() -> rows.write()
                        .option("readVersion", outdated)
                        .mode("overwrite")
                        .insertInto("of_frame"))
                .hasMessageContaining("use writeTo");
        assertThatThrownBy(() ->
                        rows.writeTo("of_frame").option("readVersion", outdated).append())
                .hasMessageContaining("state that version as the readVersion");
    }

    @Test
    void aStatementThatChangesNothingIsCheckedToo() {
        withReadVersion(table, outdated, () -> {
            assertRefused(table, () -> sql("UPDATE " + table + " SET id = 0 WHERE id % 100 = 99"));
            sql("UPDATE " + table + " SET id = 0 WHERE id = 99");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM of_frame WITH (readChangeFeed = true, startingVersion = 2)",
                "SELECT * FROM of_text WITH (readChangeFeed = true, startingVersion = 2)",
                "WITH c AS (TABLE $T) SELECT * FROM c WITH (readChangeFeed = true, startingVersion = 2)",
                "WITH c AS (TABLE $T), d AS (SELECT (SELECT max(id) FROM C WITH (startingVersion = 2))) TABLE d",
                "WITH c AS (TABLE $T) DELETE FROM $T WHERE id IN (SELECT -id FROM c WITH (startingVersion = 2))",
                "SELECT * FROM $T UNION ALL SELECT * FROM $T WITH (startingVersion = 2)"
            })
    void noOptionOfAReadIsDropped(String query) {
        assertThatThrownBy(() -> rows(query.replace("$T", table))).hasStackTraceContaining("'startingVersion'");
    }

    @Test
    void aWithQueryMayBeNamedLikeTheTableThatItReadsWithOptions() {
        var session = spark.newSession();
        session.sql("USE ledger");
        String query = "WITH %1$s AS (SELECT * FROM %1$s WITH (versionAsOf = %2$d)) SELECT * FROM %1$s WHERE id > 1";

        assertThat(session.sql(query.formatted(clientOf(table).name(), outdated))
                        .count())
                .isEqualTo(3);
    }

    @Test
    void aStreamRefusesTimeTravelByName() {
        assertThatThrownBy(() -> spark.readStream()
                        .option("versionAsOf", 1)
                        .table(table)
                        .writeStream()
                        .format("noop")
                        .trigger(Trigger.AvailableNow())
                        .start()
                        .awaitTermination())
                .hasStackTraceContaining("no readStream option 'versionAsOf'");
    }

    @Test
    void aStatementMayNameATableAndItsFeed() {
        String deleted =
                "SELECT id FROM ledger.beside WITH (readChangeFeed = true, startingVersion = 2, endingVersion = 2)";
        sql("CREATE TABLE ledger.beside AS SELECT id FROM range(1, 4)", "DELETE FROM ledger.beside WHERE id = 2");

        assertThat(rows(deleted + " UNION ALL SELECT id FROM ledger.beside")).hasSize(3);
        sql(
                "MERGE INTO ledger.beside t USING (" + deleted + ") s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
                "INSERT INTO ledger.beside " + deleted);
        assertThat(number("SELECT sum(id) FROM ledger.beside")).isEqualTo(1 + 2 + 2 + 3);
    }
}
