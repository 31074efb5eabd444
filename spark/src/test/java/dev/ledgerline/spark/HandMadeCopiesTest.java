package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** The program collects rows and stores them without Spark, as it does through pandas. */
class HandMadeCopiesTest extends OnSpark {
    private static Dataset<Row> storedByHand(String table) throws IOException {
        List<String> lines = spark.table(table).collectAsList().stream()
                .map(row -> row.mkString(","))
                .toList();
        Path copy = Files.write(FOLDER.resolve(table + ".csv"), lines);
        return spark.read().schema("id INT, part STRING").csv(copy.toString());
    }

    @Test
    @KnownBug(value = "spark-unseen-copy-undid-a-delete", failsWith = "the other writer's row")
    void aDeleteOfWhatTheCopyLacksUndoesNoAppend() throws Exception {
        String table = newTable();
        storedByHand(table).createOrReplaceTempView("by_hand");
        appendOutside(table, 99, "d");

        Throwable refusal =
                catchThrowable(() -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM by_hand)"));

        assertThat(ids(table))
                .as("the other writer's row, after the refusal %s", refusal)
                .contains(99);
    }

    @Test
    @KnownBug(value = "spark-unseen-copy-undid-a-delete", failsWith = "the deleted row")
    void anUpsertByWayOfAStagingTableUndoesNoDelete() throws Exception {
        String table = newTable();
        storedByHand(table).where("id <> 7").write().saveAsTable(table + "_staging");
        product.output("delete", clientOf(table).name(), "--where", "id = 3");

        Throwable refusal = catchThrowable(() -> sql("MERGE INTO " + table + " t USING " + table
                + "_staging s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"));

        assertThat(ids(table))
                .as("the deleted row, after the refusal %s", refusal)
                .doesNotContain(3);
    }
}
