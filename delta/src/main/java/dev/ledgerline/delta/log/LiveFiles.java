package dev.ledgerline.delta.log;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StoredVectors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Reads a table's live files, with their statistics, in batches of bounded size. Not thread-safe. */
public final class LiveFiles {
    /** A leaf's three statistics in a batch, with their text. */
    private static final int LEAF_BYTES = 64;

    private final BlockReader reader = new BlockReader();
    private final RowBatch batch = new RowBatch();
    private final int batchRows;

    /** @param workerBytes of which a batch takes half */
    public LiveFiles(TableDefinition table, long workerBytes) {
        batchRows =
                (int) Math.max(1, workerBytes / 2 / LEAF_BYTES / (table.leaves().size() + 8));
    }

    /** Among the run's rows from {@code first} to before {@code end}. The action may change the batch. */
    public void forEachBatch(MaskedRun run, int first, int end, Consumer<RowBatch> action) {
        forEachNumberedBatch(run, first, end, (files, rows) -> action.accept(files));
    }

    /** Also tells which row of the run each of the batch is. */
    public void forEachNumberedBatch(MaskedRun run, int first, int end, BiConsumer<RowBatch, int[]> action) {
        RoaringBitmap live = RoaringBitmap.bitmapOfRange(first, end);
        run.dead().removeFrom(live);
        int[] rows = new int[Math.min(batchRows, live.getCardinality())];
        StoredVectors vectors = new StoredVectors();
        for (int from = first, to; from < end; from = to) {
            to = from + vectors.rowsInStep(run.run(), from, end - from);
            for (BatchIterator next = live.selectRange(from, to).getBatchIterator(); next.hasNext(); ) {
                batch.clear();
                reader.readRows(run.run(), rows, 0, next.nextBatch(rows), batch);
                action.accept(batch, rows);
            }
        }
    }
}
