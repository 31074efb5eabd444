package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.streaming.Trigger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit is checked against all that its statement read of the table, by whatever way the rows came. */
class ReadsOfTheTargetTest extends OnSpark {
    private static final AtomicInteger TABLES = new AtomicInteger();

    enum Detour {
        RDD,
        RDD_WITHOUT_A_QUERY,
        LAZY_CHECKPOINT,
        LAZY_CHECKPOINT_THAT_HAS_RUN,
        CHECKPOINT,
        CHECKPOINT_OF_A_CHECKPOINT,
        CHECKPOINT_IN_FILES;

        Dataset<Row> of(Dataset<Row> rows) {
            return switch (this) {
                case RDD -> spark.createDataFrame(rows.javaRDD(), rows.schema());
                // As PySpark does it.
                case RDD_WITHOUT_A_QUERY ->
                    ((org.apache.spark.sql.classic.SparkSession) spark)
                            .internalCreateDataFrame(rows.queryExecution().toRdd(), rows.schema(), false);
                case LAZY_CHECKPOINT -> rows.localCheckpoint(false);
                case LAZY_CHECKPOINT_THAT_HAS_RUN -> {
                    Dataset<Row> kept = rows.localCheckpoint(false);
                    assertThat(kept.collectAsList()).isNotEmpty();
                    yield kept;
                }
                case CHECKPOINT -> rows.localCheckpoint();
                case CHECKPOINT_OF_A_CHECKPOINT ->
                    rows.localCheckpoint().distinct().localCheckpoint();
                case CHECKPOINT_IN_FILES -> {
                    spark.sparkContext().setCheckpointDir(FOLDER.resolve("rdds").toString());
                    yield rows.checkpoint();
                }
            };
        }
    }

    /** The id 7 is in the partitions a and b. */
    static String newTable() {
        String name = "ledger.target" + TABLES.incrementAndGet();
        sql(
                "CREATE TABLE " + name + " (id INT, part STRING) PARTITIONED BY (part)",
                "INSERT INTO " + name + " VALUES (1, 'a'), (7, 'a'), (7, 'b'), (3, 'c')");
        return name;
    }

    static List<Integer> ids(String table) {
        return spark.table(table).select("id").sort("id").as(Encoders.INT()).collectAsList();
    }

    static void assertConflict(ThrowingCallable statement) {
        assertThatThrownBy(statement).isInstanceOfSatisfying(LedgerlineException.class, e -> assertThat(e.code())
                .isEqualTo(ErrorCode.CONFLICT));
    }

    static void appendOutside(String table, int id, String part) throws Exception {
        MessageType columns = MessageTypeParser.parseMessageType("message row { optional int32 id; }");
        String name = UUID.randomUUID() + ".parquet";
        Path file = Path.of(clientOf(table).describe().location(), name);
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(columns)
                .build()) {
            writer.write(new SimpleGroup(columns).append("id", id));
        }
        String stats =
                "{\"numRecords\":1,\"minValues\":{\"id\":%d},\"maxValues\":{\"id\":%1$d},\"nullCount\":{\"id\":0}}"
                        .formatted(id);
        DataFile added = DataFile.of(name, Files.size(file))
                .withPartitionValues(Map.of("part", part))
                .withStats(stats);
        clientOf(table).commit(Actions.of(List.of(added), List.of()));
    }

    static void mergeOutside(String table, int id, String part) throws Exception {
        product.output("merge", table.substring("ledger.".length()), "--source", fileOf(id, part), "--on", "id");
    }

    private static String fileOf(int id, String part) throws Exception {
        return Files.writeString(Files.createTempFile(FOLDER, "rows", ".csv"), "id,part\n" + id + "," + part + "\n")
                .toString();
    }

    @ParameterizedTest
    @EnumSource
    void anOverwriteFromTheTableItselfKeepsWhatWasAppendedSince(Detour detour) {
        String table = newTable();
        Dataset<Row> rows = detour.of(spark.table(table).filter("id <> 7").distinct());

        sql("INSERT INTO " + table + " VALUES (4, 'd')");
        assertThat(ids(table)).hasSize(5);
        rows.write().mode("overwrite").saveAsTable(table);

        assertThat(ids(table)).containsExactly(1, 3, 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"RDD_WITHOUT_A_QUERY", "CHECKPOINT"})
    void anOverwriteFromOtherRowsOrFromAnEarlierVersionRemovesAll(Detour detour) {
        String table = newTable();
        Dataset<Row> past = detour.of(spark.sql("SELECT * FROM " + table + " VERSION AS OF 1 WHERE id = 1"));
        Dataset<Row> other = detour.of(spark.sql("SELECT 9 id, 'z' part"));

        sql("INSERT INTO " + table + " VALUES (4, 'd')");
        past.union(other).write().mode("overwrite").saveAsTable(table);

        assertThat(ids(table)).containsExactly(1, 9);
    }

    @Test
    void anOverwriteFromCollectedRowsLosesNoAppendOfItsOwnApplication() {
        String table = newTable();
        Dataset<Row> read = spark.table(table).filter("id <> 7");
        Dataset<Row> rows = spark.createDataFrame(read.collectAsList(), read.schema());
        sql("INSERT INTO " + table + " VALUES (4, 'd')");

        assertRefused(table, () -> rows.write().mode("overwrite").saveAsTable(table));
    }

    @Test
    void anOverwriteFromTwoVersionsIsRefused() {
        String table = newTable();
        Dataset<Row> earlier = spark.table(table).localCheckpoint();
        sql("INSERT INTO " + table + " VALUES (4, 'd')");

        assertConflict(() ->
                earlier.union(spark.table(table)).write().mode("overwrite").saveAsTable(table));

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @EnumSource(names = {"RDD", "CHECKPOINT"})
    void twoInsertsOfAnAbsentKeyNeverLeaveItTwice(Detour detour) {
        String table = newTable();
        String absent = "SELECT * FROM (SELECT 9 id, 'z' part) ANTI JOIN " + table + " USING (id)";
        detour.of(spark.sql(absent)).createOrReplaceTempView("loser");

        sql("INSERT INTO " + table + " " + absent);

        // Its own scan misses the winner's row, so only what its source read can stop it.
        assertConflict(() -> sql("MERGE INTO " + table + " t USING loser s ON t.id = s.id AND t.part = 'c'"
                + " WHEN NOT MATCHED THEN INSERT *"));
        assertThat(ids(table)).containsExactly(1, 3, 7, 7, 9);
    }

    @ParameterizedTest
    @EnumSource(names = {"RDD", "CHECKPOINT"})
    void twoPlainAppendsOfAnAbsentKeyNeverLeaveItTwice(Detour detour) {
        String table = newTable();
        String absent = "SELECT * FROM (SELECT 9 id, 'z' part) ANTI JOIN " + table + " USING (id)";
        Dataset<Row> loser = detour.of(spark.sql(absent));

        sql("INSERT INTO " + table + " " + absent);

        assertConflict(() -> loser.write().insertInto(table));
        assertThat(ids(table)).containsExactly(1, 3, 7, 7, 9);
    }

    @ParameterizedTest
    @EnumSource(names = {"RDD", "CHECKPOINT"})
    void anAppendOfAnAbsentKeyConflictsWithAnotherApplicationsMerge(Detour detour) throws Exception {
        String table = newTable();
        String absent = "SELECT * FROM (SELECT 9 id, 'z' part) ANTI JOIN " + table + " USING (id)";
        Dataset<Row> loser = detour.of(spark.sql(absent));

        mergeOutside(table, 9, "z");
        sql("INSERT INTO " + table + " VALUES (2, 'a')");

        assertConflict(() -> loser.write().insertInto(table));
        assertThat(ids(table)).containsExactly(1, 2, 3, 7, 7, 9);
    }

    @ParameterizedTest
    @EnumSource(names = {"RDD", "CHECKPOINT"})
    void rowsThatWereKeptAndDeletedCanBeAppendedAgain(Detour detour) {
        String table = newTable();
        Dataset<Row> kept = detour.of(spark.table(table).filter("part = 'a'"));

        sql("DELETE FROM " + table + " WHERE part = 'a'");
        kept.filter("id = 1").write().insertInto(table);
        kept.filter("id = 7").write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void appendsFromOneCheckpointPassEachOtherAndOthersAppends() throws Exception {
        String table = newTable();
        Dataset<Row> kept = spark.table(table).localCheckpoint();

        appendOutside(table, 4, "d");
        kept.filter("id = 1").write().insertInto(table);
        appendOutside(table, 5, "d");
        kept.filter("id = 3").write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 1, 3, 3, 4, 5, 7, 7);
    }

    @Test
    void threadsThatAppendFromOneCheckpointPassEachOther() throws Exception {
        String table = newTable();
        Dataset<Row> kept = spark.table(table).filter("id = 1").localCheckpoint();
        Callable<Object> append = Executors.callable(() -> kept.write().insertInto(table));

        ExecutorService threads = Executors.newFixedThreadPool(8);
        try {
            for (Future<Object> done : threads.invokeAll(Collections.nCopies(40, append))) {
                done.get();
            }
        } finally {
            threads.shutdown();
        }

        assertThat(ids(table)).hasSize(44);
    }

    /** Two batches, each with the id 1, are joined with the table and merge their result into it. */
    private static void streamIntoItself(String table, Runnable beforeEachMerge) throws Exception {
        String input = FOLDER.resolve(table + "-input").toString();
        for (int batch = 0; batch < 2; batch++) {
            spark.sql("SELECT 1 id").write().mode("append").parquet(input);
        }
        VoidFunction2<Dataset<Row>, Long> merge = (batch, number) -> {
            beforeEachMerge.run();
            batch.createOrReplaceTempView("batch");
            batch.sparkSession()
                    .sql("MERGE INTO " + table + " t USING batch s ON t.id = s.id"
                            + " WHEN MATCHED THEN UPDATE SET part = s.part || '+'");
        };
        spark.readStream()
                .schema("id INT")
                .option("maxFilesPerTrigger", 1)
                .parquet(input)
                .join(spark.table(table).hint("broadcast"), "id")
                .writeStream()
                .foreachBatch(merge)
                .option("checkpointLocation", input + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .start()
                .awaitTermination();
    }

    @Test
    void aStreamThatIsJoinedWithItsTargetUndoesNoUpdate() {
        String table = newTable();

        assertThatThrownBy(() -> streamIntoItself(table, () -> sql("UPDATE " + table + " SET part = 'z' WHERE id = 1")))
                .hasStackTraceContaining("out of date");

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 1")).containsExactly("{\"part\":\"z\"}");
    }

    @Test
    void aStreamThatIsJoinedWithItsTargetBuildsOnItsOwnBatches() throws Exception {
        String table = newTable();

        streamIntoItself(table, () -> {});

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 1")).containsExactly("{\"part\":\"a++\"}");
    }

    /** The checkpoint stands in for a statement that has read partition b and has yet to commit. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM %s WHERE part = 'a' AND id IN (SELECT id FROM held)",
                "UPDATE %s SET id = 0 WHERE part = 'a' AND id IN (SELECT id FROM held)",
                "MERGE INTO %s t USING held s ON t.part = 'a' AND t.id = s.id WHEN MATCHED THEN DELETE",
                "INSERT OVERWRITE %s PARTITION (part = 'a') SELECT id FROM held"
            })
    void aStatementConflictsOnWhatItsSourceReadInAnotherPartition(String statement) {
        String table = newTable();
        spark.table(table).filter("part = 'b'").localCheckpoint().createOrReplaceTempView("held");

        sql("DELETE FROM " + table + " WHERE part = 'b'");

        assertConflict(() -> sql(statement.formatted(table)));
        assertThat(ids(table)).containsExactly(1, 3, 7);
    }

    @Test
    void ofTwoDeletesThatEachSpareTheOthersCopyOneConflicts() throws Exception {
        String table = newTable();
        String delete = "DELETE FROM %s WHERE part = '%s' AND id IN (SELECT id FROM %1$s WHERE part = '%s')";
        QueryExecution waiting = analyzed(delete.formatted(table, "a", "b"));

        sql(delete.formatted(table, "b", "a"));

        assertConflict(waiting::assertCommandExecuted);
        assertThat(ids(table)).containsExactly(1, 3, 7);
    }

    @Test
    void aChangeToAPartitionThatItDidNotReadStopsNoStatement() throws Exception {
        String table = newTable();
        QueryExecution waiting = analyzed(
                "DELETE FROM %s WHERE part = 'a' AND id IN (SELECT id FROM %1$s WHERE part = 'b')".formatted(table));

        sql("UPDATE " + table + " SET id = 4 WHERE part = 'c'");
        waiting.assertCommandExecuted();

        assertThat(ids(table)).containsExactly(1, 4, 7);
    }
}
