package dev.ledgerline.core.store;

import java.util.function.BooleanSupplier;

/**
 * A {@linkplain Store#prepareDelete prepared} delete. Closing it deletes nothing. For one thread.
 *
 * @param delete answers as {@link Store#delete} does
 */
public record Deletion(BooleanSupplier delete, Runnable release) implements AutoCloseable {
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
