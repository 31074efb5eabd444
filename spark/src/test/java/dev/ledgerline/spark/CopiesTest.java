package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that come back from files, or from another table, undo nothing that others have written since they were copied. */
class CopiesTest extends OnSpark {
    @TempDir
    private Path folder;

    private String table = "";

    @BeforeEach
    void aTableOfFourRows() {
        table = newTable();
    }

    @Test
    void anOutdatedCopyIsRefusedUntilItIsMadeAnew() throws Exception {
        String old = copyTo("old");
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom(old));
        assertRefused(table, () -> spark.table(old)
                .localCheckpoint()
                .write()
                .mode("overwrite")
                .saveAsTable(table));
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM " + old + ")"));
        String renewed = copyTo("new");
        assertRefused(table, () -> overwriteFrom(old));

        overwriteFrom(renewed);
        assertThat(spark.table(table).count()).isEqualTo(5);
    }

    @Test
    void aCopyIsFollowedThroughOtherTables() throws Exception {
        sql("CREATE TABLE " + table + "_b AS SELECT DISTINCT * FROM " + copyTo("a"));
        product.output("delete", Jobs.clientOf(table).name(), "--where", "id = 3");

        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING " + table + "_b s ON t.id = s.id AND t.part = s.part"
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"));
    }

    @Test
    void filesOfUnknownOriginMayBeACopyThatWasMoved() throws Exception {
        copyTo("first");
        String moved = "parquet.`" + Files.move(folder.resolve("first"), folder.resolve("moved")) + "`";
        appendOutside(table, 4, "d");

        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING (SELECT DISTINCT id FROM " + moved
                        + ") s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE"));
        sql("INSERT INTO " + table + " SELECT * FROM " + moved);
        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwriteFrom(moved));
    }

    @Test
    void neitherAReplacedCopyNorItsOwnWritesStopAJob() throws Exception {
        overwriteFrom(copyTo("staged"));
        appendOutside(table, 4, "d");

        String staged = copyTo("staged");
        sql("DELETE FROM " + table + " WHERE id = 1");
        overwriteFrom(staged);

        assertThat(spark.table(table).count()).isEqualTo(5);
    }

    @Test
    void aJobMayMoveRowsToAnArchiveInRoundsBesideAppenders() throws Exception {
        sql("CREATE TABLE " + table + "_old (id INT, part STRING)");
        for (int id = 10; id < 12; id++) {
            sql("INSERT INTO " + table + "_old TABLE " + table);
            appendOutside(table, id, "d");
            sql("DELETE FROM " + table + " t WHERE EXISTS (SELECT 1 FROM " + table + "_old o WHERE o.id = t.id)");
        }

        assertThat(rows("SELECT id FROM " + table)).containsExactly("{\"id\":11}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE TABLE", "DELETE FROM"})
    void aTableThatWasEmptiedIsNoCopyAnyMore(String emptying) throws Exception {
        String staged = table + "_staged";
        sql("CREATE TABLE " + staged + " AS TABLE " + table, emptying + " " + staged);
        product.output("delete", Jobs.clientOf(table).name(), "--where", "id = 3");

        sql(
                "INSERT INTO " + staged + " VALUES (9, 'z')",
                "MERGE INTO " + table + " t USING " + staged + " s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");

        assertThat(spark.table(table).count()).isEqualTo(4);
        assertRefused(table, () -> overwriteFrom(staged + " VERSION AS OF 1"));
    }

    @Test
    void anOldReadDoesNotStopLoadsOfPartitionsThatNobodyElseWrites() throws Exception {
        String load = table + "_load";
        sql("CREATE TABLE " + load + " AS SELECT 9 id");
        assertThat(number("SELECT max(id) FROM " + table)).isEqualTo(7);

        for (int round = 0; round <= 102; round++) {
            if (round % 51 == 0) {
                sql("INSERT OVERWRITE " + table + " PARTITION (part = 'a') TABLE " + load);
            }
            appendOutside(table, round, "z");
            // A version between two appends keeps them from being compared as one.
            sql("ALTER TABLE " + table + " SET TBLPROPERTIES (retention = 'P" + (10 + round) + "D')");
        }
        sql("INSERT OVERWRITE " + table + " PARTITION (part = 'b') TABLE " + load);

        assertRefused(table, () -> sql("INSERT OVERWRITE " + table + " PARTITION (part = 'z') TABLE " + load));
        assertThat(number("SELECT sum(id) FROM " + table + " WHERE part < 'z'")).isEqualTo(9 + 9 + 3);
    }

    private String copyTo(String name) {
        spark.table(table)
                .write()
                .mode("overwrite")
                .parquet(folder.resolve(name).toString());
        return "parquet.`" + folder.resolve(name) + "`";
    }

    private void overwriteFrom(String source) {
        sql("INSERT OVERWRITE " + table + " SELECT * FROM " + source);
    }
}
