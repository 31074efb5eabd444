package dev.ledgerline.core.sort;

import dev.ledgerline.core.run.codec.BytesVector;
import java.util.Arrays;

/**
 * Sorts rows by path without objects or comparators: five bytes of each path and its row are packed into a long, the
 * longs are sorted, and each group of ties is sorted again on the next five bytes. Equal paths keep their order.
 */
public final class PathOrder {
    private static final int ROW_BITS = 24;
    private static final int KEY_BYTES = (Long.SIZE - ROW_BITS) / Byte.SIZE;
    private static final long ROW_MASK = (1L << ROW_BITS) - 1;

    private PathOrder() {}

    /** The rows, in the order of their paths, none of which may hold a zero byte. */
    public static int[] of(BytesVector paths) {
        if (paths.size() > ROW_MASK) {
            throw new IllegalArgumentException("Too many rows for one sort: " + paths.size());
        }
        long[] keys = new long[paths.size()];
        Arrays.setAll(keys, row -> row);
        sort(paths, keys, 0, keys.length, 0);
        int[] order = new int[keys.length];
        Arrays.setAll(order, i -> (int) (keys[i] & ROW_MASK));
        return order;
    }

    private static void sort(BytesVector paths, long[] keys, int from, int to, int depth) {
        for (int i = from; i < to; i++) {
            keys[i] = key(paths, (int) (keys[i] & ROW_MASK), depth);
        }
        Arrays.sort(keys, from, to);
        int start = from;
        while (start < to) {
            long prefix = keys[start] >> ROW_BITS;
            int end = start + 1;
            while (end < to && keys[end] >> ROW_BITS == prefix) {
                end++;
            }
            boolean pathsGoOn = (prefix & 0xFF) != 0;
            if (end - start > 1 && pathsGoOn) {
                sort(paths, keys, start, end, depth + KEY_BYTES);
            }
            start = end;
        }
    }

    private static long key(BytesVector paths, int row, int depth) {
        byte[] data = paths.data();
        int start = paths.start(row) + depth;
        int left = paths.length(row) - depth;
        long prefix = 0;
        for (int i = 0; i < KEY_BYTES; i++) {
            prefix = prefix << Byte.SIZE | (i < left ? data[start + i] & 0xFF : 0);
        }
        // Flipping the sign bit makes the signed sort unsigned.
        return (prefix << ROW_BITS | row) ^ Long.MIN_VALUE;
    }
}
