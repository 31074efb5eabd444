package dev.ledgerline.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A bounded number of the platform's threads, which wait for many reads at once. Thread-safe. */
public final class WaitingThreads {
    private static final int QUEUED_PER_THREAD = 16;

    private final Platform platform;
    private final int most;
    private final Queue<Runnable> queue = new ArrayDeque<>();
    private int running;

    /** Bulk work has threads of its own, so that it keeps no request's reads waiting. */
    private final WaitingThreads forBulk;

    public WaitingThreads(Platform platform, int most) {
        this(platform, most, new WaitingThreads(platform.bulk(), most, null));
    }

    private WaitingThreads(Platform platform, int most, @Nullable WaitingThreads forBulk) {
        this.forBulk = forBulk == null ? this : forBulk;
        this.platform = platform;
        this.most = most;
    }

    /** Runs a job in the caller's {@link IoClass} some time later, or not at all if the threads are far behind. */
    public void offer(Runnable job) {
        IoClass ioClass = IoClass.current();
        synchronized (this) {
            if (queue.size() >= QUEUED_PER_THREAD * most) {
                return;
            }
            queue.add(() -> ioClass.run(job));
            if (running > 0) {
                running += running < most && platform.tryStart(this::serve) ? 1 : 0;
                return;
            }
            running++;
        }
        platform.startAtOnce(this::serve);
    }

    /** Runs {@code job} for each index, and waits. The caller takes part, so that a few never wait behind another's hundreds. */
    public void forEach(int count, IntConsumer job) {
        if (count == 0) {
            return;
        }
        Loop loop = new Loop(count, job);
        WaitingThreads helpers = IoClass.current() == IoClass.BULK ? forBulk : this;
        for (int helper = 1; helper < Math.min(count, most); helper++) {
            helpers.offer(Trace.carry(loop::runRemaining));
        }
        loop.complete(platform);
    }

    private void serve() {
        for (Runnable job = next(); job != null; job = next()) {
            PooledCores.runLoggingFailure(job);
        }
    }

    private synchronized @Nullable Runnable next() {
        running -= queue.isEmpty() ? 1 : 0;
        return queue.poll();
    }
}
