package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Arrays;

/**
 * Whether the store is slow just now, by the last few small reads of the logs. {@link Latencies} follow too late for
 * that, since a slow store gives few answers. Thread-safe.
 */
final class SlowReads {
    /** Several times what a distant store takes that is not overloaded. */
    private static final Duration SLOW = Duration.ofMillis(200);

    /** A read that took longer has met an outage, which says little of the next. */
    private static final Duration SLOWEST = Duration.ofSeconds(2);

    /** A store that is spared is soon quick again, and would at once be swamped anew. */
    private static final Duration HOLDS_FOR = Duration.ofSeconds(4);

    private final Platform platform;
    private final long[] lastNanos = new long[5];
    private int next;
    private volatile long medianNanos;
    private volatile long slowUntilNanos;

    SlowReads(Platform platform) {
        this.platform = platform;
        this.slowUntilNanos = platform.nanoTime();
    }

    synchronized void add(long tookNanos) {
        lastNanos[next] = Math.min(tookNanos, SLOWEST.toNanos());
        next = (next + 1) % lastNanos.length;
        long[] sorted = lastNanos.clone();
        Arrays.sort(sorted);
        medianNanos = sorted[sorted.length / 2];
        if (medianNanos >= SLOW.toNanos()) {
            slowUntilNanos = platform.nanoTime() + HOLDS_FOR.toNanos();
        }
    }

    /** How long a read takes, or zero unless that is slow. */
    long nanos() {
        return platform.nanoTime() - slowUntilNanos < 0 ? Math.max(medianNanos, SLOW.toNanos()) : 0;
    }
}
