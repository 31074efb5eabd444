package dev.ledgerline.core.interval;

/** A {@link dev.ledgerline.core.condition.Staircase} in the form of one class of intervals. Immutable. */
public sealed interface Sieve permits LongSieve, ByteSieve {
    /** Writes the numbers of the intervals that pass to the front of {@code passed}, in order, and counts them. */
    int select(Intervals intervals, int[] passed);

    /** Whether the low ends can change the answer. */
    boolean needsLows();

    boolean needsHighs();

    int steps();
}
