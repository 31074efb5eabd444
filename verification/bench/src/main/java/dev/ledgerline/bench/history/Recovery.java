package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * How soon after a fault the {@link Targets} were met again. That is the first tenth of a second from which they held,
 * in every class, both for the requests due in the next second and for those due in the next ten. A target holds if
 * 99% of the requests were answered within it.
 */
public final class Recovery {
    private static final long STEP_MICROS = 100_000;
    private static final long AT_ONCE_MICROS = 1_000_000;
    private static final long LASTING_MICROS = 10_000_000;
    private static final long SECOND_MICROS = 1_000_000;

    /** A merge's steps come a little earlier or later in each run. */
    private static final int SECONDS_EITHER_WAY = 3;

    /** When a class's requests were due, and when those that missed the target were. Both sorted. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Dues(long[] all, long[] missed) {
        static Dues of(List<Observation> requests, ToDoubleFunction<Observation> limitMicros) {
            return new Dues(
                    requests.stream().mapToLong(Observation::dueMicros).sorted().toArray(),
                    requests.stream()
                            .filter(seen -> !seen.succeeded() || seen.waitMicros() > limitMicros.applyAsDouble(seen))
                            .mapToLong(Observation::dueMicros)
                            .sorted()
                            .toArray());
        }

        boolean hold(long from, long length) {
            return count(missed, from, length) * 100L <= count(all, from, length);
        }

        private static int count(long[] dues, long from, long length) {
            return firstAt(dues, from + length) - firstAt(dues, from);
        }

        private static int firstAt(long[] dues, long moment) {
            int at = Arrays.binarySearch(dues, moment);
            while (at > 0 && dues[at - 1] == moment) {
                at--;
            }
            return at < 0 ? -at - 1 : at;
        }
    }

    private final History history;
    private final Targets targets;

    public Recovery(History history) {
        this.history = history;
        this.targets = Targets.of(history);
    }

    /** The {@code event} is what happened at {@code faultMicros}. */
    public void print(String event, long faultMicros, PrintWriter out) {
        out.println();
        Lines.print(out, "%s at second %.1f", event, faultMicros / 1e6);
        print("Commits", type -> type == RequestClass.COMMIT, targets.commitMillis(), faultMicros, out);
        print("Small plans", RequestClass::isSmallPlan, targets.smallPlanMillis(), faultMicros, out);
        Window around = new Window("", faultMicros - AT_ONCE_MICROS, faultMicros + LASTING_MICROS);
        history.observations().stream()
                .filter(seen -> seen.type().isSmallPlan() && around.holds(seen))
                .mapToLong(Observation::waitMicros)
                .max()
                .ifPresent(longest ->
                        Lines.print(out, "Slowest small plan from 1 s before to 10 s after: %.1f ms", longest / 1e3));
    }

    /**
     * The same against {@code baseline}, a run of the same load without the fault. A request then misses only if it also waits
     * longer than any of its kind did there, in the seconds around it. So the fault is not blamed for what a merge costs.
     */
    public void printAgainst(History baseline, String event, long faultMicros, PrintWriter out) {
        out.println();
        Lines.print(out, "%s at second %.1f, against a run without it", event, faultMicros / 1e6);
        Predicate<RequestClass> commits = type -> type == RequestClass.COMMIT;
        print("Commits, waits as there", commits, limits(baseline, commits, targets.commitMillis()), faultMicros, out);
        print(
                "Small plans, waits as there",
                RequestClass::isSmallPlan,
                limits(baseline, RequestClass::isSmallPlan, targets.smallPlanMillis()),
                faultMicros,
                out);
    }

    private static ToDoubleFunction<Observation> limits(
            History baseline, Predicate<RequestClass> types, double targetMillis) {
        Map<Long, Double> longestMicros = new HashMap<>();
        for (Observation seen : baseline.observations()) {
            if (types.test(seen.type()) && seen.succeeded()) {
                for (int offset = -SECONDS_EITHER_WAY; offset <= SECONDS_EITHER_WAY; offset++) {
                    longestMicros.merge(
                            seen.dueMicros() / SECOND_MICROS + offset, (double) seen.waitMicros(), Math::max);
                }
            }
        }
        return seen ->
                Math.max(targetMillis * 1_000, longestMicros.getOrDefault(seen.dueMicros() / SECOND_MICROS, 0.0));
    }

    private void print(
            String name, Predicate<RequestClass> types, double targetMillis, long faultMicros, PrintWriter out) {
        String goal = String.format(Locale.ROOT, "%s, p99 within %.1f ms", name, targetMillis);
        print(goal, types, seen -> targetMillis * 1_000, faultMicros, out);
    }

    private void print(
            String goal,
            Predicate<RequestClass> types,
            ToDoubleFunction<Observation> limitMicros,
            long faultMicros,
            PrintWriter out) {
        List<Dues> classes = history.observations().stream()
                .filter(seen -> types.test(seen.type()))
                .collect(Collectors.groupingBy(Observation::type))
                .values()
                .stream()
                .map(requests -> Dues.of(requests, limitMicros))
                .toList();
        if (classes.isEmpty()) {
            return;
        }
        long latest = history.header().load().total().toMillis() * 1_000 - LASTING_MICROS;
        OptionalLong met = LongStream.iterate(faultMicros, from -> from <= latest, from -> from + STEP_MICROS)
                .filter(from -> classes.stream()
                        .allMatch(dues -> dues.hold(from, AT_ONCE_MICROS) && dues.hold(from, LASTING_MICROS)))
                .findFirst();
        boolean before = classes.stream().allMatch(dues -> dues.hold(faultMicros - LASTING_MICROS, LASTING_MICROS));
        Lines.print(
                out,
                "%s: %s (%s in the 10 s before)",
                goal,
                met.isEmpty()
                        ? "not for 10 s before the run ended"
                        : String.format(Locale.ROOT, "after %.1f s", (met.getAsLong() - faultMicros) / 1e6),
                before ? "met" : "missed");
    }
}
