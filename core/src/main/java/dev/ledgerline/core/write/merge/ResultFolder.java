package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the compaction of a merge's results before they land, on every coordinator, a group of tasks at a time. That costs more
 * than all the rest of a merge, so a quick and lone one lands without it. Only speed depends on it. One thread at a time.
 */
public final class ResultFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ResultFolder.class);

    /** A merge that has been open for so long is waiting for its workers, and not for the coordinators. */
    private static final Duration SLOW_MERGE = Duration.ofSeconds(30);

    private static final Duration LOOK_EVERY = Duration.ofMillis(250);
    private static final Duration LOOK_AT_SLOW_MERGE_EVERY = Duration.ofSeconds(2);

    /** Longer than a fold takes on a busy coordinator. One that has died with its claim costs a commit this much. */
    private static final Duration STANDSTILL = Duration.ofSeconds(10);

    private static final int RUNS_FETCHED_AT_ONCE = 12;

    /** A fold waits for the store for most of its time. */
    private static final int GROUPS_AT_ONCE = 2;

    private record Group(Entry.MergeOpened merge, int number, Set<Integer> taken) {}

    /** What this process knows of an open merge. */
    private static final class Seen {
        /** The groups that this process or another has claimed. */
        final Set<Integer> taken = ConcurrentHashMap.newKeySet();

        final long sinceNanos;

        /** It stays so, since its commit may be waiting. */
        boolean isDue;

        Seen(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final Map<RunId, Seen> seen = new HashMap<>();

    /** A merge of runs takes most of the memory for maintenance. Checkpoints must not queue for it behind several. */
    private final Lock memoryTurn;

    private long nextLookNanos;

    public ResultFolder(TableLog table, Planner planner) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.memoryTurn = storage.platform().newLock();
        this.nextLookNanos = storage.platform().nanoTime();
    }

    /**
     * If the table needs a merge's folds, holds its commit back for as long as the coordinators get on with them. A commit
     * that lacks a result does not wait.
     */
    public static void await(TableLog table, Entry.MergeOpened merge) {
        Storage storage = table.storage();
        Platform platform = storage.platform();
        Folds folds = new Folds(storage, merge);
        if (folds.groups() == 0 || !Folds.areNeeded(table.head().peek()) || !isWorthWaitingFor(storage, merge)) {
            return;
        }
        Map<RunId, Integer> most = new HashMap<>();
        long progressNanos = platform.nanoTime();
        for (TableState state = table.head().peek();
                state.merge(merge.id()).isPresent() && platform.nanoTime() - progressNanos < STANDSTILL.toNanos();
                state = table.head().peek()) {
            if (folds.list().size() == folds.groups()) {
                return;
            }
            // Earlier merges' groups go first.
            for (Entry.MergeOpened each :
                    state.merges().subList(0, state.merges().indexOf(merge) + 1)) {
                int steps = new Folds(storage, each).stepsTaken();
                if (steps > most.getOrDefault(each.id(), 0)) {
                    most.put(each.id(), steps);
                    progressNanos = platform.nanoTime();
                }
            }
            platform.sleep(LOOK_EVERY);
        }
    }

    private static boolean isWorthWaitingFor(Storage storage, Entry.MergeOpened merge) {
        try {
            List<Integer> tasks = IntStream.range(0, merge.tasks()).boxed().toList();
            return !worthFolding(resultsOf(storage, merge.id(), tasks).adds()).isEmpty();
        } catch (CorruptException missing) {
            return false;
        }
    }

    private static Change resultsOf(Storage storage, RunId merge, List<Integer> tasks) {
        MergeObjects objects = new MergeObjects(storage, merge);
        Change[] results = new Change[tasks.size()];
        storage.fetchSideBySide(
                results.length,
                i -> results[i] = objects.resultAhead(tasks.get(i)).change());
        return Change.concat(List.of(results));
    }

    /** Folds the groups that are ready and that nobody else has claimed, and returns whether there were any. */
    public boolean runDue() {
        TableState state = table.head().peek();
        long nowNanos = storage.platform().nanoTime();
        seen.keySet().removeIf(id -> state.merge(id).isEmpty());
        if (state.merges().isEmpty() || nowNanos - nextLookNanos < 0) {
            return false;
        }
        boolean areNeeded = Folds.areNeeded(state);
        nextLookNanos = nowNanos + (areNeeded ? LOOK_EVERY : LOOK_AT_SLOW_MERGE_EVERY).toNanos();
        List<Group> ready = new ArrayList<>();
        for (Entry.MergeOpened merge : state.merges()) {
            Seen own = seen.computeIfAbsent(merge.id(), id -> new Seen(nowNanos));
            own.isDue |= areNeeded || nowNanos - own.sinceNanos > SLOW_MERGE.toNanos();
            if (own.isDue) {
                ready.addAll(readyIn(merge, own.taken));
            }
        }
        AtomicBoolean worked = new AtomicBoolean();
        storage.resources().cores().forEachBlocking(ready, GROUPS_AT_ONCE, group -> {
            if (foldUnlessTaken(group)) {
                worked.set(true);
            }
        });
        return worked.get();
    }

    private List<Group> readyIn(Entry.MergeOpened merge, Set<Integer> taken) {
        Folds folds = new Folds(storage, merge);
        if (taken.size() == folds.groups()) {
            return List.of();
        }
        Set<Integer> finished = Set.copyOf(new MergeObjects(storage, merge.id()).finishedTasks(merge.tasks()));
        return IntStream.range(0, folds.groups())
                .filter(number -> !taken.contains(number) && finished.containsAll(folds.tasksOf(number)))
                .mapToObj(number -> new Group(merge, number, taken))
                .toList();
    }

    private boolean foldUnlessTaken(Group group) {
        Folds folds = new Folds(storage, group.merge);
        boolean isOwn = table.head().peek().merge(group.merge.id()).isPresent() && folds.claim(group.number);
        group.taken.add(group.number);
        if (isOwn) {
            folds.write(group.number, fold(group.merge.id(), folds.tasksOf(group.number)));
        }
        return isOwn;
    }

    private Fold fold(RunId merge, List<Integer> tasks) {
        try {
            Change all = resultsOf(storage, merge, tasks);
            Change inputs = new Change(worthFolding(all.adds()), worthFolding(all.removes()), false, 0);
            Cores cores = storage.resources().cores();
            cores.forEachBlocking(inputs.runs().toList(), RUNS_FETCHED_AT_ONCE, storage.runs()::fetchIfSmall);
            List<RunRef> adds = new ArrayList<>();
            List<RunRef> removes = new ArrayList<>();
            List<Runnable> halves = List.of(
                    () -> merged(merge, inputs.adds()).map(this::indexed).ifPresent(adds::add),
                    () -> merged(merge, inputs.removes()).ifPresent(removes::add));
            cores.forEachBlocking(halves, halves.size(), Runnable::run);
            return new Fold(inputs, new Change(adds, removes, false, 0));
        } catch (LedgerlineException e) {
            // If two of them name one path, the commit says so.
            LOG.info("Some results of merge {} land as they are: {}", merge, e.detail());
            return Fold.NONE;
        }
    }

    private static List<RunRef> worthFolding(List<RunRef> runs) {
        List<RunRef> small = runs.stream().filter(Folds::isSmall).toList();
        return small.size() < Folds.FEWEST_RUNS ? List.of() : small;
    }

    /** With the merge's own slot, so that cleanup spares it for as long as the merge is open. Empty only if the runs are. */
    private Optional<RunRef> merged(RunId merge, List<RunRef> runs) {
        if (runs.isEmpty()) {
            return Optional.empty();
        }
        RunRef merged;
        Turns.leave();
        memoryTurn.lock();
        try {
            merged = RunMerger.merge(
                    storage.openWhole(runs),
                    storage.runs(),
                    merge.bornSlot(),
                    0,
                    Duplicates.REFUSE,
                    MemoryBudget.Use.MAINTENANCE,
                    Cores.Priority.BULK);
        } finally {
            memoryTurn.unlock();
        }
        return Optional.of(Objects.requireNonNull(storage.readBack(merged, Cores.Priority.BULK)));
    }

    private RunRef indexed(RunRef run) {
        storage.resources()
                .cores()
                .forEachBlocking(
                        IndexedColumn.streamsOf(table.head().peek()),
                        planner.indexer().builders(),
                        column -> planner.indexer().build(storage.runs().open(run), column, STANDSTILL));
        return run;
    }
}
