package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RemovalDate;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunOutput;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Cores.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Merges the live rows of runs into a new run, which shares no object with them. */
public final class RunMerger {
    private final Resources resources;
    private final long bornSlot;
    private final Duplicates policy;
    private final IntUnaryOperator flags;
    private final Use use;
    private final Priority priority;
    private final long shareBytes;

    /** If given, the one input whose keys count. It has all the paths. */
    private @Nullable MaskedRun keySource;

    private Map<RunId, RemovalDate> removalDates = Map.of();

    private RunMerger(
            Resources resources, long bornSlot, Duplicates policy, IntUnaryOperator flags, Use use, Priority priority) {
        this.resources = resources;
        this.bornSlot = bornSlot;
        this.policy = policy;
        this.flags = flags;
        this.use = use;
        this.priority = priority;
        this.shareBytes = resources.memory().shareBytes(use);
    }

    /**
     * Reserves its own memory, at most three quarters of the use's share. If there are more inputs than that can hold
     * open, it first merges groups of them into a spill. A failure leaves nothing behind.
     *
     * @param priority {@code BACKGROUND} stays on the caller's thread; the others use
     *     every core that the budget allows
     * @return null if no row is live
     */
    public static @Nullable RunRef merge(
            List<MaskedRun> oldestFirst,
            Runs target,
            long bornSlot,
            int inlineLimitBytes,
            Duplicates policy,
            Use use,
            Priority priority) {
        return new RunMerger(target.resources(), bornSlot, policy, IntUnaryOperator.identity(), use, priority)
                .merge(oldestFirst, target, inlineLimitBytes);
    }

    /** A commit's runs as one, in which some rows have the entries of {@code amended}. All keep their keys. */
    public static RunRef amend(
            List<MaskedRun> runs, MaskedRun amended, Runs target, long bornSlot, int inlineLimitBytes) {
        RunMerger merger = new RunMerger(
                target.resources(),
                bornSlot,
                Duplicates.NEWEST_WINS,
                IntUnaryOperator.identity(),
                Use.COMMIT,
                Priority.BACKGROUND);
        try (Spill spill = target.resources().disk().newSpill()) {
            Runs spilled = new Runs(spill, target.resources());
            MaskedRun all = runs.size() == 1
                    ? runs.get(0)
                    : MaskedRun.whole(
                            spilled.open(Objects.requireNonNull(merger.merge(runs, spilled, inlineLimitBytes))));
            merger.keySource = all;
            return Objects.requireNonNull(merger.pass(List.of(amended, all), target, inlineLimitBytes));
        }
    }

    /**
     * Like {@link #merge}, for removal records. Each path gets the date of its latest removal.
     *
     * @param dates for each input, that of the rows which have none of their own
     */
    public static @Nullable RunRef mergeRemovals(
            List<MaskedRun> inputs, Map<RunId, RemovalDate> dates, Runs target, long bornSlot, Priority priority) {
        RunMerger merger = new RunMerger(
                target.resources(),
                bornSlot,
                Duplicates.NEWEST_WINS,
                IntUnaryOperator.identity(),
                Use.MAINTENANCE,
                priority);
        merger.removalDates = dates;
        return merger.merge(inputs, target, 0);
    }

    /** Like {@link #merge}, for adds that bring rows back: each changes data, whatever it did at first. */
    public static @Nullable RunRef mergeAsDataChanges(List<MaskedRun> oldestFirst, Runs target, long bornSlot) {
        return mergeFlagged(oldestFirst, target, bornSlot, flags -> flags | RowBatch.DATA_CHANGE);
    }

    /** The same for adds whose files have all been copied into the table's folder, imported ones too. */
    public static @Nullable RunRef mergeAsOwnFiles(List<MaskedRun> oldestFirst, Runs target, long bornSlot) {
        return mergeFlagged(
                oldestFirst, target, bornSlot, flags -> (flags | RowBatch.DATA_CHANGE) & ~RowBatch.EXTERNAL);
    }

    private static @Nullable RunRef mergeFlagged(
            List<MaskedRun> oldestFirst, Runs target, long bornSlot, IntUnaryOperator flags) {
        return new RunMerger(
                        target.resources(), bornSlot, Duplicates.NEWEST_WINS, flags, Use.MAINTENANCE, Priority.BULK)
                .merge(oldestFirst, target, 0);
    }

    private @Nullable RunRef merge(List<MaskedRun> oldestFirst, Runs target, int inlineLimitBytes) {
        List<MaskedRun> inputs = new ArrayList<>(oldestFirst);
        inputs.removeIf(input -> input.liveRows() == 0);
        Collections.reverse(inputs);
        if (excessBytes(inputs) <= 0) {
            return pass(inputs, target, inlineLimitBytes);
        }
        try (Spill spill = target.resources().disk().newSpill()) {
            Runs spilled = new Runs(spill, target.resources());
            return pass(reduce(inputs, spilled), target, inlineLimitBytes);
        }
    }

    /** How far the inputs are from fitting one pass. Two always fit, or a merge could not advance. */
    private long excessBytes(List<MaskedRun> inputs) {
        long needed = inputs.stream().mapToLong(MergeSizing::leastBytes).sum();
        return inputs.size() <= 2 ? 0 : needed - MergeSizing.inputAllowance(shareBytes);
    }

    /** Merges groups of neighbours, which keeps newer before older, and stops as soon as the rest fits one pass. */
    private List<MaskedRun> reduce(List<MaskedRun> inputs, Runs spilled) {
        int next = 0;
        for (long excess = excessBytes(inputs); excess > 0; excess = excessBytes(inputs)) {
            next = next + 2 > inputs.size() ? 0 : next;
            List<MaskedRun> group = inputs.subList(next, groupEnd(inputs, next, excess));
            RunRef merged = pass(group, spilled, 0);
            // Deleting what the spill does not hold does nothing, so the caller's runs are safe.
            group.forEach(input -> spilled.delete(input.run().ref()));
            group.clear();
            if (merged != null) {
                inputs.add(next++, MaskedRun.whole(spilled.open(merged)));
            }
        }
        return inputs;
    }

    private int groupEnd(List<MaskedRun> inputs, int start, long excessBytes) {
        long bytes = 0;
        int end = start;
        while (end < inputs.size()) {
            long more = MergeSizing.leastBytes(inputs.get(end));
            boolean isEnough = bytes >= excessBytes + KeyMerge.INPUT_BYTES;
            if (end - start >= 2 && (isEnough || bytes + more > MergeSizing.inputAllowance(shareBytes))) {
                break;
            }
            bytes += more;
            end++;
        }
        return end;
    }

    private @Nullable RunRef pass(List<MaskedRun> newestFirst, Runs target, int inlineLimitBytes) {
        try (RunOutput output = new RunOutput(target, bornSlot, inlineLimitBytes)) {
            writeParts(newestFirst, output);
            MergedKeys.write(
                    keySource == null ? newestFirst : List.of(keySource),
                    output,
                    resources,
                    use,
                    priority == Priority.BACKGROUND);
            return output.finish();
        }
    }

    @SuppressWarnings("try")
    private void writeParts(List<MaskedRun> newestFirst, RunOutput output) {
        Cores cores = resources.cores();
        boolean isBackground = priority == Priority.BACKGROUND;
        // The extra worker keeps a core busy while another waits for its part to become durable.
        MergeSizing sizing = MergeSizing.of(newestFirst, shareBytes, isBackground ? 1 : cores.count() + 1);
        try (Reservation memory = resources.memory().reserve(use, "merging runs", sizing.totalBytes())) {
            MergePass pass = new MergePass(
                    newestFirst,
                    output,
                    policy,
                    flags,
                    removalDates,
                    sizing,
                    resources.platform().newLock(),
                    cores::yieldToUrgent);
            // Workers run for long and wait for the store, so they stay off the pool that serves plans.
            cores.forEachBlocking(sizing.workers(), worker -> pass.work());
        }
    }
}
