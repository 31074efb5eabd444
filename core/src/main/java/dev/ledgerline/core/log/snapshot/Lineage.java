package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.function.Predicate;

/**
 * Remembers, as far as the cache lets it, which runs a compaction was made from. An output has no path that its inputs
 * lacked, so a search that found nothing in them need not be repeated. Thread-safe.
 */
public final class Lineage {
    /** Smaller runs are searched quickly, and come too often to be remembered. */
    private static final int FEWEST_ROWS = 4096;

    private static final int BYTES_PER_INPUT = 48;

    /** A look-up outlasts few compactions, but a run may have been rewritten any number of times. */
    private static final int MOST_GENERATIONS = 8;

    private record Key(RunId output) {}

    private Lineage() {}

    public static void note(Storage storage, RunRef output, List<RunId> inputs) {
        if (output.rows() >= FEWEST_ROWS && !inputs.contains(output.id())) {
            storage.resources().cache().put(new Key(output.id()), inputs, (long) BYTES_PER_INPUT * inputs.size());
        }
    }

    /** Whether {@code run} is known to stem only from runs that pass {@code test}. */
    static boolean stemsFrom(Storage storage, RunId run, Predicate<RunId> test) {
        return stemsFrom(storage, run, test, MOST_GENERATIONS);
    }

    private static boolean stemsFrom(Storage storage, RunId run, Predicate<RunId> test, int generations) {
        List<RunId> inputs =
                generations == 0 ? null : storage.resources().cache().glance(new Key(run));
        return inputs != null
                && inputs.stream()
                        .allMatch(input -> test.test(input) || stemsFrom(storage, input, test, generations - 1));
    }
}
