package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Exchanges runs in a list while keeping the list's order of arrival. */
public final class Swap {
    private Swap() {}

    /** Drops {@code inputs} and puts {@code outputs} where the first of them stood. */
    public static <T> List<T> apply(List<T> runs, Function<T, RunId> idOf, List<RunId> inputs, List<T> outputs) {
        Set<RunId> dropped = Set.copyOf(inputs);
        List<T> next = new ArrayList<>(runs.size());
        boolean placed = false;
        for (T run : runs) {
            if (!dropped.contains(idOf.apply(run))) {
                next.add(run);
            } else if (!placed) {
                next.addAll(outputs);
                placed = true;
            }
        }
        return Collections.unmodifiableList(next);
    }

    /** How many of {@code ids} are among {@code runs}. */
    public static <T> int countHeld(List<T> runs, Function<T, RunId> idOf, List<RunId> ids) {
        Set<RunId> wanted = Set.copyOf(ids);
        return (int) runs.stream().map(idOf).filter(wanted::contains).count();
    }
}
