package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** How many requests were answered before their clients gave up: before, during and after an overload. */
final class Goodput {
    private static final long SECOND = 1_000_000;

    private final LoadSettings load;
    private final List<Observation> plans;
    private final List<Observation> commits;

    Goodput(History history) {
        this.load = history.header().load();
        this.plans = of(history, RequestClass::isSmallPlan);
        this.commits = of(history, RequestClass.COMMIT::equals);
    }

    void print(PrintWriter out) {
        long start = load.warmUp().toMillis() * 1_000;
        long from = load.afterThirds(1).toMillis() * 1_000;
        long to = load.afterThirds(2).toMillis() * 1_000;
        long end = load.total().toMillis() * 1_000;
        Lines.print(
                out,
                "%n%.1f times the load from second %.1f to %.1f. Requests a second that were due, and answered within %d s",
                load.overload(),
                from / 1e6,
                to / 1e6,
                LoadSettings.PATIENCE.toSeconds());
        Lines.print(
                out,
                "%-8s %12s %9s %9s %12s %9s %9s",
                "second",
                "small plans",
                "in time",
                "p99 ms",
                "commits",
                "in time",
                "p99 ms");
        for (long second = from / SECOND; second * SECOND < end; second++) {
            print(new Window(Long.toString(second), second * SECOND, Math.min(end, (second + 1) * SECOND)), out);
        }
        print(new Window("before", start, from), out);
        print(new Window("during", from, to), out);
        print(new Window("after", to, end), out);
        Lines.print(out, "Commits that landed, but too late for their clients: %,d", landedInVain());
    }

    /** The others that were given up got their versions from the repeats after the load. */
    private long landedInVain() {
        long newest = commits.stream()
                .filter(Observation::succeeded)
                .mapToLong(Observation::version)
                .max()
                .orElse(-1);
        return commits.stream()
                .filter(seen -> seen.landed() && seen.version() <= newest && !isInTime(seen))
                .count();
    }

    private static boolean isInTime(Observation seen) {
        return seen.succeeded() && seen.waitMicros() <= LoadSettings.PATIENCE.toMillis() * 1_000;
    }

    private void print(Window window, PrintWriter out) {
        Lines.print(out, "%-8s %s %s", window.name(), columns(plans, window), columns(commits, window));
    }

    private static String columns(List<Observation> requests, Window window) {
        List<Observation> due = requests.stream().filter(window::holds).toList();
        long inTime = due.stream().filter(Goodput::isInTime).count();
        double seconds = Math.max(1, window.toMicros() - window.fromMicros()) / 1e6;
        return String.format(
                Locale.ROOT,
                "%,12.0f %,9.0f %9.1f",
                due.size() / seconds,
                inTime / seconds,
                Latencies.ofWaits(due).p99());
    }

    private static List<Observation> of(History history, Predicate<RequestClass> types) {
        return history.observations().stream()
                .filter(seen -> types.test(seen.type()))
                .toList();
    }
}
