package dev.ledgerline.server;

import dev.ledgerline.core.runtime.Daemons;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small jobs that repeat. Each can have a thread to itself, so one that hangs delays no other. */
final class Ticker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(0, job -> Daemons.named("ticker", job));

    void every(Duration period, Runnable chore) {
        timer.setCorePoolSize(timer.getCorePoolSize() + 1);
        long millis = period.toMillis();
        var unused = timer.scheduleWithFixedDelay(() -> run(chore), millis, millis, TimeUnit.MILLISECONDS);
    }

    /** The timer would never again run a chore that threw. */
    private static void run(Runnable chore) {
        try {
            chore.run();
        } catch (RuntimeException | Error e) {
            LOG.error("A periodic job failed, and will run again: {}", e.toString());
        }
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
