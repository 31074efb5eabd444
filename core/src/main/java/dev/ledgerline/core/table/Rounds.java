package dev.ledgerline.core.table;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** One kind of work on many tables, by any number of threads. Each passes over a table that another is at. */
final class Rounds<T> {
    private final LongSupplier clock;
    private final Function<T, Duration> work;

    // Guarded by this.
    private final Set<T> taken = new HashSet<>();
    private final Map<T, Long> dueNanos = new WeakHashMap<>();

    /** @param work returns how long the table may be left alone */
    Rounds(LongSupplier clock, Function<T, Duration> work) {
        this.clock = clock;
        this.work = work;
    }

    /** Works once on each table that is due and free. Returns whether any is due again at once. */
    boolean visit(Iterable<T> tables) {
        boolean more = false;
        for (T table : tables) {
            if (take(table)) {
                Duration rest = Duration.ZERO;
                try {
                    rest = work.apply(table);
                } finally {
                    leave(table, rest);
                }
                more |= rest.isZero();
            }
        }
        return more;
    }

    private synchronized boolean take(T table) {
        Long due = dueNanos.get(table);
        return (due == null || clock.getAsLong() - due >= 0) && taken.add(table);
    }

    private synchronized void leave(T table, Duration rest) {
        dueNanos.put(table, clock.getAsLong() + rest.toNanos());
        taken.remove(table);
    }
}
