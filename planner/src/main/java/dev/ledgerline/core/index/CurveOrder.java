package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import java.util.Arrays;

/**
 * Orders intervals so that neighbours have both a similar low and a similar high end: along a Z-order curve over the
 * {@link Ranks} of the two ends.
 *
 * <p>Narrow intervals come out sorted by value. Wide and open ones gather in pages of their own instead of stretching
 * every page's hull, and a column in which every file is wide is still ordered for {@code x > v} as for {@code x < v}.
 *
 * <p>One pass deals the intervals into the curve's regions. A second orders each region, which fits the processor's
 * cache, and no more finely than pages can show. For one thread.
 */
final class CurveOrder {
    private static final int NUMBER_BITS = 20;
    static final int MOST_INTERVALS = 1 << NUMBER_BITS;

    /** The end of a position, which shares an {@code int} with the interval's number. */
    private static final int FINE_BITS = Integer.SIZE - NUMBER_BITS;

    /** First the positions by number, and in the end the order. */
    private final int[] positions;

    private final int[] dealt;
    private final int[] regionEnds;
    private final int[] fineEnds = new int[1 << FINE_BITS];
    private final int[] lowRanks = new int[Ranks.STRIP];
    private final int[] highRanks = new int[Ranks.STRIP];

    CurveOrder(int mostIntervals) {
        positions = new int[mostIntervals];
        dealt = new int[mostIntervals];
        regionEnds = new int[regionsOf(mostIntervals) + 1];
    }

    private static int regionsOf(int intervals) {
        int highestRank = Ranks.samplesOf(intervals);
        return 1 + (position(highestRank, highestRank) >>> FINE_BITS);
    }

    int capacity() {
        return positions.length;
    }

    /** Returns an array that starts with the numbers of the intervals, one or more. It is valid until the next call. */
    int[] sort(Intervals intervals) {
        int count = intervals.size();
        Ranks ranks = new Ranks(intervals, Ranks.samplesOf(count));
        inStrips(count, (from, to) -> place(ranks, intervals, from, to - from));
        int regions = regionsOf(count);
        Arrays.fill(regionEnds, 0, regions + 1, 0);
        inStrips(count, this::countRegions);
        accumulate(regionEnds, regions + 1, 0);
        inStrips(count, this::deal);
        for (int region = 0, from = 0; region < regions; from = regionEnds[region++]) {
            if (regionEnds[region] > from) {
                orderRegion(from, regionEnds[region]);
            }
        }
        return positions;
    }

    private interface Strip {
        void run(int from, int to);
    }

    /** A method that is called often is compiled once and soon; one long loop is compiled late, and several times. */
    private static void inStrips(int count, Strip strip) {
        for (int from = 0; from < count; from += Ranks.STRIP) {
            strip.run(from, Math.min(count, from + Ranks.STRIP));
        }
    }

    private void place(Ranks ranks, Intervals intervals, int from, int count) {
        ranks.rank(intervals, from, count, lowRanks, highRanks);
        for (int i = 0; i < count; i++) {
            lowRanks[i] = position(lowRanks[i], highRanks[i]);
        }
        System.arraycopy(lowRanks, 0, positions, from, count);
    }

    static int position(int lowRank, int highRank) {
        return spread(lowRank) << 1 | spread(highRank);
    }

    /** Puts a zero before each of the low 16 bits. */
    private static int spread(int rank) {
        int bits = (rank | rank << 8) & 0x00FF00FF;
        bits = (bits | bits << 4) & 0x0F0F0F0F;
        bits = (bits | bits << 2) & 0x33333333;
        return (bits | bits << 1) & 0x55555555;
    }

    private void countRegions(int from, int to) {
        for (int i = from; i < to; i++) {
            regionEnds[positions[i] >>> FINE_BITS]++;
        }
    }

    private void deal(int from, int to) {
        for (int i = from; i < to; i++) {
            dealt[regionEnds[positions[i] >>> FINE_BITS]++] = positions[i] << NUMBER_BITS | i;
        }
    }

    /** Narrow intervals lie on a diagonal, so it takes two bits of position to halve them. */
    private void orderRegion(int from, int to) {
        int halvings = Integer.SIZE - Integer.numberOfLeadingZeros((to - from) / (LeafReader.MOST_ENTRIES / 16));
        int bits = Math.min(FINE_BITS, 2 * halvings);
        int shift = FINE_BITS - bits;
        Arrays.fill(fineEnds, 0, 1 << bits, 0);
        for (int i = from; i < to; i++) {
            fineEnds[dealt[i] >>> NUMBER_BITS >>> shift]++;
        }
        accumulate(fineEnds, 1 << bits, from);
        for (int i = from; i < to; i++) {
            positions[fineEnds[dealt[i] >>> NUMBER_BITS >>> shift]++] = dealt[i] & (MOST_INTERVALS - 1);
        }
    }

    /** Turns counts into the places where their groups start. Dealing then moves each to its group's end. */
    private static void accumulate(int[] counts, int groups, int first) {
        int next = first;
        for (int group = 0; group < groups; group++) {
            int count = counts[group];
            counts[group] = next;
            next += count;
        }
    }
}
