package dev.ledgerline.core.sequence;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of many waiting threads make a call to the store for them all, and wakes the others directly. A plain lock
 * would have them file out through it one by one, each waiting for a core, before the next call could begin.
 */
final class Combiner<W extends Combiner.Waiter> {
    private final Platform platform;
    private final Runnable round;
    private final Lock turn;
    private final Deque<W> queue = new ConcurrentLinkedDeque<>();

    /** Guarded by {@link #turn}. */
    private List<Waiter> served = new ArrayList<>();

    /** One thread's wait. The thread that has the turn writes to it, and its owner reads it once it is settled. */
    static class Waiter {
        private final Semaphore wakeUp = new Semaphore(0);
        private @Nullable RuntimeException failure;
        private volatile boolean settled;
    }

    /** Each {@code round} must {@link #takeAll take all} waiters and {@link #serve} them. */
    Combiner(Platform platform, Runnable round) {
        this.platform = platform;
        this.round = round;
        this.turn = platform.newLock();
    }

    /**
     * Queues {@code item} and waits, or runs rounds, until it has been served. Throws what its round failed with.
     *
     * @return false if that took too long
     */
    boolean await(W item) {
        Waiter waiter = item;
        queue.add(item);
        long deadline = platform.nanoTime() + LockWaits.PATIENCE.toNanos();
        while (!waiter.settled) {
            if (turn.tryLock()) {
                withTurn(() -> {
                    if (!waiter.settled) {
                        round.run();
                    }
                });
            } else if (!platform.acquire(waiter.wakeUp, Duration.ofNanos(deadline - platform.nanoTime()))
                    && !waiter.settled) {
                queue.remove(item);
                wakeNext();
                return false;
            }
        }
        if (waiter.failure != null) {
            throw waiter.failure;
        }
        return true;
    }

    List<W> takeAll() {
        List<W> taken = new ArrayList<>();
        for (W waiter = queue.poll(); waiter != null; waiter = queue.poll()) {
            taken.add(waiter);
        }
        return taken;
    }

    /** Runs {@code work} between two rounds. */
    void alone(String activity, Runnable work) {
        LockWaits.await(turn, activity);
        withTurn(work);
    }

    /**
     * Runs {@code work} and then releases the group, with its failure if it fails.
     *
     * @param cutShort what the group hears if an {@link Error} ends the work
     */
    void serve(List<W> group, Supplier<RuntimeException> cutShort, Runnable work) {
        RuntimeException failure = null;
        boolean ended = false;
        try {
            work.run();
            ended = true;
        } catch (RuntimeException e) {
            failure = e;
            ended = true;
        } finally {
            failure = ended ? failure : cutShort.get();
            for (Waiter waiter : group) {
                waiter.failure = failure;
                waiter.settled = true;
                served.add(waiter);
            }
        }
    }

    private void withTurn(Runnable work) {
        try {
            work.run();
        } finally {
            List<Waiter> toWake = served;
            served = new ArrayList<>();
            turn.unlock();
            // The next round first, and none while holding the turn: a woken thread may take this one's core.
            wakeNext();
            toWake.forEach(waiter -> waiter.wakeUp.release());
        }
    }

    private void wakeNext() {
        Waiter next = queue.peek();

        if (next != null) {
            next.wakeUp.release();
        }
    }
}
