package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.write.Handle;
import dev.ledgerline.spark.write.TableStore;
import dev.ledgerline.spark.write.TaskWriter;
import dev.ledgerline.spark.write.TaskWriters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.spark.Partition;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.util.SizeEstimator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectorTest extends OnSpark {
    /** Ten files of ten ids each. */
    private static void createTens(String name) {
        sql("CREATE TABLE ledger." + name + " AS SELECT id, id AS kg FROM range(0, 100, 1, 10)");
    }

    @Test
    void filtersAndColumnsArePushedDown() {
        createTens("pushed");

        String plan = spark.sql("EXPLAIN SELECT kg FROM ledger.pushed WHERE kg = 42")
                .first()
                .getString(0);

        assertThat(plan).contains("1 files where", "\"kg\" = 42").doesNotContain("id#");
    }

    @Test
    void rowGroupsAreNotSkippedByParquetsOwnOrderOfFloats() {
        sql("CREATE TABLE ledger.zeros AS SELECT IF(id % 2 = 0, -0.0D, 5D) AS kg FROM range(0, 1000, 1, 1)");

        assertThat(number("SELECT count(*) FROM ledger.zeros WHERE kg = 0")).isEqualTo(500);
    }

    @Test
    void oldDatesAreWrittenInTheModernCalendarWhateverTheSessionSays() {
        sql("SET spark.sql.parquet.datetimeRebaseModeInWrite = LEGACY");
        try {
            sql("CREATE TABLE ledger.ancient AS SELECT DATE '1000-01-01' AS day");
        } finally {
            sql("RESET spark.sql.parquet.datetimeRebaseModeInWrite");
        }

        assertThat(number("SELECT count(*) FROM ledger.ancient WHERE day = DATE '1000-01-01'"))
                .isOne();
    }

    @Test
    void aMergeRewritesOnlyTheFilesThatHoldAMatch() {
        createTens("narrow");
        List<String> before = paths("narrow", null);

        sql(
                "MERGE INTO ledger.narrow t USING (SELECT explode(array(5, 95)) id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = 0",
                "UPDATE ledger.narrow SET kg = 0 WHERE id IN (SELECT id FROM range(50, 52))");

        assertThat(paths("narrow", null)).filteredOn(before::contains).hasSize(7);
        assertThat(rows("SELECT count(*) n, sum(kg) kg FROM ledger.narrow")).containsExactly("{\"n\":100,\"kg\":4749}");
    }

    @Test
    void aTableIsReadAsItWasAndAViewAsItIs() {
        createTens("past");
        spark.table("ledger.past").createOrReplaceTempView("present");
        Instant filled = client.table("past").describe().time();

        sql(
                "DELETE FROM ledger.past WHERE id >= 30",
                "ALTER TABLE ledger.past ADD COLUMN note STRING",
                "INSERT INTO ledger.past VALUES (1, 1, 'new')");

        assertThat(number("SELECT count(*) FROM ledger.past TIMESTAMP AS OF '" + filled + "'"))
                .isEqualTo(100);
        assertThat(number("SELECT count(*) FROM ledger.past VERSION AS OF 2")).isEqualTo(30);
        assertThat(number("SELECT count(*) FROM ledger.past WHERE note IS NULL"))
                .isEqualTo(30);
        assertThat(number("SELECT count(*) FROM present")).isEqualTo(31);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WHEN MATCHED THEN UPDATE SET *"})
    void twoMergesOfOneNewKeyNeverLeaveItTwice(String whenMatched) throws Exception {
        String table = "raced" + whenMatched.length();
        createTens(table);
        String merge = "MERGE INTO ledger." + table + " t USING (SELECT 500L id, 1L kg) s ON t.id = s.id " + whenMatched
                + " WHEN NOT MATCHED THEN INSERT *";
        QueryExecution loser = analyzed(merge);

        sql(merge);
        long files = filesOnDisk(table);

        assertThatThrownBy(loser::assertCommandExecuted)
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
        assertThat(number("SELECT count(*) FROM ledger." + table + " WHERE id = 500"))
                .isEqualTo(1);
        assertThat(filesOnDisk(table)).isEqualTo(files);
    }

    @Test
    void aReplayedEpochIsAppendedOnlyIfARestoreHasUndoneIt() throws Exception {
        sql("CREATE TABLE ledger.stream (id BIGINT, part INT) PARTITIONED BY (part)");
        Path source = Files.createDirectories(FOLDER.resolve("source"));
        Path checkpoint = FOLDER.resolve("checkpoint");
        Files.writeString(source.resolve("0.csv"), "1,1\n2,2\n");
        streamOnce(source, checkpoint);

        // As if the driver had died between Ledgerline's commit and its own note of it.
        Files.delete(checkpoint.resolve("commits/0"));
        Files.deleteIfExists(checkpoint.resolve("commits/.0.crc"));
        Files.writeString(source.resolve("1.csv"), "3,1\n");
        streamOnce(source, checkpoint);

        assertThat(rows("SELECT id FROM ledger.stream")).containsExactly("{\"id\":1}", "{\"id\":2}", "{\"id\":3}");
        assertThat(client.table("stream").describe().epochs().values()).containsExactly(1L);
        assertThat(filesOnDisk("stream")).isEqualTo(3);

        // The second batch was wrong, so the table and the query both go back to before it.
        client.table("stream").restore(1, CommitOptions.NONE);
        Files.delete(checkpoint.resolve("commits/1"));
        Files.deleteIfExists(checkpoint.resolve("commits/.1.crc"));
        Files.writeString(source.resolve("1.csv"), "4,1\n");
        streamOnce(source, checkpoint);

        assertThat(rows("SELECT id FROM ledger.stream")).containsExactly("{\"id\":1}", "{\"id\":2}", "{\"id\":4}");
    }

    private static void streamOnce(Path source, Path checkpoint) throws Exception {
        spark.readStream()
                .schema("id BIGINT, part INT")
                .csv(source.toString())
                .writeStream()
                .option("checkpointLocation", checkpoint.toString())
                .trigger(Trigger.AvailableNow())
                .toTable("ledger.stream")
                .awaitTermination();
    }

    @Test
    void aWriteThatFailsCommitsNothing() {
        sql("CREATE TABLE ledger.strict (id BIGINT, part STRING) PARTITIONED BY (part)");

        assertThatThrownBy(() -> sql("INSERT INTO ledger.strict VALUES (1, 'a'), (2, '')"))
                .hasStackTraceContaining("'part' holds a value that is empty");

        assertThat(client.table("strict").describe().version()).isZero();
    }

    @Test
    void vacuumDeletesTheFilesOfATaskWhoseDriverNeverCommits() throws Exception {
        sql(
                "CREATE TABLE ledger.lost (id BIGINT, part INT) PARTITIONED BY (part)",
                "INSERT INTO ledger.lost VALUES (1, 1)");
        Path staging = Path.of(client.table("lost").describe().location(), "_staging");
        assertThat(staging.toFile().list()).isNullOrEmpty();

        TableCatalog catalog =
                (TableCatalog) spark.sessionState().catalogManager().catalog("ledger");
        LedgerlineTable table = (LedgerlineTable) catalog.loadTable(Identifier.of(new String[0], "lost"));
        try (TaskWriter task = new TaskWriter(TaskWriters.of(table, CaseInsensitiveStringMap.empty()))) {
            for (int part = 0; part < 3; part++) {
                task.write(new GenericInternalRow(new Object[] {7L, part}));
            }
            task.commit();
        }
        assertThat(filesOnDisk("lost")).isEqualTo(4);
        String[] notes = staging.toFile().list();
        assertThat(notes).hasSize(1);
        Files.move(staging.resolve(notes[0]), staging.resolve(notes[0].replaceFirst("\\d{15}", "0".repeat(15))));

        assertThat(client.table("lost").vacuum(false, path -> {}).files()).isEqualTo(3);
        assertThat(filesOnDisk("lost")).isOne();
        assertThat(number("SELECT sum(id) FROM ledger.lost")).isOne();
    }

    @Test
    void filesHoldEveryColumnAtItsPositionInTheTable() {
        sql(
                "CREATE TABLE ledger.whole (a BIGINT, part INT, b STRING) PARTITIONED BY (part)",
                "INSERT INTO ledger.whole VALUES (1, 2, 'x')");
        sql("UPDATE ledger.whole SET a = 3");

        String file = client.table("whole").describe().location() + "/"
                + paths("whole", "a = 3").get(0);
        assertThat(rows("SELECT * FROM parquet.`" + file + "`")).containsExactly("{\"a\":3,\"part\":2,\"b\":\"x\"}");
    }

    @Test
    void deletingAPartitionSparesThoseThatBarelyDiffer() {
        String prefix = "p".repeat(300);
        sql(
                "CREATE TABLE ledger.near (id INT, name STRING, at TIMESTAMP) PARTITIONED BY (name, at)",
                "INSERT INTO ledger.near VALUES (1, '%1$s', timestamp_micros(1000)), (2, '%1$sx', timestamp_micros(1000)), (3, '%1$s', timestamp_micros(1001)), (4, NULL, NULL)"
                        .formatted(prefix),
                "DELETE FROM ledger.near WHERE name > '" + prefix + "'",
                "DELETE FROM ledger.near WHERE at <> timestamp_micros(1000)");

        assertThat(rows("SELECT id FROM ledger.near")).containsExactly("{\"id\":1}", "{\"id\":4}");
    }

    @Test
    void whatLedgerlineWouldNotKeepIsRefusedByName() {
        assertThatThrownBy(() -> sql("CREATE TABLE ledger.bad (id INT) PARTITIONED BY (bucket(4, id))"))
                .hasMessageContaining("bucket");
        assertThatThrownBy(() -> sql("CREATE TABLE ledger.bad (id INT) LOCATION '/elsewhere'"))
                .hasMessageContaining("location");
        assertThatThrownBy(() -> sql("CREATE TABLE ledger.bad (name STRING COLLATE UTF8_LCASE)"))
                .hasMessageContaining("collation");
        assertThatThrownBy(() -> sql("CREATE TABLE ledger.bad (doc VARIANT)")).hasMessageContaining("variant");
        assertThatThrownBy(() -> sql("SELECT * FROM ledger.bad")).hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
    }

    @Test
    void columnsMappedToOtherNamesInFilesAreReadAndWritten() throws IOException {
        String definition = """
                {"schema":[{"name":"id","type":"long","metadata":{"delta.columnMapping.physicalName":"box"}},
                 {"name":"box","metadata":{"delta.columnMapping.physicalName":"id"},"type":{"type":"struct","fields":[
                   {"name":"w","type":"long","metadata":{"delta.columnMapping.physicalName":"col-2"}}]}}]}""";
        client.create("mapped", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));

        sql("INSERT INTO ledger.mapped VALUES (1, struct(2))");

        String file = client.table("mapped").describe().location() + "/"
                + paths("mapped", "box.w = 2").get(0);
        assertThat(rows("SELECT * FROM parquet.`" + file + "`")).containsExactly("{\"box\":1,\"id\":{\"col-2\":2}}");
        assertThat(rows("SELECT box.w FROM ledger.mapped WHERE id = 1")).containsExactly("{\"w\":2}");
        assertThat(paths("mapped", "box.w = 3")).isEmpty();
    }

    @Test
    void indexAndKeyColumnsAreTableProperties() {
        sql(
                "CREATE TABLE ledger.declared (id BIGINT, kg DOUBLE) TBLPROPERTIES (indexColumns = 'kg, id')",
                "ALTER TABLE ledger.declared SET TBLPROPERTIES (keyColumns = 'id')");
        assertThat(client.table("declared").describe().indexColumns()).containsExactly("kg", "id");

        sql("ALTER TABLE ledger.declared UNSET TBLPROPERTIES (indexColumns)");

        assertThat(rows("SHOW TBLPROPERTIES ledger.declared").toString())
                .contains("keyColumns")
                .doesNotContain("indexColumns");
    }

    @Test
    void aTableOnS3NeedsNoOtherJar() {
        sql(
                "CREATE TABLE bucket.t (id BIGINT, place STRING) PARTITIONED BY (place) TBLPROPERTIES (retention = 'P30D')",
                "INSERT INTO bucket.t SELECT id, concat('a b%', id % 2) FROM range(200)",
                "DELETE FROM bucket.t WHERE id >= 100");

        assertThat(number("SELECT sum(id) FROM bucket.t")).isEqualTo(4950);
        assertThat(rows("SHOW TABLES IN bucket")).hasSize(1);
        sql("DROP TABLE bucket.t");
        assertThat(rows("SHOW TABLES IN bucket")).isEmpty();
    }

    @Test
    void twoMillionFilesArePlannedAndRemovedWithoutTheDriverHoldingThem() {
        sql("CREATE TABLE ledger.wide (id BIGINT)");
        client.table("wide").commit(Actions.streamed(sink -> IntStream.range(0, 2_000_000)
                .forEach(i -> sink.add(DataFile.of(new UUID(i * 0x9E3779B97F4A7C15L, i) + ".parquet", 1)))));

        Partition[] tasks = spark.table("ledger.wide").queryExecution().toRdd().partitions();
        sql("TRUNCATE TABLE ledger.wide");

        assertThat(tasks.length).isBetween(200, 800);
        assertThat(SizeEstimator.estimate(tasks)).isLessThan(1 << 20);
        assertThat(client.table("wide").describe().removalRecords()).isEqualTo(2_000_000);
    }

    @Test
    void whatTheDriverHoldsDoesNotGrowWithTheFilesOfATask() {
        createTens("handles");
        TableInfo table = client.table("handles").describe();
        TableRef ref = new TableRef(
                new Cluster(spark.conf().get("spark.sql.catalog.ledger.coordinator"), null),
                "handles",
                table.id(),
                table.location(),
                table.logLocation(),
                1,
                false);

        Handle handle = new TableStore(ref).record(change -> IntStream.range(0, 2000)
                .forEach(i -> change.remove(UUID.randomUUID().toString())));

        assertThat(handle.change().removeCount()).isEqualTo(2000);
        assertThat(handle.change().toBytes()).hasSizeLessThan(200);
    }

    @Test
    void theSessionsCatalogListsTheTables() throws Exception {
        sql("CREATE TABLE ledger.listed (id INT)");

        assertThatCode(() -> spark.catalog().listTables("ledger", "listed")).doesNotThrowAnyException();

        assertThat(spark.catalog().listTables("ledger", "listed").count()).isOne();
        var listed = spark.catalog().listTables("ledger", "listed").first();
        assertThat(List.of(listed.catalog(), listed.name(), listed.isTemporary()))
                .isEqualTo(List.of("ledger", "listed", false));
        assertThat(listed.namespace()).isEmpty();
        assertThat(spark.sql("SHOW TABLES IN ledger LIKE 'listed'").first().mkString(","))
                .isEqualTo(",listed,false");
    }

    @Test
    void soItDoesWithoutANameAfterUse() {
        sql("CREATE TABLE ledger.in_use (id INT)");
        var session = spark.newSession();
        session.sql("USE ledger");

        assertThat(session.catalog().listTables().collectAsList())
                .anyMatch(table -> table.name().equals("in_use"));
        assertThatThrownBy(() -> session.table("")).hasMessageContaining("PARSE_EMPTY_STATEMENT");
    }
}
