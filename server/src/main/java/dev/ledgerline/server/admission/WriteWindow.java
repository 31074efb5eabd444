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

    /** The same while no client gives up. A cold sequencer is slow over each write, however few it has. */
    static final int LEAST_FOR_PATIENT = 128;

    /** A write ought to take this long at most, beside its wait for the slot before its own, and for its own. */
    static final Duration QUEUEING = Duration.ofMillis(300);

    private static final int SLOTS_WAITED_FOR = 2;

    /** Slots may be slow because they wait for a core, which more writes would not help. So they count only up to this, and not in an overload. */
    private static final Duration LONGEST_BY_MEAN = Duration.ofSeconds(1);

    private static final int SLOTS_AVERAGED = 32;

    /** The quickest slot shows for this long what the store takes at least. */
    private static final Duration QUICKEST_LASTS = Duration.ofSeconds(2);

    /** An overload comes back as soon as its clients do. */
    private static final Duration STRICT_AFTER_OVERLOAD = Duration.ofSeconds(10);

    private final Set<Write> begun = new LinkedHashSet<>();
    private long slotNanos;
    private long meanSlotNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long quickestSinceNanos;
    private long strictUntilNanos;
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
        quickestSinceNanos = nowNanos;
        strictUntilNanos = nowNanos;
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
            if (!slotTime.isZero()) {
                noteSlot(slotTime.toNanos(), nowNanos);
            }
        }
    }

    private void noteSlot(long nanos, long nowNanos) {
        meanSlotNanos += (nanos - meanSlotNanos) / SLOTS_AVERAGED;
        quickestNanos = Math.min(quickestNanos, nanos);
        if (slotNanos == 0 || nowNanos - quickestSinceNanos >= QUICKEST_LASTS.toNanos()) {
            slotNanos = quickestNanos;
            quickestNanos = Long.MAX_VALUE;
            quickestSinceNanos = nowNanos;
        }
    }

    void noteOverload(long nowNanos) {
        strictUntilNanos = nowNanos + STRICT_AFTER_OVERLOAD.toNanos();
    }

    void notePatience(long nowNanos) {
        strictUntilNanos = nowNanos;
    }

    /**
     * A burst is best begun whole, since it shares its slots. So the bound holds only once a write is late, or after an overload.
     *
     * @param beginning those that have a place, and have not got as far as {@link #begin}
     */
    boolean holdsBack(int beginning, long nowNanos) {
        double beyondFinished = begun.size() + beginning - finishedLately(nowNanos);
        return isStrict(nowNanos) ? beyondFinished >= LEAST : beyondFinished >= LEAST_FOR_PATIENT && isLate(nowNanos);
    }

    /** Whether writes are late although many finish. */
    boolean isDraining(boolean areOthersWaiting, long nowNanos) {
        return finishedLately(nowNanos) >= LEAST && (areOthersWaiting || isOverdue(nowNanos));
    }

    /** Whether many are under way, and late. */
    boolean isBehind(long nowNanos) {
        return begun.size() >= LEAST_FOR_PATIENT && isOverdue(nowNanos);
    }

    private boolean isOverdue(long nowNanos) {
        return oldestNanos(nowNanos) > dueNanos(nowNanos);
    }

    private boolean isStrict(long nowNanos) {
        return nowNanos - strictUntilNanos < 0;
    }

    private boolean isLate(long nowNanos) {
        return oldestNanos(nowNanos) > dueNanos(nowNanos) / 2;
    }

    private long oldestNanos(long nowNanos) {
        return begun.isEmpty() ? 0 : nowNanos - begun.iterator().next().sinceNanos;
    }

    boolean isIdle(long nowNanos) {
        return begun.isEmpty() && finishedLately(nowNanos) < 1 && !isStrict(nowNanos);
    }

    private double finishedLately(long nowNanos) {
        return finished * Math.exp((countedNanos - nowNanos) / dueNanos(nowNanos));
    }

    private double dueNanos(long nowNanos) {
        long least = QUEUEING.toNanos() + SLOTS_WAITED_FOR * slotNanos;
        long usual = QUEUEING.toNanos() + SLOTS_WAITED_FOR * meanSlotNanos;
        return (double) (isStrict(nowNanos) ? least : Math.max(least, Math.min(usual, LONGEST_BY_MEAN.toNanos())));
    }
}
