package dev.ledgerline.server.routes;

import dev.ledgerline.core.runtime.Daemons;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs repeated looks at tables, one at a time for each table, so that a table whose store hangs holds up no other.
 * While looks are quick they share one thread. More are added as looks stall, and a table whose last look was slow waits
 * among its like.
 */
final class TableLooks implements AutoCloseable {
    private static final long STALLED_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final int mostThreads;
    private final ThreadPoolExecutor ofQuick = pool(1);
    private final ThreadPoolExecutor ofSlow;
    private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
    private final Set<String> slow = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> quickSinceNanos = new ConcurrentHashMap<>();

    /** @param mostThreads for tables that have been quick so far; slow ones get a quarter as many */
    TableLooks(int mostThreads) {
        this.mostThreads = mostThreads;
        this.ofSlow = pool(Math.max(1, mostThreads / 4));
    }

    /** Starts those of {@code looks}, by table, whose last one has ended. Never blocks. One thread at a time. */
    void start(Map<String, Runnable> looks) {
        slow.retainAll(looks.keySet());
        makeUpForStalledThreads();
        looks.forEach((table, look) -> {
            if (unfinished.add(table)) {
                boolean wasSlow = slow.contains(table);
                (wasSlow ? ofSlow : ofQuick).execute(() -> run(table, look, wasSlow));
            }
        });
    }

    private void run(String table, Runnable look, boolean wasSlow) {
        long startNanos = System.nanoTime();
        if (!wasSlow) {
            quickSinceNanos.put(table, startNanos);
        }
        try {
            look.run();
        } finally {
            if (System.nanoTime() - startNanos > SLOW_NANOS) {
                slow.add(table);
            } else {
                slow.remove(table);
            }
            quickSinceNanos.remove(table);
            unfinished.remove(table);
        }
    }

    /** Tables tend to hang together, so each stalled thread is replaced by two. */
    private void makeUpForStalledThreads() {
        long now = System.nanoTime();
        long stalled = quickSinceNanos.values().stream()
                .filter(since -> now - since > STALLED_NANOS)
                .count();
        int threads = (int) Math.min(mostThreads, 1 + 2 * stalled);
        // The core size may never pass the maximum.
        ofQuick.setMaximumPoolSize(Math.max(threads, ofQuick.getCorePoolSize()));
        ofQuick.setCorePoolSize(threads);
        ofQuick.setMaximumPoolSize(threads);
    }

    private static ThreadPoolExecutor pool(int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                job -> Daemons.named("watch", job),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    public void close() {
        ofQuick.shutdown();
        ofSlow.shutdown();
    }
}
