package dev.ledgerline.core.sequence;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.concurrent.locks.Lock;

/**
 * Keeps compactions and other large commits out of the log while a large commit catches up with it, since each would
 * bring more runs to search. They go on in the order in which they came. Only progress rests on this. Thread-safe.
 */
final class LayoutHold {
    /** A holder that takes longer is stuck, and the runs must not pile up behind it. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Lock lock;

    LayoutHold(Platform platform) {
        this.lock = platform.newLock();
    }

    void during(Runnable work) {
        boolean isHeld = Trace.get(Phase.TURN, () -> LockWaits.tryAwait(lock, PATIENCE));
        try {
            work.run();
        } finally {
            if (isHeld) {
                lock.unlock();
            }
        }
    }

    void pass() {
        during(() -> {});
    }
}
