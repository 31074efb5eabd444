package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.history.Checker;
import dev.ledgerline.bench.history.History;
import java.util.List;

/** Small tools that the parts share. */
public final class Timing {
    private Timing() {}

    public static double seconds(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (System.nanoTime() - start) / 1e9;
    }

    static double median(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    /** A time is worth nothing if the answer was wrong. */
    public static void requireRight(History history) {
        List<String> problems = Checker.problems(history);
        if (!problems.isEmpty()) {
            throw new IllegalStateException(problems.size() + " problems. The first: " + problems.get(0));
        }
    }
}
