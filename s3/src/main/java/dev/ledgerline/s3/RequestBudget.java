package dev.ledgerline.s3;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What a process may ask of one bucket. S3 limits reads and writes apart, so each has its own {@link Pace}. Writes give way
 * last: none waits for a read, deletes slow down first, and the log's are counted but never held back. Thread-safe.
 */
final class RequestBudget {
    /** How one request's attempts draw on the budget. */
    interface Account {
        Account FREE = new Account() {
            @Override
            public void await(Duration patience) {}

            @Override
            public void answered(boolean isThrottled) {}
        };

        void await(Duration patience);

        void answered(boolean isThrottled);
    }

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
        return new Account() {
            @Override
            public void await(Duration patience) {
                reads.await(IoClass.current(), patience);
            }

            @Override
            public void answered(boolean isThrottled) {
                reads.answered(isThrottled);
            }
        };
    }

    /** @param deletedKeys how many the next attempt has to pay for */
    Account forWrite(IntSupplier deletedKeys) {
        return new Account() {
            @Override
            public void await(Duration patience) {
                deletes.await(deletedKeys.getAsInt());
                if (IoClass.current() == IoClass.LOG) {
                    writes.charge();
                } else {
                    writes.await(IoClass.current(), patience);
                }
            }

            @Override
            public void answered(boolean isThrottled) {
                writes.answered(isThrottled);
                if (isThrottled) {
                    deletes.throttled();
                }
            }
        };
    }
}
