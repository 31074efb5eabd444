package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.overtaken;
import static dev.ledgerline.spark.Jobs.withReadVersion;
import static dev.ledgerline.spark.Jobs.withSetting;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table or a statement may ask for {@code serializable}, and a statement may state its {@code readVersion}. */
class IsolationTest extends OnSpark {
    private static final String ISOLATION = "spark.ledgerline.isolation";
    private static final String UPSERT = "MERGE INTO %s t USING (SELECT 4 id, 'd' part) s ON t.id = s.id"
            + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";

    /** Each depends on whether the table has the row (4, 'd'). */
    static Stream<String> statements() {
        return Stream.of(
                UPSERT,
                "MERGE INTO %s t USING (SELECT 4 id, 'd' part) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
                "UPDATE %s SET id = id + 10 WHERE id > 3",
                "DELETE FROM %s WHERE id > 3",
                "DELETE FROM %s WHERE part > 'b'",
                "INSERT OVERWRITE %s VALUES (50, 'a')",
                "TRUNCATE TABLE %s");
    }

    private static QueryExecution overtakenWhileItRuns(String statement, String table) throws Exception {
        QueryExecution waiting = analyzed(statement.formatted(table));
        appendOutside(table, 4, "d");
        return waiting;
    }

    private static long currentVersion(String table) {
        return Long.parseLong(spark.sql("SHOW TBLPROPERTIES " + table + " ('currentVersion')")
                .first()
                .getString(1));
    }

    @ParameterizedTest
    @MethodSource("statements")
    void onASerializableTableAnAppendStopsAStatementThatItOvertakes(String statement) throws Exception {
        String table = newTable();
        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        String stated = statement.replace("OVERWRITE %s", "OVERWRITE %s WITH (readVersion = 'none')");

        assertConflict(overtakenWhileItRuns(stated, table)::assertCommandExecuted);

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
        sql(stated.formatted(table));
    }

    /** Spark loads their sources just before they run, and then evaluates a function of VALUES on the driver. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %s SELECT * FROM (SELECT overtake(id) id, 'd' FROM VALUES (4) v(id)) ANTI JOIN %1$s USING (id)",
                "INSERT OVERWRITE %s SELECT * FROM %1$s UNION ALL SELECT overtake(id), 'd' FROM VALUES (4) v(id)"
            })
    void soItDoesAnInsertThatScansItsTarget(String statement) {
        String table = newTable();
        UDF1<Integer, Integer> overtake = id -> {
            appendOutside(table, id, "d");
            return id;
        };
        spark.udf().register("overtake", overtake, DataTypes.IntegerType);

        withSetting(ISOLATION, "serializable", () -> assertConflict(() -> sql(statement.formatted(table))));

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @MethodSource("statements")
    void aStatedVersionIsCheckedAsSerializable(String statement) throws Exception {
        String table = newTable();
        long read = currentVersion(table);
        appendOutside(table, 4, "d");
        // So that each has something to commit.
        String changing = statement
                .replace("4 id, 'd' part", "CAST(id AS INT) id, 'd' part FROM range(5, 6)")
                .formatted(table);

        withReadVersion(table, read, () -> assertRefused(table, () -> sql(changing)));

        withReadVersion(table, currentVersion(table), () -> sql(changing));
        assertThat(currentVersion(table)).isEqualTo(read + 2);
    }

    @Test
    void aStatementCanOnlyTightenItsTablesIsolation() throws Exception {
        String table = newTable();
        QueryExecution byOption =
                overtakenWhileItRuns("INSERT OVERWRITE %s WITH (isolation = 'serializable') VALUES (50, 'a')", table);
        assertConflict(byOption::assertCommandExecuted);
        QueryExecution bySetting = overtakenWhileItRuns(UPSERT, table);
        withSetting(ISOLATION, "serializable", () -> assertConflict(bySetting::assertCommandExecuted));

        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        QueryExecution byProperty = overtakenWhileItRuns("DELETE FROM %s WHERE id = 4", table);
        withSetting(ISOLATION, "default", () -> assertConflict(byProperty::assertCommandExecuted));

        sql("ALTER TABLE " + table + " UNSET TBLPROPERTIES (isolation)");
        overtakenWhileItRuns("DELETE FROM %s WHERE id = 4", table).assertCommandExecuted();
        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @Test
    void serializableStopsNoBlindAppendAndNothingInAnotherPartition() throws Exception {
        sql(
                "CREATE TABLE ledger.serial (id INT, part STRING) PARTITIONED BY (part) TBLPROPERTIES (isolation = 'serializable')");
        assertThat(client.table("serial").describe().properties()).isEqualTo(Map.of("isolation", "serializable"));

        overtakenWhileItRuns("INSERT INTO %s VALUES (1, 'a')", "ledger.serial").assertCommandExecuted();
        overtakenWhileItRuns("UPDATE %s SET id = 2 WHERE part = 'a'", "ledger.serial")
                .assertCommandExecuted();

        assertThat(ids("ledger.serial")).containsExactly(2, 4, 4);
    }

    @Test
    void underSerializableAnAppendSinceACheckpointStopsItsUpsertAndItsOverwrite() throws Exception {
        String table = overtaken("id = 1", 4);

        withSetting(ISOLATION, "serializable", () -> {
            assertRefused(
                    table,
                    () -> sql(UPSERT.replace("(SELECT 4 id, 'd' part)", "kept").formatted(table)));
            assertRefused(table, () -> sql("INSERT OVERWRITE " + table + " SELECT * FROM kept"));
            assertRefused(table, () -> sql("INSERT INTO " + table + " SELECT * FROM kept"));
        });
    }

    @Test
    void everyWayToWriteAFrameTakesAVersion() throws Exception {
        String table = newTable();
        long read = currentVersion(table);
        appendOutside(table, 4, "d");
        Dataset<Row> row = spark.sql("SELECT 5 id, 'd' part");

        assertRefused(table, () -> row.write().option("readVersion", read).insertInto(table));
        assertRefused(
                table,
                () -> row.write().option("readVersion", read).mode("overwrite").saveAsTable(table));
        assertRefused(
                table, () -> row.writeTo(table).option("readVersion", read).createOrReplace());
        assertConflict(() -> row.writeTo(table).option("readVersion", read).overwrite(expr("part = 'd'")));
        assertRefused(table, () -> sql("INSERT INTO " + table + " WITH (readVersion = " + read + ") VALUES (5, 'd')"));
        withSetting(
                "spark.ledgerline.readVersion." + table,
                read,
                () -> assertRefused(table, () -> row.toDF("k", "p")
                        .mergeInto(table, expr("part = p"))
                        .whenMatched()
                        .delete()
                        .merge()));

        spark.sql("SELECT 2 id, 'a' part")
                .writeTo(table)
                .option("readVersion", read)
                .overwrite(expr("part = 'a'"));
        assertThat(ids(table)).containsExactly(2, 3, 4, 7);
    }

    @Test
    void aSettingForAnotherCatalogsTableLiftsNoGuard() throws Exception {
        String table = overtaken("id = 1", 4);
        sql("CREATE TABLE " + table.replace("ledger.", "bucket.") + " (id INT)");

        withSetting(
                "spark.ledgerline.readVersion." + table.replace("ledger.", "bucket."),
                "none",
                () -> sql("INSERT OVERWRITE " + table + " SELECT * FROM kept"));

        assertThat(ids(table)).containsExactly(1, 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%sx", "%S", "ledger.%sx", "legder.%s", "ledger.default.%s", "bucket.%s", ""})
    void aSettingThatNamesNoTableIsRefused(String spelling) {
        String table = newTable();
        String setting = "spark.ledgerline.readVersion." + spelling.formatted(table.substring("ledger.".length()));

        withSetting(setting, 1, () -> assertThatThrownBy(() -> sql("DELETE FROM " + table + " WHERE id = 1"))
                .hasMessageContaining(setting + " names no table"));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void aSettingForAnotherTableIsLeftToIt() {
        String table = newTable();

        withReadVersion(newTable(), 0, () -> sql("DELETE FROM " + table + " WHERE id = 1"));

        assertThat(ids(table)).containsExactly(3, 7, 7);
    }

    @Test
    void theSettingThatARefusalNamesWorksForANameWithAHyphen() {
        String table = "ledger.`in-port`";
        sql("CREATE TABLE " + table + " AS SELECT 1 id");
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");
        sql("INSERT INTO " + table + " VALUES (2)");
        String delete = "DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)";
        String setting = "`spark.ledgerline.readVersion.in-port`";

        assertThatThrownBy(() -> sql(delete)).hasMessageContaining("SET " + setting + " = none");
        sql("SET " + setting + " = none", delete, "RESET " + setting);

        assertThat(ids(table)).containsExactly(1);
    }

    @Test
    void aStatedVersionTakesThePlaceOfTheEarlierReads() throws Exception {
        String table = overtaken("id = 1", 4);
        assertThat(ids(table)).hasSize(5);
        appendOutside(table, 5, "d");

        spark.table("kept")
                .union(UntracedRowsTest.newRow(table))
                .write()
                .option("readVersion", currentVersion(table))
                .mode("overwrite")
                .saveAsTable(table);

        assertThat(ids(table)).containsExactly(1, 9);
    }

    @Test
    void badValuesAreRefusedByName() {
        String table = newTable();
        Runnable insert = () -> sql("INSERT INTO " + table + " VALUES (5, 'd')");

        withReadVersion(table, "latest", () -> assertThatThrownBy(insert::run).hasMessageContaining("not 'latest'"));
        withReadVersion(table, 2, () -> assertThatThrownBy(insert::run).hasMessageContaining("no such version"));
        withSetting(ISOLATION, "strict", () -> assertThatThrownBy(insert::run).hasMessageContaining("not 'strict'"));
        withSetting("spark.ledgerline.readVersion", 0, () -> assertThatThrownBy(insert::run)
                .hasMessageContaining("no setting"));

        assertThat(clientOf(table).describe().version()).isOne();
    }
}
