package dev.ledgerline.core.cache;

import java.util.Arrays;
import java.util.function.LongPredicate;

/** Where some ranges of one object lie in a {@link RangeLog}. They may overlap, but none lies within another. Thread-safe. */
final class RangeMap {
    /** The rest of a range, from some offset on. */
    record Rest(long position, int length) {}

    // Ascending in both offsets and ends.
    private int[] offsets = new int[4];
    private int[] ends = new int[4];
    private long[] positions = new long[4];
    private int count;

    /** Its length is 0 if no range has the byte at {@code offset}. */
    synchronized Rest from(int offset) {
        int i = lastAtOrBefore(offset);
        return i < 0 || ends[i] <= offset
                ? new Rest(-1, 0)
                : new Rest(positions[i] + offset - offsets[i], ends[i] - offset);
    }

    /** @param isLive whether the log still has a position */
    synchronized void add(int offset, int end, long position, LongPredicate isLive) {
        if (count == offsets.length) {
            makeRoom(isLive);
        }
        // A dead range must not hide a part of this one.
        for (int i = lastAtOrBefore(end - 1); i >= 0 && ends[i] > offset; i--) {
            if ((offsets[i] >= offset && ends[i] <= end) || !isLive.test(positions[i])) {
                moveTail(i + 1, i);
            }
        }
        int at = lastAtOrBefore(offset) + 1;
        if (at == 0 || ends[at - 1] < end) {
            moveTail(at, at + 1);
            set(at, offset, end, position);
        }
    }

    private void moveTail(int from, int to) {
        System.arraycopy(offsets, from, offsets, to, count - from);
        System.arraycopy(ends, from, ends, to, count - from);
        System.arraycopy(positions, from, positions, to, count - from);
        count += to - from;
    }

    synchronized int capacity() {
        return offsets.length;
    }

    private void makeRoom(LongPredicate isLive) {
        int live = 0;
        for (int i = 0; i < count; i++) {
            if (isLive.test(positions[i])) {
                set(live++, offsets[i], ends[i], positions[i]);
            }
        }
        count = live;
        int capacity = live + live / 2 + 4;
        offsets = Arrays.copyOf(offsets, capacity);
        ends = Arrays.copyOf(ends, capacity);
        positions = Arrays.copyOf(positions, capacity);
    }

    private void set(int i, int offset, int end, long position) {
        offsets[i] = offset;
        ends[i] = end;
        positions[i] = position;
    }

    private int lastAtOrBefore(int offset) {
        int found = Arrays.binarySearch(offsets, 0, count, offset);
        return found >= 0 ? found : -found - 2;
    }
}
