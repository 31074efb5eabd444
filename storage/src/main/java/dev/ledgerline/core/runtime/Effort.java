package dev.ledgerline.core.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** The processor time that one piece of work has taken, on all its threads. It decides how that work is served. Thread-safe. */
public final class Effort {
    /** Several times what a small plan or commit takes, also before its code has been compiled. */
    static final long CHEAP_NANOS = 8_000_000;

    /** All work that has taken this long is served alike. */
    static final long BULK_NANOS = 4_000_000_000L;

    private static final long AHEAD_OF_BULK_NANOS = 100_000_000;

    private final AtomicLong spentNanos = new AtomicLong();
    private volatile boolean isKnownCostly;
    private volatile boolean isAwaited;

    /** For short work that all of a table's commits wait for. It takes a turn if one is free, and never waits for one. */
    public static Effort awaited() {
        Effort effort = new Effort();
        effort.isAwaited = true;
        return effort;
    }

    public static Effort costly() {
        Effort effort = new Effort();
        effort.markCostly();
        return effort;
    }

    public static Effort bulk() {
        Effort effort = new Effort();
        effort.markBulk();
        return effort;
    }

    /** For small pieces that come with bulk work and that plans will need. They go before it, but after an hour's plan. */
    public static Effort aheadOfBulk() {
        Effort effort = costly();
        effort.add(AHEAD_OF_BULK_NANOS);
        return effort;
    }

    /** For one of hundreds of like pieces, such as a merge's tasks. Each alone would pass for modest, and go before large plans. */
    public void markBulk() {
        spentNanos.accumulateAndGet(BULK_NANOS, Math::max);
    }

    /** Whether it may still be a small plan that met cold code or a long tail. */
    boolean isBorderline() {
        return !isKnownCostly && spentNanos() < 3 * CHEAP_NANOS;
    }

    public boolean isCostly() {
        return !isAwaited && (isKnownCostly || spentNanos() > CHEAP_NANOS);
    }

    boolean isAwaited() {
        return isAwaited;
    }

    /** For work that need not prove it. */
    public void markCostly() {
        isKnownCostly = true;
    }

    boolean isBulk() {
        return spentNanos() >= BULK_NANOS;
    }

    long spentNanos() {
        return spentNanos.get();
    }

    void add(long nanos) {
        spentNanos.addAndGet(nanos);
    }
}
