package dev.ledgerline.core.simulation;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The seeds of a story on a {@link Bench}. {@code -Dseeds=1-10000} takes the place of the usual ones. */
final class Seeds {
    private Seeds() {}

    static boolean areUsual() {
        return System.getProperty("seeds") == null;
    }

    /** Returns how often each ending came about. */
    static Map<String, Long> play(String usual, LongFunction<String> story) {
        String seeds = System.getProperty("seeds", usual);
        String[] bounds = seeds.split("-", -1);
        Map<String, Long> counts = new TreeMap<>();
        LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
                .forEach(seed -> {
                    try {
                        counts.merge(story.apply(seed), 1L, Long::sum);
                    } catch (AssertionError e) {
                        throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
                    }
                });
        System.out.println("Seeds " + seeds + ": " + counts);
        return counts;
    }
}
