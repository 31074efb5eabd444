package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.FileCopies;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the {@link Fold} of one group of results: the compaction that would otherwise follow their landing. Thread-safe. */
final class GroupFolder {
    private static final Logger LOG = LoggerFactory.getLogger(GroupFolder.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int REQUESTS_AT_ONCE = 16;

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;

    /** A merge of runs takes most of the memory for maintenance. Checkpoints must not queue for it behind several. */
    private final Lock memoryTurn;

    GroupFolder(TableLog table, Planner planner) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.memoryTurn = storage.platform().newLock();
    }

    /** Stores it, unless the group has one by then. */
    void fold(Entry.MergeOpened merge, int group) {
        Folds folds = new Folds(storage, merge);
        long startNanos = storage.platform().nanoTime();
        Fold fold = Fold.NONE;
        try {
            fold = storage.resources()
                    .cores()
                    .inBulk(() -> fold(
                            merge.id(),
                            Change.concat(folds.resultsOf(folds.tasksOf(group)).stream()
                                    .map(TaskResult::change)
                                    .toList())));
        } catch (LedgerlineException e) {
            // If two of them name one path, the commit says so.
            LOG.info("Some results of merge {} land as they are: {}", merge.id(), e.detail());
        }
        folds.write(group, fold);
        LOG.info(
                "Folded {} runs of merge {} in {} ms",
                fold.inputs().runs().count(),
                merge.id(),
                (storage.platform().nanoTime() - startNanos) / 1_000_000);
    }

    private Fold fold(RunId merge, Change all) {
        Change inputs = new Change(Folds.worthFolding(all.adds()), Folds.worthFolding(all.removes()), false, 0);
        List<RunRef> adds = new ArrayList<>();
        List<RunRef> removes = new ArrayList<>();
        List<Runnable> halves = List.of(
                () -> merged(merge, inputs.adds()).map(this::indexed).ifPresent(adds::add),
                () -> merged(merge, inputs.removes()).ifPresent(removes::add));
        storage.resources().cores().forEachBlocking(halves, halves.size(), Runnable::run);
        return new Fold(inputs, new Change(adds, removes, false, 0));
    }

    /** With the merge's own slot, so that cleanup spares it for as long as the merge is open. Empty only if the runs are. */
    private Optional<RunRef> merged(RunId merge, List<RunRef> runs) {
        if (runs.isEmpty()) {
            return Optional.empty();
        }
        try (Spill spill = IoClass.UPKEEP.call(storage.resources().disk()::newSpill)) {
            // A full disk would drop cached copies before their turn, and the merge would then fetch them block by
            // block.
            List<String> inputs =
                    runs.stream().flatMap(run -> run.objectNames().stream()).toList();
            copy(inputs, storage.store(), spill);
            RunRef merged = mergeIn(Storage.in(spill, storage.resources()), merge, runs);
            spill.delete(inputs);
            copy(merged.objectNames(), spill, storage.store());
            return Optional.ofNullable(storage.readBack(merged, Cores.Priority.BULK));
        }
    }

    private void copy(List<String> objects, Store source, Store target) {
        storage.resources()
                .cores()
                .forEachBlocking(objects, REQUESTS_AT_ONCE, object -> FileCopies.copy(source, object, target, object));
    }

    /** Both sides are local, so that the turn lasts through no call to the store. */
    private RunRef mergeIn(Storage local, RunId merge, List<RunRef> runs) {
        Turns.leave();
        memoryTurn.lock();
        try {
            return Objects.requireNonNull(RunMerger.merge(
                    local.openWhole(runs),
                    local.runs(),
                    merge.bornSlot(),
                    0,
                    Duplicates.REFUSE,
                    MemoryBudget.Use.MAINTENANCE,
                    Cores.Priority.BULK));
        } finally {
            memoryTurn.unlock();
        }
    }

    private RunRef indexed(RunRef run) {
        storage.resources()
                .cores()
                .forEachBlocking(
                        IndexedColumn.streamsOf(table.head().peek()),
                        planner.indexer().builders(),
                        column -> planner.indexer().build(storage.runs().open(run), column, PATIENCE));
        return run;
    }
}
