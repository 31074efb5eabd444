package dev.ledgerline.bench;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A pool of daemon threads whose jobs fail with their own exceptions. Closing it interrupts what still runs. */
public final class Threads implements AutoCloseable {
    private final ExecutorService pool;

    public Threads(String name, int count) {
        this.pool = Executors.newFixedThreadPool(count, factory(name));
    }

    /** A pool that starts a thread whenever all are busy, so that no job waits for another. */
    public Threads(String name) {
        this.pool = Executors.newCachedThreadPool(factory(name));
    }

    private Threads(ExecutorService pool) {
        this.pool = pool;
    }

    /** The same with {@code ready} threads from the start. Starting one can take a second while hundreds of others start. */
    public static Threads withReady(String name, int ready) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                ready, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), factory(name));
        pool.prestartAllCoreThreads();
        return new Threads(pool);
    }

    /** Runs {@code job} for each index below {@code jobs}, on at most {@code threads} threads. */
    public static <T> List<T> map(String name, int threads, int jobs, IntFunction<T> job) {
        try (Threads pool = new Threads(name, Math.max(1, threads))) {
            List<Future<T>> results = IntStream.range(0, jobs)
                    .mapToObj(index -> pool.submit(() -> job.apply(index)))
                    .toList();
            return results.stream().map(Threads::await).toList();
        }
    }

    public static void forEach(String name, int threads, int jobs, IntConsumer job) {
        map(name, threads, jobs, index -> {
            job.accept(index);
            return index;
        });
    }

    public <T> Future<T> submit(Callable<T> job) {
        return pool.submit(job);
    }

    public Future<?> run(Runnable job) {
        return pool.submit(job);
    }

    public static <T> T await(Future<T> result) {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    public static void sleep(Duration time) {
        sleepUntil(System.nanoTime() + time.toNanos());
    }

    /** Unlike {@link Thread#sleep}, this does not round to milliseconds, which would count as waiting. */
    public static void sleepUntil(long nanoTime) {
        for (long left = nanoTime - System.nanoTime(); left > 0; left = nanoTime - System.nanoTime()) {
            LockSupport.parkNanos(left);
            if (Thread.interrupted()) {
                throw interrupted(new InterruptedException());
            }
        }
    }

    public static IllegalStateException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new IllegalStateException("Interrupted.", cause);
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }

    private static ThreadFactory factory(String name) {
        return job -> {
            Thread thread = new Thread(job, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
