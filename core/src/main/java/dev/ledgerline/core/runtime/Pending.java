package dev.ledgerline.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Work that has begun, and that needs no thread while it waits. Its owner calls {@link #finish} exactly once: at any
 * time on a thread that may block, or on any thread once {@code smooth} has become true.
 *
 * @param smooth true once finishing will not wait; false once it is known to need a thread that may. It may never
 *     complete, since only finishing enforces deadlines
 */
public record Pending<T>(CompletableFuture<Boolean> smooth, Supplier<T> rest) {
    public static <T> Pending<T> done(T result) {
        return new Pending<>(CompletableFuture.completedFuture(true), () -> result);
    }

    /** Work that happens only when it is finished. */
    public static <T> Pending<T> blocking(Supplier<T> work) {
        return new Pending<>(CompletableFuture.completedFuture(false), work);
    }

    /** Begins {@code work}, whose failure to begin is thrown only when it is finished. */
    public static <T> Pending<T> begin(Supplier<Pending<T>> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            return blocking(() -> {
                throw e;
            });
        }
    }

    public T finish() {
        return rest.get();
    }

    /** {@code then} must not block. */
    public <R> Pending<R> map(Function<T, R> then) {
        return new Pending<>(smooth, () -> then.apply(finish()));
    }

    /** Counts a result that fails {@code test} as needing a thread. Finishing must be free to repeat once it is smooth. */
    public Pending<T> smoothOnlyIf(Predicate<T> test) {
        return new Pending<>(
                smooth.thenApply(isSmooth -> isSmooth && test.test(finish())).exceptionally(failure -> false), rest);
    }

    /** {@code recover} may block, since work that goes smoothly does not fail. */
    public <E extends RuntimeException> Pending<T> recovering(Class<E> failure, Function<E, T> recover) {
        return new Pending<>(smooth, () -> {
            try {
                return finish();
            } catch (RuntimeException e) {
                if (!failure.isInstance(e)) {
                    throw e;
                }
                return recover.apply(failure.cast(e));
            }
        });
    }
}
