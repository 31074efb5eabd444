package dev.ledgerline.core.run;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/** The dead rows of a run. Immutable and thread-safe. It may read the store, so ask only when there are candidates. */
public interface RowMask {
    int STRUCK_OUT = -1;

    RowMask NONE = of(new RoaringBitmap());

    /** A mask over a bitmap that no one changes afterwards. */
    static RowMask of(RoaringBitmap dead) {
        return new RowMask() {
            @Override
            public int count() {
                return dead.getCardinality();
            }

            @Override
            public void removeFrom(RoaringBitmap rows) {
                rows.andNot(dead);
            }

            @Override
            public RoaringBitmap within(int fromRow, int toRow) {
                return RoaringBitmap.and(dead, RoaringBitmap.bitmapOfRange(fromRow, toRow));
            }
        };
    }

    /** Of rows in any order. Roaring's own way spends microseconds on each 65,536 rows, however few of them it gets. */
    static RoaringBitmap bitmapOf(int[] rows, int from, int to) {
        int[] ascending = Arrays.copyOfRange(rows, from, to);
        Arrays.sort(ascending);
        return RoaringBitmap.bitmapOf(ascending);
    }

    int count();

    /** All rows before this one are dead. */
    default int liveFrom() {
        return 0;
    }

    /** All rows from this one on are dead. */
    default int liveUntil() {
        return Integer.MAX_VALUE;
    }

    /** Takes the dead rows out of {@code rows}. */
    void removeFrom(RoaringBitmap rows);

    /** The dead rows in {@code [fromRow, toRow)}, numbered as in the run. The caller must not change the result. */
    RoaringBitmap within(int fromRow, int toRow);

    /** Replaces each dead one among {@code rows[0, count)}, which are in no order, by {@link #STRUCK_OUT}. */
    default void strikeOut(int[] rows, int count) {
        RoaringBitmap live = bitmapOf(rows, 0, count);
        removeFrom(live);
        for (int i = 0; i < count; i++) {
            rows[i] = live.contains(rows[i]) ? rows[i] : STRUCK_OUT;
        }
    }

    /** Whether it can be asked without waiting for the store. */
    default boolean isLoaded() {
        return true;
    }

    default void load() {}
}
