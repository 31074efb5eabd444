package dev.ledgerline.client.transport;

import java.time.Duration;

/**
 * When a request of one sort has waited long enough for a copy to be sent elsewhere. The wait follows recent latency,
 * and copies are paid for by requests, so a cluster that is slow everywhere gets few. So are repeats at an
 * overloaded coordinator. Thread-safe.
 */
final class Hedging {
    private static final int TIMES_USUAL = 3;
    private static final int REQUESTS_PER_HEDGE = 10;

    /** A request that has waited so many times too long may be stuck for good, and is hedged whatever the budget. */
    private static final int TIMES_OVERDUE = 10;

    private static final long UNKNOWN_LATE_NANOS = Duration.ofMillis(300).toNanos();

    private final long leastDelayNanos;
    private final int mostCredit;
    private long usualNanos = -1;
    private int credit = REQUESTS_PER_HEDGE;

    private Hedging(Duration leastDelay, int mostInARow) {
        this.leastDelayNanos = leastDelay.toNanos();
        this.mostCredit = mostInARow * REQUESTS_PER_HEDGE;
    }

    static Hedging ofReads() {
        return new Hedging(Duration.ofMillis(50), 10);
    }

    /** All copies of a write meet at the sequencer, which is mostly what they wait for. */
    static Hedging ofWrites() {
        return new Hedging(Duration.ofSeconds(1), 1);
    }

    /** Notes how long a request waited for the head of a successful reply. */
    synchronized void answeredAfter(long nanos) {
        usualNanos = usualNanos < 0 ? nanos : usualNanos + (nanos - usualNanos) / 8;
        earn(1);
    }

    synchronized long delayNanos() {
        return usualNanos < 0 ? Duration.ofSeconds(1).toNanos() : Math.max(leastDelayNanos, TIMES_USUAL * usualNanos);
    }

    /** After how long a request is late, so that its coordinator's silence is worth a probe. */
    synchronized long lateNanos() {
        return usualNanos < 0 ? UNKNOWN_LATE_NANOS : usualNanos + usualNanos / 2;
    }

    /** Whether a request that has waited so long, and at least the delay, may be hedged now. If so, pays for it. */
    synchronized boolean tryPay(long waitedNanos) {
        return trySpend() || waitedNanos > TIMES_OVERDUE * delayNanos();
    }

    /** Pays for one copy or repeat, if the budget allows it. */
    synchronized boolean trySpend() {
        if (credit < REQUESTS_PER_HEDGE) {
            return false;
        }
        credit -= REQUESTS_PER_HEDGE;
        return true;
    }

    /** A copy that was answered sooner than the wait for it shows that the cluster has room, and so costs nothing. */
    synchronized void refund() {
        earn(REQUESTS_PER_HEDGE);
    }

    private void earn(int more) {
        credit = Math.min(mostCredit, credit + more);
    }
}
