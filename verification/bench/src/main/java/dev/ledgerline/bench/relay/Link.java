package dev.ledgerline.bench.relay;

/** A bandwidth that transfers share, each booking its next piece when the last has gone through. Thread-safe. */
final class Link {
    /** A transfer may make up for this much oversleeping, without which it would fall short of the rate. */
    private static final long CATCH_UP_NANOS = 2_000_000;

    private final double nanosPerByte;
    private long freeAtNanos;

    Link(double bytesPerSecond, long nowNanos) {
        this.nanosPerByte = 1e9 / bytesPerSecond;
        this.freeAtNanos = nowNanos;
    }

    /** Returns when {@code bytes} more of a transfer that began at {@code startNanos} will have gone through. */
    synchronized long book(int bytes, long startNanos, long nowNanos) {
        long begin = later(freeAtNanos, later(startNanos, nowNanos - CATCH_UP_NANOS));
        freeAtNanos = begin + (long) (bytes * nanosPerByte);
        return freeAtNanos;
    }

    private static long later(long one, long other) {
        return one - other > 0 ? one : other;
    }
}
