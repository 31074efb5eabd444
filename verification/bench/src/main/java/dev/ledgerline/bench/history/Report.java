package dev.ledgerline.bench.history;

import static dev.ledgerline.bench.Lines.print;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The figures of a history. Requests that were due during the warm-up are checked, but not counted. */
public final class Report {
    private static final int PROBLEMS_SHOWN = 10;
    private static final long MOST_FILES_IN_A_SMALL_PLAN = 10_000;

    private final History history;
    private final Map<RequestClass, List<Observation>> measured;

    public Report(History history) {
        this.history = history;
        this.measured = byClass(Window.measured(history).dueIn(history));
    }

    public void printFigures(PrintWriter out) {
        LoadSettings load = history.header().load();
        if (!load.total().isZero()) {
            print(
                    out,
                    "%d s after a warm-up of %d s; waits count from when a request was due",
                    load.duration().toSeconds(),
                    load.warmUp().toSeconds());
        }
        printClasses(measured, out);
        out.println();
        printHeadline(out);
        printLargePlans(out, RequestClass.LAST_HOUR);
        printLargePlans(out, RequestClass.WHOLE_DAY);
        if (!succeeded(RequestClass.COMMIT).isEmpty()) {
            print(out, "Commits acknowledged: %,.0f a second", commitsPerSecond());
        }
        printLongestPauses(Window.measured(history), out);
        if (Double.isInfinite(load.smallPlanRate())) {
            printSmallPlanRate(out);
        }
        for (MergeTimes merge : MergeTimes.of(history)) {
            print(
                    out,
                    "Merge of %,d + %,d files: %.1f s from plan to acknowledgement, of which plan %.2f s and commit %.2f s",
                    merge.files(),
                    merge.files(),
                    merge.seconds(),
                    merge.planSeconds(),
                    merge.commitSeconds());
        }
        MergePhases.print(history, out);
        Breakdown.print(measured, 1, out);
        Breakdown.print(measured, 100, out);
        if (load.hasOverload()) {
            new Goodput(history).print(out);
            new Recovery(history)
                    .print("The overload ended", load.afterThirds(2).toMillis() * 1_000, out);
        }
        new Scorecard(history, measured, commitsPerSecond()).print(out);
    }

    /** The waits of the requests that were due in the window. */
    public void printWindow(Window window, PrintWriter out) {
        out.println();
        print(out, "%s", window);
        Map<RequestClass, List<Observation>> due = byClass(window.dueIn(history));
        printClasses(due, out);
        printLongestPauses(window, out);
        Breakdown.print(due, 1, out);
    }

    /** Checks every answer, prints the verdict, and returns whether all is well. */
    public boolean printVerdict(PrintWriter out) {
        return printVerdict(out, Checker.problems(history));
    }

    /** The same for a history of several load generators, whose clocks differ by {@code clockSkew} at most. */
    public boolean printVerdict(PrintWriter out, Duration clockSkew) {
        print(
                out,
                "Answers are held against those that any shard had %.1f ms before they were due.",
                clockSkew.toNanos() / 1e6);
        List<String> problems = new ArrayList<>(RealTime.problems(history, clockSkew));
        problems.addAll(Checker.omissions(history));
        problems.addAll(Checker.problems(history));
        return printVerdict(out, problems);
    }

    private boolean printVerdict(PrintWriter out, List<String> problems) {
        long requests = history.observations().stream()
                .filter(seen -> !seen.type().isProbe() && !Observation.ABANDONED.equals(seen.failure()))
                .count();
        if (problems.isEmpty()) {
            print(out, "All %,d answers are right.", requests);
        } else {
            long unanswered = history.observations().stream()
                    .filter(Observation::isUnanswered)
                    .count();
            print(
                    out,
                    "FAILED: of %,d requests, %,d got no answer; %,d other problems.",
                    requests,
                    unanswered,
                    problems.size() - unanswered);
            problems.stream().limit(PROBLEMS_SHOWN).forEach(problem -> out.println("  " + problem));
        }
        out.flush();
        return problems.isEmpty();
    }

    /** Latency over time, warm-up included: a row for each class and each second in which its requests were due. */
    public void printTimeline(PrintWriter out) {
        out.println("second,class,requests,p50_ms,p99_ms,max_ms,refusals");
        history.observations().stream()
                .collect(groupingBy(seen -> seen.dueMicros() / 1_000_000, TreeMap::new, toList()))
                .forEach((second, due) -> byClass(due).forEach((type, seen) -> {
                    Latencies waits = Latencies.ofWaits(seen);
                    print(
                            out,
                            "%d,%s,%d,%.2f,%.2f,%.2f,%d",
                            second,
                            type,
                            waits.count(),
                            waits.p50(),
                            waits.p99(),
                            waits.max(),
                            seen.stream().mapToLong(Observation::refusals).sum());
                }));
    }

    private static void printClasses(Map<RequestClass, List<Observation>> classes, PrintWriter out) {
        print(
                out,
                "%-16s %9s %9s %9s %9s %9s %11s",
                "class",
                "requests",
                "p50 ms",
                "p99 ms",
                "max ms",
                "refusals",
                "most files");
        classes.forEach((type, seen) -> {
            Latencies waits = Latencies.ofWaits(seen);
            print(
                    out,
                    "%-16s %,9d %9.1f %9.1f %9.1f %,9d %,11d",
                    type,
                    waits.count(),
                    waits.p50(),
                    waits.p99(),
                    waits.max(),
                    seen.stream().mapToLong(Observation::refusals).sum(),
                    seen.stream().mapToLong(Observation::files).max().orElse(0));
        });
    }

    private void printSmallPlanRate(PrintWriter out) {
        long plans = measured.keySet().stream()
                .filter(RequestClass::isSmallPlan)
                .mapToLong(type -> succeeded(type).size())
                .sum();
        print(
                out,
                "Small plans answered: %,.0f a second",
                plans * 1e3 / Math.max(1, history.header().load().duration().toMillis()));
    }

    private void printHeadline(PrintWriter out) {
        measured.entrySet().stream()
                .filter(entry -> entry.getKey().isSmallPlan())
                .map(entry -> Map.entry(
                        entry.getKey(), Latencies.ofWaits(entry.getValue()).p99()))
                .max(Comparator.comparingDouble(Map.Entry::getValue))
                .ifPresent(worst ->
                        print(out, "Small plans, worst class (%s), p99: %.1f ms", worst.getKey(), worst.getValue()));
    }

    /** Under a steady load, these are the outages that a fault causes. */
    private void printLongestPauses(Window window, PrintWriter out) {
        printLongestPause("acknowledgements", type -> type == RequestClass.COMMIT, window, out);
        printLongestPause("answers to small plans", RequestClass::isSmallPlan, window, out);
    }

    /** A pause counts in full if it touches the window. If answers stop for good, it lasts until all have given up. */
    private void printLongestPause(String name, Predicate<RequestClass> types, Window window, PrintWriter out) {
        List<Observation> requests = history.observations().stream()
                .filter(seen -> types.test(seen.type()))
                .toList();
        long[] ends = LongStream.concat(
                        requests.stream().filter(Observation::succeeded).mapToLong(Observation::endMicros),
                        requests.stream().mapToLong(Observation::endMicros).max().stream())
                .sorted()
                .toArray();
        IntStream.range(1, ends.length)
                .filter(next -> ends[next] > window.fromMicros() && ends[next - 1] < window.toMicros())
                .boxed()
                .max(Comparator.comparingLong(next -> ends[next] - ends[next - 1]))
                .ifPresent(next -> print(
                        out,
                        "Longest pause between %s: %.2f s, from second %.1f",
                        name,
                        (ends[next] - ends[next - 1]) / 1e6,
                        ends[next - 1] / 1e6));
    }

    private void printLargePlans(PrintWriter out, RequestClass type) {
        List<Observation> plans = succeeded(type);
        long files = plans.stream().mapToLong(Observation::files).sum();
        if (files <= plans.size() * MOST_FILES_IN_A_SMALL_PLAN) {
            return; // They arrive in one piece, so they have no rate.
        }
        Latencies first = Latencies.of(plans, Observation::firstFileMicros);
        long micros = plans.stream()
                .mapToLong(plan -> plan.waitMicros() - plan.firstFileMicros())
                .sum();
        print(
                out,
                "Plans of the %s as %s: first file p50 %.1f ms, p99 %.1f ms; then %.1fM files/s",
                type,
                history.header().load().arrow() ? "Arrow" : "JSON",
                first.p50(),
                first.p99(),
                (double) files / Math.max(1, micros));
    }

    public double commitsPerSecond() {
        List<Observation> commits = succeeded(RequestClass.COMMIT);
        long start = history.header().load().warmUp().toMillis() * 1_000;
        long end = commits.stream().mapToLong(Observation::endMicros).max().orElse(start + 1);
        return commits.size() * 1e6 / (end - start);
    }

    private List<Observation> succeeded(RequestClass type) {
        return measured.getOrDefault(type, List.of()).stream()
                .filter(Observation::succeeded)
                .toList();
    }

    private static Map<RequestClass, List<Observation>> byClass(List<Observation> observations) {
        return observations.stream().collect(groupingBy(Observation::type, TreeMap::new, toList()));
    }
}
