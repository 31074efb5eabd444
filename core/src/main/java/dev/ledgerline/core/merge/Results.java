package dev.ledgerline.core.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.commit.Handles;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Findings;
import dev.ledgerline.core.snapshot.Resolution;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one merge's results and looks their paths up as they come in, so that its commit is left with the last few.
 * Results that are waiting share a pass over the table's runs. Not thread-safe.
 */
final class Results {
    /** A reference to a run, with its share of the result. */
    private static final int RUN_BYTES = 200;

    /** An inline run keeps what has been decoded from it. */
    private static final int BYTES_PER_INLINE_BYTE = 3;

    private final TableLog table;
    private final Storage storage;
    private final MergeObjects objects;
    private final @Nullable Change[] byTask;

    /** The tasks that {@link #findings} covers. */
    private final BitSet lookedUp = new BitSet();

    private Findings findings = Findings.NONE;

    /** All results as one change, and where its paths were found. */
    record Whole(Change change, Findings findings) {}

    Results(TableLog table, MergeObjects objects, int tasks) {
        this.table = table;
        this.storage = table.storage();
        this.objects = objects;
        this.byTask = new Change[tasks];
    }

    /** Looks up the results of those {@code finished} tasks whose runs are at hand. */
    void advance(IntStream finished, Predicate<RunId> isAtHand) {
        read(finished.filter(task -> byTask[task] == null));
        lookUp(waiting()
                .filter(task -> resultOf(task).runs().allMatch(run -> run.isInline() || isAtHand.test(run.id()))));
    }

    /** Refuses the commit if a task lacks a result, or if two results name one path. */
    Whole finish(long currentVersion) {
        // A directory shows an object before it is durable, so a result may have been lost, and replaced by another.
        read(tasks().filter(task -> byTask[task] == null || !storage.store().isRemote()));
        requireAll(currentVersion);
        Change change = concat(tasks());
        // Hundreds of runs would otherwise be fetched one after another, as a pass meets them.
        List<RunRef> runs = storage.runs().isCached() ? change.runs().toList() : List.of();
        storage.resources().cores().forEachBlocking(runs.size(), i -> storage.runs()
                .fetchEntries(runs.get(i)));
        Resolution.sideBySide(storage, () -> requireDistinct(change.adds()), () -> lookUp(waiting()));
        Resolution all = new Resolution(storage, change);
        all.assume(findings);
        if (!all.eachRemoveEndsItsOwnRow(table.head().peek().files())) {
            requireDistinct(change.runs().toList());
        }
        return new Whole(change, findings);
    }

    long retainedBytes() {
        return findings.bytes()
                + (long) Long.BYTES * byTask.length
                + Stream.of(byTask)
                        .filter(Objects::nonNull)
                        .flatMap(Change::runs)
                        .mapToLong(run -> RUN_BYTES + (run.isInline() ? BYTES_PER_INLINE_BYTE * run.bytes() : 0))
                        .sum();
    }

    private void read(IntStream wanted) {
        int[] tasks = wanted.toArray();
        @Nullable Change[] stored = new Change[tasks.length];
        storage.resources().cores().forEachBlocking(tasks.length, i -> stored[i] = objects.find(tasks[i]));
        for (int i = 0; i < tasks.length; i++) {
            if (lookedUp.get(tasks[i]) && !resultOf(tasks[i]).equals(stored[i])) {
                lookedUp.clear();
                findings = Findings.NONE;
            }
            byTask[tasks[i]] = stored[i];
        }
    }

    /** The earlier results catch up with the runs that have come since, so that all have asked the same ones. */
    private void lookUp(IntStream wanted) {
        int[] tasks = wanted.toArray();
        if (tasks.length == 0) {
            return;
        }
        List<RunRef> runs = table.head().peek().files().refs().stream()
                .filter(run -> !run.isInline())
                .toList();
        Resolution earlier = new Resolution(storage, concat(lookedUp.stream()));
        earlier.assume(findings);
        findings = earlier.findIn(runs).and(new Resolution(storage, concat(IntStream.of(tasks))).findIn(runs));
        IntStream.of(tasks).forEach(lookedUp::set);
    }

    private void requireDistinct(List<RunRef> runs) {
        Handles.requireDistinctPaths(storage, runs, "The merge");
    }

    private void requireAll(long currentVersion) {
        List<Integer> missing =
                tasks().filter(task -> byTask[task] == null).boxed().toList();
        if (!missing.isEmpty()) {
            throw LedgerlineException.conflict(
                    missing.size() + " of the merge's " + byTask.length + " tasks have no result yet, such as "
                            + missing.subList(0, Math.min(10, missing.size())) + ". Nothing was written.",
                    currentVersion);
        }
    }

    private IntStream tasks() {
        return IntStream.range(0, byTask.length);
    }

    private IntStream waiting() {
        return tasks().filter(task -> byTask[task] != null && !lookedUp.get(task));
    }

    private Change concat(IntStream tasks) {
        return Change.concat(tasks.mapToObj(this::resultOf).toList());
    }

    private Change resultOf(int task) {
        return Objects.requireNonNull(byTask[task]);
    }
}
