package dev.ledgerline.server.admission;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the writes to one table that have begun and wait for its sequencer, wherever that is. So a backlog forms in
 * front of the lane, where a request is still unparsed and can be dropped, and not behind it.
 *
 * <p>As many may be under way as have finished within the time that one ought to take. By Little's law each then takes
 * about that long, whatever the sequencer's pace. While they take less, the bound doubles with each round trip.
 * Not thread-safe. See journal/overload.md.
 */
final class WriteWindow {
    /** So many may always be under way. */
    static final int LEAST = 16;

    /** A write ought to take this long at most, beside its wait for the slot before its own, and for its own. */
    static final Duration QUEUEING = Duration.ofMillis(300);

    private static final int SLOTS_WAITED_FOR = 2;
    private static final double WEIGHT_OF_NEWEST = 0.125;

    private final Set<Write> begun = new LinkedHashSet<>();
    private double slotNanos;
    private double finished;
    private long countedNanos;

    static final class Write {
        private final long sinceNanos;

        private Write(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    WriteWindow(long nowNanos) {
        countedNanos = nowNanos;
    }

    Write begin(long nowNanos) {
        Write write = new Write(nowNanos);
        begun.add(write);
        return write;
    }

    /** @param slotTime how long the store took over its slot, or zero if it had none */
    void end(Write write, Duration slotTime, long nowNanos) {
        if (begun.remove(write)) {
            finished = finishedLately(nowNanos) + 1;
            countedNanos = nowNanos;
            slotNanos += slotTime.isZero() ? 0 : WEIGHT_OF_NEWEST * ((double) slotTime.toNanos() - slotNanos);
        }
    }

    /** @param beginning those that have a place, and have not got as far as {@link #begin} */
    boolean isFull(int beginning, long nowNanos) {
        return begun.size() + beginning >= LEAST + finishedLately(nowNanos);
    }

    /** Until then, a burst is best begun whole, since it shares its slots. */
    boolean isLate(long nowNanos) {
        return !begun.isEmpty() && nowNanos - begun.iterator().next().sinceNanos > dueNanos() / 2;
    }

    boolean isIdle(long nowNanos) {
        return begun.isEmpty() && finishedLately(nowNanos) < 1;
    }

    private double finishedLately(long nowNanos) {
        return finished * Math.exp((countedNanos - nowNanos) / dueNanos());
    }

    private double dueNanos() {
        return (double) QUEUEING.toNanos() + SLOTS_WAITED_FOR * slotNanos;
    }
}
