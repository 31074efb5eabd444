package dev.ledgerline.core.run;

import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** The rows that a cursor has yet to visit. A bitmap gives them many times faster in batches. Not thread-safe. */
final class ChosenRows {
    static final int NONE = -1;

    private static final int BATCH_ROWS = 256;

    private final int[] batch = new int[BATCH_ROWS];
    private RoaringBitmap rows;
    private BatchIterator batches;
    private int next;
    private int end;

    ChosenRows(RoaringBitmap rows) {
        this.rows = rows;
        this.batches = rows.getBatchIterator();
    }

    ChosenRows restart(RoaringBitmap others) {
        rows = others;
        batches = others.getBatchIterator();
        next = 0;
        end = 0;
        return this;
    }

    /** The next row, or {@link #NONE}. */
    int take() {
        return next < end || refill() ? batch[next++] : NONE;
    }

    void passThrough(int row) {
        while ((next < end || refill()) && batch[next] <= row) {
            next = batch[end - 1] <= row ? end : next + 1;
        }
    }

    /** The last chosen row below {@code endRow}, visited or not, or {@link #NONE}. */
    int lastBelow(int endRow) {
        return (int) rows.previousValue(endRow - 1);
    }

    private boolean refill() {
        next = 0;
        end = 0;
        while (end == 0 && batches.hasNext()) {
            end = batches.nextBatch(batch);
        }
        return end > 0;
    }
}
