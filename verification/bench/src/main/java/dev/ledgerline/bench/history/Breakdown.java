package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.core.runtime.Phase;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the waits went: the coordinators' {@link Phase}s, the load generator's own, and the rest. */
public final class Breakdown {
    /** From when a request was due until the load generator sent it. */
    public static final String LATE = "late";

    /** From then until the attempt that was answered: a retry or a hedge. */
    public static final String RETRY = "retry";

    /** From the first of a task's files until its worker hands the result in. */
    public static final String WORKER = "worker";

    private static final List<String> PHASES = Stream.concat(
                    Stream.of(LATE, RETRY, WORKER),
                    Arrays.stream(Phase.values()).map(Phase::label))
            .toList();

    private Breakdown() {}

    /** Prints the means over the slowest {@code percent} of each class. A phase that none of them has is left out. */
    static void print(Map<RequestClass, List<Observation>> classes, int percent, PrintWriter out) {
        Map<RequestClass, List<Observation>> slowest = new LinkedHashMap<>();
        classes.forEach((type, requests) -> {
            if (!type.isProbe()) {
                slowest.put(type, slowest(requests, percent));
            }
        });
        if (slowest.isEmpty()) {
            return;
        }
        List<String> phases = PHASES.stream()
                .filter(phase -> slowest.values().stream().flatMap(List::stream).anyMatch(seen -> in(phase, seen) > 0))
                .toList();
        Lines.print(
                out,
                "%nWhere the time of %s went, as means in ms%n%-16s %8s %8s%s %8s",
                percent == 100 ? "all requests" : "the slowest " + percent + "%",
                "class",
                "requests",
                "wait",
                phases.stream().map(" %10s"::formatted).collect(Collectors.joining()),
                "rest");
        slowest.forEach((type, requests) -> Lines.print(
                out,
                "%-16s %,8d %8.1f%s %8.1f",
                type,
                requests.size(),
                meanMillis(requests, Observation::waitMicros),
                phases.stream()
                        .map(phase ->
                                String.format(Locale.ROOT, " %10.1f", meanMillis(requests, seen -> in(phase, seen))))
                        .collect(Collectors.joining()),
                meanMillis(requests, Breakdown::unexplainedMicros)));
    }

    private static List<Observation> slowest(List<Observation> requests, int percent) {
        return requests.stream()
                .sorted(Comparator.comparingLong(Observation::waitMicros).reversed())
                .limit((requests.size() * (long) percent + 99) / 100)
                .toList();
    }

    private static long unexplainedMicros(Observation seen) {
        return seen.waitMicros()
                - PHASES.stream().mapToLong(phase -> in(phase, seen)).sum();
    }

    static long in(String phase, Observation seen) {
        return Objects.requireNonNullElse(seen.phaseMicros(), Map.<String, Long>of())
                .getOrDefault(phase, 0L);
    }

    private static double meanMillis(List<Observation> requests, ToLongFunction<Observation> micros) {
        return requests.stream().mapToLong(micros).average().orElse(0) / 1e3;
    }
}
