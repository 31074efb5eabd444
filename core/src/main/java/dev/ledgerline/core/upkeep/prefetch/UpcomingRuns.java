package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.upkeep.checkpoint.Previews;
import dev.ledgerline.core.upkeep.compaction.Compactor.Size;
import dev.ledgerline.core.write.merge.FinishedTasks;
import dev.ledgerline.core.write.merge.Fold;
import dev.ledgerline.core.write.merge.Folds;
import dev.ledgerline.core.write.merge.MergeObjects;
import dev.ledgerline.core.write.merge.TaskResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the runs that are about to become live, for a {@link RunKeeper}. One thread at a time in each of its lanes. */
final class UpcomingRuns {
    private static final Duration LIST_EVERY = Duration.ofMillis(500);

    /** The commit may follow the last result at once, and takes hardly longer than this and a fetch. */
    private static final Duration LIST_EVERY_WHILE_RESULTS_COME = Duration.ofMillis(150);

    /** The last run that the sequencer showed in one lane. */
    private static final class Preview {
        @Nullable
        RunRef run;

        long nextVisitNanos;

        Preview(long nowNanos) {
            this.nextVisitNanos = nowNanos;
        }
    }

    private final Storage storage;
    private final Router router;
    private final String self;
    private final FinishedTasks finished;
    private final Preview small;
    private final Preview large;

    /** By merge and task. */
    private final Map<RunId, Map<Integer, TaskResult>> results = new HashMap<>();

    /** By merge and group of tasks. */
    private final Map<RunId, Map<Integer, Fold>> folds = new HashMap<>();

    private long nextListingNanos;

    UpcomingRuns(TableLog table, Router router, String self, FinishedTasks finished) {
        this.finished = finished;
        this.storage = table.storage();
        this.router = router;
        this.self = self;
        this.nextListingNanos = storage.platform().nanoTime();
        this.small = new Preview(nextListingNanos);
        this.large = new Preview(nextListingNanos);
    }

    /** The output of a compaction or checkpoint that the sequencer {@linkplain Previews shows}. It is told once that {@code isReady}. */
    @Nullable
    RunRef next(Size lane, TableState state, Predicate<RunId> isReady) {
        Preview preview = lane == Size.SMALL ? small : large;
        RunId last = preview.run == null ? null : preview.run.id();
        boolean isLive = last != null && state.files().holds(last);
        if ((last == null || isLive || isReady.test(last))
                && storage.platform().nanoTime() - preview.nextVisitNanos >= 0) {
            Request.Answer answer =
                    isDue(lane, state) ? router.tryAsk(state, new Request.Preview(self, lane, last)) : null;
            if (answer != null && answer.run() != null) {
                preview.run = answer.run();
                return preview.run;
            }
            preview.run = answer == null || isLive ? null : preview.run;
            preview.nextVisitNanos =
                    storage.platform().nanoTime() + (isUrgent(lane) ? 0 : Previews.ASK_EVERY.toNanos());
        }
        return isLive ? null : preview.run;
    }

    /** Whether even a small run costs a plan a request. It is shown only briefly, so each round of the keeper asks. */
    private boolean isUrgent(Size lane) {
        return lane == Size.SMALL && storage.runs().isCached();
    }

    /** This process can tell as well as the sequencer, and so an idle table costs no calls. */
    private boolean isDue(Size lane, TableState state) {
        boolean anySize = isUrgent(lane);
        return (anySize && state.isCheckpointDue())
                || CompactionPolicy.forFiles(state.files(), id -> true).stream()
                        .mapToLong(inputs ->
                                inputs.stream().mapToLong(LiveRun::liveWeight).sum())
                        .anyMatch(rows -> (anySize || rows >= Previews.FEWEST_ROWS) && Size.of(rows) == lane);
    }

    /** The results that have been handed in for the open merges, or the folds that will land in their place. */
    List<TaskResult> results(TableState state) {
        results.keySet().removeIf(id -> state.merge(id).isEmpty());
        folds.keySet().removeIf(id -> state.merge(id).isEmpty());
        if (storage.platform().nanoTime() - nextListingNanos >= 0) {
            long before = countLandingAsTheyAre(state);
            state.merges().forEach(this::list);
            state.merges().forEach(this::listFolds);
            boolean areComing = countLandingAsTheyAre(state) > before;
            nextListingNanos =
                    storage.platform().nanoTime() + (areComing ? LIST_EVERY_WHILE_RESULTS_COME : LIST_EVERY).toNanos();
        }
        return Stream.concat(
                        folds.values().stream()
                                .flatMap(byGroup -> byGroup.values().stream())
                                .map(fold -> TaskResult.of(fold.outputs())),
                        state.merges().stream().flatMap(this::landingAsTheyAre))
                .toList();
    }

    private long countLandingAsTheyAre(TableState state) {
        return state.merges().stream().flatMap(this::landingAsTheyAre).count();
    }

    /** One that awaits its fold counts only once that has come without it. */
    private Stream<TaskResult> landingAsTheyAre(Entry.MergeOpened merge) {
        Map<Integer, Fold> made = folds.getOrDefault(merge.id(), Map.of());
        Set<RunRef> folded =
                made.values().stream().flatMap(fold -> fold.inputs().runs()).collect(Collectors.toSet());
        Set<Integer> settled = made.keySet().stream()
                .flatMap(group -> new Folds(storage, merge).tasksOf(group).stream())
                .collect(Collectors.toSet());
        return results.getOrDefault(merge.id(), Map.of()).entrySet().stream()
                .filter(each -> !each.getValue().awaitsFold() || settled.contains(each.getKey()))
                .map(Map.Entry::getValue)
                .filter(result -> !result.change().runs().allMatch(folded::contains));
    }

    private void listFolds(Entry.MergeOpened merge) {
        Map<Integer, Fold> known = folds.computeIfAbsent(merge.id(), id -> new LinkedHashMap<>());
        Folds stored = new Folds(storage, merge);
        if (stored.mayHaveMoreThan(
                known.size(), results.getOrDefault(merge.id(), Map.of()).keySet())) {
            stored.list().folded().forEach(group -> known.computeIfAbsent(group, stored::read));
        }
    }

    private void list(Entry.MergeOpened merge) {
        Map<Integer, TaskResult> known = results.computeIfAbsent(merge.id(), id -> new LinkedHashMap<>());
        if (known.size() == merge.tasks()) {
            return;
        }
        MergeObjects objects = new MergeObjects(storage, merge.id());
        List<Integer> fresh = finished.of(merge, LIST_EVERY_WHILE_RESULTS_COME).stream()
                .filter(task -> !known.containsKey(task))
                .sorted()
                .toList();
        TaskResult[] read = new TaskResult[fresh.size()];
        storage.resources()
                .cores()
                .forEachBlocking(read.length, i -> read[i] = stored(objects.resultAhead(fresh.get(i))));
        IntStream.range(0, read.length).forEach(i -> known.put(fresh.get(i), read[i]));
    }

    /** Without its findings and inline runs, which need no fetching and would take memory for as long as the merge is open. */
    private static TaskResult stored(TaskResult result) {
        Change all = result.change();
        return result.reducedTo(new Change(stored(all.adds()), stored(all.removes()), all.dataChange(), all.digest()));
    }

    private static List<RunRef> stored(List<RunRef> runs) {
        return runs.stream().filter(run -> !run.isInline()).toList();
    }
}
