package dev.ledgerline.spark.stream;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.FileChanges;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.ListedFiles;
import dev.ledgerline.spark.scan.WholeRowReaders;
import dev.ledgerline.spark.stream.StreamOffset.Progress;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadAllAvailable;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;
import org.jspecify.annotations.Nullable;

/**
 * A table as a source of micro-batches: the rows of a first snapshot, and then those that are appended. Two offsets
 * always name the same files, whatever the options are by then, which is what makes a replay exact. For the stream's
 * own thread.
 */
public final class TableStream implements MicroBatchStream, SupportsTriggerAvailableNow {
    private static final String START_ANEW =
            " To read the table as it is now, start the stream with a new checkpointLocation and no starting version.";

    private final TableRef table;
    private final ColumnLayout layout;
    private final StreamOptions options;
    private final @Nullable ChangeTable feed;
    private @Nullable TableInfo availableNow;
    private @Nullable FirstSnapshot snapshot;
    private @Nullable StreamBatch latest;
    private @Nullable PartitionReaderFactory readers;

    /** @param feed if not null, the stream gives all changed rows */
    public TableStream(TableRef table, ColumnLayout layout, StreamOptions options, @Nullable ChangeTable feed) {
        this.feed = feed;
        this.table = table.asTimeTravel();
        this.layout = layout;
        this.options = options;
    }

    /** The newest version that has been read whole by this offset. */
    public TableRef readBy(Offset end) {
        StreamPosition reached = StreamOffset.progressIn(end).orElseThrow().reached();
        boolean isWhole = reached.adds() == 0 && reached.nextPath() == null;
        return table.at(isWhole ? reached.version() : Math.max(0, reached.version() - 1));
    }

    @Override
    public Offset initialOffset() {
        return StreamOffset.UNSTARTED;
    }

    @Override
    public Offset deserializeOffset(String json) {
        return new StreamOffset(json);
    }

    @Override
    public void prepareForTriggerAvailableNow() {
        availableNow = explained(() -> table.client().describe());
    }

    @Override
    public ReadLimit getDefaultReadLimit() {
        return ReadLimit.maxFiles(options.maxFiles());
    }

    @Override
    public Offset latestOffset() {
        throw new UnsupportedOperationException("Spark gives this source a start and a limit");
    }

    @Override
    public Offset latestOffset(Offset start, ReadLimit limit) {
        return explained(() -> {
            TableInfo newest =
                    availableNow != null ? availableNow : table.client().describe();
            Optional<Progress> progress = StreamOffset.progressIn(start);
            progress.ifPresent(this::requireSameLog);
            StreamPosition origin =
                    progress.map(Progress::origin).orElseGet(() -> options.origin(table.client(), newest));
            StreamPosition from = progress.map(Progress::reached).orElse(origin);
            StreamBatch batch = limit instanceof ReadAllAvailable
                    ? new StreamBatch(from, StreamBatch.MOST_FILES + 1, Long.MAX_VALUE)
                    : new StreamBatch(from, options.maxFiles(), options.maxBytes());
            fill(batch, StreamPosition.after(newest), options::skips);
            if (limit instanceof ReadAllAvailable && batch.room() == 0) {
                throw LedgerlineException.tooLarge("Over " + StreamBatch.MOST_FILES
                        + " files wait, which is too many for one batch. Use Trigger.AvailableNow.");
            }
            return StreamOffset.of(new Progress(table.id(), origin, batch.end()));
        });
    }

    @Override
    public InputPartition[] planInputPartitions(Offset start, Offset end) {
        Provenance.watch(readBy(end), null, null);
        Progress to = StreamOffset.progressIn(end).orElseThrow();
        StreamPosition from =
                StreamOffset.progressIn(start).map(Progress::reached).orElse(to.origin());
        StreamBatch batch =
                latest != null && latest.start().equals(from) && latest.end().equals(to.reached())
                        ? latest
                        : explained(() -> replay(from, to));
        return (feed == null ? ListedFiles.divide(table, batch.files()) : ChangeTask.divide(table, batch))
                .toArray(InputPartition[]::new);
    }

    /** Any change between the two was skipped when the batch was first cut. */
    private StreamBatch replay(StreamPosition from, Progress to) {
        requireSameLog(to);
        StreamBatch batch = new StreamBatch(from, Integer.MAX_VALUE, Long.MAX_VALUE);
        fill(batch, to.reached(), change -> true);
        return batch;
    }

    private void fill(StreamBatch batch, StreamPosition stop, Predicate<CommitInfo> skips) {
        if (batch.end().nextPath() != null) {
            if (snapshot == null) {
                snapshot = new FirstSnapshot(table.client(), batch.end().version());
            }
            snapshot.fill(batch, stop.nextPath());
        }
        if (batch.end().nextPath() == null) {
            snapshot = null;
            if (feed == null) {
                new AppendedFiles(table.client(), batch, skips, stop).fill();
            } else {
                for (FileChanges changes = feed.between(batch.end().place(), stop.place());
                        batch.room() > 0 && changes.hasNext(); ) {
                    batch.add(changes.next());
                }
            }
        }
        if (!batch.files().isEmpty() || !batch.changes().isEmpty()) {
            requireSameColumns(batch.end().version());
        }
        latest = batch;
    }

    private void requireSameLog(Progress progress) {
        StreamPosition reached = progress.reached();
        if (!progress.tableId().equals(table.id())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    "The stream's checkpoint is of another table than '" + table.name()
                            + "', which may have been dropped and created again, or recovered." + START_ANEW);
        }
        boolean isChecked = latest != null && latest.end().equals(reached);
        if (!isChecked
                && (reached.version() > table.client().describe().version()
                        || table.client()
                                        .describe(At.version(reached.version()))
                                        .timeAsLogged()
                                        .toEpochMilli()
                                != reached.timeMillis())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    "The stream has read a version " + reached.version() + " that '" + table.name()
                            + "' does not have, so this is a copy of the table, or its store was set back."
                            + START_ANEW);
        }
    }

    /** A query's columns are fixed, so it would drop the values of a new one for good. */
    private void requireSameColumns(long version) {
        if (version > table.version()
                && !Schemas.differInCommentsAtMost(
                        table.client().describe(At.version(version)).schema(), layout.schema())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    "The schema of '" + table.name()
                            + "' has changed. Call readStream again and restart the query with the same checkpointLocation: it goes on where it stopped, with the new columns.");
        }
    }

    private <T> T explained(Supplier<T> read) {
        try {
            return read.get();
        } catch (LedgerlineException e) {
            String cause =
                    switch (e.code()) {
                        case VERSION_EXPIRED -> "needs a version that is past the table's retention";
                        case NOT_FOUND ->
                            "has lost its table, which was dropped or replaced, or renamed (then go on under the new name)";
                        default -> throw e;
                    };
            throw new LedgerlineException(
                    e.code(), "The stream of '" + table.name() + "' " + cause + ". " + e.detail() + START_ANEW, e);
        }
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        if (readers == null) {
            readers = feed == null ? WholeRowReaders.of(layout, false) : ChangeReaders.of(layout);
        }
        return readers;
    }

    /** The log keeps nothing for a stream. */
    @Override
    public void commit(Offset end) {}

    @Override
    public void stop() {}

    @Override
    public String toString() {
        return "Ledgerline[" + table.name() + "]";
    }
}
