package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets writes into preparation only as fast as the drafts take them, and only while their {@link Backlog} allows. The
 * rest wait in order and need no thread. A write that is refused here has not been drafted. Thread-safe.
 */
final class Intake {
    /** Writes that are being prepared or wait for a draft: three slots of usual commits. */
    static final int WINDOW = 128;

    /** The right to be prepared. It is closed once the write waits for a draft, or has failed. */
    interface Place extends AutoCloseable {
        @Override
        void close();
    }

    private final Platform platform;
    private final Supplier<TableState> head;
    private final IntSupplier prepared;

    // Guarded by this, which is never taken under the sequencer's lock.
    private final Deque<Waiter> line = new ArrayDeque<>();
    private final Deque<Waiter> heldBack = new ArrayDeque<>();
    /** They have places, and their owners have yet to come with a thread. */
    private final Set<Waiter> called = new LinkedHashSet<>();

    private int preparing;
    private boolean isWorkingOff;
    private long reviewedSlot = -1;

    private final class Waiter {
        final Backlog backlog;
        final boolean isAgain;
        final long sinceNanos = platform.nanoTime();
        final Semaphore answered = new Semaphore(0);
        final CompletableFuture<Boolean> smooth = new CompletableFuture<>();

        // Guarded by the intake.
        boolean hasThread;
        boolean wasHeldBack;

        @Nullable
        RuntimeException refusal;

        Waiter(Backlog backlog, boolean isAgain) {
            this.backlog = backlog;
            this.isAgain = isAgain;
        }

        long nanosLeft() {
            return sinceNanos + LockWaits.PATIENCE.toNanos() - platform.nanoTime();
        }

        void wake() {
            answered.release();
            smooth.complete(false);
        }
    }

    /** @param prepared how many proposals wait for a draft */
    Intake(Platform platform, Supplier<TableState> head, IntSupplier prepared) {
        this.platform = platform;
        this.head = head;
        this.prepared = prepared;
    }

    /**
     * Runs {@code prepare} on the owner's thread, now or when the write is next.
     *
     * @param isAgain whether it has been prepared before. It then waits only for its backlog, since the writes in the
     *     window may be waiting for it.
     */
    <T> Pending<T> admit(Backlog backlog, boolean isAgain, Function<Place, Pending<T>> prepare) {
        Waiter waiter = new Waiter(backlog, isAgain);
        synchronized (this) {
            if (isAgain) {
                line.addFirst(waiter);
            } else {
                line.addLast(waiter);
            }
        }
        advance();
        Supplier<Pending<T>> rest = () -> prepare.apply(enter(waiter));
        return waiter.smooth.isDone() ? rest.get() : Pending.after(waiter.smooth, rest);
    }

    /** Must follow each draft and each slot. */
    void advance() {
        List<Waiter> answered = new ArrayList<>();
        Backlog backlog;
        synchronized (this) {
            if (line.isEmpty() && heldBack.isEmpty()) {
                return;
            }
            TableState state = head.get();
            review(state);
            callNext(state, answered);
            backlog = isWorkingOff || heldBack.isEmpty() ? null : heldBack.element().backlog;
            isWorkingOff |= backlog != null;
        }
        answered.forEach(Waiter::wake);
        // A process that has no thread to spare leaves it to its maintenance.
        if (backlog != null && !platform.tryStart(() -> workOff(backlog))) {
            synchronized (this) {
                isWorkingOff = false;
            }
        }
    }

    void refuseAll(RuntimeException cause) {
        refuse(heldBack, cause);
        refuse(line, cause);
    }

    /** Those that were held back came before all in the line, and are judged anew once for each slot. */
    private void review(TableState state) {
        if (state.slot() != reviewedSlot) {
            reviewedSlot = state.slot();
            while (!heldBack.isEmpty()) {
                line.addFirst(heldBack.removeLast());
            }
        }
    }

    private void callNext(TableState state, List<Waiter> answered) {
        int atWork = preparing + prepared.getAsInt();
        if (atWork + called.size() >= WINDOW) {
            called.removeIf(absent -> absent.nanosLeft() <= 0);
        }
        for (Waiter next = takeNext(atWork); next != null; next = takeNext(atWork)) {
            if (next.nanosLeft() <= 0) {
                next.refusal = overdue(next);
                answered.add(next);
            } else if (next.backlog.holdsBackIn(state)) {
                next.wasHeldBack = true;
                heldBack.add(next);
            } else {
                called.add(next);
                answered.add(next);
            }
        }
    }

    private @Nullable Waiter takeNext(int atWork) {
        Waiter first = line.peek();
        if (first == null || first.isAgain || atWork + called.size() < WINDOW) {
            return line.poll();
        }
        // The owners of those that were called may be waiting for the very threads that wait here.
        Waiter blocking = atWork > 0 || called.stream().anyMatch(waiter -> waiter.hasThread)
                ? null
                : line.stream().filter(waiter -> waiter.hasThread).findFirst().orElse(null);
        return blocking != null && line.remove(blocking) ? blocking : null;
    }

    private Place enter(Waiter waiter) {
        if (!waiter.answered.tryAcquire()) {
            synchronized (this) {
                waiter.hasThread = true;
            }
            advance();
            Duration left = Duration.ofNanos(Math.max(0, waiter.nanosLeft()));
            Trace.get(Phase.TURN, () -> platform.acquire(waiter.answered, left));
        }
        synchronized (this) {
            if (waiter.wasHeldBack) {
                Trace.explain(Phase.TURN, Phase.CHECKPOINT, platform.nanoTime() - waiter.sinceNanos);
            }
            if (waiter.refusal != null) {
                throw waiter.refusal;
            } else if (!called.remove(waiter)) {
                line.remove(waiter);
                heldBack.remove(waiter);
                throw overdue(waiter);
            }
            preparing++;
        }
        return this::leave;
    }

    private void leave() {
        synchronized (this) {
            preparing--;
        }
        advance();
    }

    private void workOff(Backlog backlog) {
        try {
            backlog.workOff();
        } catch (RuntimeException e) {
            refuse(heldBack, e);
        } finally {
            synchronized (this) {
                isWorkingOff = false;
                reviewedSlot = -1;
            }
        }
        advance();
    }

    private void refuse(Deque<Waiter> waiters, RuntimeException cause) {
        List<Waiter> refused;
        synchronized (this) {
            refused = List.copyOf(waiters);
            waiters.clear();
            refused.forEach(waiter -> waiter.refusal = cause);
        }
        refused.forEach(Waiter::wake);
    }

    private static LedgerlineException overdue(Waiter waiter) {
        return LedgerlineException.busy((waiter.wasHeldBack
                        ? "The table's checkpoints are too far behind to take more writes."
                        : "The table gets more writes than its sequencer or the store can take.")
                + " Nothing was written. Try again.");
    }
}
