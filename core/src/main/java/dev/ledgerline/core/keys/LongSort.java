package dev.ledgerline.core.keys;

/**
 * Sorts numbers of zero or more by dealing them into buckets by their leading bits. Hashes are even, so one or two deals
 * leave little for an insertion sort. Not thread-safe.
 */
final class LongSort {
    private static final int MOST_BUCKET_BITS = 11;
    private static final int INSERTION_LIMIT = 48;

    private long[] dealt = {};

    /** Holds as much memory again as {@code values}, from then on. */
    void sort(long[] values, int count) {
        if (dealt.length < count) {
            dealt = new long[values.length];
        }
        sort(values, 0, count);
    }

    private void sort(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        long greatest = 0;
        for (int i = from; i < to; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        if (least >= greatest) {
            return;
        }
        int shift = Math.max(0, Bits.width(greatest - least) - Math.min(MOST_BUCKET_BITS, Bits.width(to - from)));
        int[] ends = new int[(int) ((greatest - least) >>> shift) + 2];
        int fullest = deal(values, from, to, least, shift, ends);
        if (fullest <= INSERTION_LIMIT) {
            insertAll(dealt, from, to, values);
            return;
        }
        for (int bucket = 0, start = from; start < to; start = ends[bucket++]) {
            if (ends[bucket] - start <= INSERTION_LIMIT) {
                insertAll(dealt, start, ends[bucket], values);
            } else {
                System.arraycopy(dealt, start, values, start, ends[bucket] - start);
                sort(values, start, ends[bucket]);
            }
        }
    }

    /** Fills {@link #dealt} and {@code ends}, and returns the size of the fullest bucket. */
    private int deal(long[] values, int from, int to, long least, int shift, int[] ends) {
        for (int i = from; i < to; i++) {
            ends[(int) ((values[i] - least) >>> shift) + 1]++;
        }
        int fullest = 0;
        ends[0] = from;
        for (int bucket = 1, sum = from; bucket < ends.length; bucket++) {
            fullest = Math.max(fullest, ends[bucket]);
            sum += ends[bucket];
            ends[bucket] = sum;
        }
        long[] into = dealt;
        for (int i = from; i < to; i++) {
            into[ends[(int) ((values[i] - least) >>> shift)]++] = values[i];
        }
        return fullest;
    }

    private static void insertAll(long[] source, int from, int to, long[] sorted) {
        for (int i = from; i < to; i++) {
            long value = source[i];
            int at = i;
            for (; at > from && sorted[at - 1] > value; at--) {
                sorted[at] = sorted[at - 1];
            }
            sorted[at] = value;
        }
    }
}
