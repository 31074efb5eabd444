package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Requests that wait for a version to come, without a thread each and with one look at a table for all of them. */
public final class VersionWatch {
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    private record Waiter(Table table, long version, long deadlineNanos, Runnable wake) {}

    /** {@code wake} runs once, when the version exists or the time is up, and must not block. */
    void await(Table table, long version, Duration patience, Runnable wake) {
        waiters.add(new Waiter(table, version, System.nanoTime() + patience.toNanos(), wake));
    }

    /** Makes every wait end at the next poll. */
    public void stop() {
        stopped = true;
    }

    /** To be called often, by one thread, which it may block. */
    public void poll() {
        Map<String, Long> newestById = new HashMap<>();
        for (var each = waiters.iterator(); each.hasNext(); ) {
            Waiter waiter = each.next();
            if (stopped
                    || System.nanoTime() - waiter.deadlineNanos > 0
                    || newestById.computeIfAbsent(waiter.table.id(), id -> newestOf(waiter.table)) >= waiter.version) {
                each.remove();
                waiter.wake.run();
            }
        }
    }

    private static long newestOf(Table table) {
        try {
            return table.read(At.newest()).version();
        } catch (RuntimeException e) {
            // Wakes the table's waiters. Each then meets the failure itself, and reports it to its client.
            return Long.MAX_VALUE;
        }
    }
}
