package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Daemons;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs one job at a time for each key, on threads of its own. Callers that come meanwhile share one result. Thread-safe. */
final class SharedJobs<K, V> implements AutoCloseable {
    private static final int MOST_QUEUED = 1024;

    private final ThreadPoolExecutor threads;
    private final Map<K, Job<V>> running = new HashMap<>();
    private final Map<K, Job<V>> waiting = new HashMap<>();

    private record Job<V>(Supplier<V> work, CompletableFuture<V> result) {}

    SharedJobs(String name, int mostThreads) {
        threads = new ThreadPoolExecutor(
                mostThreads,
                mostThreads,
                30,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MOST_QUEUED),
                job -> Daemons.named(name, job));
        threads.allowCoreThreadTimeOut(true);
    }

    /** The result of a job that begins after this call. */
    synchronized CompletableFuture<V> next(K key, Supplier<V> work) {
        Job<V> job = waiting.get(key);
        if (job == null) {
            job = new Job<>(work, new CompletableFuture<>());
            waiting.put(key, job);
            if (!running.containsKey(key)) {
                queue(key, job);
            }
        }
        return job.result.copy();
    }

    /** The same, unless a job is under way. */
    synchronized CompletableFuture<V> current(K key, Supplier<V> work) {
        Job<V> job = running.get(key);
        return job == null ? next(key, work) : job.result.copy();
    }

    private void queue(K key, Job<V> job) {
        try {
            threads.execute(() -> run(key, job));
        } catch (RejectedExecutionException full) {
            waiting.remove(key);
            job.result.completeExceptionally(
                    LedgerlineException.busy("Too many tables are waiting for their manifests. Try again."));
        }
    }

    private void run(K key, Job<V> job) {
        synchronized (this) {
            waiting.remove(key);
            running.put(key, job);
        }
        CompletableFuture<V> outcome = CompletableFuture.supplyAsync(job.work, Runnable::run);
        synchronized (this) {
            running.remove(key);
            Job<V> next = waiting.get(key);
            if (next != null) {
                queue(key, next);
            }
        }
        var unused = outcome.whenComplete((value, failure) -> {
            if (failure == null) {
                job.result.complete(value);
            } else {
                job.result.completeExceptionally(failure);
            }
        });
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
