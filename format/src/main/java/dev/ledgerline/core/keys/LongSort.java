package dev.ledgerline.core.keys;

/**
 * Sorts numbers of zero or more by dealing them into buckets by their leading bits. Hashes are even, so one or two deals
 * leave little for an insertion sort. Not thread-safe.
 */
final class LongSort {
    private static final int MOST_BUCKET_BITS = 12;
    /** A long array is dealt into buckets of about this many bits of values, which the fastest cache can hold. */
    private static final int CACHED_BITS = 11;

    private static final int INSERTION_LIMIT = 48;

    private long[] dealt = {};

    /** Holds as much memory again as {@code values}, from then on. No value may be above {@code greatest}. */
    void sort(long[] values, int count, long greatest) {
        if (dealt.length < count) {
            dealt = new long[values.length];
        }
        sort(values, dealt, values, 0, count, 0, greatest);
    }

    /** Sorts {@code source[from, to)}, which lie within {@code span} above {@code least}, into one of the two arrays. */
    private static void sort(long[] source, long[] other, long[] sorted, int from, int to, long least, long span) {
        if (to - from <= INSERTION_LIMIT || span == 0) {
            insertAll(source, from, to, sorted);
            return;
        }
        int countBits = Bits.width(to - from);
        int bucketBits =
                countBits <= MOST_BUCKET_BITS ? countBits : Math.max(MOST_BUCKET_BITS / 2, countBits - CACHED_BITS);
        int shift = Math.max(0, Bits.width(span) - bucketBits);
        int[] ends = new int[(int) (span >>> shift) + 1];
        if (deal(source, other, from, to, least, shift, ends) <= INSERTION_LIMIT) {
            insertAll(other, from, to, sorted);
            return;
        }
        for (int bucket = 0, start = from; start < to; start = ends[bucket++]) {
            sort(other, source, sorted, start, ends[bucket], least + ((long) bucket << shift), (1L << shift) - 1);
        }
    }

    /** Fills {@code into} and {@code ends}, and returns at least the size of the fullest bucket. */
    private static int deal(long[] values, long[] into, int from, int to, long least, int shift, int[] ends) {
        for (int i = from; i < to; i++) {
            ends[(int) ((values[i] - least) >>> shift)]++;
        }
        int sizes = 0;
        for (int bucket = 0, start = from; bucket < ends.length; bucket++) {
            int size = ends[bucket];
            sizes |= size;
            ends[bucket] = start;
            start += size;
        }
        for (int i = from; i < to; i++) {
            long value = values[i];
            into[ends[(int) ((value - least) >>> shift)]++] = value;
        }
        return sizes;
    }

    /** The two greatest so far are placed by arithmetic, since most values move by less and a branch would be a coin toss. */
    private static void insertAll(long[] source, int from, int to, long[] sorted) {
        if (to - from < 2) {
            System.arraycopy(source, from, sorted, from, to - from);
            return;
        }
        long second = Math.min(source[from], source[from + 1]);
        long greatest = Math.max(source[from], source[from + 1]);
        for (int i = from + 2; i < to; i++) {
            long below = negativePart(source[i] - greatest);
            long middle = greatest + below;
            greatest = source[i] - below;
            below = negativePart(middle - second);
            long value = second + below;
            second = middle - below;
            int at = i - 2;
            if (at > from && sorted[at - 1] > value) {
                do {
                    sorted[at] = sorted[at - 1];
                } while (--at > from && sorted[at - 1] > value);
            }
            sorted[at] = value;
        }
        sorted[to - 2] = second;
        sorted[to - 1] = greatest;
    }

    private static long negativePart(long number) {
        return number & (number >> (Long.SIZE - 1));
    }
}
