package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.relay.Profile;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A run's figures beside the {@link Targets} of its store. */
final class Scorecard {
    private static final double COMMITS_PER_SECOND = 2_000;

    private record Row(String measure, double result, double target, boolean met) {}

    private final Map<RequestClass, List<Observation>> measured;
    private final List<Row> rows = new ArrayList<>();
    private final Profile profile;

    /** A load that never pauses, or an overload, has no targets for its waits. */
    Scorecard(History history, Map<RequestClass, List<Observation>> measured, double commitsPerSecond) {
        LoadSettings load = history.header().load();
        Targets targets = Targets.of(history);
        this.measured = measured;
        this.profile = load.profile();
        if (Double.isFinite(load.commitRate() + load.smallPlanRate()) && !load.hasOverload()) {
            boolean hasKeys = history.header().table().keyColumn() != null;
            Predicate<RequestClass> byKey = type -> hasKeys && type == RequestClass.NEEDLE;
            addWorstP99(
                    "Small plans, worst class, p99 ms",
                    byKey.negate().and(RequestClass::isSmallPlan),
                    targets.smallPlanMillis());
            addWorstP99("Plans for one key, p99 ms", byKey, targets.keyPlanMillis());
            addWorstP99("Commits, p99 ms", RequestClass.COMMIT::equals, targets.commitMillis());
            addWorstP99("Older versions, p99 ms", RequestClass.OLDER_VERSION::equals, targets.olderVersionMillis());
        }
        if (Double.isInfinite(load.commitRate()) && profile != Profile.NARROW) {
            rows.add(new Row(
                    "Commits a second", commitsPerSecond, COMMITS_PER_SECOND, commitsPerSecond >= COMMITS_PER_SECOND));
        }
        for (MergeTimes merge : MergeTimes.of(history)) {
            addLimit("Merge, s", merge.seconds(), targets.mergeSeconds());
            addLimit(
                    "Its plan and commit, s",
                    merge.planSeconds() + merge.commitSeconds(),
                    Targets.MERGE_PLAN_AND_COMMIT_SECONDS);
        }
    }

    void print(PrintWriter out) {
        if (!rows.isEmpty()) {
            Lines.print(
                    out, "%n%-44s %9s %9s", "Targets for 60M files on the " + profile + " store", "result", "target");
        }
        rows.forEach(row -> Lines.print(
                out, "%-44s %,9.1f %,9.0f  %s", row.measure, row.result, row.target, row.met ? "met" : "missed"));
    }

    private void addWorstP99(String measure, Predicate<RequestClass> types, double target) {
        measured.entrySet().stream()
                .filter(requests -> types.test(requests.getKey()))
                .mapToDouble(requests -> Latencies.ofWaits(requests.getValue()).p99())
                .max()
                .ifPresent(p99 -> addLimit(measure, p99, target));
    }

    private void addLimit(String measure, double result, double most) {
        rows.add(new Row(measure, result, most, result <= most));
    }
}
