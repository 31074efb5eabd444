package dev.ledgerline.core.platform;

import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads that wait for many reads at once, and end when they are idle. Thread-safe. */
public final class WaitingThreads {
    /** Each caller waits for what it has queued, which bounds the queue. */
    private final ThreadPoolExecutor threads;

    public WaitingThreads(String name, int count) {
        threads = new ThreadPoolExecutor(
                count, count, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), job -> Daemons.named(name, job));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Returns when all have run. The caller takes part, so that a few jobs do not wait behind someone else's hundreds. */
    public void runAll(List<Runnable> jobs) {
        List<FutureTask<Boolean>> tasks =
                jobs.stream().map(job -> new FutureTask<>(job, true)).toList();
        tasks.stream().skip(1).map(Trace::carry).forEach(threads::execute);
        tasks.forEach(FutureTask::run);
        tasks.forEach(Cores::await);
    }
}
