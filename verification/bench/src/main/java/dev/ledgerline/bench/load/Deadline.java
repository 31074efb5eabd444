package dev.ledgerline.bench.load;

import dev.ledgerline.core.runtime.Daemons;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Interrupts the thread that made it, at which the client closes the connection of that thread's request. */
final class Deadline {
    private static final ScheduledThreadPoolExecutor TIMER =
            new ScheduledThreadPoolExecutor(1, job -> Daemons.named("deadline", job));

    private final Thread caller = Thread.currentThread();
    private final Future<?> alarm;
    private boolean over;
    private boolean expired;

    /** The client gave up. */
    static final class Expired extends IOException {
        private static final long serialVersionUID = 1;
    }

    private Deadline(long nanoTime) {
        alarm = TIMER.schedule(this::expire, nanoTime - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    static Answer sendBy(long nanoTime, Session.Request request) throws IOException {
        Deadline deadline = new Deadline(nanoTime);
        try {
            return request.send();
        } catch (IOException | RuntimeException e) {
            if (deadline.end()) {
                throw new Expired();
            }
            throw e;
        } finally {
            deadline.end();
        }
    }

    /** Leaves the caller uninterrupted, and returns whether the time had run out. */
    private synchronized boolean end() {
        alarm.cancel(false);
        if (expired && !over) {
            Thread.interrupted();
        }
        over = true;
        return expired;
    }

    private synchronized void expire() {
        if (!over) {
            expired = true;
            caller.interrupt();
        }
    }
}
