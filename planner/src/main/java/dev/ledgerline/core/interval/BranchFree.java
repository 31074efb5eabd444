package dev.ledgerline.core.interval;

import java.util.Arrays;

/** Comparisons as arithmetic, for loops in which a branch would go either way at random. */
public final class BranchFree {
    private BranchFree() {}

    /** Negative exactly if {@code a < b}, also when the difference overflows. */
    static long signIfLess(long a, long b) {
        long difference = a - b;
        return difference ^ ((a ^ b) & (difference ^ a));
    }

    /** The first place in {@code [from, to)} that is not below {@code key}, or else {@code to}. */
    public static int firstNotBelow(long[] ascending, int from, int to, long key) {
        int base = from;
        for (int length = to - from; length > 0; length >>= 1) {
            int half = (length + 1) >> 1;
            base += half & (int) (signIfLess(ascending[base + half - 1], key) >> (Long.SIZE - 1));
        }
        return base;
    }

    /**
     * The same for {@code keys[0, count)} at once. One search waits for each load before it knows the next; taking a
     * step of every search in turn keeps many loads in flight.
     */
    public static void firstNotBelow(long[] ascending, int from, int to, long[] keys, int count, int[] places) {
        Arrays.fill(places, 0, count, from);
        for (int length = to - from; length > 0; length >>= 1) {
            advance(ascending, (length + 1) >> 1, keys, count, places);
        }
    }

    /** One step of those searches: each place moves on by {@code distance} if all that it passes is below its key. */
    public static void advance(long[] ascending, int distance, long[] keys, int count, int[] places) {
        for (int i = 0; i < count; i++) {
            places[i] += distance & (int) (signIfLess(ascending[places[i] + distance - 1], keys[i]) >> (Long.SIZE - 1));
        }
    }
}
