package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeKey;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Splits;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.upkeep.prefetch.IndexAhead;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.Handles;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.core.write.commit.ReadCheck;
import dev.ledgerline.core.write.merge.FoldWait;
import dev.ledgerline.core.write.merge.Folds;
import dev.ledgerline.core.write.merge.FormerMerges;
import dev.ledgerline.core.write.merge.MergeObjects;
import dev.ledgerline.core.write.merge.MergePlan;
import dev.ledgerline.core.write.merge.MergeTracker;
import dev.ledgerline.core.write.merge.OpeningSearch;
import dev.ledgerline.core.write.merge.PlannedRows;
import dev.ledgerline.core.write.merge.ResultIndexes;
import dev.ledgerline.core.write.merge.Results;
import dev.ledgerline.core.write.merge.TaskResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's merges. Any coordinator serves any step of any of them. Thread-safe. */
public final class Merges {
    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final Router router;
    private final String self;
    private final Recovery recovery;
    private final MisplacedFiles misplaced;

    Merges(TableLog table, Planner planner, Router router, String self, Recovery recovery, MisplacedFiles misplaced) {
        this.misplaced = misplaced;
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.router = router;
        this.self = self;
        this.recovery = recovery;
    }

    public MergeInfo open(MergeRequest request) {
        return open(request, null);
    }

    /** A repeat with the same key and request opens nothing, and is answered as {@link #get} of the first would be. */
    public MergeInfo open(MergeRequest request, @Nullable String key) {
        requireValid(request);
        String identity = key != null ? key : storage.newId(0).toString();
        // An attempt that was held up can find that the plan of another has been cleaned up. It then looks again.
        return recovery.around(
                () -> openOnce(request, identity, key == null ? null : KeySearch.hash("opening:" + key)));
    }

    private MergeInfo openOnce(MergeRequest request, String key, @Nullable String keyAlone) {
        TableState state = table.current();
        RunId attempt = MergeTracker.newId(state, request, key);
        RunId earlier = new OpeningSearch(storage, attempt, keyAlone).findIn(state);
        if (earlier == null) {
            earlier = FormerMerges.findCommitted(table, state, attempt);
        }
        String hold = Entry.MergeOpened.keyOf(attempt);
        if (earlier != null) {
            table.head().requireMilestoneOf(state);
            state.pin(hold).ifPresent(left -> release(state, hold));
            return get(earlier.toString());
        } else if (!state.definition().packsInTurns()) {
            return openAt(state, request, key, keyAlone, attempt);
        }
        // Packing yields to an open merge, and must not come between its plan and its opening either.
        new TablePins(table, router).hold(hold);
        try {
            return openAt(table.current(), request, key, keyAlone, attempt);
        } finally {
            release(state, hold);
        }
    }

    private void release(TableState state, String hold) {
        try {
            router.send(new Request.ReleasePin(state.id(), hold));
        } catch (LedgerlineException e) {
            // It lapses by itself, and the merge's outcome stands.
        }
    }

    private MergeInfo openAt(
            TableState state, MergeRequest request, String key, @Nullable String keyAlone, RunId attempt) {
        Planned planned = plan(state, request);
        long lag = state.slot() - planned.oldestSlot();
        RunId id = Entry.MergeOpened.idOf(attempt, planned.oldestSlot(), lag);
        MergePlan plan = new MergeObjects(storage, id).writePlan(planned.plan(), planned.rows());
        int tasks = plan.tasks().size();
        Entry.MergeOpened entry =
                new Entry.MergeOpened(id, plan.readVersion(), tasks, request.work() != null, null, keyAlone, lag);
        RunId opened = Objects.requireNonNull(
                router.begin(new Request.OpenMerge(state.id(), entry), RequestAge.checkFor(table, key), table.pin())
                        .finish()
                        .job());
        return opened.equals(id)
                ? info(id, plan, IntStream.range(0, tasks).boxed().toList(), null)
                : LedgerlineException.afterWriting("The merge " + opened + " was opened", () -> get(opened.toString()));
    }

    /** @param oldestSlot the merge is named after it, so that cleanup spares its key sets for as long as it is open */
    private record Planned(MergePlan plan, @Nullable PlannedRows rows, long oldestSlot) {}

    private Planned plan(TableState head, MergeRequest request) {
        long readVersion = Objects.requireNonNullElse(request.readVersion(), head.version());
        table.versions().requireRetained(head, readVersion);
        try (HeldCondition where = planner.parse(request.where(), ReadCheck.columnsOf(table, head, readVersion));
                NarrowedFiles narrowed = new KeySets(storage, planner)
                        .narrow(storage.open(table.at(head, readVersion).files().forPlans()), where.condition())) {
            long oldestSlot = KeySets.oldestSlot(where.condition(), head.slot());
            if (!TableLog.isFresh(head, oldestSlot)) {
                throw LedgerlineException.badRequest("A key set of this merge has expired: send its keys again.");
            }
            PlannedRows.Collector found = new PlannedRows.Collector();
            Splits splits = planner.split(narrowed.files(), where.condition(), request.tasks(), found);
            PlannedRows rows = found.finish();
            Long number = rows == null ? null : storage.platform().randomLong();
            return new Planned(
                    new MergePlan(request, readVersion, splits.files(), splits.ranges(), number), rows, oldestSlot);
        }
    }

    public MergeInfo get(String id) {
        return recovery.around(() -> get(table.current(), id));
    }

    private MergeInfo get(TableState state, String id) {
        RunId merge = parse(id);
        Optional<Entry.MergeOpened> open = state.merge(merge);
        if (open.isPresent()) {
            return info(open.get());
        }
        Long version = MergeTracker.versionOf(table, state, merge);
        if (version == null) {
            throw MergeTracker.notOpen(id);
        }
        try {
            return info(merge, new MergeObjects(storage, merge).plan(), List.of(), version);
        } catch (CorruptException gone) {
            if (merge.bornSlot() >= state.upkeep().cleanup().floorSlot()) {
                throw gone;
            }
            return MergeInfo.committedLongAgo(id, version, merge.bornSlot());
        }
    }

    /** The open merges, oldest first. Each is read only when it is taken, since together they may not fit in memory. */
    public Stream<MergeInfo> eachOpen() {
        return recovery.around(() -> table.current().merges()).stream()
                .flatMap(merge -> recovery.around(() -> infoIfOpen(merge)).stream());
    }

    public List<MergeInfo> list() {
        return eachOpen().toList();
    }

    /** Asks before and after, since cleanup takes the plan and the results of a merge that has ended. */
    private Optional<MergeInfo> infoIfOpen(Entry.MergeOpened merge) {
        return table.head().peek().merge(merge.id()).map(this::info).filter(read -> table.current()
                .merge(merge.id())
                .isPresent());
    }

    public MergeTask task(String id, int task) {
        return reading(id, task, files -> files);
    }

    /** Like {@link Table#readingAhead}, for the files of a task. */
    public <T> T reading(String id, int task, Function<MergeTask, T> work) {
        return recovery.around(() -> table.ahead(head -> {
            MergeObjects objects =
                    new MergeObjects(storage, requireTask(head, id, task).id());
            MergePlan plan = objects.plan();
            TableState read = table.at(head, plan.readVersion());
            Snapshot planned = objects.rowsOf(plan).in(read.files().forPlans());
            View view = View.of(
                    head,
                    read,
                    storage,
                    storage.open(planned == null ? read.files().forPlans() : planned));
            return KeySets.forOpenMerge(() -> work.apply(new MergeTask(
                    view,
                    planned == null ? plan.request().where() : null,
                    ReadCheck.columnsOf(table, head, plan.readVersion()),
                    plan.tasks().get(task))));
        }));
    }

    /** A result's runs carry the merge's own slot, and cleanup spares them for as long as the merge is open. */
    public ChangeBuilder newResult(String id) {
        return newResult(id, null);
    }

    /** The same for actions that were written by the columns of that version. */
    public ChangeBuilder newResult(String id, @Nullable Long schemaVersion) {
        RunId merge = parse(id);
        TableState head = requireKnown(merge);
        head.merge(merge)
                .ifPresent(open -> ReadCheck.requireSameColumns(
                        head, Math.min(open.readVersion(), Objects.requireNonNullElse(schemaVersion, Long.MAX_VALUE))));
        ActionSchema schema = Repeats.asStated(ActionSchema.of(head.definition()), schemaVersion);
        return new ChangeBuilder(schema, storage.runs(), merge.bornSlot(), storage.resources());
    }

    /** Hands in a task's result. It is dropped if the task has one already, as it has once the merge is committed. */
    public void putResult(String id, int task, Change result) {
        putResult(id, task, result, null);
    }

    /** The same with the version that {@link #newResult} was given. */
    public void putResult(String id, int task, Change result, @Nullable Long schemaVersion) {
        awaitingResult(id, task, () -> {}).ifPresent(head -> {
            if (schemaVersion == null && !result.adds().isEmpty()) {
                ActionSchema.of(head.definition()).requirePlainNames();
            }
            IoClass.BULK.run(storage.resources().cores().inBulk(() -> prepare(parse(id), task, result, List.of())));
        });
    }

    /**
     * Begins to {@linkplain #putResult hand in} runs that a worker wrote to the store itself, by waiting for the store to send
     * them. The step that it returns checks, indexes and looks them up, which takes processor time. That step returns the
     * last, which only waits for the store again.
     */
    public Supplier<Runnable> fetchResult(String id, int task, byte[] handle) {
        TableState head = awaitingResult(id, task, () -> IoClass.BULK.run(() -> Handles.fetch(storage, handle)))
                .orElse(null);
        if (head == null) {
            return () -> () -> {};
        }
        return () -> {
            Runnable store = storage.resources()
                    .cores()
                    .inBulk(() -> prepare(
                            parse(id),
                            task,
                            Handles.accept(storage, head, handle),
                            Change.fromBytes(handle).inlineIds()));
            return () -> IoClass.BULK.run(store);
        };
    }

    /** The newest state, unless the merge is committed. {@code meanwhile} runs beside the proof of that state. */
    private Optional<TableState> awaitingResult(String id, int task, Runnable meanwhile) {
        RunId merge = parse(id);
        return recovery.around(() -> table.ahead(head -> {
            if (requireKnown(head, merge).merge(merge).isEmpty()) {
                return Optional.<TableState>empty();
            }
            requireTask(head, id, task);
            head.features().requireWritable();
            meanwhile.run();
            return Optional.of(head);
        }));
    }

    private Runnable prepare(RunId merge, int task, Change result, List<RunId> inlineIds) {
        if (result.runs().anyMatch(run -> run.id().bornSlot() < merge.bornSlot())) {
            throw LedgerlineException.badRequest(
                    "A result's runs must be written with the merge's slot, " + merge.bornSlot() + ".");
        }
        misplaced.requireNone(result, Objects.requireNonNull(table.pin()).isGiven());
        TableState state = table.head().peek();
        MergeObjects objects = new MergeObjects(storage, merge);
        if (Folds.willTake(state, merge, result)) {
            TaskResult found = new Results(table).lookUp(result).leftToFold();
            return () -> objects.writeResult(task, found, inlineIds, adds -> null);
        } else if (result.adds().size() == 1) {
            // Several runs become one as they are stored.
            IndexAhead.ahead(storage, planner, state, result.adds());
        }
        TaskResult found = new Results(table).lookUp(result);
        return () -> objects.writeResult(task, found, inlineIds, this::indexForAll);
    }

    private ResultIndexes.@Nullable Stored indexForAll(RunRef adds) {
        TableState state = table.head().peek();
        IndexAhead.ahead(storage, planner, state, List.of(adds));
        return storage.members().size() > 1
                ? new ResultIndexes(storage, planner, IndexedColumn.streamsOf(state)).store(adds)
                : null;
    }

    /** Commits all results as one version. A repeat gives the same version. */
    public long commit(String id) {
        return commit(id, CommitOptions.NONE);
    }

    /** The same, with a sender, and a {@link CommitOptions#storedAfter} for the files of all results. */
    public long commit(String id, CommitOptions stated) {
        TableState state = table.current();
        RunId merge = parse(id);
        Entry.MergeOpened open = state.merge(merge).orElse(null);
        Long version = open == null
                ? recovery.around(
                                state,
                                table::current,
                                head -> Optional.ofNullable(MergeTracker.answerOf(table, head, merge)))
                        .orElse(null)
                : null;
        if (version != null) {
            return version;
        }
        if (open != null) {
            new FoldWait(table, planner, open, self).await();
        }
        Long gathered = open == null
                        || state.sequencerAddress().isEmpty()
                        || table.head().leads(state)
                ? null
                : new Results(table).gatherForSequencer(open);
        try {
            // An open merge has not been committed, however old the request is.
            return router.begin(new Request.CommitMerge(merge, stated, gathered), AgeCheck.NONE, table.pin())
                    .finish()
                    .number();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                RequestAge.requireRemembered(table, merge);
            }
            throw e;
        }
    }

    /** The same with an epoch. If that is skipped, the merge ends without a version, as does every repeat. */
    public CommitResult commitEpoch(String id, CommitOptions stated, String app, long epoch) {
        CommitRequest.requireShort("app", app);
        long version = commit(id, stated.withEpoch(app, epoch));
        return LedgerlineException.afterWriting("The merge was answered with version " + version, () -> {
            TableState state = table.current();
            KeySearch search = new KeySearch(storage, CommitRequest.keyOfMerge(parse(id)));
            Receipt receipt = recovery.around(
                            state, table::current, head -> Optional.ofNullable(search.findIn(head.layout())))
                    .orElseThrow(() -> LedgerlineException.busy("its key has been forgotten."));
            if (state.merge(parse(id)).isPresent()) {
                endSkipped(id);
            }
            return receipt.answer();
        });
    }

    private void endSkipped(String id) {
        try {
            abandon(id);
        } catch (LedgerlineException e) {
            // A conflict says that another request has ended it.
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
        }
    }

    public void abandon(String id) {
        RunId merge = parse(id);
        router.begin(
                        new Request.AbandonMerge(requireKnown(merge).id(), merge),
                        RequestAge.checkFor(table, null),
                        table.pin())
                .finish();
    }

    /** Keeps a task, of a merge or a background job, with its worker for another {@link Lease#DURATION}. */
    public void renewLease(String id, int task) {
        table.current();
        if (router.send(new Request.RenewLease(parse(id), task)) == Request.NOTHING) {
            throw LedgerlineException.notFound("There is no open task " + task + " of " + id + ".");
        }
    }

    /** The newest state, in which the merge is open or committed. */
    private TableState requireKnown(RunId merge) {
        return recovery.around(() -> requireKnown(table.current(), merge));
    }

    private TableState requireKnown(TableState state, RunId merge) {
        if (state.merge(merge).isEmpty() && MergeTracker.versionOf(table, state, merge) == null) {
            throw MergeTracker.notOpen(merge);
        }
        return state;
    }

    private static Entry.MergeOpened requireTask(TableState state, String id, int task) {
        Entry.MergeOpened merge = state.merge(parse(id)).orElseThrow(() -> MergeTracker.notOpen(id));
        if (task < 0 || task >= merge.tasks()) {
            throw LedgerlineException.notFound(
                    "Merge " + id + " has no task " + task + "; it has 0 to " + (merge.tasks() - 1) + ".");
        }
        return merge;
    }

    private static void requireValid(MergeRequest request) {
        if (request.tasks() < 1) {
            throw LedgerlineException.badRequest("A merge needs at least one task: give \"tasks\".");
        }
        if (request.tasks() > MergePlan.MAX_TASKS) {
            throw LedgerlineException.tooLarge("A merge has at most " + MergePlan.MAX_TASKS + " tasks.");
        }
        if (request.isolation() != null
                && !List.of(MergeRequest.SERIALIZABLE, "default").contains(request.isolation())) {
            throw LedgerlineException.badRequest("The isolation must be \"serializable\", or left out.");
        }
        CommitRequest.requireShort("operation", request.operation());
        CommitRequest.requireShort("author", request.author());
        MergeKey.requireValid(request.mergeKey());
    }

    private static RunId parse(String id) {
        RunId merge = RunId.parse(id);
        if (merge == null) {
            throw MergeTracker.notOpen(id);
        }
        return merge;
    }

    private MergeInfo info(Entry.MergeOpened merge) {
        MergeObjects objects = new MergeObjects(storage, merge.id());
        return info(merge.id(), objects.plan(), objects.missingTasks(merge.tasks()), null);
    }

    private static MergeInfo info(RunId id, MergePlan plan, List<Integer> missingTasks, @Nullable Long version) {
        return new MergeInfo(
                id.toString(),
                plan.readVersion(),
                plan.files(),
                plan.tasks().size(),
                plan.request().where(),
                version == null ? MergeInfo.OPEN : MergeInfo.COMMITTED,
                missingTasks,
                version,
                id.bornSlot(),
                plan.request().work());
    }
}
