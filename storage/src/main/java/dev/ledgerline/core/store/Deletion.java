package dev.ledgerline.core.store;

import java.util.function.BooleanSupplier;

/**
 * A {@linkplain Store#prepareDelete prepared} delete. Closing it deletes nothing. For one thread.
 *
 * @param delete answers as {@link Store#delete} does
 */
public record Deletion(BooleanSupplier delete, Runnable release) implements AutoCloseable {
    /** Some objects are left, as when the deletion has expired. A new deletion may take them. */
    public static final class Unfinished extends RuntimeException {
        private static final long serialVersionUID = 1;

        final boolean isSettled;

        /** @param isSettled the answer of {@link Store#delete} for the attempts so far */
        public Unfinished(boolean isSettled) {
            this.isSettled = isSettled;
        }
    }

    public static Deletion of(BooleanSupplier delete) {
        return new Deletion(delete, () -> {});
    }

    public boolean run() {
        return delete.getAsBoolean();
    }

    @Override
    public void close() {
        release.run();
    }
}
