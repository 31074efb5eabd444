package dev.ledgerline.server.readiness;

import java.time.Duration;

/**
 * Tells from the lateness of a timer whether this process mostly stands still, as under a quota of processor time, swapping
 * or constant collections. One thread ticks, and any may ask.
 */
final class Stalls {
    static final Duration TICK = Duration.ofMillis(20);

    private static final double MEMORY_NANOS = Duration.ofMillis(700).toNanos();
    private static final double BEGIN_AT_SHARE = 0.7;
    private static final double END_AT_SHARE = 0.3;

    private long tickedNanos;
    private double share;
    private volatile boolean areConstant;

    Stalls(long nowNanos) {
        this.tickedNanos = nowNanos;
    }

    void tick(long nowNanos) {
        long gapNanos = nowNanos - tickedNanos;
        tickedNanos = nowNanos;
        int stalled = gapNanos > 2 * TICK.toNanos() ? 1 : 0;
        share += (stalled - share) * (1 - Math.exp(-gapNanos / MEMORY_NANOS));
        areConstant = share > (areConstant ? END_AT_SHARE : BEGIN_AT_SHARE);
    }

    boolean areConstant() {
        return areConstant;
    }
}
