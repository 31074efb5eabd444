package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Ranks the ends of intervals in a sample of their like, which makes their order on the curve independent of how the
 * values are spread. A poor rank costs a search some pages, and never an answer. For one thread.
 */
final class Ranks {
    static final int BITS = 14;

    /** How many intervals are ranked side by side. */
    static final int STRIP = 512;

    private static final int INTERVALS_PER_SAMPLE = 12;
    private static final int PILOT_SAMPLES = 128;

    private final Intervals intervals;
    private final Intervals.Abbreviations abbreviations;
    private final GuidedSearch search;

    /** Ascending, and as many as there are ranks below the last. */
    private final long[] abbreviatedSample;

    /** The sampled ends in the same order, if their abbreviations do not tell them apart; otherwise empty. */
    private final int[] tiedSample;

    private final long[] lows = new long[STRIP];
    private final long[] highs = new long[STRIP];
    private final long[] wideHighs = new long[STRIP];
    private final int[] wideRanks = new int[STRIP];
    private final int[] wideIntervals = new int[STRIP];

    /** Samples these intervals, which must not change afterwards. No rank is above {@code samples}. */
    Ranks(Intervals intervals, int samples) {
        this.intervals = intervals;
        int[] pilot = sorted(intervals, sample(PILOT_SAMPLES));
        int outliers = pilot.length / 64;
        this.abbreviations = intervals.abbreviations(pilot[outliers], pilot[pilot.length - 1 - outliers]);
        int[] ends = sample(samples);
        this.tiedSample = hasTies(pilot) ? sorted(intervals, ends) : new int[0];
        this.abbreviatedSample = tiedSample.length > 0 ? abbreviate(tiedSample) : distinct(abbreviate(ends));
        this.search = new GuidedSearch(abbreviatedSample);
    }

    /** Enough to order this many intervals more finely than leaves can show. */
    static int samplesOf(int intervals) {
        return Math.min((1 << BITS) - 1, 1 + intervals / INTERVALS_PER_SAMPLE);
    }

    /** Evenly spaced ends, low and high in turn. */
    private int[] sample(int most) {
        int[] ends = new int[Math.min(most, intervals.size())];
        Arrays.setAll(ends, i -> 2 * (int) ((long) i * intervals.size() / ends.length) + (i & 1));
        return ends;
    }

    static int[] sorted(Intervals intervals, int[] ends) {
        Integer[] boxed = IntStream.of(ends).boxed().toArray(Integer[]::new);
        Arrays.sort(boxed, intervals::compareEnds);
        return Arrays.stream(boxed).mapToInt(Integer::intValue).toArray();
    }

    /** Outliers share the first and the last abbreviation, so a few ties are usual. */
    private boolean hasTies(int[] sortedEnds) {
        int ties = 0;
        for (int i = 1; i < sortedEnds.length; i++) {
            boolean tied = abbreviations.of(intervals, sortedEnds[i - 1]) == abbreviations.of(intervals, sortedEnds[i]);
            ties += tied && intervals.compareEnds(sortedEnds[i - 1], sortedEnds[i]) != 0 ? 1 : 0;
        }
        return ties > sortedEnds.length / 64;
    }

    private long[] abbreviate(int[] ends) {
        long[] keys = new long[ends.length];
        Arrays.setAll(keys, i -> abbreviations.of(intervals, ends[i]));
        return keys;
    }

    private static long[] distinct(long[] keys) {
        Arrays.sort(keys);
        int count = 1;
        for (int i = 1; i < keys.length; i++) {
            if (keys[i] != keys[count - 1]) {
                keys[count++] = keys[i];
            }
        }
        return Arrays.copyOf(keys, count);
    }

    /** Ranks at most a strip of intervals, starting at {@code from}. */
    void rank(Intervals source, int from, int count, int[] lowRanks, int[] highRanks) {
        abbreviations.fill(source, from, count, lows, highs);
        search.firstNotBelow(lows, count, lowRanks);
        rankHighs(count, lowRanks, highRanks);
        if (tiedSample.length > 0) {
            breakTies(source, from, count, lowRanks, highRanks);
        }
    }

    /** A narrow interval's high end has its low end's rank, and needs no search. */
    private void rankHighs(int count, int[] lowRanks, int[] highRanks) {
        System.arraycopy(lowRanks, 0, highRanks, 0, count);
        int wide = 0;
        for (int i = 0; i < count; i++) {
            if (highs[i] > search.keyAt(lowRanks[i])) {
                wideIntervals[wide] = i;
                wideHighs[wide++] = highs[i];
            }
        }
        search.firstNotBelow(wideHighs, wide, wideRanks);
        for (int i = 0; i < wide; i++) {
            highRanks[wideIntervals[i]] = wideRanks[i];
        }
    }

    private void breakTies(Intervals source, int from, int count, int[] lowRanks, int[] highRanks) {
        for (int i = 0; i < count; i++) {
            int low = 2 * (from + i);
            lowRanks[i] = breakTie(source, low, lows[i], lowRanks[i]);
            boolean narrow = lowRanks[i] == tiedSample.length
                    || source.compareEnds(low + 1, intervals, tiedSample[lowRanks[i]]) <= 0;
            highRanks[i] = narrow ? lowRanks[i] : breakTie(source, low + 1, highs[i], highRanks[i]);
        }
    }

    /** The rank of an end among the samples from {@code rank} on that have its abbreviation. */
    private int breakTie(Intervals source, int end, long abbreviation, int rank) {
        int low = rank;
        int high = search.keyAt(rank) == abbreviation ? tiedSample.length : rank;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (abbreviatedSample[middle] == abbreviation
                    && intervals.compareEnds(tiedSample[middle], source, end) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
