package dev.ledgerline.spark;

import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that looks its rows up in its target upserts them while others append. */
class BatchUpsertsTest extends OnSpark {
    private static final String BOTH = "(SELECT * FROM batch UNION ALL SELECT * FROM %s SEMI JOIN batch USING (id))";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, max(part) part FROM " + BOTH + " GROUP BY id HAVING max(part) <> 'gone'",
                "SELECT id, part FROM (SELECT *, max(part) OVER (PARTITION BY id) m FROM " + BOTH + ") WHERE part = m",
                "SELECT b.* FROM batch b LEFT JOIN %s x USING (id) LEFT JOIN codes c ON x.part = c.code",
                "SELECT b.* FROM batch b LEFT JOIN %s x USING (id) LEFT JOIN codes c ON x.id = length(c.code) + 4 WHERE c.code IS NULL",
                "SELECT id, nvl(b.part, x.part) part FROM batch b FULL JOIN (SELECT * FROM %s SEMI JOIN batch USING (id)) x USING (id)"
            })
    void anAppendStopsNoUpsert(String source) throws Exception {
        String table = newTable();
        spark.sql("SELECT 'a' code").localCheckpoint().createOrReplaceTempView("codes");

        afterAnAppendInABatch(
                table,
                "MERGE INTO " + table + " t USING (" + source.formatted(table)
                        + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7, 9);
        assertThat(number("SELECT count(*) FROM " + table + " WHERE part = 's'"))
                .isEqualTo(2);
    }

    @Test
    void aDeleteOfWhatTheBatchLacksIsRefused() {
        String table = newTable();

        assertThatThrownBy(() -> afterAnAppendInABatch(
                        table, "DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM batch)"))
                .hasMessageContaining("out of date");

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @Test
    void aPlainUpsertMatchesWhatWasAppendedDuringItsBatch() throws Exception {
        String table = newTable();

        afterAnAppendInABatch(
                table,
                "MERGE INTO " + table
                        + " t USING (SELECT id + 3 id, part FROM batch) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(rows("SELECT id FROM " + table + " WHERE part = 's'")).containsExactly("{\"id\":12}", "{\"id\":4}");
        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7, 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soIsOneOfWhatTheBatchBeforeLacks(int batchOfTheAppend) throws Exception {
        String table = newTable();
        String input = FOLDER.resolve(table + "-ticks").toString();
        spark.range(0, 2, 1, 2).toDF("tick").write().parquet(input);
        VoidFunction2<Dataset<Row>, Long> write = (batch, number) -> {
            if (number == 0) {
                batch.localCheckpoint().createOrReplaceGlobalTempView("batch_before");
                batch.sparkSession().sql("UPDATE " + table + " SET part = 's' WHERE id = 1");
            }
            if (number == batchOfTheAppend) {
                appendOutside(table, 4, "d");
            }
            if (number == 1) {
                batch.sparkSession()
                        .sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM global_temp.batch_before)");
            }
        };

        var stream = spark.readStream()
                .schema("tick BIGINT")
                .option("maxFilesPerTrigger", 1)
                .parquet(input)
                .crossJoin(spark.table(table).hint("broadcast"))
                .writeStream()
                .foreachBatch(write)
                .option("checkpointLocation", input + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .start();

        assertThatThrownBy(stream::awaitTermination).hasMessageContaining("out of date");

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b.* FROM (SELECT id FROM range(9) ANTI JOIN blocked USING (id)) r JOIN batch b ON r.id = b.id",
                "SELECT b.* FROM batch b JOIN %s x USING (id) WHERE (SELECT count(*) FROM blocked n WHERE n.id = x.id) = 0"
            })
    void aListOfTheProgramIsNoReadOfTheTarget(String source) throws Exception {
        String table = newTable();

        afterAnAppendInABatch(
                table,
                "MERGE INTO " + table + " t USING (" + source.formatted(table)
                        + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *");

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
        assertThat(number("SELECT id FROM " + table + " WHERE part = 's'")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE id IN (SELECT id FROM batch)", "SEMI JOIN batch USING (id)"})
    void aNullAmongTheKeysOfTheBatchIsATombstone(String keys) throws Exception {
        String table = newTable();

        afterAnAppendInABatch(
                table,
                "MERGE INTO " + table + " t USING (SELECT b.id, b.part FROM (SELECT * FROM " + table + " " + keys
                        + ") x FULL JOIN batch b ON b.id = x.id) s ON t.id = s.id"
                        + " WHEN MATCHED AND s.part IS NULL THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7, 9);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM range(9) ANTI JOIN batch USING (id)",
                "SELECT x.id FROM %s x LEFT JOIN batch b ON x.id = b.id WHERE b.part IS NULL",
                "SELECT x.id FROM (SELECT * FROM %s a SEMI JOIN batch m ON a.id <= m.id) x LEFT JOIN batch b ON x.id = b.id WHERE b.id IS NULL",
                // The list might have been collected from the batch.
                "SELECT id FROM %s ANTI JOIN blocked USING (id)"
            })
    void keysThatTheBatchLacksAreRefused(String keys) {
        String table = newTable();
        String delete = "DELETE FROM " + table + " WHERE id IN (" + keys.formatted(table) + ")";

        assertThatThrownBy(() -> afterAnAppendInABatch(table, delete)).hasMessageContaining("out of date");
    }

    @Test
    void aLookupForOneKeyIsNotStoppedByAnother() throws Exception {
        String table = newTable();
        String update =
                "UPDATE " + table + " t SET part = (SELECT max(part) FROM batch b WHERE b.id = t.id) WHERE id = 1";

        afterAnAppendInABatch(table, update);

        assertThat(number("SELECT id FROM " + table + " WHERE part = 's'")).isOne();
    }

    @Test
    void aBatchThatHasLookedUpItsKeysIsAppendedBesideOthers() throws Exception {
        String table = newTable();

        afterAnAppendInABatch(table, "INSERT INTO " + table + " SELECT * FROM batch");

        assertThat(ids(table)).containsExactly(1, 1, 3, 4, 7, 7, 9);
    }

    private static void afterAnAppendInABatch(String table, String statement) throws Exception {
        String input = FOLDER.resolve(table + "-changes").toString();
        spark.sql("SELECT * FROM VALUES (1, 's'), (9, 's') v(id, part)").write().parquet(input);
        VoidFunction2<Dataset<Row>, Long> write = (batch, number) -> {
            appendOutside(table, 4, "d");
            batch.createOrReplaceTempView("batch");
            batch.sparkSession()
                    .createDataFrame(
                            JavaSparkContext.fromSparkContext(spark.sparkContext())
                                    .parallelize(List.of(RowFactory.create(7)), 1),
                            StructType.fromDDL("id INT"))
                    .createOrReplaceTempView("blocked");
            batch.sparkSession().sql(statement);
        };
        spark.readStream()
                .schema("id INT, part STRING")
                .parquet(input)
                .join(spark.table(table).selectExpr("id", "part old"), "id", "left")
                .filter("old IS NULL OR old <> part")
                .drop("old")
                .writeStream()
                .foreachBatch(write)
                .option("checkpointLocation", input + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .start()
                .awaitTermination();
    }
}
