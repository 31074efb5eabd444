package dev.ledgerline.core.io;

import java.time.Duration;
import java.util.Arrays;

/** How long one kind of small call has lately taken. Thread-safe. */
public final class Latencies {
    /** This many calls in a row are judged together. */
    static final int GROUP = 9;

    private static final int REMEMBERED = 16 * GROUP;

    private static final Duration FIRST_GUESS_FOR_STORE = Duration.ofMillis(100);

    /** Differences below this are a busy processor's as much as the store's. */
    private static final long NOISE_NANOS = Duration.ofMillis(3).toNanos();

    private final long[] nanos = new long[REMEMBERED];
    private long count;
    private long medianNanos;
    private long p95Nanos;

    /**
     * Follows the median down quickly and up slowly, so that an overload does not soon become usual. Following each group's
     * would have it settle on the luckiest, beside which ordinary groups seem slow.
     */
    private long usualNanos;

    Latencies() {
        this(FIRST_GUESS_FOR_STORE);
    }

    /** @param firstGuess assumed until the first group is in */
    public Latencies(Duration firstGuess) {
        this.medianNanos = firstGuess.toNanos();
        this.p95Nanos = medianNanos;
    }

    /** Returns whether this call ends a group that was much slower than usual. */
    public synchronized boolean add(long tookNanos) {
        int next = (int) (count++ % REMEMBERED);
        nanos[next] = tookNanos;
        if (count % GROUP != 0) {
            return false;
        }
        long[] all = sorted(0, (int) Math.min(count, REMEMBERED));
        medianNanos = all[all.length / 2];
        p95Nanos = all[(all.length - 1) * 95 / 100];
        long latest = sorted(next + 1 - GROUP, next + 1)[GROUP / 2];
        usualNanos = count == GROUP
                ? latest
                : usualNanos
                        + (Math.min(medianNanos, 2 * usualNanos + NOISE_NANOS) - usualNanos)
                                / (medianNanos < usualNanos ? 4 : 128);
        return latest > 2 * usualNanos + NOISE_NANOS;
    }

    /**
     * From when a call is among the slowest twentieth. On a store without a tail that is no reason to send it again, and if
     * more than that stall, they must not set the measure.
     */
    synchronized long lateNanos() {
        return Math.max(slowNanos(), Math.min(p95Nanos, 4 * slowNanos()));
    }

    synchronized long medianNanos() {
        return medianNanos;
    }

    /** From when a call is in the slower half by a margin. On a store without a tail, hardly any is. */
    public synchronized long slowNanos() {
        return medianNanos * 5 / 4 + NOISE_NANOS;
    }

    /** Whether the slow calls take far longer than the usual one, and by more than a busy processor would add. */
    synchronized boolean varyWidely() {
        return medianNanos > 6 * NOISE_NANOS && p95Nanos > medianNanos * 3 / 2;
    }

    private long[] sorted(int from, int to) {
        long[] copy = Arrays.copyOfRange(nanos, from, to);
        Arrays.sort(copy);
        return copy;
    }
}
