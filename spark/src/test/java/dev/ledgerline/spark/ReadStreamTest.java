package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.spark.scan.TaskInput;
import dev.ledgerline.spark.stream.StreamOffset;
import dev.ledgerline.spark.stream.StreamOptions;
import dev.ledgerline.spark.stream.StreamPosition;
import dev.ledgerline.spark.stream.TableStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;

/** A stream gives each appended row once, and stops at whatever it cannot show. */
class ReadStreamTest extends OnSpark {
    /** A query with a checkpoint of its own, which runs until it has caught up. */
    private static final class Follower {
        final String table;
        final Map<String, String> options = new HashMap<>();
        final String checkpoint = FOLDER.resolve(UUID.randomUUID().toString()).toString();
        /** Of the last run, also if that failed. */
        final List<List<Long>> batches = new CopyOnWriteArrayList<>();

        LongConsumer afterBatch = number -> {};

        Follower(String table) {
            this.table = table;
        }

        Follower with(String option, Object value) {
            options.put(option, value.toString());
            return this;
        }

        List<Long> run() throws Exception {
            batches.clear();
            await(spark.readStream()
                    .options(options)
                    .table("ledger." + table)
                    .writeStream()
                    .option("checkpointLocation", checkpoint)
                    .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (rows, number) -> {
                        batches.add(rows.select("id").as(Encoders.LONG()).collectAsList().stream()
                                .sorted()
                                .toList());
                        afterBatch.accept(number);
                    })
                    .trigger(Trigger.AvailableNow())
                    .start());
            return ids();
        }

        List<Long> ids() {
            return batches.stream().flatMap(List::stream).sorted().toList();
        }

        void crashIn(long batch) {
            afterBatch = number -> {
                if (number == batch) {
                    throw new IllegalStateException("crashed");
                }
            };
            assertThatThrownBy(this::run).hasStackTraceContaining("crashed");
            afterBatch = number -> {};
        }
    }

    private static void await(StreamingQuery query) throws Exception {
        try {
            assertThat(query.awaitTermination(180_000)).isTrue();
        } finally {
            query.stop();
        }
    }

    /** Each id gets a file of its own. */
    private static Follower create(String table, String... inserts) {
        sql("CREATE TABLE ledger." + table + " (id BIGINT, note STRING) PARTITIONED BY (id)");
        Stream.of(inserts).forEach(ids -> insert(table, ids));
        return new Follower(table);
    }

    private static void insert(String table, String ids) {
        sql("INSERT INTO ledger." + table + " (id, note) SELECT explode(array(" + ids + ")), 'new'");
    }

    @Test
    void aCrashedBatchIsReplayedWithTheSameRowsWhateverTheLimitIsThen() throws Exception {
        Follower stream = create("followed", "1, 2, 3", "4, 5").with("maxFilesPerTrigger", 2);
        stream.crashIn(0);
        insert("followed", "0, 6, 7");
        stream.with("maxFilesPerTrigger", 4).crashIn(1);
        assertThat(stream.batches).containsExactly(List.of(1L, 2L), List.of(0L, 3L, 4L, 5L));

        stream.with("maxBytesPerTrigger", "1b").run();

        assertThat(stream.batches).containsExactly(List.of(0L, 3L, 4L, 5L), List.of(6L), List.of(7L));
        assertThat(stream.run()).isEmpty();
    }

    @Test
    void aStreamBeginsWhereItIsTold() throws Exception {
        Follower latest = create("begun", "1", "2", "3").with("startingVersion", "latest");
        Instant second = client.table("begun").describe(At.version(2)).time();

        assertThat(new Follower("begun").with("startingVersion", 2).run()).containsExactly(2L, 3L);
        assertThat(new Follower("begun").with("startingTimestamp", second).run())
                .containsExactly(2L, 3L);
        assertThat(new Follower("begun").with("startingTimestamp", "2001-01-01").run())
                .containsExactly(1L, 2L, 3L);
        latest.crashIn(0);
        insert("begun", "4");
        assertThat(latest.run()).containsExactly(4L);
        for (String option :
                List.of("startingVersion=9", "maxFilesPerTrigger=0", "skipChangeCommits=yes", "ignoreChanges=true")) {
            String name = option.substring(0, option.indexOf('='));
            assertThatThrownBy(new Follower("begun").with(name, option.substring(name.length() + 1))::run)
                    .as(option)
                    .hasStackTraceContaining(name);
        }
    }

    @Test
    void packingAndRenewedEntriesYieldNoRows() throws Exception {
        Follower stream = create("repacked", "1, 2").with("startingVersion", 0);
        TableClient table = client.table("repacked");
        DataFile one = table.plan(PlanRequest.where("id = 1")).toList().get(0);
        DataFile two = table.plan(PlanRequest.where("id = 2")).toList().get(0);
        DataFile packed = copy(table, one, "packed.parquet", 1).withDataChange(false);
        table.commit(Actions.buffered(sink -> {
            sink.add(packed);
            sink.remove(one.path(), false);
        }));
        table.commit(Actions.of(List.of(two, copy(table, two, "new.parquet", 3)), List.of()));
        assertThat(stream.run()).containsExactly(1L, 2L, 3L);

        table.commit(Actions.of(List.of(two.withPartitionValues(Map.of("id", "9"))), List.of()));
        assertThatThrownBy(stream::run).hasStackTraceContaining("Version 4 of 'repacked'");
    }

    private static DataFile copy(TableClient table, DataFile file, String path, long id) throws IOException {
        Path folder = Path.of(table.describe().location());
        Files.copy(folder.resolve(file.path()), folder.resolve(path));
        return DataFile.of(path, file.size()).withPartitionValues(Map.of("id", Long.toString(id)));
    }

    @Test
    void aChangeStopsTheStreamAfterTheRowsBeforeItUnlessItIsSkipped() throws Exception {
        Follower stream = create("revised", "1, 2").with("startingVersion", 1);
        sql("DELETE FROM ledger.revised WHERE id = 1");
        client.table("revised").restore(1, CommitOptions.NONE);
        sql("UPDATE ledger.revised SET note = 'changed' WHERE id = 2");
        insert("revised", "3");

        assertThatThrownBy(stream::run)
                .hasStackTraceContaining("Version 2 of 'revised' (delete) is not an append")
                .hasStackTraceContaining("skipChangeCommits");
        assertThat(stream.ids()).containsExactly(1L, 2L);
        assertThatThrownBy(stream.with("ignoreDeletes", true)::run)
                .hasStackTraceContaining("Version 3 of 'revised' (restore)");
        assertThat(stream.with("skipChangeCommits", true).run()).containsExactly(3L);
    }

    @Test
    void rowsThatComeBackAreNoAppendUnderAnyLabel() throws Exception {
        Follower stream = create("revived", "1").with("startingVersion", 1).with("skipChangeCommits", true);
        TableClient table = client.table("revived");
        List<DataFile> first = table.plan(PlanRequest.ALL).toList();
        sql("TRUNCATE TABLE ledger.revived");
        table.restore(1, CommitOptions.NONE.withOperation("undo"));
        sql("TRUNCATE TABLE ledger.revived");
        table.commit(Actions.of(first, List.of()));
        table.commit(
                Actions.of(List.of(copy(table, first.get(0), "new.parquet", 2)), List.of()),
                CommitOptions.NONE.withOperation("restore"));

        assertThat(stream.run()).containsExactly(1L, 2L);
    }

    @Test
    void aNewColumnStopsTheStreamAndARestartLosesNoRow() throws Exception {
        create("widening", "1");
        sql("CREATE TABLE ledger.widened (id BIGINT, note STRING, kg INT, file STRING)");
        Dataset<Row> narrow = spark.readStream().table("ledger.widening");
        sql("ALTER TABLE ledger.widening ADD COLUMN kg INT", "INSERT INTO ledger.widening VALUES (2, 'heavy', 70)");

        assertThatThrownBy(() -> copyToWidened(narrow.selectExpr("id", "note", "0 AS kg", "'' AS file")))
                .hasStackTraceContaining("schema of 'widening' has changed");
        copyToWidened(spark.readStream().table("ledger.widening").selectExpr("*", "left(_file, 4) AS file"));

        assertThat(rows("FROM ledger.widened"))
                .containsExactly(
                        "{\"id\":1,\"note\":\"new\",\"file\":\"id=1\"}",
                        "{\"id\":2,\"note\":\"heavy\",\"kg\":70,\"file\":\"id=2\"}");
    }

    private static void copyToWidened(Dataset<Row> rows) throws Exception {
        await(rows.writeStream()
                .option("checkpointLocation", FOLDER.resolve("widened").toString())
                .trigger(Trigger.AvailableNow())
                .toTable("ledger.widened"));
    }

    @Test
    void aCheckpointDoesNotPassToAnotherTableOfTheSameName() throws Exception {
        Follower stream = create("reborn", "1");
        assertThat(stream.run()).containsExactly(1L);
        sql("DROP TABLE ledger.reborn");
        create("reborn", "7", "8");

        assertThatThrownBy(stream::run).hasStackTraceContaining("dropped and created again");
        assertThat(stream.batches).isEmpty();
    }

    @Test
    void largeSnapshotsAndCommitsAreCutIntoBatchesThatARestartNamesAlike() {
        create("vast");
        TableClient table = client.table("vast");
        List<String> committed = new ArrayList<>(commitEntries(table, "😀", 12_000));
        committed.addAll(commitEntries(table, "\uFFFC", 12_000));
        TableStream stream = streamOf("vast", 7000);
        Offset start = stream.initialOffset();
        Offset end = stream.latestOffset(start, stream.getDefaultReadLimit());
        committed.addAll(commitEntries(table, "a", 3));
        committed.addAll(commitEntries(table, "b", 13_000));

        List<String> read = new ArrayList<>();
        while (!end.equals(start)) {
            List<String> batch = pathsIn(stream.planInputPartitions(start, end));
            assertThat(batch)
                    .hasSize(Math.min(7000, committed.size() - read.size()))
                    .isEqualTo(pathsIn(streamOf("vast", 1).planInputPartitions(start, end)));
            read.addAll(batch);
            start = end;
            end = stream.latestOffset(start, stream.getDefaultReadLimit());
        }

        assertThat(read.stream().sorted().toList())
                .isEqualTo(committed.stream().sorted().toList());
    }

    @Test
    void aVersionOfAnotherHistoryIsRefused() {
        create("forked");
        TableStream stream = streamOf("forked", 1);
        for (StreamPosition other : List.of(new StreamPosition(0, 1, 0, null), new StreamPosition(5, 1, 0, null))) {
            Offset start = StreamOffset.of(
                    new StreamOffset.Progress(client.table("forked").describe().id(), other, other));
            assertThatThrownBy(() -> stream.latestOffset(start, stream.getDefaultReadLimit()))
                    .hasMessageContaining("set back");
        }
    }

    @Test
    void aStreamGoesOnFromAVersionThatTheHistoryDatesByTheStore() throws Exception {
        create("redated");
        TableClient table = client.table("redated");
        TableInfo empty = table.describe();
        // A description of these versions would have the coordinator remember their true dates.
        for (String id : List.of("1", "2")) {
            DataFile file = DataFile.of(id + ".parquet", 1).withPartitionValues(Map.of("id", id));
            table.commit(Actions.of(List.of(file), List.of()));
        }
        FileTime early = FileTime.from(empty.time().minusSeconds(2));
        try (Stream<Path> slots = Files.walk(Path.of(empty.logLocation(), "log"))) {
            for (Path slot : slots.toList()) {
                Files.setLastModifiedTime(slot, early);
            }
        }
        assertThat(table.history(2L, 1).get(0).time())
                .isEqualTo(table.describe(At.version(1)).time())
                .isBefore(table.describe(At.version(1)).timeAsLogged());

        Offset reached = StreamOffset.UNSTARTED;
        for (int version = 1; version <= 2; version++) {
            TableStream restarted = streamOf("redated", new StreamOptions("1", null, 1, Long.MAX_VALUE, false, false));
            reached = restarted.latestOffset(reached, restarted.getDefaultReadLimit());
            assertThat(restarted.readBy(reached).version()).isEqualTo(version);
        }
    }

    private static TableStream streamOf(String name, int files) {
        return streamOf(name, new StreamOptions(null, null, files, Long.MAX_VALUE, false, false));
    }

    private static TableStream streamOf(String name, StreamOptions options) {
        LedgerlineTable table = new LedgerlineTable(
                new Cluster(spark.conf().get("spark.sql.catalog.ledger.coordinator"), null),
                name,
                client.table(name).describe(),
                LedgerlineTable.Purpose.READ);
        return new TableStream(table.ref(), table.layout(), options, null);
    }

    private static List<String> commitEntries(TableClient table, String prefix, int count) {
        List<String> paths = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
        table.commit(Actions.of(
                paths.stream()
                        .map(path -> DataFile.of(path, 1).withPartitionValues(Map.of("id", "1")))
                        .toList(),
                List.of()));
        return paths;
    }

    private static List<String> pathsIn(InputPartition[] tasks) {
        List<String> paths = new ArrayList<>();
        Stream.of(tasks).forEach(task -> ((TaskInput) task).parts().forEach(part -> paths.add(part.path())));
        return paths;
    }
}
