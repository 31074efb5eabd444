package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Predicate;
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

    /** When a class's requests were due, and when those that missed the target were. Both sorted. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Dues(long[] all, long[] missed) {
        static Dues of(List<Observation> requests, double targetMillis) {
            return new Dues(
                    requests.stream().mapToLong(Observation::dueMicros).sorted().toArray(),
                    requests.stream()
                            .filter(seen -> !seen.succeeded() || seen.waitMicros() > targetMillis * 1_000)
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

    private void print(
            String name, Predicate<RequestClass> types, double targetMillis, long faultMicros, PrintWriter out) {
        List<Dues> classes = history.observations().stream()
                .filter(seen -> types.test(seen.type()))
                .collect(Collectors.groupingBy(Observation::type))
                .values()
                .stream()
                .map(requests -> Dues.of(requests, targetMillis))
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
                "%s, p99 within %.1f ms: %s (%s in the 10 s before)",
                name,
                targetMillis,
                met.isEmpty()
                        ? "not for 10 s before the run ended"
                        : String.format(Locale.ROOT, "after %.1f s", (met.getAsLong() - faultMicros) / 1e6),
                before ? "met" : "missed");
    }
}
