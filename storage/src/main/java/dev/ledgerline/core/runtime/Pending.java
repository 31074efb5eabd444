package dev.ledgerline.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Work that has begun, and that needs no thread while it waits. Its owner calls {@link #finish} or {@link #advance}
 * exactly once: at any time on a thread that may block, or on any thread once {@link #smooth} has become true.
 */
public final class Pending<T> {
    private final CompletableFuture<Boolean> smooth;
    private final Supplier<Step<T>> rest;

    private sealed interface Step<T> {}

    private record Result<T>(T value) implements Step<T> {}

    private record Retry<T>(Pending<T> next) implements Step<T> {}

    public Pending(CompletableFuture<Boolean> smooth, Supplier<T> rest) {
        this(() -> new Result<>(rest.get()), smooth);
    }

    private Pending(Supplier<Step<T>> rest, CompletableFuture<Boolean> smooth) {
        this.smooth = smooth;
        this.rest = rest;
    }

    public static <T> Pending<T> done(T result) {
        return new Pending<>(CompletableFuture.completedFuture(true), () -> result);
    }

    /** Work that happens only when it is finished. */
    public static <T> Pending<T> blocking(Supplier<T> work) {
        return new Pending<>(CompletableFuture.completedFuture(false), work);
    }

    /** Work in two parts. {@code next} waits for the first, unless that is {@code smooth}, and begins the second. */
    public static <T> Pending<T> after(CompletableFuture<Boolean> smooth, Supplier<Pending<T>> next) {
        return new Pending<>(() -> new Retry<>(next.get()), smooth);
    }

    /** Finishes them in rounds, so that those which begin again wait side by side. Fails with the first that fails. */
    public static <T> Pending<List<T>> all(List<Pending<T>> parts) {
        CompletableFuture<Boolean> smooth = CompletableFuture.allOf(
                        parts.stream().map(Pending::smooth).toArray(CompletableFuture[]::new))
                .thenApply(ended -> parts.stream().allMatch(Pending::isSmoothNow));
        return new Pending<>(() -> round(parts), smooth);
    }

    private static <T> Step<List<T>> round(List<Pending<T>> parts) {
        List<T> results = new ArrayList<>();
        List<Pending<T>> next = new ArrayList<>();
        for (Pending<T> part : parts) {
            Step<T> step = part.rest.get();
            while (step instanceof Retry<T> retry && retry.next().isSmoothNow()) {
                step = retry.next().rest.get();
            }
            if (step instanceof Result<T> result) {
                results.add(result.value());
            }
            next.add(step instanceof Retry<T> retry ? retry.next() : done(((Result<T>) step).value()));
        }
        return results.size() == parts.size() ? new Result<>(results) : new Retry<>(all(next));
    }

    private boolean isSmoothNow() {
        return smooth.getNow(false);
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

    /**
     * True once finishing will not wait; false once it is known to need a thread that may. It may never complete, since
     * only finishing enforces deadlines.
     */
    public CompletableFuture<Boolean> smooth() {
        return smooth;
    }

    public T finish() {
        Step<T> step = rest.get();
        while (step instanceof Retry<T> retry) {
            step = retry.next().rest.get();
        }
        return ((Result<T>) step).value();
    }

    /** Like {@link #finish}, but work that has had to begin again is handed to {@code waiting}, and not waited for. */
    public void advance(Consumer<T> finished, Consumer<Pending<T>> waiting) {
        Step<T> step = rest.get();
        if (step instanceof Retry<T> retry) {
            waiting.accept(retry.next());
        } else {
            finished.accept(((Result<T>) step).value());
        }
    }

    /** {@code then} must not block. */
    public <R> Pending<R> map(Function<T, R> then) {
        Supplier<Step<R>> mapped = () -> {
            Step<T> step = rest.get();
            return step instanceof Retry<T> retry
                    ? new Retry<>(retry.next().map(then))
                    : new Result<>(then.apply(((Result<T>) step).value()));
        };
        return new Pending<>(mapped, smooth);
    }

    /** Counts a result that fails {@code test} as needing a thread. Finishing must be free to repeat once it is smooth. */
    public Pending<T> smoothOnlyIf(Predicate<T> test) {
        return new Pending<>(
                rest,
                smooth.thenApply(isSmooth -> isSmooth && test.test(finish())).exceptionally(failure -> false));
    }

    /** {@code recover} may block, since work that goes smoothly does not fail. */
    public <E extends RuntimeException> Pending<T> recovering(Class<E> failure, Function<E, T> recover) {
        return catching(failure, e -> new Result<>(recover.apply(e)));
    }

    /** Like {@link #recovering}, for work that is begun anew. */
    public <E extends RuntimeException> Pending<T> retrying(Class<E> failure, Function<E, Pending<T>> again) {
        return catching(failure, e -> new Retry<>(again.apply(e)));
    }

    private <E extends RuntimeException> Pending<T> catching(Class<E> failure, Function<E, Step<T>> handler) {
        Supplier<Step<T>> guarded = () -> {
            try {
                Step<T> step = rest.get();
                return step instanceof Retry<T> retry ? new Retry<>(retry.next().catching(failure, handler)) : step;
            } catch (RuntimeException e) {
                if (!failure.isInstance(e)) {
                    throw e;
                }
                return handler.apply(failure.cast(e));
            }
        };
        return new Pending<>(guarded, smooth);
    }
}
