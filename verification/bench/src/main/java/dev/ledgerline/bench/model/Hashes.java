package dev.ledgerline.bench.model;

/** Repeatable pseudo-random numbers, addressed by their inputs instead of drawn in order. */
public final class Hashes {
    private Hashes() {}

    /** A well-mixed, non-negative function of two numbers. The constants are SplitMix64's. */
    public static long of(long key, long value) {
        long bits = key + (value + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return (bits ^ (bits >>> 31)) >>> 1;
    }

    /** Scales a hash into {@code [0, bound)} without a division. */
    public static long below(long hash, long bound) {
        return Math.multiplyHigh(hash, bound << 1);
    }

    /** Scales a hash into {@code [0, 1)}. */
    public static double fraction(long hash) {
        return (hash >>> 10) * 0x1p-53;
    }
}
