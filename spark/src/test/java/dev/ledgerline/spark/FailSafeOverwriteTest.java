package dev.ledgerline.spark;

import static dev.ledgerline.spark.OverwritesAsInDelta.MODE;
import static dev.ledgerline.spark.OverwritesAsInDelta.SETTING;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However its session has got the connector, an overwrite removes the rows that it means, or none. */
class FailSafeOverwriteTest extends OnSpark {
    private static final String TABLE = "ledger.reloaded";
    private static final String ROW = "SELECT 9 id, 1 day";
    private static final String DAYS = "SELECT int(id) id, int(id) day FROM range(1, 4)";
    private static final List<Integer> OLD = List.of(1, 2, 3);
    private static final List<Integer> PART = List.of(2, 3, 9);
    private static final List<Integer> WHOLE = List.of(9);

    private interface Write {
        void in(SparkSession session) throws Exception;
    }

    private record Spelling(String name, String mode, List<Integer> leaves, Write write) {
        @Override
        public String toString() {
            return name + ", " + mode;
        }
    }

    private enum Setting {
        AFTER_AN_ERROR,
        LATE_JAR,
        LATE_JAR_IN_A_SECOND_SESSION,
        LATE_JAR_IN_A_BATCH
    }

    @BeforeAll
    static void aTableOfThreeDays() {
        sql("CREATE TABLE " + TABLE + " PARTITIONED BY (day) AS " + DAYS);
    }

    @AfterEach
    void putBack() {
        SparkSession.setActiveSession(spark);
        sql("INSERT OVERWRITE " + TABLE + " " + DAYS);
    }

    private static DataFrameWriter<Row> writer(SparkSession session) {
        return session.sql(ROW).write().mode("overwrite");
    }

    private static Spelling statement(String mode, List<Integer> leaves, String text) {
        return new Spelling(text, mode, leaves, session -> session.sql(text.formatted(TABLE) + " " + ROW));
    }

    private static Stream<Spelling> withOption(String mode, List<Integer> leaves, String option, String value) {
        return Stream.of(
                new Spelling("saveAsTable " + option, mode, leaves, session -> writer(session)
                        .option(option, value)
                        .saveAsTable(TABLE)),
                new Spelling("insertInto " + option, mode, leaves, session -> writer(session)
                        .option(option, value)
                        .insertInto(TABLE)),
                statement(mode, leaves, "INSERT OVERWRITE %s WITH (" + option + " = '" + value + "')"));
    }

    static Stream<Arguments> cases() {
        Stream<Spelling> others = Stream.of(
                statement("dynamic", WHOLE, "CREATE OR REPLACE TABLE %s USING parquet AS"),
                statement("dynamic", PART, "INSERT INTO %s REPLACE WHERE true"),
                statement("static", PART, "INSERT INTO %s REPLACE WHERE day = 1"),
                new Spelling("createOrReplace", "dynamic", WHOLE, session -> session.sql(ROW)
                        .writeTo(TABLE)
                        .using("parquet")
                        .createOrReplace()),
                new Spelling("overwrite(true)", "dynamic", PART, session -> session.sql(ROW)
                        .writeTo(TABLE)
                        .overwrite(lit(true))),
                new Spelling("overwrite(day = 1)", "dynamic", PART, session -> session.sql(ROW)
                        .writeTo(TABLE)
                        .overwrite(expr("day = 1"))),
                new Spelling("overwritePartitions", "static", PART, session -> session.sql(ROW)
                        .writeTo(TABLE)
                        .overwritePartitions()));
        return Stream.of(
                        withOption("static", WHOLE, "compression", "zstd"),
                        withOption("dynamic", PART, "compression", "zstd"),
                        withOption("static", PART, MODE, "dynamic"),
                        withOption("static", PART, "replaceWhere", "day = 1"),
                        others)
                .flatMap(Function.identity())
                .flatMap(spelling -> Stream.of(Setting.values()).map(setting -> Arguments.of(setting, spelling)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void everySpelling(Setting setting, Spelling spelling) throws Exception {
        SparkSessionExtensions extensions = new SparkSessionExtensions();
        SparkSession first = SparkCluster.newSession(spark, extensions);
        SparkSession session =
                switch (setting) {
                    case AFTER_AN_ERROR -> spark.newSession();
                    case LATE_JAR_IN_A_SECOND_SESSION -> SparkCluster.newSession(spark, extensions);
                    case LATE_JAR, LATE_JAR_IN_A_BATCH -> first;
                };
        session.conf().set(SETTING, spelling.mode);
        session.sql("SELECT 1");
        SparkSession.setActiveSession(first);
        if (setting == Setting.AFTER_AN_ERROR) {
            assertThatThrownBy(() -> writer(session).saveAsTable("ledger.`no name`"));
        }

        Throwable refusal = catchThrowable(() -> {
            if (setting == Setting.LATE_JAR_IN_A_BATCH) {
                inBatch(session, spelling.write);
            } else {
                spelling.write.in(session);
            }
        });

        if (refusal != null) {
            assertThat(refusal).hasStackTraceContaining("Nothing was written");
            assertThat(setting).isNotEqualTo(Setting.AFTER_AN_ERROR);
            assertThat(spelling.leaves).as("a whole overwrite needs no rule").isEqualTo(PART);
            assertThat(ids(TABLE)).isEqualTo(OLD);
            spelling.write.in(session);
        }
        assertThat(ids(TABLE)).isEqualTo(spelling.leaves);
    }

    private static void inBatch(SparkSession session, Write write) throws Exception {
        String folder = FOLDER.resolve("one-batch").toString();
        spark.range(1).coalesce(1).write().mode("ignore").parquet(folder);
        session.readStream()
                .schema("id LONG")
                .parquet(folder)
                .writeStream()
                .option(
                        "checkpointLocation",
                        FOLDER.resolve(UUID.randomUUID().toString()).toString())
                .trigger(Trigger.AvailableNow())
                .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (batch, number) -> write.in(session))
                .start()
                .awaitTermination();
    }

    @Test
    void aViewFromAnotherSessionDropsNoOptionOfAFirstStatement() {
        spark.table(TABLE).createOrReplaceGlobalTempView("reloaded");
        SparkSession late = SparkCluster.newSession(spark, new SparkSessionExtensions());
        String statement = "INSERT OVERWRITE global_temp.reloaded WITH (" + MODE + " = 'dynamic') " + ROW;

        assertThatThrownBy(() -> late.sql(statement)).hasMessageContaining("Run it again");
        late.sql(statement);

        assertThat(ids(TABLE)).isEqualTo(PART);
    }

    /** Spark Connect makes a writer's plan, and runs it once the writer has returned. */
    @Test
    void aPlanKeepsItsMeaningWhereverItRuns() throws Exception {
        var session = (org.apache.spark.sql.classic.SparkSession) spark.newSession();
        session.conf().set(SETTING, "dynamic");
        LogicalPlan save = session.sql(ROW).write().mode("overwrite").saveAsTableCommand(TABLE);
        var replace = session.sql(ROW).writeTo(TABLE);
        LogicalPlan plain = replace.replaceCommand(true);
        replace.using("parquet");
        LogicalPlan doubtful = replace.replaceCommand(true);

        assertThatThrownBy(() -> run(session, doubtful)).hasMessageContaining(MODE + " = static");
        CompletableFuture.runAsync(() -> run(session, save)).get();
        assertThat(ids(TABLE)).isEqualTo(PART);
        run(session, plain);
        assertThat(ids(TABLE)).isEqualTo(WHOLE);
    }

    private static void run(org.apache.spark.sql.classic.SparkSession session, LogicalPlan plan) {
        session.sessionState().executePlan(plan, CommandExecutionMode.ALL()).assertCommandExecuted();
    }

    @Test
    void aDynamicSaveLeavesThePartitionsOfATableThatWasCreatedMeanwhile() {
        var session = (org.apache.spark.sql.classic.SparkSession) spark.newSession();
        session.conf().set(SETTING, "dynamic");
        var waiting = session.sessionState()
                .executePlan(
                        session.sql(ROW).write().mode("overwrite").saveAsTableCommand("ledger.overtaken_save"),
                        CommandExecutionMode.ALL());
        waiting.assertAnalyzed();
        sql("CREATE TABLE ledger.overtaken_save PARTITIONED BY (day) AS TABLE " + TABLE);

        assertThatThrownBy(waiting::assertCommandExecuted).hasMessageContaining("Run it again");

        assertThat(ids("ledger.overtaken_save")).isEqualTo(OLD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day = 2", "id < 9", "day = = 1", "colour = 1", "false"})
    void aConditionHoldsForTheRowsThatCreateTheTable(String condition) {
        String table = "first_load_" + Math.abs(condition.hashCode() % 100_000);

        assertThatThrownBy(() -> writer(spark).option("replaceWhere", condition).saveAsTable("ledger." + table))
                .hasMessageFindingMatch("does not meet|is no condition|UNRESOLVED_COLUMN");
        assertThat(client.tables()).doesNotContain(table);

        writer(spark).option("replaceWhere", "DAY = 1 AND id > 0").saveAsTable("ledger." + table);
        assertThat(ids("ledger." + table)).isEqualTo(WHOLE);
    }

    @Test
    void noStatementIsCommittedInParts() {
        sql("CREATE TABLE ledger.second_target (id INT)");
        String first =
                "FROM " + TABLE + " INSERT INTO ledger.second_target SELECT id INSERT INTO " + TABLE + " SELECT 4, day";

        assertThatThrownBy(() -> sql(first + " INSERT INTO " + TABLE + " SELECT 5, day"))
                .hasMessageContaining("UNION ALL");
        assertThat(ids(TABLE)).isEqualTo(OLD);
        assertThat(ids("ledger.second_target")).isEmpty();

        sql(first);
        assertThat(ids("ledger.second_target")).isEqualTo(OLD);
    }

    private static List<Integer> ids(String table) {
        return spark.table(table).select("id").as(Encoders.INT()).collectAsList().stream()
                .sorted()
                .toList();
    }
}
