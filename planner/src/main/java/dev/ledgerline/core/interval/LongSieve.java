package dev.ledgerline.core.interval;

import static dev.ledgerline.core.interval.BranchFree.signIfLess;

import dev.ledgerline.core.condition.SortKeys;
import dev.ledgerline.core.condition.Staircase;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps over 64-bit keys: an interval passes step i if {@code high >= floors[i] && low <= ceilings[i]}. */
final class LongSieve implements Sieve {
    private static final BigInteger LEAST = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST = BigInteger.valueOf(Long.MAX_VALUE);

    private final long[] floors;
    private final long[] ceilings;
    private final int first;
    private final int end;

    LongSieve(long[] floors, long[] ceilings, int first, int end) {
        this.floors = floors;
        this.ceilings = ceilings;
        this.first = first;
        this.end = end;
    }

    /** Null if a step is passed only by open ends, which these intervals cannot tell from the extreme keys. */
    static @Nullable LongSieve of(Staircase staircase) {
        List<Staircase.Step> steps = staircase.steps();
        long[] floors = new long[steps.size()];
        long[] ceilings = new long[steps.size()];
        for (int i = 0; i < floors.length; i++) {
            byte[] from = steps.get(i).from();
            byte[] until = steps.get(i).until();
            BigInteger floor = from == null ? LEAST : SortKeys.toNumber(from);
            BigInteger ceiling =
                    until == null ? GREATEST : SortKeys.toNumber(until).subtract(BigInteger.ONE);
            if (floor.compareTo(GREATEST) > 0 || ceiling.compareTo(LEAST) < 0) {
                return null;
            }
            floors[i] = floor.max(LEAST).longValue();
            ceilings[i] = ceiling.min(GREATEST).longValue();
        }
        return new LongSieve(floors, ceilings, 0, floors.length);
    }

    @Override
    public int select(Intervals intervals, int[] passed) {
        LongIntervals keys = (LongIntervals) intervals;
        if (steps() == 1) {
            return selectOneStep(keys.lows, keys.highs, keys.size, floors[first], ceilings[first], passed);
        }
        // Each interval's step waits in its own place, which the list of those that pass never overtakes.
        BranchFree.firstNotBelow(ceilings, first, end, keys.lows, keys.size, passed);
        int count = 0;
        for (int i = 0; i < keys.size; i++) {
            int step = passed[i];
            if (step < end && floors[step] <= keys.highs[i]) {
                passed[count++] = i;
            }
        }
        return count;
    }

    /** False if no interval passes. Halved keys cannot overflow, and the compiler turns this loop into vector code. */
    private static boolean anyMayPass(long[] lows, long[] highs, int size, long floor, long ceiling) {
        long halfFloor = floor >> 1;
        long halfCeiling = ceiling >> 1;
        long signIfAllFail = -1;
        for (int i = 0; i < size; i++) {
            signIfAllFail &= ((highs[i] >> 1) - halfFloor) | (halfCeiling - (lows[i] >> 1));
        }
        return signIfAllFail >= 0;
    }

    /** Has no branch to mispredict: on scattered values, each comparison alone is a coin toss. */
    private static int selectOneStep(long[] lows, long[] highs, int size, long floor, long ceiling, int[] passed) {
        if (!anyMayPass(lows, highs, size, floor, ceiling)) {
            return 0;
        }
        int count = 0;
        for (int i = 0; i < size; i++) {
            passed[count] = i;
            count += (int) (~(signIfLess(highs[i], floor) | signIfLess(ceiling, lows[i])) >>> (Long.SIZE - 1));
        }
        return count;
    }

    /** Only the steps that an interval inside {@code keys[hull]} can pass. */
    LongSieve within(LongIntervals keys, int hull) {
        if (steps() == 1) {
            return this;
        }
        long high = keys.highs[hull];
        int from = firstNotBelow(ceilings, keys.lows[hull]);
        int to = high == Long.MAX_VALUE ? end : firstNotBelow(floors, high + 1);
        return new LongSieve(floors, ceilings, from, Math.max(from, to));
    }

    /** Of the first step. */
    long floor() {
        return floors[first];
    }

    /** Of the last step. */
    long ceiling() {
        return ceilings[end - 1];
    }

    private int firstNotBelow(long[] bounds, long key) {
        return BranchFree.firstNotBelow(bounds, first, end, key);
    }

    @Override
    public boolean needsLows() {
        return steps() > 0 && ceilings[first] != Long.MAX_VALUE;
    }

    @Override
    public boolean needsHighs() {
        return steps() > 0 && floors[end - 1] != Long.MIN_VALUE;
    }

    @Override
    public int steps() {
        return end - first;
    }
}
