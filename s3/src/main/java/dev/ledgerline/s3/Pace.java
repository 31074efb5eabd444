package dev.ledgerline.s3;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The requests a second of one direction that a bucket will take from this process. There is no limit until it refuses a
 * share of them. The limit is then a little under what it has accepted, and rises ever faster until it holds nobody back.
 * Thread-safe.
 */
final class Pace {
    private static final double NO_LIMIT = Double.POSITIVE_INFINITY;
    private static final double LEAST_PER_SECOND = 20;
    private static final long WINDOW_NANOS = 250_000_000;

    /** Amazon also refuses a stray request now and then, which must slow no other. */
    private static final int LEAST_REFUSALS = 3;

    private static final double LEAST_REFUSED_SHARE = 0.05;
    private static final double CUT_TO_SHARE = 0.9;

    /** What each window without refusals adds to the share by which the limit grows. */
    private static final double ACCELERATION = 0.006;

    /** Evens out the limits of processes that share a bucket. */
    private static final double GROWTH_PER_WINDOW = 0.25;

    private static final long LIFTED_AFTER_NANOS = 3_000_000_000L;

    /** So much of an unused rate is saved up, since the reads of one proof come together. */
    private static final long BURST_NANOS = 50_000_000;

    private final Platform platform;

    /** How many calls of each class may wait for the next places, which divides the rate among those that want it. */
    private final Map<IoClass, Semaphore> turns = Map.of(
            IoClass.LOG, new Semaphore(8, true),
            IoClass.FOREGROUND, new Semaphore(4, true),
            IoClass.BULK, new Semaphore(2, true),
            IoClass.FILL_AHEAD, new Semaphore(1, true),
            IoClass.UPKEEP, new Semaphore(1, true));

    private volatile double perSecond = NO_LIMIT;
    private long paidUpNanos;
    private long neededNanos;
    private long windowNanos;
    private int accepted;
    private int refused;
    private int calmWindows;

    Pace(Platform platform) {
        this.platform = platform;
        this.windowNanos = platform.nanoTime();
        this.paidUpNanos = windowNanos;
    }

    /** Waits for a place. After {@code patience} the request goes without, and the store decides. */
    void await(IoClass ioClass, Duration patience) {
        Semaphore turn = isLimited() ? turns.get(ioClass) : null;
        if (turn != null && platform.acquire(turn, patience)) {
            try {
                awaitNextPlace();
            } finally {
                turn.release();
            }
        }
    }

    /** Goes ahead of all who wait for a turn. */
    void awaitNextPlace() {
        long waitNanos = isLimited() ? charge() : 0;
        if (waitNanos > 0) {
            platform.sleep(Duration.ofNanos(waitNanos));
        }
    }

    boolean isLimited() {
        return perSecond != NO_LIMIT;
    }

    /** Takes the next place, and returns how many nanoseconds ahead it lies. */
    private synchronized long charge() {
        long now = platform.nanoTime();
        long aheadNanos = Math.min(Math.max(-BURST_NANOS, paidUpNanos - now), LIFTED_AFTER_NANOS);
        paidUpNanos = now + aheadNanos + (long) (1e9 / perSecond);
        neededNanos = aheadNanos > 0 ? now : neededNanos;
        return aheadNanos;
    }

    synchronized void answered(boolean isRefused) {
        long now = platform.nanoTime();
        if (now - windowNanos >= WINDOW_NANOS) {
            adjust(now);
            windowNanos = now;
            accepted = 0;
            refused = 0;
        }
        if (isLimited()) {
            IoScheduler.noteThrottling();
        }
        refused += isRefused ? 1 : 0;
        accepted += isRefused ? 0 : 1;
    }

    private void adjust(long nowNanos) {
        boolean isStale = nowNanos - windowNanos > LIFTED_AFTER_NANOS;
        if (!isStale && refused >= LEAST_REFUSALS && refused >= LEAST_REFUSED_SHARE * (accepted + refused)) {
            double taken = Math.min(perSecond, accepted * 1e9 / WINDOW_NANOS);
            double least = Math.max(LEAST_PER_SECOND, isLimited() ? perSecond / 2 : 0);
            perSecond = Math.max(least, taken * CUT_TO_SHARE);
            neededNanos = nowNanos;
            calmWindows = 0;
        } else if (nowNanos - neededNanos > LIFTED_AFTER_NANOS) {
            perSecond = NO_LIMIT;
        } else if (refused == 0) {
            perSecond = perSecond * (1 + ACCELERATION * ++calmWindows) + GROWTH_PER_WINDOW;
        }
    }
}
