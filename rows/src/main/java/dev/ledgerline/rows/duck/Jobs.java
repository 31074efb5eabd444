package dev.ledgerline.rows.duck;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs a bounded number of jobs at once for one submitting thread, and fails as the earliest submitted of the failed
 * jobs did. None is running once {@link #close} has returned or thrown.
 */
public final class Jobs implements AutoCloseable {
    private final int mostUnfinished;
    private final ExecutorService threads;
    private final Deque<CompletableFuture<Void>> unfinished = new ArrayDeque<>();

    public Jobs(int limit) {
        this(limit, 2 * limit);
    }

    public Jobs(int limit, int mostUnfinished) {
        this.mostUnfinished = mostUnfinished;
        threads = Executors.newFixedThreadPool(limit);
    }

    /** Waits while the most are running or queued. Until then, one slow job does not idle the other threads. */
    public void submit(Runnable job) {
        if (unfinished.size() == mostUnfinished) {
            awaitOldest();
        }
        unfinished.add(CompletableFuture.runAsync(job, threads));
    }

    @Override
    public void close() {
        try {
            while (!unfinished.isEmpty()) {
                awaitOldest();
            }
        } finally {
            threads.shutdown();
        }
    }

    private void awaitOldest() {
        try {
            unfinished.remove().join();
        } catch (CompletionException e) {
            while (!unfinished.isEmpty()) {
                unfinished.remove().exceptionally(later -> null).join();
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
