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
        await(lock, activity, PATIENCE);
    }

    /** The same, for a turn that rightly takes longer. */
    public static void await(Lock lock, String activity, Duration patience) {
        if (!tryAwait(lock, patience)) {
            throw tooLong(activity, patience);
        }
    }

    /** The same limit, for one who polls. */
    public static void requirePatience(long waitedNanos, String activity) {
        if (waitedNanos > PATIENCE.toNanos()) {
            throw tooLong(activity);
        }
    }

    static LedgerlineException tooLong(String activity) {
        return tooLong(activity, PATIENCE);
    }

    private static LedgerlineException tooLong(String activity, Duration patience) {
        return LedgerlineException.busy("The coordinator has been " + activity + " for " + patience.toSeconds()
                + " s; the store may be slow. Try again.");
    }

    static boolean tryAwait(Lock lock, Duration patience) {
        try {
            return lock.tryLock(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
