package dev.ledgerline.spark.scan;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.transaction.Read;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of one plan, as the driver knows them: a count and some key ranges.
 *
 * @param where the condition; null is all files
 * @param keys a condition of key sets, or of a join's values, that narrows it, if any
 * @param files how many the plan holds, before {@code groups} narrows it
 */
public record FileSelection(
        TableRef table,
        @Nullable String where,
        @Nullable String keys,
        long files,
        List<Split> splits,
        FileGroups groups) {
    /** An executor holds one task's files in memory. */
    private static final int MOST_FILES_PER_TASK = 5000;

    private static final int TASKS_PER_CORE = 3;

    public static FileSelection plan(TableRef table, @Nullable String where, CaseInsensitiveStringMap options) {
        return plan(table, where, null, options);
    }

    static FileSelection plan(
            TableRef table, @Nullable String where, @Nullable String keys, CaseInsensitiveStringMap options) {
        PlanRequest request = PlanRequest.where(Read.both(where, keys)).at(At.version(table.version()));
        int filesPerTask = options.getInt("filesPerTask", MOST_FILES_PER_TASK);
        SplitPlan plan = table.client().splits(request, filesPerTask);
        FileSelection files = new FileSelection(table, where, keys, plan.files(), plan.splits(), FileGroups.ALL);
        return options.containsKey("filesPerTask")
                ? files
                : files.inAtLeast((long) TASKS_PER_CORE
                        * SparkSession.active().sparkContext().defaultParallelism());
    }

    /** The same files in about that many slices, unless they have more. */
    FileSelection inAtLeast(long slices) {
        if (splits.size() >= Math.min(slices, files)) {
            return this;
        }
        SplitPlan finer = table.client().splits(request(), (int) ((files + slices - 1) / slices));
        return new FileSelection(table, where, keys, files, finer.splits(), groups);
    }

    PlanRequest request() {
        return PlanRequest.where(Read.both(where, keys)).at(At.version(table.version()));
    }

    public FileSelection narrowedTo(IntStream someGroups) {
        return new FileSelection(table, where, keys, files, splits, groups.narrowedTo(someGroups));
    }

    public List<Slice> slices() {
        if (files == 0 || groups.isEmpty()) {
            return List.of();
        }
        return splits.stream()
                .map(split -> new Slice(table, Read.both(where, keys), split.from(), split.to(), groups))
                .toList();
    }

    /** Streams the plan through the driver, and keeps some of it, by path. A checkpoint changes a plan's own order. */
    List<DataFile> list(Predicate<DataFile> isKept) {
        try (Plan plan = table.client().plan(request())) {
            return StreamSupport.stream(plan.spliterator(), false)
                    .filter(isKept)
                    .sorted(Comparator.comparing(DataFile::path))
                    .toList();
        }
    }
}
