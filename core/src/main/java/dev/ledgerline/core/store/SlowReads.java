package dev.ledgerline.core.store;

import dev.ledgerline.core.platform.Cores;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * Notices when small reads of kept paths miss the page cache, and has threads to wait for many of them at once. They are
 * its own, so that commits never lack one. Thread-safe.
 */
public final class SlowReads {
    private static final int THREADS = 24;
    private static final int SMALL_READ_BYTES = 16 << 10;

    /** Such a read takes a few microseconds from memory, and over this from any disk. */
    private static final long SLOW_NANOS = 40_000;

    private static final int ALL = 1 << 30;

    /** Several plans' worth, since each plan ends by reading again, quickly, all that it has paged in. */
    private static final int REMEMBERED_READS = 1 << 15;

    /** From about here, waiting for the slow ones in turn costs more than reading all of them twice. */
    private static final int SLOW_SHARE = ALL / 32;

    /** Each caller waits for what it has queued, which bounds the queue. */
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS, THREADS, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), SlowReads::newThread);

    /** A moving average. A race only spoils a guess. */
    private int slowShare;

    SlowReads() {
        threads.allowCoreThreadTimeOut(true);
    }

    public void note(int bytes, long nanos) {
        int before = slowShare;
        int after = before + ((nanos > SLOW_NANOS ? ALL : 0) - before) / REMEMBERED_READS;
        if (bytes <= SMALL_READ_BYTES && after != before) {
            slowShare = after;
        }
    }

    public boolean areCommon() {
        return slowShare > SLOW_SHARE;
    }

    /** Runs {@code job} for each index, with the caller taking part, and waits. */
    public void forEach(int count, IntConsumer job) {
        AtomicInteger next = new AtomicInteger();
        Runnable work = () -> {
            for (int index = next.getAndIncrement(); index < count; index = next.getAndIncrement()) {
                job.accept(index);
            }
        };
        List<FutureTask<Boolean>> tasks = new ArrayList<>();
        while (tasks.size() < Math.min(count, THREADS)) {
            tasks.add(new FutureTask<>(work, true));
        }
        tasks.stream().skip(1).forEach(threads::execute);
        tasks.forEach(FutureTask::run);
        tasks.forEach(Cores::await);
    }

    private static Thread newThread(Runnable job) {
        Thread thread = new Thread(job, "ledgerline-disk");
        thread.setDaemon(true);
        return thread;
    }
}
