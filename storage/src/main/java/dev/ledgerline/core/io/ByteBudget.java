package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.locks.Lock;

/**
 * The bytes a second that background work may move. The rate grows while work waits for it, and is halved when the log's
 * calls slow down beside such work. Every coordinator sees the same store slow down, so they share it without talking.
 * Thread-safe.
 */
final class ByteBudget {
    static final double FIRST_RATE = 64 << 20;
    static final double LEAST_RATE = 4 << 20;

    private static final double MOST_RATE = 4.0 * (1 << 30);
    private static final double GROWTH_PER_SECOND = 0.25;

    /** While the log has not been slow lately. A new process has its disk to fill, and its cold code passes for a slow store. */
    private static final double QUICK_GROWTH_PER_SECOND = 1;

    /** The least rate doubles in this much unbroken waiting, so that a backlog is worked off whatever the log says. */
    private static final double BACKLOG_SECONDS = 30;

    private static final double LONGEST_BURST_SECONDS = 0.02;
    private static final long RECENT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Longer than slow growth takes to regain a halved rate, so a store that is really narrow never sees the quick. */
    private static final long CAUTIOUS_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();
    private static final long LONGEST_SLEEP_NANOS = Duration.ofMillis(100).toNanos();

    private final Platform platform;
    private final Lock turn;
    private double rate = FIRST_RATE;
    private double balance;
    private double backlogSeconds;
    private long settledNanos;
    private long spentNanos;
    private long slowedNanos;
    private long loggedNanos;
    private long periodStartNanos;
    private int periodCalls;
    private int periodSlowCalls;

    ByteBudget(Platform platform) {
        this.platform = platform;
        this.turn = platform.newLock();
        this.settledNanos = platform.nanoTime();
        this.spentNanos = settledNanos - RECENT_NANOS;
        this.loggedNanos = spentNanos;
        this.slowedNanos = settledNanos - CAUTIOUS_NANOS;
        this.periodStartNanos = settledNanos;
    }

    /** Waits, in order of arrival, until earlier transfers are paid for, and then charges this one. */
    void await(long bytes) {
        turn.lock();
        try {
            for (long nanos = nanosInDebt(); nanos > 0; nanos = nanosInDebt()) {
                platform.sleep(Duration.ofNanos(Math.min(nanos, LONGEST_SLEEP_NANOS)));
            }
            charge(bytes);
        } finally {
            turn.unlock();
        }
    }

    /** A process that does not call the log, such as a worker, has nothing to go by and is not paced. */
    synchronized void charge(long bytes) {
        long now = settle();
        if (now - loggedNanos < RECENT_NANOS) {
            balance -= bytes;
            spentNanos = now;
        }
    }

    /**
     * A period's calls are judged together, since a busy log has some slow group in most seconds by chance.
     *
     * @param slowly whether this call ends a {@linkplain Latencies#GROUP group} that was slow
     */
    synchronized void logAnswered(boolean slowly) {
        long now = settle();
        loggedNanos = now;
        periodCalls++;
        periodSlowCalls += slowly ? Latencies.GROUP : 0;
        if (now - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        if (3 * periodSlowCalls >= periodCalls && now - spentNanos < RECENT_NANOS) {
            rate = Math.max(LEAST_RATE * (1 + backlogSeconds / BACKLOG_SECONDS), rate / 2);
            slowedNanos = now;
        }
        periodStartNanos = now;
        periodCalls = 0;
        periodSlowCalls = 0;
    }

    synchronized long bytesPerSecond() {
        return (long) rate;
    }

    private synchronized long nanosInDebt() {
        settle();
        return balance >= 0 ? 0 : (long) Math.ceil(-balance / rate * 1e9);
    }

    /** Pays for the time that has passed, and returns the present. */
    private long settle() {
        long now = platform.nanoTime();
        double seconds = (now - settledNanos) / 1e9;
        double inDebt = Math.min(seconds, Math.max(0, -balance / rate));
        settledNanos = now;
        balance = Math.min(rate * LONGEST_BURST_SECONDS, balance + seconds * rate);
        double growthPerSecond = now - slowedNanos < CAUTIOUS_NANOS ? GROWTH_PER_SECOND : QUICK_GROWTH_PER_SECOND;
        rate = Math.min(MOST_RATE, rate * (1 + growthPerSecond * inDebt));
        backlogSeconds = Math.max(0, backlogSeconds + inDebt - (seconds - inDebt));
        return now;
    }
}
