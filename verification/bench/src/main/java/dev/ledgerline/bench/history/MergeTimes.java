package dev.ledgerline.bench.history;

import java.util.ArrayList;
import java.util.List;

/** How long a committed merge took: in all, and in the two steps that are the coordinator's alone. */
public record MergeTimes(long files, double seconds, double planSeconds, double commitSeconds) {
    public static List<MergeTimes> of(History history) {
        List<MergeTimes> merges = new ArrayList<>();
        int tasks = history.header().load().mergeTasks();
        for (Observation commit : history.answered(RequestClass.MERGE_COMMIT)) {
            Observation plan = history.answered(RequestClass.MERGE_PLAN).stream()
                    .filter(opened -> opened.number() == commit.number())
                    .findFirst()
                    .orElseThrow();
            long files = history.answered(RequestClass.MERGE_TASK).stream()
                    .filter(task -> task.number() / tasks == commit.number())
                    .mapToLong(Observation::files)
                    .sum();
            merges.add(new MergeTimes(
                    files,
                    (commit.endMicros() - plan.dueMicros()) / 1e6,
                    plan.waitMicros() / 1e6,
                    commit.waitMicros() / 1e6));
        }
        return merges;
    }
}
