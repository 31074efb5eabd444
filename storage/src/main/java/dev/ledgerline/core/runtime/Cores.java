package dev.ledgerline.core.runtime;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Shares the processors between small plans, large jobs and maintenance. Jobs are not preempted, so they should take a
 * few milliseconds each. Thread-safe.
 */
public interface Cores extends AutoCloseable {
    /** In the order of service. Lower priorities get a small part of the turns, so that none starves. */
    enum Priority {
        URGENT,
        BULK,
        BACKGROUND
    }

    int count();

    /** A pool thread that waits for the result runs the job itself if nobody has begun it, so nesting is safe. */
    <T> Future<T> submit(Priority priority, Callable<T> job);

    /**
     * Runs {@code job} for each index below {@code count}, with the caller taking part, so nesting cannot deadlock.
     * Other threads join an urgent loop only once it has taken a millisecond, or waits for the store.
     * After a failure no more indexes begin; once those begun have ended, the first failure is rethrown as it is.
     */
    void forEach(Priority priority, int count, IntConsumer job);

    /** Like {@link #forEach}, for jobs that mostly wait for the store. */
    void forEachBlocking(int count, IntConsumer job);

    /** Like {@link #forEach}, on the caller alone, but for a thread that takes over from each job that waits for the store. */
    default void forEachAlone(int count, IntConsumer job) {
        forEachBlocking(count, job);
    }

    /** Like {@link #forEachBlocking}, for each of {@code items}, in their order, and at most {@code atOnce} at a time. */
    default <T> void forEachBlocking(List<T> items, int atOnce, Consumer<T> job) {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        forEachBlocking(Math.min(atOnce, items.size()), thread -> {
            for (T item = left.poll(); item != null; item = left.poll()) {
                job.accept(item);
            }
        });
    }

    /**
     * Runs a job on the caller, once it has a {@linkplain Turns turn}. Hundreds of request threads that all compute would
     * starve the few that they depend on: the sequencer's, the network's and the JVM's compilers. A job that waits for
     * the store gives its turn up.
     */
    <T> T inTurn(Effort effort, Supplier<T> job);

    /** For work that has cost nothing so far. */
    default <T> T inTurn(Supplier<T> job) {
        return inTurn(new Effort(), job);
    }

    /**
     * Runs a job on one of the {@linkplain Platform#bulk threads that give way}, and waits for it. Its helpers are such threads
     * too, and its calls to the store come after those of requests. It must not read or write the log, since others would wait.
     */
    default <T> T inBulk(Supplier<T> job) {
        return IoClass.ofBulkWork().call(job);
    }

    /** Begins a job that mostly waits for the store. It runs on the caller if no thread is free. */
    <T> Future<T> submitBlocking(Callable<T> job);

    /**
     * Queues a long job for the one background thread. Its failure is logged.
     *
     * @return false if the queue is full or closed, so that the job will not run
     */
    boolean background(Runnable longJob);

    /** Work that may be long calls this between slices. Once it is costly, it waits here for its next turn. */
    void yieldToUrgent();

    /** Stops the threads. Jobs that arrive later run on their callers. */
    @Override
    void close();

    static Cores pool(int threads) {
        return pool(threads, 0, Platform.system());
    }

    /** With {@code storeThreads} that may wait for the store, if that is more than one loop uses, as far as the platform has them. */
    static Cores pool(int threads, int storeThreads, Platform platform) {
        return new PooledCores(threads, storeThreads, platform);
    }

    /** Runs everything at once on the calling thread. */
    static Cores inline() {
        return InlineCores.INSTANCE;
    }

    /** Waits for a submitted job, and rethrows its failure as it is. */
    static <T> T await(Future<T> job) {
        if (!job.isDone()) {
            Turns.leave();
        }
        try (Trace.Span unused = Trace.awaitOthers()) {
            return job.get();
        } catch (ExecutionException failed) {
            throw Loop.unchecked(failed.getCause() == null ? failed : failed.getCause());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new LedgerlineException(ErrorCode.BUSY, "The work was interrupted. Try again.", interrupted);
        }
    }
}
