package dev.ledgerline.core.table;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** One kind of work on many tables, by any number of threads. Each passes over a table that another is at. */
final class TableScheduler<T> {
    private static final long LONGEST_SLACK_NANOS = Duration.ofSeconds(2).toNanos();

    private static final class Turn {
        final AtomicBoolean isTaken = new AtomicBoolean();
        volatile boolean hasBegun;
        volatile long begunNanos;
        volatile long dueNanos;
    }

    private final LongSupplier clock;
    private final Function<T, Duration> quietTime;
    private final Function<T, Duration> work;
    private final Map<T, Turn> turns = new ConcurrentHashMap<>();

    /**
     * @param quietTime for how long nothing has happened to a table. Its visits grow as far apart, up to two seconds
     * @param work returns how long the table is left alone in any case
     */
    TableScheduler(LongSupplier clock, Function<T, Duration> quietTime, Function<T, Duration> work) {
        this.clock = clock;
        this.quietTime = quietTime;
        this.work = work;
    }

    /** Works once on each table that is due and free. Returns whether any is due again at once. */
    boolean visit(Iterable<T> tables) {
        boolean more = false;
        for (T table : tables) {
            Turn turn = turns.computeIfAbsent(table, key -> new Turn());
            if (isDue(table, turn) && turn.isTaken.compareAndSet(false, true)) {
                Duration rest = Duration.ZERO;
                turn.begunNanos = clock.getAsLong();
                try {
                    rest = work.apply(table);
                } finally {
                    turn.dueNanos = clock.getAsLong() + rest.toNanos();
                    turn.hasBegun = true;
                    turn.isTaken.set(false);
                }
                more |= rest.isZero();
            }
        }
        return more;
    }

    /** Whether a visit has begun and ended within the period, and no other is under way. */
    boolean hasVisitedWithin(Duration period, T table) {
        Turn turn = turns.get(table);
        return turn != null
                && turn.hasBegun
                && !turn.isTaken.get()
                && clock.getAsLong() - turn.begunNanos <= period.toNanos();
    }

    /** Lets go of the other tables. Their turns stay taken, so that no thread which has just found one begins beside a new one. */
    void keepOnly(Predicate<T> kept) {
        turns.entrySet()
                .removeIf(turn ->
                        !kept.test(turn.getKey()) && turn.getValue().isTaken.compareAndSet(false, true));
    }

    private boolean isDue(T table, Turn turn) {
        long nowNanos = clock.getAsLong();
        if (!turn.hasBegun || nowNanos - turn.dueNanos < 0) {
            return !turn.hasBegun;
        }
        return nowNanos - turn.begunNanos
                >= Math.min(LONGEST_SLACK_NANOS, quietTime.apply(table).toNanos() / 2);
    }
}
