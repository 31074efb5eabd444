package dev.ledgerline.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bound on the threads that come and go with the load, since a store that falls silent makes every kind of them pile
 * up at once. Helpers, which their work can do without, get only the first two thirds. Thread-safe.
 */
final class SharedThreads {
    private static final Logger LOG = LoggerFactory.getLogger(SharedThreads.class);

    private final int most;
    private final Executor pool;
    private final AtomicLong refusals = new AtomicLong();

    // Guarded by this.
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    SharedThreads(int most) {
        this(most, Daemons.POOL);
    }

    SharedThreads(int most, Executor pool) {
        this.most = most;
        this.pool = pool;
    }

    /** Jobs that find no thread begin later, in order. */
    void start(Runnable job) {
        synchronized (this) {
            if (running == most) {
                waiting.add(job);
                return;
            }
            running++;
        }
        startAtOnce(() -> serve(job));
    }

    /** Outside the bound. If the system refuses a thread, the caller runs the job, since others may be waiting for it. */
    void startAtOnce(Runnable job) {
        if (!tryExecute(job)) {
            job.run();
        }
    }

    boolean tryStart(Runnable helper) {
        synchronized (this) {
            if (running >= most - most / 3) {
                return false;
            }
            running++;
        }
        if (tryExecute(() -> serve(helper))) {
            return true;
        }
        synchronized (this) {
            running--;
        }
        return false;
    }

    private boolean tryExecute(Runnable job) {
        try {
            pool.execute(job);
            return true;
        } catch (OutOfMemoryError noThread) {
            long count = refusals.incrementAndGet();
            if (Long.bitCount(count) == 1) {
                LOG.error(
                        "The system has refused a thread {} times. Raise its limit on threads: {}",
                        count,
                        noThread.toString());
            }
            return false;
        }
    }

    private void serve(Runnable first) {
        for (Runnable job = first; job != null; job = next()) {
            try {
                job.run();
            } catch (RuntimeException | Error failure) {
                // As if it had ended a thread of its own, while this one stays for the jobs that wait.
                Thread self = Thread.currentThread();
                self.getUncaughtExceptionHandler().uncaughtException(self, failure);
            }
            Thread.interrupted();
        }
    }

    private synchronized @Nullable Runnable next() {
        running -= waiting.isEmpty() ? 1 : 0;
        return waiting.poll();
    }
}
