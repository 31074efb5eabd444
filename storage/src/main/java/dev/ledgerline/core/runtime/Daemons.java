package dev.ledgerline.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Makes the threads that do not keep a process alive. Those for bulk work have the lowest priority, which the launcher has
 * Linux honour. Without privileges a thread cannot raise its priority again, and passes it on to those that it starts.
 */
public final class Daemons {
    static final Executor POOL = pool(30, job -> named("io", job));

    /** Bulk work comes in bursts, after which its threads' memory is wanted back. */
    static final Executor BULK_POOL = pool(3, Bulk::new);

    /** Its thread is started before the first bulk one, and starts those that these ask for. */
    private static final Executor STARTER = Executors.newSingleThreadExecutor(job -> named("starter", job));

    private Daemons() {}

    /** The thread is not yet started. It has the usual priority, whoever starts it. */
    public static Thread named(String name, Runnable job) {
        return usual("ledgerline-" + name, job);
    }

    /** The same for a library's pool, which names its threads itself. */
    public static Thread usual(String name, Runnable job) {
        return new Usual(name, job);
    }

    static boolean isOnBulkThread() {
        return Thread.currentThread() instanceof Bulk;
    }

    private static Executor pool(int idleSeconds, ThreadFactory threads) {
        return new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, idleSeconds, TimeUnit.SECONDS, new SynchronousQueue<>(), threads);
    }

    @SuppressWarnings({"ThreadPriorityCheck", "UnsynchronizedOverridesSynchronized"})
    private static final class Usual extends Thread {
        Usual(String name, Runnable job) {
            super(job, name);
            setDaemon(true);
            setPriority(NORM_PRIORITY);
        }

        @Override
        public void start() {
            if (!isOnBulkThread()) {
                super.start();
                return;
            }
            try {
                CompletableFuture.runAsync(super::start, STARTER).join();
            } catch (CompletionException failed) {
                throw Loop.unchecked(failed.getCause() == null ? failed : failed.getCause());
            }
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private static final class Bulk extends Thread {
        static {
            STARTER.execute(() -> {});
        }

        Bulk(Runnable job) {
            super(job, "ledgerline-bulk");
            setDaemon(true);
            setPriority(MIN_PRIORITY);
        }
    }
}
