package dev.ledgerline.core.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which threads compute, since the system would share the cores evenly among all of them. Thread-safe.
 *
 * <ol>
 *   <li>A sequencer's serial step never waits. Folds wait only for each other, once they have half of the cores.
 *   <li>Cheap work has a turn for each core that those leave, and for half of all at least.
 *   <li>Costly work shares the rest, in short slices and the cheapest first, and leaves one core free while cheap work
 *       keeps coming.
 * </ol>
 *
 * <p>A long wait earns nobody a turn, or an overload would set all threads running. But a turn lapses if it is held for
 * long without a slice's end, so nobody waits for a holder that is blocked, perhaps by the waiter itself.
 */
public final class Turns {
    private static final long SLICE_NANOS = 1_000_000;

    /** A core is kept free for this long after cheap work. */
    private static final long RESERVED_NANOS = 1_000_000_000;

    /** A waiter counts as having come later by this, for each doubling of what it has cost. */
    private static final long HANDICAP_NANOS = 2_000_000;

    /** Handing a turn over takes a tenth of a slice, so work keeps it this much longer from work that is no cheaper. */
    private static final long HOLDER_LEAD_NANOS = 8_000_000;

    private static final int BORDERLINE_PART_OF_LEASE = 25;

    private static final ThreadLocal<@Nullable Stay> STAY = new ThreadLocal<>();

    private final int cores;
    private final Duration lease;
    private final LongSupplier nanoClock;
    private final LongSupplier threadCpuNanos;

    private volatile long reservedUntilNanos;

    // Guarded by this.
    private final Rank serial = new Rank();
    private final Rank folds = new Rank();
    private final Rank cheap = new Rank();
    private final Rank costly = new Rank(new PriorityQueue<>((a, b) -> Long.signum(a.rankNanos - b.rankNanos)));

    private record Rank(List<Stay> running, Queue<Waiter> waiting) {
        Rank() {
            this(new ArrayDeque<>());
        }

        Rank(Queue<Waiter> waiting) {
            this(new ArrayList<>(), waiting);
        }
    }

    private static final class Waiter {
        final Stay stay;
        final long rankNanos;
        final long handicapNanos;
        final Semaphore woken = new Semaphore(0);
        volatile boolean isServed;

        Waiter(Stay stay, long rankNanos, long handicapNanos) {
            this.stay = stay;
            this.rankNanos = rankNanos;
            this.handicapNanos = handicapNanos;
        }

        boolean isWokenWithin(Duration period) {
            try {
                return woken.tryAcquire(period.toNanos(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
    }

    /** @param lease after which a turn lapses */
    Turns(int cores, Duration lease, LongSupplier nanoClock, LongSupplier threadCpuNanos) {
        this.cores = cores;
        this.lease = lease;
        this.nanoClock = nanoClock;
        this.threadCpuNanos = threadCpuNanos;
        this.reservedUntilNanos = nanoClock.getAsLong();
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
        if (stay != null && (isUrgent || stay.effort.isCostly())) {
            return stay.effort;
        }
        return isUrgent ? new Effort() : Effort.costly();
    }

    /** Runs {@code job} once it has a turn. */
    <T> T inTurn(Effort effort, Supplier<T> job) {
        Stay outer = STAY.get();
        try (Stay stay = new Stay(outer != null && outer.effort.isSerial() ? outer.effort : effort)) {
            if (stay.effort.isCostly()) {
                stay.pace();
            } else {
                takeCheapTurn(stay);
            }
            return job.get();
        } finally {
            if (!effort.isCostly()) {
                reservedUntilNanos = nanoClock.getAsLong() + RESERVED_NANOS;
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
        return Math.max(0, coresLeft() - cheap.running.size() - costly.running.size());
    }

    synchronized int waiting() {
        return folds.waiting.size() + cheap.waiting.size() + costly.waiting.size();
    }

    /** Newcomers may pass those who have not waited long, since turns in strict order leave cores idle. */
    private void takeCheapTurn(Stay stay) {
        Waiter waiter;
        synchronized (this) {
            long nowNanos = nanoClock.getAsLong();
            Waiter first = cheap.waiting.peek();
            if (hasCheapTurn() && (first == null || nowNanos - first.rankNanos < lease.toNanos() / 2)) {
                grant(cheap, stay);
                return;
            }
            waiter = new Waiter(stay, nowNanos, 0);
            cheap.waiting.add(waiter);
        }
        await(cheap, waiter, false);
    }

    private void takeFoldTurn(Stay stay) {
        Waiter waiter = new Waiter(stay, 0, 0);
        synchronized (this) {
            folds.waiting.add(waiter);
            admit();
        }
        await(folds, waiter, false);
    }

    /** A holder keeps its turn unless another has a better claim. Returns the length of the slice. */
    private long takeCostlyTurn(Stay stay) {
        long handicapNanos = handicapOf(stay.effort);
        Waiter waiter;
        synchronized (this) {
            boolean leads = stay.isIn(costly)
                    && !costly.waiting.isEmpty()
                    && costly.waiting.element().handicapNanos >= handicapNanos;
            waiter = new Waiter(
                    stay, nanoClock.getAsLong() + handicapNanos - (leads ? HOLDER_LEAD_NANOS : 0), handicapNanos);
            revoke(stay);
            costly.waiting.add(waiter);
            admit();
        }
        return await(costly, waiter, stay.effort.isBorderline())
                ? SLICE_NANOS
                : lease.toNanos() / BORDERLINE_PART_OF_LEASE;
    }

    /**
     * Returns false if the waiter has gone ahead of its turn. Besides an interrupt, only {@code isBorderline} lets it:
     * such work has had a cheap turn, and ceases to be borderline within milliseconds.
     */
    private boolean await(Rank rank, Waiter waiter, boolean isBorderline) {
        Duration look = lease.dividedBy(isBorderline ? BORDERLINE_PART_OF_LEASE : 2);
        while (!waiter.isServed) {
            boolean isWoken = Trace.get(Phase.PERMIT, () -> waiter.isWokenWithin(look));
            synchronized (this) {
                if (!isWoken) {
                    revokeLapsed();
                }
                boolean isNextCheap = waiter.equals(cheap.waiting.peek()) && hasCheapTurn();
                boolean goesAhead = isBorderline || Thread.currentThread().isInterrupted();
                if (!waiter.isServed && (isNextCheap || goesAhead)) {
                    rank.waiting.remove(waiter);
                    grant(rank, waiter.stay);
                    admit();
                    return isNextCheap;
                }
            }
        }
        return true;
    }

    private static long handicapOf(Effort effort) {
        long multiple = Math.min(effort.spentNanos(), Effort.BULK_NANOS) / Effort.CHEAP_NANOS;
        return HANDICAP_NANOS * (Long.SIZE - Long.numberOfLeadingZeros(multiple));
    }

    private synchronized void grant(Rank rank, Stay stay) {
        rank.running.add(stay);
        stay.renewedNanos = nanoClock.getAsLong();
        stay.rank = rank;
    }

    private void revoke(Stay stay) {
        Rank rank = stay.rank;
        if (rank != null) {
            rank.running.remove(stay);
            stay.rank = null;
        }
    }

    private void revokeLapsed() {
        long nowNanos = nanoClock.getAsLong();
        for (Rank rank : List.of(serial, folds, cheap, costly)) {
            rank.running.stream()
                    .filter(stay -> nowNanos - stay.renewedNanos > lease.toNanos())
                    .toList()
                    .forEach(this::revoke);
        }
        admit();
    }

    /** Must follow whatever may free a turn. */
    private void admit() {
        while (!folds.waiting.isEmpty() && folds.running.size() < (cores + 1) / 2) {
            serveFirst(folds);
        }
        int forCostlyWork = coresLeft() - Math.max(1, cheap.running.size());
        while (!costly.waiting.isEmpty()
                && (costly.running.size() < forCostlyWork || costly.running.size() < assuredTurns())) {
            serveFirst(costly);
        }
        Waiter next = cheap.waiting.peek();
        if (next != null && hasCheapTurn() && next.woken.availablePermits() == 0) {
            next.woken.release();
        }
    }

    private void serveFirst(Rank rank) {
        Waiter first = rank.waiting.remove();
        grant(rank, first.stay);
        first.isServed = true;
        first.woken.release();
    }

    private int coresLeft() {
        return cores - serial.running.size() - folds.running.size();
    }

    /** With fewer than half of the cores, small plans and commits would lose their share to threads that take no turns. */
    private boolean hasCheapTurn() {
        return cheap.running.size() < Math.max((cores + 1) / 2, coresLeft());
    }

    /** Half of the cores, since every commit pays for runs that await compaction. Bulk work alone makes do with a quarter. */
    private int assuredTurns() {
        return costly.waiting.stream().allMatch(waiter -> waiter.stay.effort.isBulk())
                ? (cores + 3) / 4
                : (cores + 1) / 2;
    }

    /** One thread's work on one account. */
    private final class Stay implements AutoCloseable {
        private final Effort effort;
        private final @Nullable Stay outer = STAY.get();

        /** That in which it has a turn. */
        private volatile @Nullable Rank rank;

        private volatile long renewedNanos;
        private long sliceEndNanos = nanoClock.getAsLong() + SLICE_NANOS;
        private long chargedCpuNanos = threadCpuNanos.getAsLong();

        Stay(Effort effort) {
            this.effort = effort;
            Turns.leave();
            STAY.set(this);
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isIn(Rank other) {
            return rank == other;
        }

        void pace() {
            long nowNanos = nanoClock.getAsLong();
            if (effort.isSerial() || effort.isFold()) {
                paceForemost(nowNanos);
                return;
            }
            boolean isSliceOver = nowNanos - sliceEndNanos >= 0;
            if (isSliceOver) {
                sliceEndNanos = nowNanos + SLICE_NANOS;
                charge();
            }
            if (!effort.isCostly() || (isIn(costly) && !isSliceOver)) {
                return;
            }
            if (isReservedAt(nowNanos)) {
                long sliceNanos = takeCostlyTurn(this);
                sliceEndNanos = nanoClock.getAsLong() + sliceNanos;
            } else {
                leave();
            }
        }

        private void paceForemost(long nowNanos) {
            if (rank != null) {
                renewedNanos = nowNanos;
            } else if (effort.isSerial()) {
                grant(serial, this);
            } else if (isReservedAt(nowNanos)) {
                takeFoldTurn(this);
            }
        }

        private boolean isReservedAt(long nowNanos) {
            return nowNanos - reservedUntilNanos < 0;
        }

        void leave() {
            if (rank != null) {
                synchronized (Turns.this) {
                    revoke(this);
                    admit();
                }
            }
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
