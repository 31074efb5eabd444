package dev.ledgerline.core.log;

import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** Finds a slot by a key that rises along the log, such as the version or its time. */
public final class SlotSearch {
    private SlotSearch() {}

    /**
     * The first slot from {@code first} to {@code last} after which {@code key} is at least {@code target}, or
     * {@code last + 1}. That is never a void slot.
     */
    public static long firstReaching(Log log, long first, long last, ToLongFunction<Slot> key, long target) {
        // A void slot's key can only be too high, so it misleads only by being the result.
        for (long low = first; low <= last; ) {
            long found = interpolate(low, last, number -> key.applyAsLong(dated(log, number, first)), target);
            if (found > last || !log.isVoid(log.require(found), first)) {
                return found;
            }
            low = found + 1;
        }
        return last + 1;
    }

    /** The slot, or for a fence that does not know what it follows, the last slot before it that does. */
    private static Slot dated(Log log, long number, long first) {
        Slot slot = log.require(number);
        while (slot.number() > first
                && (slot.isFence() ? slot.unconfirmed() > 0 : slot.number() < number && log.isVoid(slot, first))) {
            slot = log.require(slot.number() - 1);
        }
        return slot;
    }

    /** Keys rise about evenly, so every other probe is an interpolation. */
    private static long interpolate(long low, long high, LongUnaryOperator key, long target) {
        long lowKey = key.applyAsLong(low);
        long highKey = key.applyAsLong(high);
        if (lowKey >= target || highKey < target) {
            return lowKey >= target ? low : high + 1;
        }
        for (boolean guess = true; high - low > 1; guess = !guess) {
            double share = guess ? (target - 0.5 - (double) lowKey) / (double) (highKey - lowKey) : 0.5;
            long probe = Math.max(low + 1, Math.min(high - 1, low + (long) (share * (double) (high - low))));
            long probeKey = key.applyAsLong(probe);
            if (probeKey >= target) {
                high = probe;
                highKey = probeKey;
            } else {
                low = probe;
                lowKey = probeKey;
            }
        }
        return high;
    }
}
