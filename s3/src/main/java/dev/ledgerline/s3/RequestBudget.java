package dev.ledgerline.s3;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What a process may ask of one bucket. S3 limits reads and writes apart, so each has its own {@link Pace}. Writes give way
 * last: none waits for a read, and deletes slow down first. Thread-safe.
 */
final class RequestBudget {
    /** How one request's attempts draw on the budget. */
    final class Account {
        private final Pace pace;
        private final IntSupplier deletedKeys;
        private boolean hasWaited;
        private int refusals;

        private Account(Pace pace, IntSupplier deletedKeys) {
            this.pace = pace;
            this.deletedKeys = deletedKeys;
        }

        /** Only a first attempt queues. Later requests may be waiting for this one, as slots do. */
        void await(Duration patience) {
            deletes.await(deletedKeys.getAsInt());
            if (hasWaited) {
                pace.awaitNextPlace();
            } else {
                pace.await(IoClass.current(), patience);
            }
            hasWaited = true;
        }

        /** Whether the pace takes the place of backing off, which would only give this request's turn to later ones. */
        boolean isPaced() {
            return pace.isLimited() && refusals <= MOST_PACED_REPEATS;
        }

        void answered(boolean isThrottled) {
            // A server may answer so about one object for good, as MinIO does if it is damaged. That is no limit on the
            // rest.
            if (!isThrottled || refusals++ == 0) {
                pace.answered(isThrottled);
            }
            if (isThrottled && pace == writes) {
                deletes.throttled();
            }
        }
    }

    private static final int MOST_PACED_REPEATS = 16;

    private final Pace reads;
    private final Pace writes;
    private final DeleteBudget deletes;

    RequestBudget(Platform platform) {
        this.reads = new Pace(platform);
        this.writes = new Pace(platform);
        this.deletes = new DeleteBudget(platform);
    }

    DeleteBudget deletes() {
        return deletes;
    }

    Account forRead() {
        return new Account(reads, () -> 0);
    }

    /** @param deletedKeys how many the next attempt has to pay for */
    Account forWrite(IntSupplier deletedKeys) {
        return new Account(writes, deletedKeys);
    }
}
