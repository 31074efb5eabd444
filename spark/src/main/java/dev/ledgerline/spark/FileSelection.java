package dev.ledgerline.spark;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of one plan, as the driver knows them: a count and some key ranges.
 *
 * @param where the condition; null is all files
 * @param keys a condition of key sets that narrows it, if any
 * @param files how many the plan holds, before {@code groups} narrows it
 */
record FileSelection(
        TableRef table,
        @Nullable String where,
        @Nullable String keys,
        long files,
        List<Split> splits,
        FileGroups groups) {
    /** An executor holds one task's files in memory. */
    private static final int MOST_FILES_PER_TASK = 5000;

    private static final int TASKS_PER_CORE = 3;

    static FileSelection plan(TableRef table, @Nullable String where, CaseInsensitiveStringMap options) {
        return plan(table, where, null, options);
    }

    static FileSelection plan(
            TableRef table, @Nullable String where, @Nullable String keys, CaseInsensitiveStringMap options) {
        PlanRequest request = PlanRequest.where(Read.both(where, keys)).at(At.version(table.version()));
        int filesPerTask = options.getInt("filesPerTask", MOST_FILES_PER_TASK);
        SplitPlan plan = table.client().splits(request, filesPerTask);
        long tasks =
                (long) TASKS_PER_CORE * SparkSession.active().sparkContext().defaultParallelism();
        if (!options.containsKey("filesPerTask") && plan.splits().size() < Math.min(tasks, plan.files())) {
            plan = table.client().splits(request, (int) ((plan.files() + tasks - 1) / tasks));
        }
        return new FileSelection(table, where, keys, plan.files(), plan.splits(), FileGroups.ALL);
    }

    FileSelection narrowedTo(IntStream someGroups) {
        return new FileSelection(table, where, keys, files, splits, groups.narrowedTo(someGroups));
    }

    List<Slice> slices() {
        if (files == 0 || groups.isEmpty()) {
            return List.of();
        }
        return splits.stream()
                .map(split -> new Slice(table, Read.both(where, keys), split.from(), split.to(), groups))
                .toList();
    }

    /** Streams the plan to add up its sizes. */
    long sizeInBytes() {
        long bytes = 0;
        try (Plan plan =
                table.client().plan(PlanRequest.where(Read.both(where, keys)).at(At.version(table.version())))) {
            for (DataFile file : plan) {
                bytes += file.size();
            }
        }
        return bytes;
    }
}
