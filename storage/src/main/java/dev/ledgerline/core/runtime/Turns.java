package dev.ledgerline.core.runtime;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which threads compute, since the system would share the cores evenly among all of them. Cheap work has a turn
 * for each core. Costly work shares the cores that this leaves, in short slices and the cheapest first, and leaves one
 * free while cheap work keeps coming. Threads that the system runs only when others do not need no such rules, and
 * just take turns at all of the cores. Only speed depends on a turn, so nobody waits long for one. Thread-safe.
 */
public final class Turns {
    private static final long SLICE_NANOS = 1_000_000;

    private static final long BULK_SLICE_NANOS = 20_000_000;

    /** A core is kept free for this long after cheap work. */
    private static final long RESERVED_NANOS = 1_000_000_000;

    /** A waiter counts as having come later by this, for each doubling of what it has cost. */
    private static final long HANDICAP_NANOS = 2_000_000;

    /** Handing a turn over takes a tenth of a slice, so work keeps it this much longer from work that is no cheaper. */
    private static final long HOLDER_LEAD_NANOS = 8_000_000;

    private static final int BORDERLINE_PART_OF_PATIENCE = 25;
    private static final int PATIENCES_IN_MOVING_QUEUE = 10;

    private static final ThreadLocal<@Nullable Stay> STAY = new ThreadLocal<>();

    private final int cores;
    private final Duration patience;
    private final LongSupplier nanoClock;
    private final LongSupplier threadCpuNanos;

    /** Newcomers may pass those who wait, since turns in strict order leave cores idle. */
    private final Semaphore cheapTurns;

    /** More at once would hold the locks that requests need while they queue for a core. */
    private final Semaphore bulkTurns;

    private final AtomicLong cheapTurnsEnded = new AtomicLong();
    private volatile Reserve reserve;

    // Guarded by this.
    private final Queue<Waiter> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.rankNanos - b.rankNanos));
    private int costlyRunning;

    private record Waiter(long rankNanos, long handicapNanos, boolean isBulk, Semaphore admitted) {}

    /** Every large plan begins as cheap work. It keeps no core free once it has proven costly. A race only costs speed. */
    private record Reserve(Effort latest, long ownUntilNanos, long earlierUntilNanos) {
        long untilNanos() {
            return latest.isCostly() ? earlierUntilNanos : ownUntilNanos;
        }

        Reserve after(Effort cheap, long nowNanos) {
            return new Reserve(
                    cheap, nowNanos + RESERVED_NANOS, cheap.equals(latest) ? earlierUntilNanos : untilNanos());
        }
    }

    private enum Turn {
        NONE,
        CHEAP,
        COSTLY,
        BULK,
        /** A bulk thread that has waited in vain goes ahead for a slice. */
        OVERDUE
    }

    Turns(int cores, Duration patience, LongSupplier nanoClock, LongSupplier threadCpuNanos) {
        this.cores = cores;
        this.patience = patience;
        this.nanoClock = nanoClock;
        this.threadCpuNanos = threadCpuNanos;
        this.cheapTurns = new Semaphore(cores);
        this.bulkTurns = new Semaphore(cores, true);
        this.reserve = new Reserve(Effort.costly(), 0, nanoClock.getAsLong());
    }

    /** The calling thread is about to wait, and gives up any turn. Costly work takes another at its next slice. */
    public static void leave() {
        Stay stay = STAY.get();
        if (stay != null) {
            stay.leave();
        }
    }

    /** Whose account the jobs go on that the calling thread hands to others. */
    static Effort effortFor(Cores.Priority priority) {
        Stay stay = STAY.get();
        boolean isUrgent = priority == Cores.Priority.URGENT;
        if (stay != null && (isUrgent || stay.effort.isCostly() || stay.effort.isAwaited())) {
            return stay.effort;
        }
        return isUrgent ? new Effort() : Effort.costly();
    }

    /** Runs {@code job} once it has a turn. */
    <T> T inTurn(Effort effort, Supplier<T> job) {
        try (Stay stay = new Stay(effort)) {
            if (effort.isCostly() || stay.isOnBulkThread) {
                stay.pace();
            } else if (cheapTurns.tryAcquire() || (!effort.isAwaited() && awaitCheapTurn())) {
                stay.turn = Turn.CHEAP;
            }
            return job.get();
        } finally {
            if (!effort.isCostly()) {
                reserve = reserve.after(effort, nanoClock.getAsLong());
            }
        }
    }

    /** Runs {@code job}, which has no turn until it calls {@link #pace}. */
    void onAccount(Effort effort, Runnable job) {
        try (Stay unused = new Stay(effort)) {
            job.run();
        }
    }

    /** See {@link Cores#yieldToUrgent}. */
    void pace() {
        Stay stay = STAY.get();
        if (stay == null) {
            onAccount(effortFor(Cores.Priority.BULK), this::pace);
        } else {
            stay.pace();
        }
    }

    synchronized int freeForCheapWork() {
        return Math.max(0, cheapTurns.availablePermits() - costlyRunning);
    }

    synchronized int waiting() {
        return waiting.size() + cheapTurns.getQueueLength();
    }

    /** Goes ahead early only if the holders are stuck. If all did so in a long queue, turns would end just when they matter. */
    private boolean awaitCheapTurn() {
        long endedBefore = cheapTurnsEnded.get();
        return await(cheapTurns, patience)
                || (cheapTurnsEnded.get() - endedBefore >= cores
                        && await(cheapTurns, patience.multipliedBy(PATIENCES_IN_MOVING_QUEUE)));
    }

    private static boolean await(Semaphore signal, Duration longest) {
        return Trace.get(Phase.PERMIT, () -> Platform.system().acquire(signal, longest));
    }

    /**
     * Returns the length of the slice. Whoever waits in vain goes ahead, for as long as it has waited, so that work
     * which never yields cannot starve it.
     *
     * @param isHeld whether the caller has a turn, which it keeps unless another has a better claim
     */
    private long takeCostlyTurn(Effort effort, boolean isHeld) {
        long handicapNanos = handicapOf(effort);
        Waiter waiter;
        synchronized (this) {
            boolean leads = isHeld && !waiting.isEmpty() && waiting.element().handicapNanos >= handicapNanos;
            waiter = new Waiter(
                    nanoClock.getAsLong() + handicapNanos - (leads ? HOLDER_LEAD_NANOS : 0),
                    handicapNanos,
                    effort.isBulk(),
                    new Semaphore(0));
            costlyRunning -= isHeld ? 1 : 0;
            waiting.add(waiter);
            admit();
        }
        Duration longest = effort.isBorderline() ? patience.dividedBy(BORDERLINE_PART_OF_PATIENCE) : patience;
        if (waiter.admitted.tryAcquire() || await(waiter.admitted, longest)) {
            return SLICE_NANOS;
        }
        synchronized (this) {
            costlyRunning += waiting.remove(waiter) ? 1 : 0;
        }
        return longest.toNanos();
    }

    private static long handicapOf(Effort effort) {
        long multiple = Math.min(effort.spentNanos(), Effort.BULK_NANOS) / Effort.CHEAP_NANOS;
        return HANDICAP_NANOS * (Long.SIZE - Long.numberOfLeadingZeros(multiple));
    }

    private synchronized void endCostlyTurn() {
        costlyRunning--;
        admit();
    }

    private void admit() {
        int forCheapWork = Math.max(1, cores - cheapTurns.availablePermits());
        while (!waiting.isEmpty() && (costlyRunning < cores - forCheapWork || costlyRunning < assuredTurns())) {
            costlyRunning++;
            waiting.remove().admitted.release();
        }
    }

    /** Half of the cores, since commits end up waiting for checkpoints and compactions. Bulk work alone makes do with a quarter. */
    private int assuredTurns() {
        return waiting.stream().allMatch(Waiter::isBulk) ? (cores + 3) / 4 : (cores + 1) / 2;
    }

    /** One thread's work on one account. */
    private final class Stay implements AutoCloseable {
        private final Effort effort;
        private final @Nullable Stay outer = STAY.get();
        private final boolean isOnBulkThread = Daemons.isOnBulkThread();
        private Turn turn = Turn.NONE;
        private long sliceEndNanos = nanoClock.getAsLong() + SLICE_NANOS;
        private long chargedCpuNanos = threadCpuNanos.getAsLong();

        Stay(Effort effort) {
            this.effort = effort;
            Turns.leave();
            STAY.set(this);
        }

        void pace() {
            long nowNanos = nanoClock.getAsLong();
            if (isOnBulkThread) {
                paceBulk(nowNanos);
                return;
            }
            boolean isSliceOver = nowNanos - sliceEndNanos >= 0;
            if (isSliceOver) {
                sliceEndNanos = nowNanos + SLICE_NANOS;
                charge();
            }
            if (!effort.isCostly() || (turn == Turn.COSTLY && !isSliceOver)) {
                return;
            }
            boolean isReserved = nowNanos - reserve.untilNanos() < 0;
            if (turn == Turn.CHEAP || !isReserved) {
                leave();
            }
            if (isReserved) {
                long sliceNanos = takeCostlyTurn(effort, turn == Turn.COSTLY);
                turn = Turn.COSTLY;
                sliceEndNanos = nanoClock.getAsLong() + sliceNanos;
            }
        }

        private void paceBulk(long nowNanos) {
            if (turn == Turn.NONE || nowNanos - sliceEndNanos >= 0) {
                leave();
                turn = await(bulkTurns, patience) ? Turn.BULK : Turn.OVERDUE;
                sliceEndNanos = nanoClock.getAsLong() + BULK_SLICE_NANOS;
            }
        }

        void leave() {
            if (turn == Turn.CHEAP) {
                cheapTurnsEnded.incrementAndGet();
                cheapTurns.release();
            } else if (turn == Turn.COSTLY) {
                endCostlyTurn();
            } else if (turn == Turn.BULK) {
                bulkTurns.release();
            }
            turn = Turn.NONE;
        }

        private void charge() {
            long cpuNanos = threadCpuNanos.getAsLong();
            effort.add(cpuNanos - chargedCpuNanos);
            chargedCpuNanos = cpuNanos;
        }

        @Override
        public void close() {
            leave();
            charge();
            STAY.set(outer);
        }
    }
}
