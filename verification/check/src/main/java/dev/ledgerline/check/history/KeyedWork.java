package dev.ledgerline.check.history;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * What a request asks of the keyed table. A file is known by its serial, from which its keys follow.
 *
 * @param column which of {@link #COLUMNS} a plan names
 * @param values what a plan looks for in that column
 */
public record KeyedWork(List<Long> adds, List<Long> removes, int column, List<Long> values) {
    public static final List<String> COLUMNS = List.of("sender", "receiver");
    public static final long VALUES = 20_000;
    public static final KeyedWork NONE = commit(List.of(), List.of());

    public static KeyedWork commit(List<Long> adds, List<Long> removes) {
        return new KeyedWork(adds, removes, 0, List.of());
    }

    public static KeyedWork plan(int column, List<Long> values) {
        return new KeyedWork(List.of(), List.of(), column, values);
    }

    /** A file's keys under a column's name, after the names have been swapped so many times. */
    public static List<Long> keys(long serial, int column, int swaps) {
        return draw(serial, column, swaps).distinct().boxed().toList();
    }

    public boolean matches(long serial, int swaps) {
        return draw(serial, column, swaps).anyMatch(values::contains);
    }

    private static LongStream draw(long serial, int column, int swaps) {
        return new SplittableRandom(2 * serial + (column + swaps) % 2).longs(10, 0, VALUES);
    }
}
