package dev.ledgerline.core.runtime;

import dev.ledgerline.core.runtime.Cores.Priority;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * One thread a core, a bounded set of threads that wait for the store, and one for long jobs. A job that has to wait for
 * the store after all keeps its thread, and a new thread takes the core.
 */
final class PooledCores implements Cores {
    private static final int STORE_THREADS_PER_LOOP = 32;

    /** Each has a stack and a job's buffers. Beyond this, a job keeps its core, and callers run their loops alone. */
    private static final int DISPLACED_THREADS_PER_CORE = 8;

    private static final int BACKGROUND_QUEUE_JOBS = 4096;

    /** An urgent loop gets helpers only after this, since waking them would cost more than it saves. */
    private static final long ALONE_NANOS = 1_000_000;

    /** Those who have the turns may be waiting for a slow disk rather than computing. */
    private static final Duration LONGEST_WAIT_FOR_TURN = Duration.ofMillis(100);

    private final JobQueue queue = new JobQueue();
    private final int count;
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final Semaphore displaceable;
    private final Turns turns;
    private final Semaphore storeThreads;
    private final Semaphore bulkStoreThreads;
    private final Platform platform;
    private final ThreadPoolExecutor backgroundThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(BACKGROUND_QUEUE_JOBS),
            job -> Daemons.named("background", job));

    PooledCores(int count, int storeThreads, Platform platform) {
        if (count < 1) {
            throw new IllegalArgumentException("A pool needs at least one thread.");
        }
        this.count = count;
        this.turns = new Turns(
                count,
                LONGEST_WAIT_FOR_TURN,
                System::nanoTime,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        this.platform = platform;
        this.storeThreads = new Semaphore(Math.max(STORE_THREADS_PER_LOOP, storeThreads));
        this.bulkStoreThreads = new Semaphore(this.storeThreads.availablePermits());
        this.displaceable = new Semaphore(DISPLACED_THREADS_PER_CORE * count);
        for (int core = 0; core < count; core++) {
            Daemons.named("core-" + core, this::serve).start();
        }
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public <T> Future<T> submit(Priority priority, Callable<T> job) {
        FutureTask<T> task = new FutureTask<>(job) {
            private final IoClass ioClass = IoClass.current();

            @Override
            public void run() {
                ioClass.run(super::run);
            }

            @Override
            public T get() throws InterruptedException, ExecutionException {
                if (!isDone() && threads.contains(Thread.currentThread())) {
                    Trace.carry(this).run();
                }
                return super.get();
            }
        };
        Effort effort = Turns.effortFor(priority);
        Runnable paced = () -> {
            if (!task.isDone()) {
                turns.pace();
                task.run();
            }
        };
        if (!queue.add(priority, Trace.carry(() -> turns.onAccount(effort, paced)))) {
            task.run();
        }
        return task;
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer job) {
        if (count <= 0) {
            return;
        }
        Effort effort = Turns.effortFor(priority);
        Loop loop = new Loop(count, job, waiting -> {
            // Urgent work's waits overlap, as long as that leaves each core a thread to spare.
            if (priority == Priority.URGENT && displaceable.availablePermits() > 2 * count()) {
                addHelper(priority, effort, waiting);
            }
        });
        int threadsWanted = count();
        if (priority == Priority.URGENT) {
            long deadline = System.nanoTime() + ALONE_NANOS;
            while (loop.step() && System.nanoTime() - deadline < 0) {
                // Most such loops end here.
            }
            threadsWanted = 1 + turns.freeForCheapWork();
        }
        // Counted once, since the first helpers take indexes while the others are being added.
        int helpers = Math.min(loop.untaken(), threadsWanted) - 1;
        for (int helper = 0; helper < helpers; helper++) {
            addHelper(priority, effort, loop);
        }
        loop.complete(Platform.system());
    }

    private void addHelper(Priority priority, Effort effort, Loop loop) {
        queue.add(priority, Trace.carry(() -> turns.onAccount(effort, () -> help(priority, effort, loop))));
    }

    /** Goes back into the queue whenever another job waits, so that a long loop delays it by one index at most. */
    private void help(Priority priority, Effort effort, Loop loop) {
        while (loop.untaken() > 0) {
            turns.pace();
            if (loop.step() && (queue.hasWaiting() || !threads.contains(Thread.currentThread()))) {
                addHelper(priority, effort, loop);
                return;
            }
        }
    }

    @Override
    public void forEachBlocking(int count, IntConsumer job) {
        if (count <= 0) {
            return;
        }
        Loop loop = new Loop(count, job);
        Effort effort = Turns.effortFor(Priority.BULK);
        Runnable worker = () -> turns.onAccount(effort, loop::runRemaining);
        int workers = 1;
        while (workers < Math.min(count, STORE_THREADS_PER_LOOP) && tryStoreThread(Trace.carry(worker))) {
            workers++;
        }
        turns.onAccount(effort, () -> loop.complete(Platform.system()));
    }

    @Override
    public void forEachAlone(int count, IntConsumer job) {
        if (count > 0) {
            new Loop(count, job, waiting -> tryStoreThread(Trace.carry(waiting::runRemaining)))
                    .complete(Platform.system());
        }
    }

    @Override
    public <T> T inTurn(Effort effort, Supplier<T> job) {
        return turns.inTurn(effort, job);
    }

    @Override
    public <T> T inBulk(Supplier<T> job) {
        IoClass ioClass = IoClass.ofBulkWork();
        if (Daemons.isOnBulkThread() || platform.bulk().equals(platform)) {
            return ioClass.call(job);
        }
        FutureTask<T> task = new FutureTask<>(() -> ioClass.call(job));
        if (!platform.bulk().tryStart(Trace.carry(() -> turns.onAccount(Effort.bulk(), task)))) {
            task.run();
        }
        return Cores.await(task);
    }

    @Override
    public <T> Future<T> submitBlocking(Callable<T> job) {
        FutureTask<T> task = new FutureTask<>(job);
        IoClass ioClass = IoClass.current();
        if (!tryStoreThread(() -> ioClass.run(task))) {
            task.run();
        }
        return task;
    }

    @Override
    public boolean background(Runnable longJob) {
        try {
            backgroundThread.execute(
                    () -> turns.onAccount(Turns.effortFor(Priority.BACKGROUND), () -> runLoggingFailure(longJob)));
            return true;
        } catch (RejectedExecutionException full) {
            return false;
        }
    }

    @Override
    public void yieldToUrgent() {
        turns.pace();
    }

    @Override
    public void close() {
        queue.close();
        backgroundThread.shutdownNow();
        try {
            backgroundThread.awaitTermination(2, TimeUnit.SECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void serve() {
        Thread self = Thread.currentThread();
        threads.add(self);
        while (threads.contains(self)) {
            try {
                Runnable job = queue.take();
                if (job == null) {
                    threads.remove(self);
                    return;
                }
                new StoreWaits.Watch(() -> displace(self)).over(job);
            } catch (InterruptedException meantForACancelledJob) {
                // The flag is clear again, and the thread serves on.
            }
            Thread.interrupted();
        }
        displaceable.release();
    }

    private void displace(Thread waiting) {
        if (tryStart(platform, displaceable, this::serve)) {
            threads.remove(waiting);
        }
    }

    private boolean tryStoreThread(Runnable job) {
        Platform threads = platform.forCaller();
        Semaphore permits = threads.equals(platform) ? storeThreads : bulkStoreThreads;
        return !backgroundThread.isShutdown()
                && tryStart(threads, permits, () -> {
                    try {
                        job.run();
                    } finally {
                        permits.release();
                    }
                });
    }

    /** Keeps one of the permits if the job has begun. */
    private static boolean tryStart(Platform platform, Semaphore permits, Runnable job) {
        if (!permits.tryAcquire()) {
            return false;
        }
        boolean started = false;
        try {
            started = platform.tryStart(job);
            return started;
        } finally {
            if (!started) {
                permits.release();
            }
        }
    }

    static void runLoggingFailure(Runnable job) {
        try {
            job.run();
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(Cores.class).warn("A background job failed", failure);
        }
    }
}
