package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** When half of a merge's tasks were done, when nine tenths, and what kept the last ones. */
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
                    "Tasks of merge %d, done after: half %.1f s, 90%% %.1f s, all %.1f s. The last tenth had %,.0f files each, and all %,.0f",
                    plan.number(),
                    secondsFrom(plan, byEnd.get(byEnd.size() / 2)),
                    secondsFrom(plan, last.get(0)),
                    secondsFrom(plan, last.get(last.size() - 1)),
                    meanFiles(last),
                    meanFiles(byEnd));
        }
        List<Observation> all = history.answered(RequestClass.MERGE_TASK);
        if (!all.isEmpty()) {
            Breakdown.print(Map.of(RequestClass.MERGE_TASK, all), 10, out);
        }
    }

    private static double secondsFrom(Observation plan, Observation task) {
        return (task.endMicros() - plan.dueMicros()) / 1e6;
    }

    private static double meanFiles(List<Observation> tasks) {
        return tasks.stream().mapToLong(Observation::files).average().orElse(0);
    }
}
