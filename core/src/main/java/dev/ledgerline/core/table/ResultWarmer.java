package dev.ledgerline.core.table;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.merge.MergeObjects;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Fetches and indexes the results of open merges. They all become live at once, and most were handed in at other
 * coordinators. One thread at a time.
 */
final class ResultWarmer {
    private static final int RESULTS_AT_ONCE = 8;
    private static final Duration LIST_EVERY = Duration.ofMillis(500);

    private static final class Progress {
        final Set<Integer> listed = new HashSet<>();
        final Queue<Integer> waiting = new ArrayDeque<>();
        final List<RunRef> runs = new ArrayList<>();
    }

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final Map<RunId, Progress> merges = new HashMap<>();
    private long nextListingNanos;

    ResultWarmer(TableLog table, Planner planner) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.nextListingNanos = storage.platform().nanoTime();
    }

    /** Does a few results. Returns whether there were any. */
    boolean runDue(TableState state) {
        if (merges.keySet().removeIf(id -> state.merge(id).isEmpty())) {
            holdRuns();
        }
        for (Entry.MergeOpened merge : state.merges()) {
            Progress progress = merges.computeIfAbsent(merge.id(), id -> new Progress());
            if (!progress.waiting.isEmpty()) {
                warmSome(state, new MergeObjects(storage, merge.id()), progress);
                return true;
            }
        }
        if (storage.platform().nanoTime() - nextListingNanos >= 0) {
            state.merges().forEach(this::list);
            nextListingNanos = storage.platform().nanoTime() + LIST_EVERY.toNanos();
        }
        return merges.values().stream().anyMatch(progress -> !progress.waiting.isEmpty());
    }

    private void list(Entry.MergeOpened merge) {
        Progress progress = merges.computeIfAbsent(merge.id(), id -> new Progress());
        if (progress.listed.size() < merge.tasks()) {
            new MergeObjects(storage, merge.id())
                    .finishedTasks(merge.tasks()).stream()
                            .filter(progress.listed::add)
                            .forEach(progress.waiting::add);
        }
    }

    private void warmSome(TableState state, MergeObjects objects, Progress progress) {
        MemoryBudget budget = storage.resources().memory();
        long affordable = budget.shareBytes(Use.MAINTENANCE) / 4 / Runs.SMALL_RUN_BYTES;
        int count = (int) Math.min(progress.waiting.size(), Math.max(1, Math.min(RESULTS_AT_ONCE, affordable)));
        List<Integer> tasks =
                Stream.generate(progress.waiting::remove).limit(count).toList();
        Queue<RunRef> fetched = new ConcurrentLinkedQueue<>();
        Queue<Run> adds = new ConcurrentLinkedQueue<>();
        try (Reservation memory =
                budget.tryReserve(Use.MAINTENANCE, "merge results", (long) count * Runs.SMALL_RUN_BYTES)) {
            storage.resources().cores().forEachBlocking(count, i -> {
                Change result = objects.result(tasks.get(i));
                result.adds().forEach(run -> adds.add(fetch(run, memory != null)));
                // Only the commit reads these.
                if (table.head().leads(state)) {
                    result.removes().forEach(storage.runs()::fetchEntries);
                }
                result.runs().forEach(fetched::add);
            });
            progress.runs.addAll(fetched);
            holdRuns();
            Indexing.ahead(storage, planner, state, List.copyOf(adds));
        }
    }

    private Run fetch(RunRef run, boolean mayUseMemory) {
        if (mayUseMemory) {
            return storage.runs().fetchForOneReading(run);
        }
        storage.runs().fetchEntries(run);
        return storage.runs().open(run);
    }

    private void holdRuns() {
        Warmer.hold(
                storage,
                "results",
                merges.values().stream()
                        .flatMap(progress -> progress.runs.stream())
                        .toList());
    }
}
