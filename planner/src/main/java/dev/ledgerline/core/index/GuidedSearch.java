package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.BranchFree;
import java.util.Arrays;

/**
 * Finds many keys in a sorted array. A table over equal cells of the array's range says where to start, so evenly
 * spread keys take two or three steps, and keys that crowd in a few cells take a whole binary search. Immutable.
 */
final class GuidedSearch {
    /** Up to this part of the keys at each end may lie outside the cells. */
    private static final int OUTLIER_FRACTION = 128;

    /** The usual steps must be enough for all but this part of the keys. The others are searched again. */
    private static final int CROWDED_FRACTION = 16;

    private final int size;

    /** Followed by the greatest key, as far as a search may look. */
    private final long[] ascending;

    // Of halved keys, whose differences cannot overflow.
    private final long least;
    private final long span;

    private final int shift;
    private final char[] cellStarts;
    private final int steps;

    /** @param sorted at least one key, and fewer than 65,536 */
    GuidedSearch(long[] sorted) {
        size = sorted.length;
        least = sorted[size / OUTLIER_FRACTION] >> 1;
        span = (sorted[size - 1 - size / OUTLIER_FRACTION] >> 1) - least;
        int cellBits = Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1;
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - cellBits);
        cellStarts = new char[(int) (span >>> shift) + 2];
        for (long key : sorted) {
            cellStarts[cellOf(key) + 1]++;
        }
        steps = usualSteps();
        for (int cell = 1; cell < cellStarts.length; cell++) {
            cellStarts[cell] += cellStarts[cell - 1];
        }
        ascending = Arrays.copyOf(sorted, size + (1 << steps));
        Arrays.fill(ascending, size, ascending.length, Long.MAX_VALUE);
    }

    /** While the cells still hold counts. */
    private int usualSteps() {
        int[] keysBySteps = new int[Character.SIZE + 1];
        for (char keys : cellStarts) {
            keysBySteps[Integer.SIZE - Integer.numberOfLeadingZeros(keys)] += keys;
        }
        int usual = Character.SIZE;
        for (int crowded = keysBySteps[usual]; crowded <= size / CROWDED_FRACTION; crowded += keysBySteps[usual]) {
            usual--;
        }
        return usual;
    }

    private int cellOf(long key) {
        return (int) (Math.max(0, Math.min(span, (key >> 1) - least)) >>> shift);
    }

    /** The greatest {@code long} for the place after the last. */
    long keyAt(int place) {
        return ascending[place];
    }

    /** For each of {@code keys[0, count)}, the first place that is not below it, or else the array's length. */
    void firstNotBelow(long[] keys, int count, int[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = cellStarts[cellOf(keys[i])];
        }
        for (int half = 1 << steps >> 1; half > 0; half >>= 1) {
            BranchFree.advance(ascending, half, keys, count, places);
        }
        for (int i = 0; i < count; i++) {
            if (ascending[places[i]] < keys[i]) {
                places[i] = BranchFree.firstNotBelow(ascending, places[i], size, keys[i]);
            }
        }
    }
}
