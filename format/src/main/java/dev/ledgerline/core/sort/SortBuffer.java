package dev.ledgerline.core.sort;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.action.ActionParser;
import dev.ledgerline.core.action.ActionRows;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds, or removes, that gather in memory and leave as one sorted run. Not thread-safe. */
final class SortBuffer {
    /** The entry's five vectors, the line, and the keys and result of the sort. */
    private static final int ENTRY_BYTES = 6 * 9 + 12;

    static final long EMPTY_BYTES = footprint(0, List.of(), 0);

    /** Whole blocks, and some tens of milliseconds of work. */
    private static final int SLICE_ROWS = 8192;

    private final ActionRows rows = new ActionRows();
    private final RowBatch batch = rows.batch();
    private int[] order = {};

    /** An upper bound on the heap that rows take, given that vectors grow by half. */
    static long footprint(long rows, Iterable<StreamId> streams, long textBytes) {
        long rowBytes = ENTRY_BYTES;
        long vectors = 6;
        for (StreamId stream : streams) {
            rowBytes += stream.kind() == Kind.INT128 ? 17 : 9;
            vectors++;
        }
        return (rows * rowBytes + textBytes) * 3 / 2 + vectors * RowSizes.VECTOR_BYTES;
    }

    boolean isEmpty() {
        return batch.rows() == 0;
    }

    long bytes() {
        return footprint(batch.rows(), batch.streams(), batch.textBytes());
    }

    /** What {@link #bytes} would be after taking these rows. */
    long bytesWith(ActionRows more) {
        more.batch().streams().forEach(batch::vector);
        return footprint(
                batch.rows() + more.count(),
                batch.streams(),
                batch.textBytes() + more.batch().textBytes());
    }

    void append(ActionRows more) {
        rows.lines().copyAll(batch.rows(), more.lines());
        batch.append(more.batch());
    }

    /** Orders both buffers, and refuses a path that occurs twice in them. */
    static void sort(SortBuffer adds, SortBuffer removes) {
        adds.sort();
        removes.sort();
        int add = 0;
        int remove = 0;
        while (add < adds.order.length && remove < removes.order.length) {
            if (adds.compareDistinct(add, removes, remove) < 0) {
                add++;
            } else {
                remove++;
            }
        }
    }

    /** Writes the sorted rows as a run, or returns null if there are none. */
    @Nullable
    RunRef write(Runs runs, long bornSlot, int inlineLimitBytes) {
        if (order.length == 0) {
            return null;
        }
        try (RunWriter writer = runs.writer(bornSlot, inlineLimitBytes, Use.COMMIT)) {
            for (int from = 0; from < order.length; from += SLICE_ROWS) {
                if (from > 0) {
                    runs.resources().cores().yieldToUrgent();
                }
                writer.append(batch, order, from, Math.min(order.length, from + SLICE_ROWS));
            }
            return writer.finish();
        }
    }

    private void sort() {
        order = PathOrder.of(batch.paths());
        for (int i = 1; i < order.length; i++) {
            compareDistinct(i - 1, this, i);
        }
    }

    private int compareDistinct(int rank, SortBuffer other, int otherRank) {
        int row = order[rank];
        int otherRow = other.order[otherRank];
        int comparison = batch.paths().compare(row, other.batch.paths(), otherRow);
        if (comparison == 0) {
            long line = rows.lines().get(row);
            long otherLine = other.rows.lines().get(otherRow);
            throw ActionParser.refusal(
                    ErrorCode.BAD_REQUEST,
                    Math.max(line, otherLine),
                    "the path '" + batch.paths().text(row) + "' appears twice, first at line "
                            + Math.min(line, otherLine) + ". A commit may name a path only once.");
        }
        return comparison;
    }
}
