package dev.ledgerline.core.runtime;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A loop whose indexes any thread may take. Its owner waits only for indexes that were taken, never for a helper. */
final class Loop {
    private static final Duration LONG_WAIT = Duration.ofHours(1);

    private final int count;
    private final IoClass ioClass = IoClass.current();
    private final Runnable tellOwnerOfWait = StoreWaits.announcer();
    private final Consumer<Loop> onWait;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger unfinished;
    private final Semaphore finished = new Semaphore(0);
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    // Cleared at the end, so that a helper still in a queue does not keep the job's buffers alive.
    private volatile @Nullable IntConsumer job;

    Loop(int count, IntConsumer job) {
        this(count, job, loop -> {});
    }

    /** @param onWait called once for each index that waits for the store while others have yet to be taken */
    Loop(int count, IntConsumer job, Consumer<Loop> onWait) {
        this.onWait = onWait;
        this.count = count;
        this.unfinished = new AtomicInteger(count);
        this.job = job;
    }

    int untaken() {
        return Math.max(0, count - next.get());
    }

    /** Takes and runs one index, and says whether more are left. */
    boolean step() {
        int index = next.getAndIncrement();
        IntConsumer body = job;
        if (index >= count || body == null) {
            return false;
        }
        try {
            if (failure.get() == null) {
                new StoreWaits.Watch(this::indexWaits).over(() -> ioClass.run(() -> body.accept(index)));
            }
        } catch (Throwable thrown) {
            failure.compareAndSet(null, thrown);
        }
        if (unfinished.decrementAndGet() == 0) {
            finished.release();
        }
        return index + 1 < count;
    }

    private void indexWaits() {
        tellOwnerOfWait.run();
        if (next.get() < count) {
            onWait.accept(this);
        }
    }

    void runRemaining() {
        boolean more = true;
        while (more) {
            more = step();
        }
    }

    /** Ignores interrupts, because the jobs still running use buffers that the owner frees next. */
    void complete(Platform platform) {
        runRemaining();
        if (unfinished.get() > 0) {
            Turns.leave();
        }
        boolean interrupted = false;
        try (Trace.Span unused = Trace.awaitOthers()) {
            while (!platform.acquire(finished, LONG_WAIT)) {
                interrupted |= Thread.interrupted();
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        job = null;
        Throwable thrown = failure.get();
        if (thrown != null) {
            throw unchecked(thrown);
        }
    }

    static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException runtime
                ? runtime
                : new LedgerlineException(ErrorCode.INTERNAL, "A job failed: " + thrown, thrown);
    }
}
