package dev.ledgerline.server.routes;

import dev.ledgerline.core.runtime.Daemons;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs repeated looks at tables, one at a time for each table, so that a table whose store hangs holds up no other.
 * While looks are quick they share one thread. More are added as looks stall or add up, and a table whose last look was slow
 * waits among its like. Of those that wait, the quicker go first.
 */
final class TableLooks implements AutoCloseable {
    private static final long STALLED_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** A look queues as if it had come later by this many times what it is likely to take. */
    private static final int HANDICAP = 30;

    private record Times(long lastNanos, long beforeNanos) {
        static final Times NONE = new Times(0, 0);

        /** One slow look may have met a pause of the whole process. */
        long likelyNanos() {
            return Math.min(lastNanos, beforeNanos);
        }
    }

    private record Queued(long rankNanos, Runnable look) implements Runnable, Comparable<Queued> {
        @Override
        public void run() {
            look.run();
        }

        @Override
        public int compareTo(Queued other) {
            return Long.signum(rankNanos - other.rankNanos);
        }
    }

    private final int mostThreads;
    private final LongSupplier clock;
    private final ThreadPoolExecutor ofQuick = pool(1);
    private final ThreadPoolExecutor ofSlow;
    private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
    private final Map<String, Times> times = new ConcurrentHashMap<>();
    private final Map<String, Long> quickSinceNanos = new ConcurrentHashMap<>();

    /** @param mostThreads for tables that have been quick so far; slow ones get a quarter as many */
    TableLooks(int mostThreads, LongSupplier clock) {
        this.clock = clock;
        this.mostThreads = mostThreads;
        this.ofSlow = pool(Math.max(1, mostThreads / 4));
    }

    /** Starts those of {@code looks}, by table, whose last one has ended. Never blocks. One thread at a time. */
    void start(Map<String, Runnable> looks) {
        times.keySet().retainAll(looks.keySet());
        makeUpForStalledThreads();
        looks.forEach((table, look) -> {
            if (unfinished.add(table)) {
                Times known = times.getOrDefault(table, Times.NONE);
                boolean wasSlow = known.lastNanos > SLOW_NANOS;
                (wasSlow ? ofSlow : ofQuick)
                        .execute(new Queued(
                                clock.getAsLong() + HANDICAP * known.likelyNanos(), () -> run(table, look, wasSlow)));
            }
        });
    }

    boolean isIdle() {
        return unfinished.isEmpty();
    }

    private void run(String table, Runnable look, boolean wasSlow) {
        long startNanos = clock.getAsLong();
        if (!wasSlow) {
            quickSinceNanos.put(table, startNanos);
        }
        try {
            look.run();
        } finally {
            times.put(
                    table, new Times(clock.getAsLong() - startNanos, times.getOrDefault(table, Times.NONE).lastNanos));
            quickSinceNanos.remove(table);
            unfinished.remove(table);
        }
    }

    /** Tables tend to hang together, so each stalled thread is replaced by two. */
    private void makeUpForStalledThreads() {
        long now = clock.getAsLong();
        long stalled = quickSinceNanos.values().stream()
                .filter(since -> now - since > STALLED_NANOS)
                .count();
        long roundNanos = times.values().stream()
                .mapToLong(Times::lastNanos)
                .filter(nanos -> nanos <= SLOW_NANOS)
                .sum();
        int threads = (int) Math.min(mostThreads, 1 + Math.max(2 * stalled, roundNanos / STALLED_NANOS));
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
                new PriorityBlockingQueue<>(),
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
