package dev.ledgerline.core.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Makes the threads that do not keep a process alive. */
public final class Daemons {
    static final Executor POOL = new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, 30, TimeUnit.SECONDS, new SynchronousQueue<>(), job -> named("io", job));

    private Daemons() {}

    /** The thread is not yet started. */
    public static Thread named(String name, Runnable job) {
        Thread thread = new Thread(job, "ledgerline-" + name);
        thread.setDaemon(true);
        return thread;
    }
}
