package dev.ledgerline.check.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How often each promise was put to the test, and the evidence of each violation. Thread-safe. */
public final class Verdict {
    private static final int EXAMPLES = 5;

    private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
    private final List<String> notes = new ArrayList<>();

    /** Counts one check. If it fails, the {@code evidence} is kept, joined by spaces. */
    synchronized void expect(Promise promise, boolean kept, Object... evidence) {
        checks.merge(promise, 1, Integer::sum);
        if (!kept) {
            String text = Stream.of(evidence).map(String::valueOf).collect(Collectors.joining(" "));
            violations.computeIfAbsent(promise, broken -> new ArrayList<>()).add(text);
        }
    }

    synchronized void note(String line) {
        notes.add(line);
    }

    public synchronized Set<Promise> broken() {
        return Set.copyOf(violations.keySet());
    }

    public synchronized int checks(Promise promise) {
        return checks.getOrDefault(promise, 0);
    }

    @Override
    public synchronized String toString() {
        List<String> lines = new ArrayList<>(notes);
        lines.add("");
        for (Promise promise : Promise.values()) {
            List<String> found = violations.getOrDefault(promise, List.of());
            String kept = checks(promise) == 0 ? "not tried" : "kept";
            lines.add("%-12s %,9d checks  %s"
                    .formatted(found.isEmpty() ? kept : "BROKEN " + found.size(), checks(promise), promise.text()));
            found.stream().limit(EXAMPLES).forEach(evidence -> lines.add("    " + evidence));
        }
        return String.join("\n", lines);
    }
}
