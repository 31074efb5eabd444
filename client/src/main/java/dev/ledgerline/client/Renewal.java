package dev.ledgerline.client;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Renews something that would lapse, on a thread of its own. Thread-safe. */
final class Renewal {
    private final CountDownLatch ended = new CountDownLatch(1);

    private Renewal() {}

    static Renewal start(Duration period, Runnable renew) {
        Renewal renewal = new Renewal();
        Thread thread = new Thread(() -> renewal.repeat(period, renew), "ledgerline-renewal");
        thread.setDaemon(true);
        thread.start();
        return renewal;
    }

    /** Waits for a renewal that is under way, which could otherwise undo the release. */
    synchronized void end(Runnable release) {
        ended.countDown();
        try {
            release.run();
        } catch (LedgerlineException e) {
            // It lapses by itself.
        }
    }

    private synchronized void attempt(Runnable renew) {
        try {
            if (ended.getCount() > 0) {
                renew.run();
            }
        } catch (LedgerlineException e) {
            // Whoever relies on it asks for itself.
        }
    }

    private void repeat(Duration period, Runnable renew) {
        try {
            while (!ended.await(period.toMillis(), TimeUnit.MILLISECONDS)) {
                attempt(renew);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
