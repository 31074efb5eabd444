package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** Bounded waiting for a lock that is held across calls to the store. */
public final class LockWaits {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private LockWaits() {}

    /** Takes the lock, or answers {@code busy} if the turn does not come. */
    public static void await(Lock lock, String activity) {
        if (!tryAwait(lock)) {
            throw tooLong(activity);
        }
    }

    /** The same limit, for one who polls. */
    public static void requirePatience(long waitedNanos, String activity) {
        if (waitedNanos > PATIENCE.toNanos()) {
            throw tooLong(activity);
        }
    }

    static LedgerlineException tooLong(String activity) {
        return LedgerlineException.busy("The coordinator has been " + activity + " for " + PATIENCE.toSeconds()
                + " s; the store may be slow. Try again.");
    }

    private static boolean tryAwait(Lock lock) {
        try {
            return lock.tryLock(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
