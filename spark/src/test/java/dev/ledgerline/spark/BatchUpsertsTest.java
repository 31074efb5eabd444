package dev.ledgerline.spark;

import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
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
    void aDeleteOfWhatTheBatchLacksSparesTheAppend() throws Exception {
        String table = newTable();

        afterAnAppendInABatch(table, "DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM batch)");

        assertThat(ids(table)).containsExactly(1, 4);
    }

    private static void afterAnAppendInABatch(String table, String statement) throws Exception {
        String input = FOLDER.resolve(table + "-changes").toString();
        spark.sql("SELECT * FROM VALUES (1, 's'), (9, 's') v(id, part)").write().parquet(input);
        VoidFunction2<Dataset<Row>, Long> write = (batch, number) -> {
            appendOutside(table, 4, "d");
            batch.createOrReplaceTempView("batch");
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
