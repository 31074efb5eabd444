package dev.ledgerline.iceberg;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.util.SnapshotUtil;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark appends with Iceberg's runtime alone. */
class SparkAppendTest extends StockSpark {
    private static final String ALL_TYPES = "SELECT " + COLUMNS + " FROM range(0, 60, 1, 3)";
    private static final String KAFKA_OFFSETS = "kafka.connect.offsets.control.group";
    private static final String PLAIN = "SELECT id, int(id % 2) AS part FROM range(4)";

    @ParameterizedTest
    @ValueSource(
            strings = {"", "ok tiny small", "whole big", "ratio kg", "odd", "fee wide", "day seen clock", "region"})
    void everyTypeIsReadBackAsItWasWritten(String partitionBy) throws IOException {
        String table = create("by_" + partitionBy.replace(' ', '_'), ALL_TYPES, partitionBy);
        spark.sql("INSERT INTO " + table + " " + ALL_TYPES);

        for (String where :
                List.of("true", "odd = CAST('NaN' AS DOUBLE)", "region LIKE 'pp%' OR wide < 0", "box.width > 50")) {
            assertThat(same("SELECT * FROM " + table + " WHERE " + where))
                    .isEqualTo(fromSpark("SELECT * FROM (" + ALL_TYPES + ") WHERE " + where))
                    .isNotEmpty();
        }
        assertThat(query("SELECT id FROM " + table + " WHERE odd > 5", At.newest()))
                .hasSize(20);
    }

    @Test
    void whateverIsNoAppendFailsAndChangesNothing() throws IOException {
        spark.sql("INSERT INTO " + create("kept", PLAIN, "part") + " " + PLAIN);

        for (String sql : List.of(
                "INSERT OVERWRITE kept VALUES (9, 1)",
                "INSERT OVERWRITE kept PARTITION (part = 7) VALUES (9)",
                "DELETE FROM kept WHERE part = 1",
                "DELETE FROM kept WHERE id = 1",
                "TRUNCATE TABLE kept",
                "UPDATE kept SET id = 9 WHERE id = 1",
                "MERGE INTO kept t USING range(1) s ON t.id = s.id WHEN MATCHED THEN DELETE",
                "CREATE OR REPLACE TABLE kept AS SELECT 9L AS id, 1 AS part",
                "ALTER TABLE kept ADD COLUMN more int",
                "CALL system.rollback_to_snapshot('default.kept', 0)",
                "CALL system.remove_orphan_files('default.kept')")) {
            assertThatThrownBy(() -> spark.sql(sql), "%s", sql).isInstanceOf(Exception.class);
        }
        assertThatThrownBy(() -> spark.sql(PLAIN).writeTo("kept").overwritePartitions())
                .hasStackTraceContaining("appends");

        assertThat(client.table("kept").describe().version()).isOne();
        assertThat(same("SELECT * FROM kept")).isEqualTo(fromSpark(PLAIN));
    }

    @Test
    void rowsThatDoNotFitAreRefusedWithTheReason() throws IOException {
        create("strict", "SELECT 1L AS id, 1Y AS tiny, 'a' AS part", "part");

        assertThatThrownBy(() -> spark.sql("INSERT INTO strict VALUES (null, 1, 'a')"))
                .hasStackTraceContaining("may hold nulls in the column 'id'");
        assertThatThrownBy(() -> spark.sql("INSERT INTO strict VALUES (1, 128, 'a')"))
                .hasStackTraceContaining("'tiny' as a integer, where the table's is a byte");
        assertThatThrownBy(() -> spark.sql("INSERT INTO strict VALUES (1, 1, '')"))
                .hasStackTraceContaining("holds a value that is empty");
        Dataset<Row> good = spark.sql("SELECT 1L AS id, 1 AS tiny, 'a' AS part");
        assertThatThrownBy(() ->
                        good.writeTo("strict").option("write-format", "avro").append())
                .hasStackTraceContaining("is not Parquet");
        assertThat(client.table("strict").describe().version()).isZero();
    }

    @Test
    void aStreamThatReplaysABatchAfterManyOtherCommitsWritesItOnce() throws Exception {
        create("streamed", PLAIN, "");
        Path input = folder.resolve("input");
        Path checkpoint = folder.resolve("checkpoint");
        spark.sql(PLAIN).write().parquet(input.toString());
        stream(input, checkpoint);
        for (int i = 0; i < 110; i++) {
            allowAppends("streamed", true);
        }

        Files.delete(checkpoint.resolve("commits/0"));
        Files.deleteIfExists(checkpoint.resolve("commits/.0.crc"));
        spark.sql("SELECT 4L AS id, 0 AS part").write().mode("append").parquet(input.toString());
        stream(input, checkpoint);

        assertThat(same("SELECT id FROM streamed")).containsExactly("[0]", "[1]", "[2]", "[3]", "[4]");
    }

    @Test
    void noTwoLoadsShareAFolderSinceAStreamThatStartsAgainRepeatsItsFileNames() throws Exception {
        create("restarted", PLAIN, "");

        assertThat(load("restarted").locationProvider().newDataLocation("batch-0.parquet"))
                .isNotEqualTo(load("restarted").locationProvider().newDataLocation("batch-0.parquet"));
    }

    @Test
    void noRefusalHasAWriterDeleteFilesThatAnEarlierAppendCommitted() throws Exception {
        spark.sql("INSERT INTO " + create("again", PLAIN, "part") + " " + PLAIN);
        List<org.apache.iceberg.DataFile> files = filesOf("again");
        client.table("again").restore(0, CommitOptions.NONE);

        for (String branch : List.of("main", "other")) {
            AppendFiles repeat = load("again").newAppend().toBranch(branch);
            files.forEach(repeat::appendFile);
            assertThatThrownBy(repeat::commit)
                    .isNotInstanceOf(CleanableFailure.class)
                    .hasMessageContaining("Do not delete");
        }
    }

    @Test
    void aRepeatThatFindsItsOwnSnapshotSucceedsOrHearsThatItHasLanded() throws Exception {
        AppendFiles append = load(create("twice", PLAIN, "")).newAppend().set("ledgerline.app", "job");
        append.set("ledgerline.epoch", "1").commit();
        append.commit();
        assertThat(client.table("twice").describe().version()).isOne();

        rows.append("twice", List.of(parquet(PLAIN)), AppendOptions.DEFAULTS);
        assertThatThrownBy(append::commit)
                .isInstanceOf(CommitStateUnknownException.class)
                .hasMessageContaining("has landed")
                .hasMessageNotContaining("Nothing was written");
    }

    @Test
    void kafkaConnectAloneCommitsItsBacklogUnderATablesFormerName() throws Exception {
        create("former", PLAIN, "");
        client.table("former").renameTo("between");
        client.table("between").renameTo("present");
        allowAppends("present", false);
        create("between", PLAIN, "");
        allowAppends("present", true);

        load("former")
                .newAppend()
                .set("kafka.connect.offsets.control.group", "{\"0\":7}")
                .commit();

        assertThatThrownBy(() -> spark.sql("INSERT INTO former " + PLAIN)).hasStackTraceContaining("renamed");
        assertThatThrownBy(() -> fromSpark("SELECT * FROM former")).hasStackTraceContaining("renamed");
        assertThat(client.table("present").describe().version()).isEqualTo(3);
        client.table("present").drop();
        assertThatThrownBy(() -> load("former")).hasMessageContaining("cannot be found");
    }

    @Test
    void aNameStaysWithKafkaConnectWhileItsTableTakesAppends() throws Exception {
        commitAsKafkaConnect(create("sunk", PLAIN, ""), 7);
        create("waiting", PLAIN, "");
        client.table("sunk").renameTo("sunk_away");
        client.table("sunk_away").renameTo("sunk");
        client.table("sunk").renameTo("sunk_old");

        assertThatThrownBy(() -> create("sunk", PLAIN, "")).hasMessageContaining("Kafka Connect");
        assertThatThrownBy(() -> client.table("waiting").renameTo("sunk")).hasMessageContaining("Kafka Connect");
        assertThatThrownBy(() -> client.table("sunk").beginRecovery(new RecoveryRequest("a copy", false)))
                .hasMessageContaining("Kafka Connect");

        // The same round may still have files under the old name, and so may a second sink.
        commitAsKafkaConnect("sunk_old", 8);
        assertThatThrownBy(() -> client.table("waiting").renameTo("sunk")).hasMessageContaining("Kafka Connect");

        allowAppends("sunk_old", false);
        client.table("waiting").renameTo("sunk");
        allowAppends("sunk_old", true);
        commitAsKafkaConnect("sunk_old", 9);

        client.table("sunk_old").renameTo("sunk_older");
        allowAppends("sunk_older", false);
        create("sunk_old", PLAIN, "");
    }

    /** In one round the sink commits under each name in turn, and leaves out what lies below the offsets that it finds. */
    @Test
    void kafkaConnectFindsUnderEachNameTheOffsetsThatItCommittedThere() throws Exception {
        commitAsKafkaConnect(create("early", PLAIN, ""), 7);
        client.table("early").renameTo("late");

        commitAsKafkaConnect("late", 9);
        assertThat(offsetsUnder("early")).containsExactly("{\"0\":7}");

        commitAsKafkaConnect("early", 11);
        assertThat(offsetsUnder("late")).containsExactly("{\"0\":9}");
    }

    @Test
    void aTableThatKafkaConnectMayWriteIsReplacedOnlyByItsId() throws Exception {
        create("fed", PLAIN, "");
        client.table("fed").renameTo("fed_on");
        TableClient table = client.table("fed_on");

        assertThatThrownBy(() -> table.beginRecovery(new RecoveryRequest("a copy", true)))
                .hasMessageContaining("Kafka Connect");
        assertThat(table.beginRecovery(
                        new RecoveryRequest("a copy", false, table.describe().id())))
                .isNotNull();
    }

    @Test
    void theFormerNameOfATableThatTakesNoAppendsIsNoTable() throws Exception {
        allowAppends(create("closed", PLAIN, ""), false);
        client.table("closed").renameTo("closed_old");

        assertThat(spark.catalog().tableExists("closed")).isFalse();
    }

    @Test
    @KnownBug(value = "rename-lost-a-kafka-connect-batch", failsWith = "whether the former name is a table")
    void norIsThatOfOneThatTakesThem() throws Exception {
        client.table(create("opened", PLAIN, "")).renameTo("opened_old");

        assertThat(spark.catalog().tableExists("opened"))
                .as("whether the former name is a table")
                .isFalse();
    }

    @Test
    void aNameStaysWithKafkaConnectBeforeItsFirstCommit() throws Exception {
        UUID written = load(create("unfed", PLAIN, "")).uuid();
        client.table("unfed").renameTo("unfed_old");
        Throwable refusal = catchThrowable(() -> create("unfed", PLAIN, ""));

        assertThat(load("unfed").uuid())
                .as("the table that the sink wrote its first batch for, after the refusal %s", refusal)
                .isEqualTo(written);
    }

    private static void commitAsKafkaConnect(String table, int offset) throws Exception {
        load(table).newAppend().set(KAFKA_OFFSETS, "{\"0\":" + offset + "}").commit();
    }

    private static List<String> offsetsUnder(String table) throws Exception {
        return StreamSupport.stream(SnapshotUtil.currentAncestors(load(table)).spliterator(), false)
                .flatMap(snapshot -> Stream.ofNullable(snapshot.summary().get(KAFKA_OFFSETS)))
                .toList();
    }

    @Test
    void anIncrementalReadFailsWhicheverVersionsItCovers() throws Exception {
        create("followed", PLAIN, "");
        Path batch = parquet(PLAIN);
        for (long version = 1; version <= 65; version++) {
            if (version > 2 && version < 63) {
                allowAppends("followed", true);
                continue;
            }
            rows.append("followed", List.of(batch), AppendOptions.DEFAULTS);
            Table table = load("followed");
            for (long last : new long[] {1, version}) {
                var scan = table.newIncrementalAppendScan()
                        .fromSnapshotInclusive(last)
                        .toSnapshot(last);

                assertThatThrownBy(() -> scan.planFiles().forEach(task -> {}))
                        .hasStackTraceContaining("planned-by-its-server");
            }
        }
        spark.sql("INSERT INTO followed " + PLAIN);
        assertThat(same("SELECT id FROM followed")).hasSize(24);
    }

    @Test
    void appendedFilesAreSyncedInADirectory() throws Exception {
        create("synced", PLAIN, "part");
        Path events = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            spark.sql("INSERT INTO synced " + PLAIN);
            recording.dump(events);
        }

        assertThat(filesOf("synced").stream().map(file -> file.location()))
                .isNotEmpty()
                .isSubsetOf(RecordingFile.readAllEvents(events).stream()
                        .map(event -> event.getString("path"))
                        .toList());
    }

    @Test
    void comparisonsFindNaNAndBothZerosThatAFootersBoundsLeaveOut() throws Exception {
        create("awkward", "SELECT 1L AS id, double(null) AS x, float(null) AS y", "");
        for (String values : List.of("'1', 'NaN'", "'-0.0'", "'0.0'", "'-1', '-0.0'", "'0.0', '9'")) {
            spark.sql("INSERT INTO awkward SELECT 1L, double(v), float(v) FROM (SELECT explode(array(" + values
                    + ")) AS v)");
        }
        // As Arrow would write it.
        Path file =
                parquet("SELECT 2L AS id, v AS x, float(v) AS y FROM (SELECT explode(array(1D, double('NaN'))) AS v)");
        Path stored = Path.of(client.table("awkward").describe().location(), "bounded.parquet");
        Files.write(stored, withBoundsOfOne(Files.readAllBytes(file)));
        client.table("awkward")
                .commit(Actions.of(List.of(DataFile.of("bounded.parquet", Files.size(stored))), List.of()));
        spark.createDataFrame(
                        spark.table("awkward").collectAsList(),
                        spark.table("awkward").schema())
                .createOrReplaceTempView("unpruned");

        for (String column : List.of("x", "y")) {
            for (String test : List.of(
                    "> 5",
                    ">= 5",
                    "= 0",
                    "= -0.0F",
                    ">= 0",
                    "<= -0.0F",
                    "< 0",
                    "> -0.0F",
                    "IN (0, 7)",
                    "<> 1",
                    "<> 0",
                    "= float('NaN')")) {
                String where = " WHERE " + column + " " + test;
                assertThat(fromSpark("SELECT * FROM awkward" + where))
                        .as(where)
                        .isEqualTo(fromSpark("SELECT * FROM unpruned" + where));
            }
        }
    }

    @Test
    @KnownBug(value = "iceberg-insert-only-merges-race", failsWith = "The refusal was null")
    void twoMergesThatOnlyInsertLeaveAKeyOnce() throws IOException {
        create("merged", PLAIN, "");
        String merge =
                "MERGE INTO %s t USING (SELECT 1L AS id, 1 AS part) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *";
        try (Relay relay = relayed("third")) {
            relay.holdNextCommit(() -> spark.sql(merge.formatted("merged")));
            Throwable refusal = catchThrowable(() -> spark.sql(merge.formatted("third.default.merged")));

            assertThat(same("SELECT id FROM merged"))
                    .as("The refusal was %s", refusal)
                    .hasSize(1);
        }
    }

    @Test
    void aWritersRefreshListsFewSnapshotsButEachStreamsMark() throws Exception {
        Table table = load(create("marked", PLAIN, ""));
        table.newAppend()
                .set("kafka.connect.offsets.control.group", "{\"0\":7}")
                .commit();
        table.newAppend()
                .set("flink.job-id", "job")
                .set("flink.max-committed-checkpoint-id", "3")
                .commit();
        for (int i = 0; i < 150; i++) {
            allowAppends("marked", true);
        }
        table.refresh();

        assertThat(SnapshotUtil.currentAncestors(table))
                .hasSize(102)
                .map(Snapshot::summary)
                .endsWith(
                        Map.of("flink.job-id", "job", "flink.max-committed-checkpoint-id", "3"),
                        Map.of("kafka.connect.offsets.control.group", "{\"0\":7}"));
    }

    @Test
    void aCommitWhoseReplyWasLostSucceedsThoughTheTableNoLongerTakesAppends() throws IOException {
        create("lost", PLAIN, "");
        try (Relay relay = relayed("first")) {
            relay.loseNextCommitsReply(() -> allowAppends("lost", false));
            spark.sql("INSERT INTO first.default.lost " + PLAIN);
        }

        assertThat(client.table("lost").describe().version()).isEqualTo(2);
        assertThat(same("SELECT * FROM lost")).isEqualTo(fromSpark(PLAIN));
    }

    @Test
    void sparkKeepsItsFilesIfTheRepeatOfACommitThatLandedIsTurnedAwayUnread() throws IOException {
        create("cut", PLAIN, "");
        try (Relay relay = relayed("second")) {
            relay.loseNextCommitsReply(relay::cutCommitsShort);
            assertThatThrownBy(() -> spark.sql("INSERT INTO second.default.cut " + PLAIN))
                    .hasStackTraceContaining("CommitStateUnknownException");
        }

        assertThat(same("SELECT * FROM cut")).isEqualTo(fromSpark(PLAIN));
    }

    @Test
    void plansOpenNoFileThatWasCheckedWhenItWasWritten() throws Exception {
        spark.sql("INSERT INTO " + create("checked", ALL_TYPES, "ok") + " " + ALL_TYPES);
        rows.append("checked", List.of(parquet(ALL_TYPES)), AppendOptions.DEFAULTS);
        Path misfit = parquet("SELECT 'text' AS id");
        Path location = Path.of(client.table("checked").describe().location());
        try (Stream<Path> files = Files.walk(location)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".parquet")).toList()) {
                Files.copy(misfit, file, StandardCopyOption.REPLACE_EXISTING);
            }
        }

        assertThat((long) filesOf("checked").size())
                .isEqualTo(client.table("checked").describe().liveFiles());

        Files.copy(misfit, location.resolve("own.parquet"));
        DataFile unchecked = DataFile.of("own.parquet", Files.size(misfit))
                .withPartitionValues(Map.of("ok", "true"))
                .withStats("{\"numRecords\":1}");
        client.table("checked").commit(Actions.of(List.of(unchecked), List.of()));
        assertThatThrownBy(() -> filesOf("checked")).hasMessageContaining("own.parquet stores the column 'id'");
    }

    /** Gives each column of floats or doubles the bounds 1 and 1. */
    private static byte[] withBoundsOfOne(byte[] file) throws IOException {
        int start = file.length - 8 - ByteBuffer.wrap(file).order(LITTLE_ENDIAN).getInt(file.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, file.length - start));
        for (ColumnChunk chunk : footer.row_groups.get(0).columns) {
            ByteBuffer one = ByteBuffer.allocate(Double.BYTES).order(LITTLE_ENDIAN);
            if (chunk.meta_data.type != Type.INT64) {
                (chunk.meta_data.type == Type.FLOAT ? one.putFloat(1) : one.putDouble(1)).flip();
                chunk.meta_data.setStatistics(
                        new Statistics().setNull_count(0).setMin_value(one).setMax_value(one));
            }
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(file, 0, start);
        Util.writeFileMetaData(footer, out);
        out.write(ByteBuffer.allocate(4)
                .order(LITTLE_ENDIAN)
                .putInt(out.size() - start)
                .array());
        out.write(file, file.length - 4, 4);
        return out.toByteArray();
    }

    private static Table load(String table) throws Exception {
        return Spark3Util.loadIcebergTable(spark, table);
    }

    private static List<org.apache.iceberg.DataFile> filesOf(String table) throws Exception {
        try (var tasks = load(table).newScan().planFiles()) {
            return StreamSupport.stream(tasks.spliterator(), false)
                    .map(FileScanTask::file)
                    .toList();
        }
    }

    private static Relay relayed(String catalog) throws IOException {
        Relay relay = new Relay(coordinator.url());
        spark.conf().set("spark.sql.catalog." + catalog, "org.apache.iceberg.spark.SparkCatalog");
        spark.conf().set("spark.sql.catalog." + catalog + ".type", "rest");
        spark.conf().set("spark.sql.catalog." + catalog + ".uri", relay.url() + "/iceberg");
        return relay;
    }

    private static void stream(Path input, Path checkpoint) throws Exception {
        boolean ended = spark.readStream()
                .schema("id long, part int")
                .parquet(input.toString())
                .writeStream()
                .format("iceberg")
                .option("checkpointLocation", checkpoint.toString())
                .trigger(Trigger.AvailableNow())
                .toTable("streamed")
                .awaitTermination(120_000);
        assertThat(ended).isTrue();
    }

    private static void allowAppends(String table, boolean allowed) {
        client.table(table).alter(new TableChange(null, null, Map.of(TableProperties.ICEBERG_APPENDS, "" + allowed)));
    }

    /** A table that takes appends, with the columns of a query. */
    private static String create(String table, String select, String partitionBy) throws IOException {
        Map<String, Object> definition = Map.of(
                "schema",
                        Json.mapper()
                                .readTree(spark.sql(select).schema().json())
                                .get("fields"),
                "partitionBy", partitionBy.isEmpty() ? List.of() : List.of(partitionBy.split(" ", -1)),
                "properties", Map.of(TableProperties.ICEBERG_APPENDS, "true"));
        client.create(table, Json.mapper().convertValue(definition, TableDefinition.class));
        return table;
    }
}
