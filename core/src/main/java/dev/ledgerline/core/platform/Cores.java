package dev.ledgerline.core.platform;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;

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

    /** Marks a small plan or a commit in flight until it is closed. */
    interface Urgent extends AutoCloseable {
        @Override
        void close();
    }

    int count();

    /** A pool thread that waits for the result runs the job itself if nobody has begun it, so nesting is safe. */
    <T> Future<T> submit(Priority priority, Callable<T> job);

    /**
     * Runs {@code job} for each index below {@code count}, with the caller taking part, so nesting cannot deadlock.
     * After a failure no more indexes begin; once those begun have ended, the first failure is rethrown as it is.
     */
    void forEach(Priority priority, int count, IntConsumer job);

    /** Like {@link #forEach}, for jobs that mostly wait for the store. */
    void forEachBlocking(int count, IntConsumer job);

    /**
     * Queues a long job for the one background thread. Its failure is logged.
     *
     * @return false if the queue is full or closed, so that the job will not run
     */
    boolean background(Runnable longJob);

    /** Long work calls this between slices. It pauses briefly while urgent work is in flight, and never starves. */
    void yieldToUrgent();

    Urgent urgent();

    /** Stops the threads. Jobs that arrive later run on their callers. */
    @Override
    void close();

    static Cores pool(int threads) {
        return new PooledCores(threads);
    }

    /** Runs everything at once on the calling thread. */
    static Cores inline() {
        return InlineCores.INSTANCE;
    }

    /** Waits for a submitted job, and rethrows its failure as it is. */
    static <T> T await(Future<T> job) {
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
