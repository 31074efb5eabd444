package dev.ledgerline.client.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that all clients of a process share, which end when they are idle. With threads of their own, a few thousand
 * clients stall a JVM for tens of seconds.
 */
final class Background {
    static final String THREAD_NAME = "ledgerline-client";

    /** One thread, for work that never waits. */
    static final ScheduledExecutorService TICKER = ticker();

    /** A thread for each job, so that a silent coordinator holds up no other's probe. */
    static final Executor HELPERS = Executors.newCachedThreadPool(Background::daemon);

    private Background() {}

    private static ScheduledExecutorService ticker() {
        ScheduledThreadPoolExecutor ticker = new ScheduledThreadPoolExecutor(1, Background::daemon);
        ticker.setRemoveOnCancelPolicy(true);
        ticker.setKeepAliveTime(1, TimeUnit.MINUTES);
        ticker.allowCoreThreadTimeOut(true);
        return ticker;
    }

    private static Thread daemon(Runnable job) {
        Thread thread = new Thread(job, THREAD_NAME);
        thread.setDaemon(true);
        return thread;
    }
}
