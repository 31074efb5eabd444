package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.FileUtils;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.StructType;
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

    @ParameterizedTest
    @ValueSource(strings = {"SELECT explode(kept_ids), 'a'", "VALUES (kept_ids[0], 'a')", "SELECT TOP_ID, 'a'"})
    void aVariableIsACopyUntilItIsSetAnew(String rows) throws Exception {
        String[] read = {
            "SET VAR kept_ids = (SELECT collect_list(id) FROM " + table + ")", "SET VAR top_id = array_max(kept_ids)"
        };
        String overwrite = "INSERT OVERWRITE " + table + " " + rows;
        sql("DECLARE OR REPLACE kept_ids ARRAY<INT>", "DECLARE OR REPLACE top_id INT");
        sql(read);
        spark.newSession().sql("DECLARE kept_ids INT"); // Another variable of the same name.
        appendOutside(table, 4, "d");

        assertRefused(table, () -> sql(overwrite));
        sql(read);
        sql(overwrite);

        appendOutside(table, 5, "d");
        sql("SET VAR kept_ids = array(9)", "DECLARE OR REPLACE top_id INT DEFAULT 9", overwrite);
        assertThat(ReadsOfTheTargetTest.ids(table)).containsExactly(9);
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

    @ParameterizedTest
    @ValueSource(strings = {"file sink", "table sink", "memory sink", "foreachBatch", "collected", "rdd"})
    void anUpsertFromACopyOfAnyKindBringsNoDeletedRowBack(String kind) throws Exception {
        String copy = copyBy(kind);
        product.output("delete", Jobs.clientOf(table).name(), "--where", "id = 3");

        assertRefused(table, () -> insertMissingFrom(copy));

        insertMissingFrom(write(spark.sql("SELECT 9 id, 'z' part"), "unrelated"));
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM $T WHERE part = 'a'",
                "SELECT * FROM $T WHERE id % 2 = 1",
                "SELECT max(id) id, 'a' part FROM $T",
                "SELECT * FROM $T WHERE id IN (SELECT id FROM range(2))",
                "SELECT min(id) id, min(part) part FROM $T GROUP BY id > 0",
                "SELECT * FROM $T ORDER BY id LIMIT 1",
                "SELECT id, part FROM $T WITH (readChangeFeed = true, startingVersion = $LAST)"
            })
    void someFreshRowsDoNotVouchForAMovedCopyBesideThem(String query) throws Exception {
        copyTo("first");
        String moved = "parquet.`" + Files.move(folder.resolve("first"), folder.resolve("moved")) + "`";
        appendOutside(table, 4, "d");
        appendOutside(table, 5, "d");
        Dataset<Row> some = spark.sql(query.replace("$T", table)
                .replace("$LAST", Long.toString(Jobs.clientOf(table).describe().version())));
        some.createOrReplaceTempView("direct");
        some.localCheckpoint().createOrReplaceTempView("kept");

        for (String fresh : List.of("direct", "kept", write(some, "fresh"))) {
            String both = "(TABLE " + fresh + " UNION TABLE " + moved + ")";
            assertRefused(table, () -> overwriteFrom(both));
            assertRefused(
                    table,
                    () -> sql("MERGE INTO " + table + " t USING (SELECT DISTINCT id FROM " + both
                            + ") s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE $FRESH UNION ALL TABLE $OTHER",
                "SELECT f.* FROM (SELECT * FROM $FRESH WHERE id % 2 = 0) f LEFT JOIN $OTHER USING (id)",
                "WITH f AS (TABLE $FRESH) SELECT * FROM f WHERE id NOT IN (SELECT id FROM $OTHER) UNION TABLE $OTHER",
                "SELECT * FROM $OTHER FULL JOIN $FRESH USING (id, part) WHERE id % 2 = 0"
            })
    void aFreshReadBesideOtherRowsIsRefusedUntilTheJobHasCopiedAgain(String query) throws Exception {
        String other = write(spark.sql("SELECT 9 id, 'z' part"), "unrelated");
        String rows = "(" + query.replace("$OTHER", other) + ")";
        copyTo("last_round");
        appendOutside(table, 4, "d");
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");

        for (String fresh : List.of(copyTo("fresh"), table, "kept")) {
            assertRefused(table, () -> overwriteFrom(rows.replace("$FRESH", fresh)));
        }

        overwriteFrom(rows.replace("$FRESH", write(spark.table(copyTo("fresh")), "passed_on")));
        overwriteFrom(rows.replace("$FRESH", table).replace("id % 2 = 0", "coalesce(id, 0) % 2 = 0"));
        assertThat(ReadsOfTheTargetTest.ids(table)).contains(4);
    }

    @Test
    void aCopyMayBeInAFolderThatTheJobHasSinceFilledWithOtherRows() throws Exception {
        copyTo("kept");
        String load = write(spark.sql("SELECT 9 id, 'z' part"), "load");
        for (File file : FileUtils.listFiles(folder.resolve("kept").toFile(), new String[] {"parquet"}, false)) {
            Files.move(file.toPath(), folder.resolve("load").resolve(file.getName()));
        }
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom(load));
    }

    @Test
    void orInAFileThatWasRewrittenAfterSparkHadListedIt() throws Exception {
        Path file = Files.writeString(folder.resolve("load.csv"), "9,z\n");
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(60)));
        spark.read().schema("id INT, part STRING").csv(file.toString()).createOrReplaceTempView("listed");
        Files.writeString(file, number("SELECT max(id) FROM " + table) + ",a\n");
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom("listed"));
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
        assertThat(number("SELECT max(id) FROM " + table)).isEqualTo(7);
        // Another program fills it after that read, so it may hold what was read.
        product.output(
                "append",
                Jobs.clientOf(load).name(),
                Files.writeString(folder.resolve("load.csv"), "id\n9\n").toString());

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

    @Test
    void aCopyByTimeTravelUndoesOnlyWhatWasThereWhenItWasMade() throws Exception {
        appendOutside(table, 4, "d");
        String copy = write(spark.sql("SELECT * FROM " + table + " VERSION AS OF 1"), "earlier");
        overwriteFrom(copy);
        assertThat(spark.table(table).count()).isEqualTo(4);

        appendOutside(table, 5, "d");
        assertRefused(table, () -> overwriteFrom(copy));
    }

    @Test
    void aCopyByAStreamIsRefusedUntilThatHasCaughtUp() throws Exception {
        String copy = streamTo("streamed");
        appendOutside(table, 4, "d");
        assertRefused(table, () -> overwriteFrom(copy));

        overwriteFrom(streamTo("streamed"));

        assertThat(spark.table(table).count()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " VERSION AS OF 1"})
    void rowsThatWereCollectedFromACopyAreAsOldAsIt(String version) throws Exception {
        String all = "SELECT * FROM " + table + version;
        String copy = write(spark.sql(all), "staged");
        product.output("delete", Jobs.clientOf(table).name(), "--where", "id = 3");
        String rows = viewOf(spark.table(copy).distinct().collectAsList());

        assertRefused(table, () -> insertMissingFrom(rows));
        assertRefused(table, () -> overwriteFrom(rows));

        overwriteFrom(viewOf(spark.table(write(spark.sql(all), "staged")).collectAsList()));
        assertThat(spark.table(table).count()).isEqualTo(version.isEmpty() ? 3 : 4);
    }

    @Test
    void aProgramMayHaveReadItsCopyWithoutSpark() throws Exception {
        copyTo("for_pandas");
        appendOutside(table, 4, "d");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwriteFrom(viewOf(List.of(RowFactory.create(9, "z")))));

        assertThat(ReadsOfTheTargetTest.ids(table)).containsExactly(9);
    }

    @Test
    void aGlanceAtTheTableEndsThatOnlyIfItIsRepeatedAfterTheRefusal() throws Exception {
        copyTo("for_pandas");
        appendOutside(table, 4, "d");
        Runnable job =
                () -> overwriteFrom(viewOf(spark.table(table).where("id > 3").collectAsList()));

        assertRefused(table, job);
        job.run();

        assertThat(ReadsOfTheTargetTest.ids(table)).containsOnly(4, 7);
    }

    @Test
    void rowsThatAStreamGaveTheProgramAreRefusedUntilItHasCaughtUp() throws Exception {
        List<Row> kept = new CopyOnWriteArrayList<>();
        VoidFunction2<Dataset<Row>, Long> keep = (batch, number) -> kept.addAll(batch.collectAsList());
        stream().foreachBatch(keep).start().awaitTermination();
        appendOutside(table, 4, "d");
        assertRefused(table, () -> overwriteFrom(viewOf(kept)));

        stream().foreachBatch(keep).start().awaitTermination();
        overwriteFrom(viewOf(kept));

        assertThat(spark.table(table).count()).isEqualTo(5);
    }

    @Test
    void soAreThoseOfTheBatchThatIsRunning() {
        VoidFunction2<Dataset<Row>, Long> rewrite = (batch, number) -> {
            String rows = viewOf(batch.collectAsList());
            appendOutside(table, 4, "d");
            overwriteFrom(rows);
        };

        assertThatThrownBy(() -> stream().foreachBatch(rewrite).start().awaitTermination())
                .hasStackTraceContaining("is out of date");
    }

    @Test
    void andThoseInASinkInMemory() throws Exception {
        stream().format("memory").queryName("streamed_rows").start().awaitTermination();
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom("streamed_rows"));
    }

    @Test
    void aFeedWithoutAStatedEndIsAReadOfItsLastVersion() throws Exception {
        Dataset<Row> feed = spark.read()
                .option("readChangeFeed", true)
                .option("startingVersion", 1)
                .table(table)
                .select("id", "part");
        String collected = viewOf(feed.collectAsList());
        String copy = write(feed, "feed");
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom(collected));
        assertRefused(table, () -> overwriteFrom(copy));
        feed.where("id = 3").write().mode("overwrite").insertInto(table);

        assertThat(ReadsOfTheTargetTest.ids(table)).containsExactlyInAnyOrder(3, 4);
    }

    @Test
    void aJobThatLogsItsRunsGoesOnOnceItHasReadAgain() throws Exception {
        Runnable job = loggedRun(() -> overwriteFrom(plainRow()));
        job.run();
        appendOutside(table, 4, "d");

        assertRefused(table, job);
        job.run();

        assertThat(ReadsOfTheTargetTest.ids(table)).containsExactly(9);
    }

    @Test
    void itsLogStopsNoAppendOfOtherRows() throws Exception {
        Runnable job = loggedRun(() -> sql("INSERT INTO " + table + " SELECT * FROM " + plainRow()));
        job.run();
        Path more = Files.writeString(folder.resolve("more.csv"), "id,part\n4,d\n");
        product.output("merge", Jobs.clientOf(table).name(), "--source", more.toString(), "--on=id");

        job.run();

        assertThat(spark.table(table).count()).isEqualTo(7);
    }

    @Test
    void aStagedFrameMayHoldACopyFromBeforeTheLastRead() throws Exception {
        copyTo("for_pandas");
        appendOutside(table, 4, "d");
        spark.table(table).where("id > 3").collectAsList();
        String staged = write(spark.table(plainRow()), "staged");

        assertRefused(table, () -> overwriteFrom(staged));
    }

    @Test
    void aBatchThatFailsLeavesItsCopyAsOldAsItWas() throws Exception {
        String log = newTable();
        spark.table(log).collectAsList();
        String copy = folder.resolve("staged").toString();
        VoidFunction2<Dataset<Row>, Long> stage = (batch, number) -> {
            spark.table(plainRow()).writeTo(log).append();
            batch.where("assert_true(id <> 4) IS NULL").write().mode("append").parquet(copy);
        };
        stream().foreachBatch(stage).start().awaitTermination();
        appendOutside(table, 4, "d");
        assertThatThrownBy(() -> stream().foreachBatch(stage).start().awaitTermination())
                .hasStackTraceContaining("USER_RAISED_EXCEPTION");

        assertRefused(table, () -> overwriteFrom("parquet.`" + copy + "`"));
    }

    @Test
    void aCopyThatIsOlderThanTheJobsReadIsGuardedToo() throws Exception {
        Path copy = Files.writeString(folder.resolve("older.csv"), "7,a\n");
        Files.setLastModifiedTime(copy, FileTime.from(Instant.now().minusSeconds(60)));
        copyTo("export");
        appendOutside(table, 4, "d");

        assertRefused(table, () -> overwriteFrom("(SELECT int(_c0), _c1 FROM csv.`" + copy + "`)"));
    }

    @Test
    @KnownBug(value = "spark-staged-rows-lost-an-append", failsWith = "the other writer's row")
    void aCopyByAnotherProgramUndoesNoAppendUnasked() throws Exception {
        Path copy = Files.writeString(
                folder.resolve("copy.csv"),
                product.output("query", "SELECT * FROM " + Jobs.clientOf(table).name(), "--format", "csv"));
        appendOutside(table, 4, "d");

        assertKeepsTheAppend(
                () -> overwriteFrom("(SELECT int(_c0), _c1 FROM csv.`" + copy + "` WHERE length(_c1) = 1)"));
    }

    private void assertKeepsTheAppend(Runnable overwrite) {
        Throwable refusal = catchThrowable(overwrite::run);

        assertThat(spark.table(table).where("id = 4").count())
                .as("the other writer's row, after the refusal %s", refusal)
                .isOne();
    }

    private String copyBy(String kind) throws Exception {
        VoidFunction2<Dataset<Row>, Long> stage = (batch, number) -> write(batch, "staged");
        switch (kind) {
            case "file sink" -> streamTo("staged");
            case "foreachBatch" -> stream().foreachBatch(stage).start().awaitTermination();
            case "collected" -> write(spark.table(viewOf(spark.table(table).collectAsList())), "staged");
            case "table sink" -> {
                stream().toTable(table + "_sink").awaitTermination();
                return table + "_sink";
            }
            case "memory sink" -> {
                stream().format("memory").queryName("sunk").start().awaitTermination();
                return "sunk";
            }
            default -> {
                // As in PySpark, the query becomes an RDD unannounced.
                Dataset<Row> copy = spark.table(copyTo("staged"));
                JavaRDD<Row> rows = copy.queryExecution()
                        .toRdd()
                        .toJavaRDD()
                        .map(row -> RowFactory.create(row.getInt(0), row.getString(1)));
                spark.createDataFrame(rows, copy.schema()).createOrReplaceTempView("mapped");
                return "mapped";
            }
        }
        return "parquet.`" + folder.resolve("staged") + "`";
    }

    private Runnable loggedRun(Runnable load) {
        String log = write(spark.table(plainRow()), "log");
        return () -> {
            spark.table(log).collectAsList();
            spark.sql("SELECT sum(id) FROM " + table).collectAsList();
            load.run();
            write(spark.table(plainRow()), "log");
        };
    }

    private static String plainRow() {
        return viewOf(List.of(RowFactory.create(9, "z")));
    }

    private void insertMissingFrom(String source) {
        sql("MERGE INTO " + table + " t USING " + source + " s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");
    }

    private static String viewOf(List<Row> rows) {
        spark.createDataFrame(rows, StructType.fromDDL("id INT, part STRING")).createOrReplaceTempView("of_program");
        return "of_program";
    }

    private DataStreamWriter<Row> stream() {
        return spark.readStream()
                .table(table)
                .writeStream()
                .option("checkpointLocation", folder.resolve("checkpoint").toString())
                .trigger(Trigger.AvailableNow());
    }

    private String streamTo(String name) throws Exception {
        stream().start(folder.resolve(name).toString()).awaitTermination();
        return "parquet.`" + folder.resolve(name) + "`";
    }

    private String copyTo(String name) {
        return write(spark.table(table), name);
    }

    private String write(Dataset<Row> rows, String name) {
        rows.write().mode("overwrite").parquet(folder.resolve(name).toString());
        return "parquet.`" + folder.resolve(name) + "`";
    }

    private void overwriteFrom(String source) {
        sql("INSERT OVERWRITE " + table + " SELECT * FROM " + source);
    }
}
