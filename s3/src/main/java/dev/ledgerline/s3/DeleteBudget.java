package dev.ledgerline.s3;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;

/**
 * The keys a second that a process may delete from one bucket. Amazon allows a prefix 3,500 writes a second and counts each
 * key of a batch as one, so deletes at full speed would have the log's writes refused. The rate is halved when the bucket
 * throttles any write, which is how several processes come to share it. Thread-safe.
 */
final class DeleteBudget {
    static final double MOST_KEYS_PER_SECOND = 2000;
    static final double LEAST_KEYS_PER_SECOND = 125;

    /** Markers, checks and the ballast go in such deletes, and a takeover may be waiting for them. */
    private static final int MOST_KEYS_THAT_NEVER_WAIT = 16;

    private static final double GROWTH_PER_SECOND = 50;
    private static final long CUTS_APART_NANOS = Duration.ofSeconds(1).toNanos();

    private final Platform platform;
    private double rateAfterCut = MOST_KEYS_PER_SECOND;
    private long cutNanos;
    private long paidUpNanos;

    DeleteBudget(Platform platform) {
        this.platform = platform;
        this.paidUpNanos = platform.nanoTime();
        this.cutNanos = paidUpNanos - CUTS_APART_NANOS;
    }

    /** Waits, in order of arrival, until earlier deletes are paid for. */
    void await(int keys) {
        long waitNanos = keys == 0 ? 0 : charge(keys);
        if (keys > MOST_KEYS_THAT_NEVER_WAIT && waitNanos > 0) {
            platform.sleep(Duration.ofNanos(waitNanos));
        }
    }

    /** The refusals of one burst count once. */
    synchronized void throttled() {
        long now = platform.nanoTime();
        if (now - cutNanos >= CUTS_APART_NANOS) {
            rateAfterCut = Math.max(LEAST_KEYS_PER_SECOND, rateAt(now) / 2);
            cutNanos = now;
        }
    }

    private synchronized long charge(int keys) {
        long now = platform.nanoTime();
        long waitNanos = Math.max(0, paidUpNanos - now);
        paidUpNanos = now + waitNanos + (long) (keys * 1e9 / rateAt(now));
        return waitNanos;
    }

    private double rateAt(long nowNanos) {
        return Math.min(MOST_KEYS_PER_SECOND, rateAfterCut + GROWTH_PER_SECOND * (nowNanos - cutNanos) / 1e9);
    }
}
