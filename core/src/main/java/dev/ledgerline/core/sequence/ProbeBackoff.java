package dev.ledgerline.core.sequence;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has reads wait for the sequencer where a probe would be no quicker. A probe takes several rounds of listings, and all
 * followers would begin theirs just when the store can least afford them (journal/catching-up-from-peers.md). Only timing
 * depends on it. Thread-safe.
 */
final class ProbeBackoff {
    /** A probe of a distant store that is not busy takes less. */
    private static final Duration QUICK_PROBE = Duration.ofMillis(400);

    /** After a probe that took longer, reads prefer to wait for this many times the excess. */
    private static final int FACTOR = 8;

    /** A slot that a full store refuses is never confirmed. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);

    private static final Duration POLL = Duration.ofMillis(50);

    private final Platform platform;
    private final IoScheduler io;
    private volatile long restsUntilNanos;

    // Guarded by this.
    private long askedNanos;
    private @Nullable LogEnd overdue;

    ProbeBackoff(Platform platform, IoScheduler io) {
        this.platform = platform;
        this.io = io;
        this.restsUntilNanos = platform.nanoTime();
        this.askedNanos = restsUntilNanos;
    }

    void time(Runnable probe) {
        long startNanos = platform.nanoTime();
        probe.run();
        long lateNanos = platform.nanoTime() - startNanos - QUICK_PROBE.toNanos();
        rest(Math.min(FACTOR * lateNanos, LONGEST_WAIT.toNanos()));
    }

    /** An overdue slot that has been confirmed shows that writes are slow, but do not hang. */
    synchronized void note(LogEnd end) {
        if (overdue != null && end.confirmed() > overdue.confirmed()) {
            rest(LONGEST_WAIT.toNanos());
            overdue = null;
        }
        overdue = end.isOverdue() ? end : overdue;
    }

    private synchronized void rest(long nanos) {
        long untilNanos = platform.nanoTime() + nanos;
        restsUntilNanos = untilNanos - restsUntilNanos > 0 ? untilNanos : restsUntilNanos;
    }

    /** Whether a read that has waited for the sequencer since then had better go on waiting. */
    boolean holdsBack(long sinceNanos) {
        long nowNanos = platform.nanoTime();
        return nowNanos - sinceNanos < LONGEST_WAIT.toNanos()
                && (nowNanos - restsUntilNanos < 0 || io.slowReadNanos() > 0);
    }

    /** Waits while the read {@code isLacking} slots and is held back. The waiting reads take turns to {@code ask} for them. */
    void await(long sinceNanos, BooleanSupplier isLacking, Runnable ask) {
        while (isLacking.getAsBoolean() && holdsBack(sinceNanos)) {
            if (takeTurnToAsk()) {
                ask.run();
            } else {
                platform.sleep(POLL);
            }
        }
    }

    private synchronized boolean takeTurnToAsk() {
        boolean isDue = platform.nanoTime() - askedNanos >= POLL.toNanos();
        askedNanos = isDue ? platform.nanoTime() : askedNanos;
        return isDue;
    }
}
