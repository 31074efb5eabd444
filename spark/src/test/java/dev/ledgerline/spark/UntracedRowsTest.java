package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.absentKey;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** Rows that Spark cannot trace undo no write that came after the read which they may rest on. */
class UntracedRowsTest extends OnSpark {
    enum Trip {
        LIST,
        PARALLELIZED,
        CHECKPOINTED_LIST,
        OBSERVED_IN_A_COUNT,
        OBSERVED_IN_A_WRITE,
        BROADCAST;

        Dataset<Row> of(Dataset<Row> rows) {
            return switch (this) {
                case LIST -> spark.createDataFrame(rows.collectAsList(), rows.schema());
                case PARALLELIZED ->
                    spark.createDataFrame(
                            JavaSparkContext.fromSparkContext(spark.sparkContext())
                                    .parallelize(rows.collectAsList()),
                            rows.schema());
                case CHECKPOINTED_LIST -> LIST.of(rows).localCheckpoint();
                case OBSERVED_IN_A_COUNT -> observed(rows, Dataset::count);
                case OBSERVED_IN_A_WRITE ->
                    observed(
                            rows,
                            all -> all.write().format("noop").mode("append").save());
                case BROADCAST ->
                    Detour.RDD_WITHOUT_A_QUERY.of(
                            spark.range(10).selectExpr("CAST(id AS INT) id").join(rows.hint("broadcast"), "id"));
            };
        }

        private static Dataset<Row> observed(Dataset<Row> rows, Consumer<Dataset<Row>> action) {
            Observation seen = new Observation();
            action.accept(rows.observe(seen, expr("collect_list(struct(id, part)) kept")));
            return spark.createDataFrame(seen.getRow().<Row>getList(0), rows.schema());
        }
    }

    static Dataset<Row> newRow(String table) {
        return spark.createDataFrame(
                List.of(RowFactory.create(9, "a")), spark.table(table).schema());
    }

    static void overwrite(String table, Dataset<Row> rows) {
        rows.write().mode("overwrite").saveAsTable(table);
    }

    private static void merge(String table, Dataset<Row> rows) {
        rows.createOrReplaceTempView("made");
        sql("MERGE INTO " + table + " t USING made s ON t.id = s.id WHEN MATCHED THEN UPDATE SET part = s.part || '+'");
    }

    @ParameterizedTest
    @EnumSource
    void anOverwriteLosesNoAppendAndSucceedsOnceItHasReadAgain(Trip trip) throws Exception {
        String table = newTable();
        Dataset<Row> stale = trip.of(spark.table(table).filter("id <> 7"));

        appendOutside(table, 4, "d");
        assertThat(spark.table(table).collectAsList()).hasSize(5);

        assertConflict(() -> overwrite(table, stale));
        Dataset<Row> fresh = trip.of(spark.table(table).filter("id <> 7"));
        assertConflict(() -> overwrite(table, stale));
        overwrite(table, fresh);
        assertThat(ids(table)).containsExactly(1, 3, 4);
    }

    @ParameterizedTest
    @EnumSource
    void aMergePassesAnAppendButUndoesNoUpdate(Trip trip) throws Exception {
        String table = newTable();
        Dataset<Row> first = trip.of(spark.table(table).filter("id = 1"));
        appendOutside(table, 4, "d");
        merge(table, first);

        Dataset<Row> stale = trip.of(spark.table(table).filter("id = 1"));
        mergeOutside(table, 1, "z");

        assertConflict(() -> merge(table, stale));
        merge(table, trip.of(spark.table(table).filter("id = 1")));
        assertThat(rows("SELECT part FROM " + table + " WHERE id = 1")).containsExactly("{\"part\":\"z+\"}");
    }

    @Test
    void aBroadcastBehindAnRddLosesNoAppendOfTheSameApplication() {
        String table = newTable();
        Dataset<Row> rows = Trip.BROADCAST.of(spark.table(table));

        sql("INSERT INTO " + table + " VALUES (4, 'd')");

        assertConflict(() -> overwrite(table, rows));
        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    /** As with PySpark's toLocalIterator. */
    @Test
    void aReadThatSparkGivesNoNameIsRemembered() throws Exception {
        String table = newTable();
        var query = spark.table(table).queryExecution();
        SQLExecution.withNewExecutionId(
                query, Option.empty(), () -> query.toRdd().count());

        appendOutside(table, 4, "d");

        assertConflict(() -> overwrite(table, newRow(table)));
    }

    @Test
    void aGlanceAtTheTableDoesNotPassForReadingItAgain() throws Exception {
        String table = newTable();
        List<Row> read = spark.table(table).collectAsList();

        appendOutside(table, 4, "d");
        assertThat(spark.table(table).count()).isEqualTo(5);
        assertThat(spark.table(table).takeAsList(1)).hasSize(1);
        assertThat(number("SELECT max(id) FROM " + table)).isEqualTo(7);

        assertConflict(() ->
                overwrite(table, spark.createDataFrame(read, spark.table(table).schema())));
    }

    @Test
    void unrelatedRowsThatWereRefusedPassAfterARefresh() throws Exception {
        String table = newTable();
        assertThat(ids(table)).hasSize(4);
        appendOutside(table, 4, "d");
        Dataset<Row> row = newRow(table);

        assertConflict(() -> overwrite(table, row));
        sql("REFRESH TABLE " + table);
        overwrite(table, row);

        assertThat(ids(table)).containsExactly(9);
    }

    @Test
    void aReadGuardsOnlyTheNextAppendAndOnlyAgainstOthersMerges() throws Exception {
        String table = newTable();
        spark.table(table).explain();
        appendOutside(table, 4, "d");
        product.output("delete", table.substring("ledger.".length()), "--where", "id = 7");
        unrelatedRdd().write().insertInto(table);
        mergeOutside(table, 1, "z");

        unrelatedRdd().write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 3, 4, 9, 9);
    }

    @Test
    void aFrameThatIsNoLongerCachedIsLetGo() {
        WeakReference<?> rows = rowsOfAJoinThatWasCached(newTable());

        for (int round = 0; round < 100 && rows.get() != null; round++) {
            // Spark's listeners hold on to the latest queries.
            spark.range(1).count();
            System.gc();
        }

        assertThat(rows.get()).isNull();
    }

    private static WeakReference<?> rowsOfAJoinThatWasCached(String table) {
        Dataset<Row> local = spark.createDataset(List.of(1, 3), Encoders.INT()).toDF("id");
        Dataset<Row> joined = local.join(spark.table(table), "id").persist();
        joined.unpersist(true);
        return new WeakReference<>(
                local.queryExecution().analyzed().collectLeaves().head());
    }

    @Test
    void anAppendFromABroadcastPassesOtherAppendsAndItsOwnDelete() throws Exception {
        String table = newTable();
        Dataset<Row> rows = Detour.RDD_WITHOUT_A_QUERY.of(absentKey(9, table));
        appendOutside(table, 4, "d");

        rows.write().insertInto(table);
        rows.write().insertInto(table);
        sql("DELETE FROM " + table + " WHERE id = 9");
        rows.write().insertInto(table);

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7, 9);
    }

    private static Dataset<Row> unrelatedRdd() {
        return Detour.RDD_WITHOUT_A_QUERY.of(spark.range(9, 10).selectExpr("CAST(id AS INT) id", "'z' part"));
    }

    @Test
    void aLoopOfOverwritesPassesItsEarlierRounds() {
        String table = newTable();
        spark.table(table).explain();

        overwrite(table, unrelatedRdd());
        overwrite(table, unrelatedRdd());

        assertThat(ids(table)).containsExactly(9);
    }

    /** As with PySpark's rdd.collect(). */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobOverACheckpointOrACacheIsRemembered(boolean cached) throws Exception {
        String table = newTable();
        if (cached) {
            sql("CACHE TABLE " + table);
        }
        Dataset<Row> rows = cached ? spark.table(table) : spark.table(table).localCheckpoint();
        assertThat(rows.queryExecution().toRdd().count()).isEqualTo(4);

        appendOutside(table, 4, "d");
        sql("UNCACHE TABLE " + table);

        assertConflict(() -> overwrite(table, newRow(table)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CACHE", "CACHE LAZY"})
    void aJobOverACacheThatOnlyBroadcastTheTableIsRemembered(String cache) throws Exception {
        String table = newTable();
        sql(cache + " TABLE joined AS SELECT /*+ BROADCAST(t) */ t.* FROM range(10) r JOIN " + table
                + " t ON r.id = t.id");
        assertThat(spark.table("joined").queryExecution().toRdd().count()).isEqualTo(4);
        appendOutside(table, 4, "d");
        sql("DROP VIEW joined");

        assertConflict(() -> overwrite(table, newRow(table)));
    }

    private static void inOneBatch(String table, VoidFunction2<Dataset<Row>, Long> body) throws Exception {
        String input = FOLDER.resolve(table + "-batches").toString();
        spark.sql("SELECT 1 id").write().parquet(input);
        spark.readStream()
                .schema("id INT")
                .parquet(input)
                .writeStream()
                .foreachBatch(body)
                .option("checkpointLocation", input + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .start()
                .awaitTermination();
    }

    @Test
    void aJobOverACheckpointIsRememberedInsideABatch() throws Exception {
        String table = newTable();
        Dataset<Row> kept = spark.table(table).localCheckpoint();
        inOneBatch(table, (batch, number) -> kept.queryExecution().toRdd().count());
        appendOutside(table, 4, "d");

        assertConflict(() -> overwrite(table, newRow(table)));
    }

    @Test
    void aCheckpointThatABatchOnlyCountsStopsNoOverwrite() throws Exception {
        String table = newTable();
        Dataset<Row> kept = spark.table(table).localCheckpoint();
        inOneBatch(table, (batch, number) -> batch.join(kept, "id").count());
        appendOutside(table, 4, "d");

        overwrite(table, newRow(table));

        assertThat(ids(table)).containsExactly(9);
    }

    @Test
    void noOtherReadPassesForTheSameAgainEvenAfterARefusal() throws Exception {
        String table = newTable();
        List<Row> read = spark.table(table).distinct().collectAsList();
        newRow(table).write().insertInto(table);
        appendOutside(table, 4, "a");

        Runnable write = () ->
                overwrite(table, spark.createDataFrame(read, spark.table(table).schema()));

        assertThat(spark.table(table).takeAsList(1)).hasSize(1);
        assertThat(spark.table(table).filter("part = 'b'").collectAsList()).hasSize(1);
        spark.table(table).explain();
        assertConflict(write::run);

        assertThat(number("SELECT max(id) FROM " + table)).isEqualTo(9);
        assertConflict(write::run);
    }

    @Test
    void aLaterScanDoesNotRenewAnRdd() throws Exception {
        String table = newTable();
        Dataset<Row> joined = spark.range(10)
                .selectExpr("CAST(id AS INT) id")
                .join(spark.table(table).hint("broadcast"), "id");
        assertThat(joined.queryExecution().toRdd().count()).isEqualTo(4);

        appendOutside(table, 4, "d");
        spark.table(table).explain();

        assertConflict(() -> overwrite(table, Detour.RDD_WITHOUT_A_QUERY.of(joined)));
    }

    @Test
    void aStatementThatAlsoScansTheTableLosesNoAppend() throws Exception {
        String table = newTable();
        Dataset<Row> stale = Trip.LIST.of(spark.table(table).filter("id <> 7"));
        stale.createOrReplaceTempView("stale");

        appendOutside(table, 4, "a");

        assertConflict(() ->
                sql("INSERT OVERWRITE " + table + " SELECT id, part FROM stale SEMI JOIN " + table + " USING (part)"));
        assertConflict(() ->
                sql("MERGE INTO " + table + " t USING stale s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE"));
        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @EnumSource
    void aLoneJobThatReadsAgainInEachRoundIsNeverRefused(Trip trip) {
        String table = newTable();
        for (int id = 4; id < 6; id++) {
            sql("INSERT INTO " + table + " VALUES (" + id + ", 'd')");
            overwrite(table, trip.of(spark.table(table).filter("id <> 7").distinct()));
        }

        assertThat(ids(table)).containsExactly(1, 3, 4, 5);
    }

    @Test
    void aRetryPassesThoughAnEarlierReadOfOtherRowsIsOutOfDate() throws Exception {
        String table = newTable();
        assertThat(spark.table(table).filter("id = 3").collectAsList()).hasSize(1);
        mergeOutside(table, 3, "z");
        Runnable job = () -> merge(table, Trip.LIST.of(spark.table(table).filter("id = 1")));

        assertConflict(job::run);
        job.run();

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 1")).containsExactly("{\"part\":\"a+\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM %s WHERE id IN (4, 7)",
                "DELETE FROM %s WHERE id > 3",
                "DELETE FROM %s WHERE part NOT IN ('a', 'c') OR id = 7"
            })
    void aSelectStopsNoStatementWithPlainValues(String delete) throws Exception {
        String table = newTable();
        assertThat(ids(table)).hasSize(4);
        appendOutside(table, 4, "d");

        sql(delete.formatted(table), "INSERT INTO " + table + " VALUES (2, 'a')");

        assertThat(ids(table)).containsExactly(1, 2, 3);
    }

    @Test
    void whatCannotBeLostStopsNoOverwrite() throws Exception {
        String table = newTable();
        spark.table(table).show();
        assertThat(spark.table(table).count()).isEqualTo(4);
        appendOutside(table, 4, "d");
        overwrite(table, newRow(table));

        assertThat(ids(table)).containsExactly(9);
        sql("INSERT INTO " + table + " VALUES (5, 'a')", "DELETE FROM " + table + " WHERE id = 9");
        assertThat(ids(table)).containsExactly(5);
        overwrite(table, newRow(table));

        appendOutside(table, 6, "d");
        newRow(table).writeTo(table).overwrite(org.apache.spark.sql.functions.expr("part = 'a'"));
        newRow(table).write().insertInto(table);
        assertThat(number("SELECT sum(id) FROM " + table)).isEqualTo(24);

        appendOutside(table, 7, "d");
        Jobs.runOnceItSaysThatItsRowsArePlainValues(table, () -> sql("INSERT OVERWRITE " + table + " VALUES (8, 'a')"));
        assertThat(ids(table)).containsExactly(8);
    }
}
