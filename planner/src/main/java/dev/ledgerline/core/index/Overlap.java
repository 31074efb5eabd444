package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that an index leaves out because nearly all files are like them: they hold a value that most files hold, and
 * neither end is among the most extreme. A range that meets any of them selects so much of the run that blocks serve
 * it well. For one thread.
 */
final class Overlap {
    /** One file in so many is kept for its low end, and one for its high end. */
    private static final int TAIL_FRACTION = 64;

    private final Intervals sample;
    private final int pivot;
    private final int floor;
    private final int ceiling;

    private Overlap(Intervals sample, int pivot, int floor, int ceiling) {
        this.sample = sample;
        this.pivot = pivot;
        this.floor = floor;
        this.ceiling = ceiling;
    }

    /**
     * Null unless three quarters of the files have a value in common.
     *
     * @param sampledFiles also counts those that have no interval
     */
    static @Nullable Overlap in(Intervals sample, int sampledFiles) {
        if (sample.size() == 0) {
            return null;
        }
        int[] lows = Ranks.sorted(
                sample, IntStream.range(0, sample.size()).map(i -> 2 * i).toArray());
        int pivot = lows[lows.length - 1 - lows.length / TAIL_FRACTION];
        int[] holders = holdersOf(pivot, lows, sample);
        if (holders.length < lows.length * 7 / 8) {
            pivot = lows[lows.length * 7 / 8];
            holders = holdersOf(pivot, lows, sample);
        }
        if (holders.length <= sampledFiles * 3 / 4) {
            return null;
        }
        int[] highs =
                Ranks.sorted(sample, IntStream.of(holders).map(low -> low + 1).toArray());
        int tail = holders.length / TAIL_FRACTION;
        return new Overlap(sample, pivot, holders[tail], highs[highs.length - 1 - tail]);
    }

    private static int[] holdersOf(int pivot, int[] lows, Intervals sample) {
        return IntStream.of(lows)
                .filter(low -> sample.compareEnds(low, pivot) <= 0 && sample.compareEnds(low + 1, pivot) >= 0)
                .toArray();
    }

    boolean includes(Intervals files, int number) {
        int low = 2 * number;
        return files.compareEnds(low, sample, floor) >= 0
                && files.compareEnds(low + 1, sample, ceiling) <= 0
                && files.compareEnds(low, sample, pivot) <= 0
                && files.compareEnds(low + 1, sample, pivot) >= 0;
    }
}
