package dev.ledgerline.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One bound on the threads that come and go with the load, since a store that falls silent makes every kind of them pile
 * up at once. Helpers, which their work can do without, get only the first two thirds. Thread-safe.
 */
final class SharedThreads {
    private final int most;

    // Guarded by this.
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    SharedThreads(int most) {
        this.most = most;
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
        begin(job);
    }

    boolean tryStart(Runnable helper) {
        synchronized (this) {
            if (running >= most - most / 3) {
                return false;
            }
            running++;
        }
        begin(helper);
        return true;
    }

    private void begin(Runnable job) {
        try {
            Daemons.POOL.execute(() -> serve(job));
        } catch (RuntimeException | Error notStarted) {
            synchronized (this) {
                running--;
            }
            throw notStarted;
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
