package dev.ledgerline.bench.synth;

import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.FileNames;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.LongVector;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Writes synthetic files as runs. Each thread needs its own. All methods take file numbers in the order of their paths. */
public final class RunGenerator {
    /** Rows times columns: about 100 MB of statistics at a time, or a sixth of a small heap. */
    private static final int BATCH_COLUMN_ROWS =
            (int) Math.min(40 * 65_536, Runtime.getRuntime().maxMemory() / 256);

    private static final int MOST_BATCH_ROWS = 65_536;
    private static final int INLINE_LIMIT_BYTES = 0;

    private final Shipments table;
    private final Runs runs;
    private final long bornSlot;
    private final LongConsumer progress;
    private final FileEntry entry;
    private final byte[] path = new byte[FileNames.MAX_PATH_BYTES];

    /** @param progress is told of the rows written */
    public RunGenerator(Shipments table, Runs runs, long bornSlot, LongConsumer progress) {
        this.table = table;
        this.runs = runs;
        this.bornSlot = bornSlot;
        this.progress = progress;
        this.entry = new FileEntry(table);
    }

    /** A run of adds with all their statistics, or none if there are no files. */
    public List<RunRef> adds(long[] numbers) {
        RowBatch batch = new RowBatch();
        PartitionFiller partitions = new PartitionFiller(table, batch);
        LongVector records = batch.longs(StreamId.NUM_RECORDS);
        ColumnFiller[] columns = table.columns().stream()
                .map(column -> new ColumnFiller(column, batch))
                .toArray(ColumnFiller[]::new);
        return write(numbers, batch, row -> {
            partitions.fill(row, entry);
            records.set(row, entry.records());
            for (ColumnFiller column : columns) {
                column.fill(row, entry);
            }
        });
    }

    public List<RunRef> removes(long[] numbers) {
        return write(numbers, new RowBatch(), row -> {});
    }

    private List<RunRef> write(long[] numbers, RowBatch batch, IntConsumer fillRow) {
        int batchRows =
                Math.min(MOST_BATCH_ROWS, BATCH_COLUMN_ROWS / table.columns().size());
        try (RunWriter writer = runs.writer(bornSlot, INLINE_LIMIT_BYTES, Use.COMMIT)) {
            for (int from = 0; from < numbers.length; from += batchRows) {
                batch.clear();
                for (int index = from; index < Math.min(numbers.length, from + batchRows); index++) {
                    fillRow.accept(addEntry(numbers[index], batch));
                }
                writer.append(batch);
                progress.accept(batch.rows());
            }
            RunRef run = writer.finish();
            return run == null ? List.of() : List.of(run);
        }
    }

    private int addEntry(long number, RowBatch batch) {
        entry.moveTo(number);
        int length = table.names().spell(number, path);
        return batch.addEntry(path, 0, length, entry.sizeBytes(), entry.modificationMillis(), RowBatch.DATA_CHANGE);
    }
}
