package dev.ledgerline.core.plan;

import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Limits how many plans compute at once. A plan's own thread works beside the pool, and the system shares the cores
 * evenly between threads: dozens of plans would finish no sooner, and would crowd out commits, index builds and the
 * compiler. A plan that has to wait for the store gives its permit up, for the rest of that step. Thread-safe.
 */
final class PlanPermits {
    /** Those permitted may be waiting for a slow disk rather than computing, so the limit is not a strict one. */
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final Platform platform;
    private final Semaphore urgent;
    private final Semaphore bulk;

    PlanPermits(Platform platform, int cores) {
        this.platform = platform;
        this.urgent = new Semaphore(cores, true);
        this.bulk = new Semaphore(Math.max(1, cores / 2), true);
    }

    void withPermit(Priority priority, Runnable work) {
        Semaphore permits = priority == Priority.URGENT ? urgent : bulk;
        boolean permitted = Trace.get(Phase.PERMIT, () -> platform.acquire(permits, PATIENCE));
        StoreWaits.holding(() -> permits.release(permitted ? 1 : 0), work);
    }
}
