package dev.ledgerline.bench.synth;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.FileNames;
import dev.ledgerline.bench.model.Journeys;
import dev.ledgerline.bench.model.Shape;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Writes synthetic files as runs. Each thread needs its own. All methods take file numbers in the order of their paths.
 */
public final class RunGenerator {
    /** Rows times columns: about 100 MB of statistics at a time, or a sixth of a small heap. */
    private static final int BATCH_COLUMN_ROWS =
            (int) Math.min(40 * 65_536, Runtime.getRuntime().maxMemory() / 256);

    private static final int MOST_BATCH_ROWS = 65_536;
    private static final int INLINE_LIMIT_BYTES = 0;
    /** Filled a column at a time. Going through all vectors for each row would miss the processor's cache. */
    private static final int TILE_ROWS = 256;

    private final Shipments table;
    private final Runs runs;
    private final long bornSlot;
    private final LongConsumer progress;
    private final FileEntry[] tile = new FileEntry[TILE_ROWS];
    private final RowBatch added = new RowBatch();
    private final RowBatch removed = new RowBatch();
    private final PartitionFiller partitions;
    private final List<ColumnFiller> columns;
    private final long[] hashes = new long[Journeys.IDS_PER_FILE];
    private final byte[] path = new byte[FileNames.MAX_PATH_BYTES];

    /** @param progress is told of the rows written */
    public RunGenerator(Shipments table, Runs runs, long bornSlot, LongConsumer progress) {
        this.table = table;
        this.runs = runs;
        this.bornSlot = bornSlot;
        this.progress = progress;
        this.partitions = new PartitionFiller(table, added);
        this.columns = table.columns().stream()
                .map(column -> new ColumnFiller(column, added))
                .toList();
        Arrays.setAll(tile, row -> new FileEntry(table));
    }

    /** A run of adds with all their statistics, or none if there are no files. */
    public List<RunRef> adds(long[] numbers) {
        return write(numbers, added);
    }

    public List<RunRef> removes(long[] numbers) {
        return write(numbers, removed);
    }

    private List<RunRef> write(long[] numbers, RowBatch batch) {
        int batchRows = Math.min(MOST_BATCH_ROWS, BATCH_COLUMN_ROWS / columns.size());
        try (RunWriter writer = runs.writer(bornSlot, INLINE_LIMIT_BYTES, Use.COMMIT)) {
            for (int from = 0; from < numbers.length; from += batchRows) {
                fill(batch, numbers, from, Math.min(numbers.length, from + batchRows));
                writer.append(batch);
                progress.accept(batch.rows());
            }
            RunRef run = writer.finish();
            return run == null ? List.of() : List.of(run);
        }
    }

    private void fill(RowBatch batch, long[] numbers, int from, int to) {
        batch.clear();
        batch.streams().forEach(stream -> batch.vector(stream).extendTo(to - from));
        for (int first = from; first < to; first += TILE_ROWS) {
            int count = Math.min(TILE_ROWS, to - first);
            addEntries(batch, numbers, first, count);
            if (batch == added) {
                addStatistics(first - from, count);
            }
        }
    }

    private void addEntries(RowBatch batch, long[] numbers, int first, int count) {
        for (int i = 0; i < count; i++) {
            FileEntry entry = tile[i].moveTo(numbers[first + i]);
            int length = table.names().spell(numbers[first + i], path);
            batch.addEntry(
                    path,
                    0,
                    length,
                    entry.sizeBytes(),
                    entry.modificationMillis(),
                    RowBatch.DATA_CHANGE | RowBatch.CONFORMS);
        }
    }

    private void addKeys(int row, FileEntry entry) {
        Column column = table.keyColumn();
        if (column == null) {
            return;
        }
        Shape shape = column.shape();
        for (int i = 0; i < entry.idCount(); i++) {
            hashes[i] = shape.isQuoted() ? KeyHash.of(shape.text(entry.id(i))) : KeyHash.of(entry.id(i));
        }
        added.setKeys(row, column.index(), hashes, entry.idCount());
    }

    private void addStatistics(int firstRow, int count) {
        LongVector records = added.longs(StreamId.NUM_RECORDS);
        for (int i = 0; i < count; i++) {
            partitions.fill(firstRow + i, tile[i]);
            records.set(firstRow + i, tile[i].records());
            addKeys(firstRow + i, tile[i]);
        }
        for (ColumnFiller column : columns) {
            column.fill(firstRow, tile, count);
        }
    }
}
