package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** When half of a merge's tasks had passed each step, when nine tenths, and what kept the last ones. */
final class MergePhases {
    private MergePhases() {}

    static void print(History history, PrintWriter out) {
        int tasks = history.header().load().mergeTasks();
        for (Observation plan : history.answered(RequestClass.MERGE_PLAN)) {
            List<Observation> byEnd = history.answered(RequestClass.MERGE_TASK).stream()
                    .filter(task -> task.number() / tasks == plan.number())
                    .sorted(Comparator.comparingLong(Observation::endMicros))
                    .toList();
            if (byEnd.isEmpty()) {
                continue;
            }
            List<Observation> last = byEnd.subList(byEnd.size() * 9 / 10, byEnd.size());
            Lines.print(
                    out,
                    "Tasks of merge %d (half, 90%%, all): read after %s, written by the workers after %s, done after %s."
                            + " The last tenth had %,.0f files each, and all %,.0f",
                    plan.number(),
                    moments(plan, byEnd, MergePhases::readMicros),
                    moments(plan, byEnd, task -> readMicros(task) + Breakdown.in(Breakdown.WORKER, task)),
                    moments(plan, byEnd, Observation::endMicros),
                    meanFiles(last),
                    meanFiles(byEnd));
        }
        List<Observation> all = history.answered(RequestClass.MERGE_TASK);
        if (!all.isEmpty()) {
            Breakdown.print(Map.of(RequestClass.MERGE_TASK, all), 10, out);
        }
    }

    private static long readMicros(Observation task) {
        return task.dueMicros() + task.firstFileMicros();
    }

    private static String moments(Observation plan, List<Observation> tasks, ToLongFunction<Observation> micros) {
        double[] seconds = tasks.stream()
                .mapToDouble(task -> (micros.applyAsLong(task) - plan.dueMicros()) / 1e6)
                .sorted()
                .toArray();
        return String.format(
                Locale.ROOT,
                "%.1f, %.1f, %.1f s",
                seconds[seconds.length / 2],
                seconds[seconds.length * 9 / 10],
                seconds[seconds.length - 1]);
    }

    private static double meanFiles(List<Observation> tasks) {
        return tasks.stream().mapToLong(Observation::files).average().orElse(0);
    }
}
