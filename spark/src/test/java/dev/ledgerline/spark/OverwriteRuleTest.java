package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.Jobs.withReadVersion;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once rows of a table have left Spark, an overwrite from any other source undoes no other writer's commit. */
class OverwriteRuleTest extends OnSpark {
    private static final String BY_SOURCE =
            "MERGE INTO %s t USING (%s) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE";

    @TempDir
    private Path folder;

    private String table = "";

    @BeforeEach
    void aTableOfFourRows() {
        table = newTable();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM VALUES (7, 'a') v(id, part)",
                "SELECT 7 id, 'a' part",
                "SELECT int(id) id, 'a' part FROM range(7, 8)",
                "SELECT * FROM $T WHERE id = 1 UNION ALL SELECT 7, 'a'",
                "SELECT * FROM $T WHERE id IN (SELECT id FROM range(2))",
                "SELECT * FROM $T VERSION AS OF 1 WHERE id = 1"
            })
    void afterACollectNoOtherSourceUndoesAnAppend(String query) throws Exception {
        String rows = query.replace("$T", table);
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 4, "d");
        spark.sql(rows).localCheckpoint().createOrReplaceTempView("kept");

        for (String source : List.of(rows, "TABLE kept")) {
            assertRefused(table, () -> overwrite(source));
            assertRefused(table, () -> sql(BY_SOURCE.formatted(table, source)));
        }

        assertThat(highest()).isEqualTo(7);
        overwrite(rows);
        assertThat(ids(table)).doesNotContain(3, 4);
    }

    @Test
    void aMovedCopyThatIsJoinedToAFreshReadUndoesNoAppend() throws Exception {
        spark.table(table).write().parquet(folder.resolve("staged").toString());
        Path moved = Files.move(folder.resolve("staged"), folder.resolve("moved"));
        appendOutside(table, 4, "d");
        String joined = "SELECT DISTINCT m.* FROM parquet.`" + moved + "` m LEFT JOIN " + table + " f USING (id)";

        assertRefused(table, () -> overwrite(joined));
        assertRefused(table, () -> sql(BY_SOURCE.formatted(table, joined)));
    }

    @Test
    void aReadThatIsRepeatedBeforeAnyRefusalStillCounts() throws Exception {
        assertThat(highest()).isEqualTo(7);
        product.output("delete", clientOf(table).name(), "--where", "id = 7");
        assertThat(highest()).isEqualTo(3);

        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwrite("VALUES (7, 'a')"));
    }

    @Test
    void whatItReplacesCountsAndNotWhatWasRead() throws Exception {
        assertThat(rows("SELECT * FROM " + table + " WHERE part = 'a'")).isNotEmpty();
        appendOutside(table, 4, "d");

        assertRefused(table, () -> load("d"));
        load("a");

        assertThat(ids(table)).containsExactly(3, 4, 7, 9);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE %s WITH (partitionOverwriteMode = 'dynamic') VALUES (9, '%s')",
                "INSERT INTO %s REPLACE WHERE id > 0 AND part = '%2$s' VALUES (9, '%2$s')"
            })
    void soItDoesForADynamicOverwriteAndAConditionOnRows(String statement) throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 4, "d");

        assertRefused(table, () -> sql(statement.formatted(table, "d")));
        sql(statement.formatted(table, "a"));

        assertThat(ids(table)).containsExactly(3, 4, 7, 9);
    }

    @Test
    void aDynamicSaveAsTableUndoesNoAppend() throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 4, "d");

        assertRefused(table, () -> spark.sql("SELECT 9 id, 'd' part")
                .write()
                .mode("overwrite")
                .option("partitionOverwriteMode", "dynamic")
                .saveAsTable(table));
    }

    @Test
    void packingDoesNotCountHoweverManyCommitsSurroundIt() throws Exception {
        appendOutside(table, 2, "a");
        assertThat(highest()).isEqualTo(7);
        product.output("optimize", clientOf(table).name());
        assertThat(paths(clientOf(table).name(), "part = 'a'")).hasSize(1);
        load("b");
        appendOutside(table, 2, "c");
        for (int round = 0; round <= 102; round++) {
            // A version between two appends keeps them from being compared as one.
            sql("ALTER TABLE " + table + " SET TBLPROPERTIES (retention = 'P" + (10 + round) + "D')");
            appendOutside(table, round, "z");
        }

        load("a");

        assertRefused(table, () -> load("c"));
    }

    @ParameterizedTest
    @EnumSource
    void theTargetAloneMayBeItsSource(Detour detour) throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 4, "d");
        Dataset<Row> rows = detour.of(spark.table(table).where("id <> 7"));
        appendOutside(table, 5, "d");

        UntracedRowsTest.overwrite(table, rows);

        assertThat(ids(table)).containsExactly(1, 3, 4, 5);
    }

    @Test
    void alsoInSubqueriesAndForAMerge() throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 4, "d");

        overwrite("WITH f AS (TABLE " + table + ") SELECT * FROM f WHERE id < (SELECT max(id) FROM f)");
        sql(BY_SOURCE.formatted(table, "SELECT * FROM " + table + " WHERE id > 1"));

        assertThat(ids(table)).containsExactly(3, 4);
    }

    @Test
    void onASerializableTableEveryOtherOverwriteStatesAVersion() throws Exception {
        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        long read = clientOf(table).describe().version();
        long files = filesOnDisk(clientOf(table).name());

        for (Runnable job : List.<Runnable>of(
                () -> overwrite("VALUES (9, 'a')"),
                () -> load("a"),
                () -> UntracedRowsTest.overwrite(table, UntracedRowsTest.newRow(table)))) {
            assertThatThrownBy(job::run).hasMessageContainingAll("is serializable", "readVersion = none");
        }
        assertThat(clientOf(table).describe().version()).isEqualTo(read);
        assertThat(filesOnDisk(clientOf(table).name())).isEqualTo(files);

        withReadVersion(table, read, () -> load("a"));
        withReadVersion(table, "none", () -> load("b"));
        overwrite("SELECT * FROM " + table + " WHERE id = 9");
        assertThat(ids(table)).containsExactly(9, 9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id IN (1, 7)", "part <> 'x' AND NOT (id NOT IN (1, 7))", "abs(id) IN (1, 7) OR id = 0"})
    void aFilterByCollectedValuesUndoesNoAppend(String condition) throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 99, "d");
        String rows = "SELECT * FROM " + table + " WHERE " + condition;
        spark.sql(rows).localCheckpoint().createOrReplaceTempView("kept");

        for (String source : List.of(rows, "TABLE kept")) {
            assertRefused(table, () -> overwrite(source));
            assertRefused(table, () -> sql(BY_SOURCE.formatted(table, source)));
        }

        assertThat(highest()).isEqualTo(99);
        overwrite(rows);
        assertThat(ids(table)).containsExactly(1, 7, 7);
    }

    @Test
    void alsoIfTheColumnHasAnotherNameByThen() throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 99, "d");

        assertRefused(table, () -> overwrite("SELECT * FROM (SELECT id k, part FROM " + table + ") WHERE k IN (1, 7)"));
    }

    @Test
    @KnownBug(value = "spark-stale-rows-that-pass-for-new", failsWith = "the other writer's row")
    void aComparisonWithACollectedValueUndoesNoAppend() throws Exception {
        long highest = highest();
        appendOutside(table, 99, "d");

        Throwable refusal = catchThrowable(() -> overwrite("SELECT * FROM " + table + " WHERE id <= " + highest));

        assertThat(ids(table))
                .as("the other writer's row, after the refusal %s", refusal)
                .contains(99);
    }

    @Test
    void aListOfValuesToDropOrOfAnotherColumnIsPlain() throws Exception {
        assertThat(highest()).isEqualTo(7);
        appendOutside(table, 99, "d");

        overwrite("SELECT * FROM " + table + " WHERE id NOT IN (1, 7) AND part IN ('a', 'b', 'c', 'd')");

        assertThat(ids(table)).contains(99).doesNotContain(1, 7);
    }

    private long highest() {
        return number("SELECT max(id) FROM " + table);
    }

    private void overwrite(String rows) {
        sql("INSERT OVERWRITE " + table + " " + rows);
    }

    private void load(String part) {
        sql("INSERT OVERWRITE " + table + " PARTITION (part = '" + part + "') VALUES (9)");
    }
}
