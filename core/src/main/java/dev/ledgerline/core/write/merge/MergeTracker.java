package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.upkeep.job.Grant;
import dev.ledgerline.core.upkeep.job.Leases;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.Committer;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.core.write.commit.ReadCheck;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequencer's side of merges. All that matters is in the log and the store; what it keeps in memory only saves
 * time, and the next sequencer builds it again. Thread-safe.
 */
public final class MergeTracker {
    /** A merge that gets no new result and no renewed lease for this long is abandoned. */
    public static final Duration MAX_IDLE = Duration.ofHours(1);

    private static final Logger LOG = LoggerFactory.getLogger(MergeTracker.class);
    private static final int MAX_OPEN_MERGES = 64;
    private static final int CHECKS_PART_OF_CACHE = 6;

    /** Its lease, and its place among those that lack a result. */
    private static final int TASK_BYTES = 40;

    private final TableLog table;
    private final Planner planner;
    private final Committer committer;
    private final long startNanos;
    private final long startSlot;
    private final List<RunId> inherited;
    private final Map<RunId, Watch> watches = new ConcurrentHashMap<>();

    public MergeTracker(TableLog table, Planner planner, Committer committer) {
        this.table = table;
        this.planner = planner;
        this.committer = committer;
        this.startNanos = table.storage().platform().nanoTime();
        TableState start = table.head().peek();
        this.startSlot = start.slot();
        this.inherited = start.merges().stream().map(Entry.MergeOpened::id).toList();
    }

    /** The version that a merge became, or null. */
    public static @Nullable Long versionOf(TableLog table, TableState state, RunId id) {
        Receipt receipt = new KeySearch(table.storage(), CommitRequest.keyOfMerge(id)).findIn(state.layout());
        return receipt == null ? null : receipt.version();
    }

    /** The same, as the answer to a repeat of its commit. */
    public static @Nullable Long answerOf(TableLog table, TableState served, RunId id) {
        Long version = versionOf(table, served, id);
        if (version != null) {
            table.head().requireMilestoneOf(version, served);
        }
        return version;
    }

    /** The id for an attempt to open a merge. All attempts with one key and request differ only in their slots. */
    public static RunId newId(TableState state, MergeRequest request, String key) {
        CommitRequest.requireShort("Idempotency-Key", key);
        String meaning = new String(Json.toBytes(List.of(key, request)), StandardCharsets.UTF_8);
        return new RunId(state.slot(), CommitRequest.digestOf(state.id() + meaning), CommitRequest.digestOf(meaning));
    }

    public static LedgerlineException notOpen(Object id) {
        return LedgerlineException.notFound("There is no open merge " + id
                + ". It may have been abandoned, have expired, or have been committed longer ago than keys are kept.");
    }

    /** Returns the merge that the key has opened, now or before. */
    public RunId open(String tableId, Entry.MergeOpened merge, @Nullable Long checkedSlot) {
        OpeningSearch search = new OpeningSearch(table.storage(), merge.attempt(), merge.key());
        long arrivedMillis = table.clock().latestMillis();
        AtomicReference<RunId> opened = new AtomicReference<>(merge.id());
        table.sequencer().submit(Proposal.of(search::prepare, draft -> {
            table.requireSame(draft, tableId);
            RunId earlier = search.findIn(draft);
            opened.set(Objects.requireNonNullElse(earlier, merge.id()));
            if (earlier != null) {
                return List.of();
            }
            search.requireUnusedIn(draft);
            table.sequencer().requireKeysKeptSince(checkedSlot);
            TableLog.requireFresh(draft, merge.id().bornSlot());
            if (merge.readVersion() < draft.oldestVersion()) {
                throw Versions.expired("Version " + merge.readVersion(), draft);
            }
            if (draft.merges().size() >= MAX_OPEN_MERGES) {
                throw LedgerlineException.busy(
                        "The table has " + MAX_OPEN_MERGES + " open merges. Commit or abandon one.");
            }
            // Dated as commits are, so that no slow clock shortens the life of its key.
            long timeMillis = Math.max(arrivedMillis, draft.timeMillis());
            return List.of(new Entry.MergeOpened(
                    merge.id(),
                    merge.readVersion(),
                    merge.tasks(),
                    merge.forWorkers(),
                    timeMillis,
                    merge.key(),
                    merge.lag()));
        }));
        return Objects.requireNonNull(opened.get());
    }

    /** Abandoning twice is fine; abandoning after the commit is a conflict. */
    public void abandon(String tableId, RunId id) {
        table.sequencer().submit(draft -> {
            table.requireSame(draft, tableId);
            if (draft.merge(id).isPresent()) {
                return List.of(new Entry.MergeAbandoned(id));
            }
            Long version = versionOf(table, draft, id);
            if (version != null) {
                throw LedgerlineException.conflict(
                        "Merge " + id + " is already version " + version + ".", draft.version());
            }
            return List.of();
        });
    }

    /** Commits the results that have been {@linkplain Results#gatherForSequencer gathered}, or gathers them first. */
    public long commit(RunId id, CommitOptions stated, @Nullable Long gathered) {
        TableState state = stateFor(id);
        Optional<Entry.MergeOpened> open = state.merge(id);
        return open.isPresent() ? watch(open.get()).commit(stated, gathered) : requireCommitted(state, id);
    }

    /** A task of the oldest merge that has one for a worker. */
    public Optional<Grant> lease() {
        return table.head().peek().merges().stream()
                .filter(Entry.MergeOpened::forWorkers)
                .map(merge -> watch(merge).lease())
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Returns whether there is such a task. */
    public boolean renew(RunId id, int task) {
        Optional<Entry.MergeOpened> open = stateFor(id).merge(id).filter(merge -> task >= 0 && task < merge.tasks());
        open.ifPresent(merge -> watch(merge).renew(task));
        return open.isPresent();
    }

    /**
     * Keeps each open merge's conflict check up to date, as far as memory allows, so that its commit is quick.
     * Expires idle ones. Damage to one merge is thrown only once the others have been tended.
     */
    public void tend() {
        TableState state = table.head().peek();
        boolean leads = table.head().leads(state);
        watches.keySet().removeIf(id -> !leads || state.merge(id).isEmpty());
        CorruptException damage = null;
        for (Entry.MergeOpened merge : leads ? state.merges() : List.<Entry.MergeOpened>of()) {
            try {
                tend(state, merge);
            } catch (CorruptException e) {
                damage = e;
            }
        }
        if (damage != null) {
            throw damage;
        }
    }

    private void tend(TableState state, Entry.MergeOpened merge) {
        Watch watch = watch(merge);
        watch.listResults();
        if (watch.isIdle()) {
            LOG.info("Abandoning merge {} of {}, which has been idle for {}", merge.id(), table.name(), MAX_IDLE);
            abandon(state.id(), merge.id());
        } else {
            watch.follow();
        }
    }

    /** The heap held for the open merges. */
    public long retainedBytes() {
        return watches.values().stream()
                .mapToLong(watch -> watch.keptBytes() + (long) TASK_BYTES * watch.merge.tasks())
                .sum();
    }

    /** Others can see a merge whose slot this process has yet to hear of, so only the newest state may deny it. */
    private TableState stateFor(RunId id) {
        TableState known = table.head().peek();
        return known.merge(id).isPresent() ? known : table.current();
    }

    private long requireCommitted(TableState state, RunId id) {
        Long version = answerOf(table, state, id);
        if (version == null) {
            throw notOpen(id);
        }
        return version;
    }

    /** Counts from 1, and does not jump when the wall clock does. */
    private long steadyMillis() {
        return 1 + (table.storage().platform().nanoTime() - startNanos) / 1_000_000;
    }

    private Watch watch(Entry.MergeOpened merge) {
        return watches.computeIfAbsent(merge.id(), id -> new Watch(merge));
    }

    private final class Watch {
        private final Entry.MergeOpened merge;
        private final MergeObjects objects;
        private final Leases leases;
        private final IdleNotes notes;
        private final Lock checking = table.storage().platform().newLock();

        // Written under the lock. It is kept between its uses only while the table's are within their bound.
        private volatile @Nullable ReadCheck readCheck;

        private volatile long checkBytes;
        private long conditionBytes;

        Watch(Entry.MergeOpened merge) {
            this.merge = merge;
            this.objects = new MergeObjects(table.storage(), merge.id());
            this.leases = new Leases(merge.tasks(), steadyMillis());
            this.notes = new IdleNotes(table.storage().store(), merge.id(), startSlot, inherited.contains(merge.id()));
        }

        Optional<Grant> lease() {
            listResults();
            return leases.take(steadyMillis())
                    .or(() -> leases.takeStraggler(steadyMillis()))
                    .map(task -> new Grant(Lease.MERGE, merge.id(), task));
        }

        void renew(int task) {
            leases.renew(task, steadyMillis());
            notes.noteLease(leases.missing());
        }

        boolean isIdle() {
            try {
                return leases.idleMillis(steadyMillis()) > MAX_IDLE.toMillis()
                        || notes.update(() -> leases.idleMillis(steadyMillis()), leases.missing())
                                > MAX_IDLE.toMillis();
            } catch (StoreException e) {
                LOG.debug("The idle time of merge {} was not noted: {}", merge.id(), e.detail());
                return false;
            }
        }

        void listResults() {
            if (leases.shouldList(steadyMillis())) {
                leases.stillMissing(objects.missingTasks(merge.tasks()), steadyMillis());
            }
        }

        void follow() {
            if (checking.tryLock()) {
                whileChecking(() -> {
                    TableState state = table.head().peek();
                    if (state.merge(merge.id()).isEmpty()
                            || state.hasChangedColumnsSince(merge.readVersion())
                            || (readCheck == null && !mayKeepCheck())) {
                        return 0;
                    }
                    return withReadCheck(state, check -> {
                        check.advance(state);
                        return 0;
                    });
                });
            }
        }

        private TaskResult allResults(@Nullable Long gathered) {
            Results results = new Results(table);
            TaskResult stored = gathered == null ? null : objects.gathered(gathered);
            TaskResult all = stored == null ? results.gather(merge, List.of()) : stored;
            // Runs that come from now on are compared with them, perhaps in the sequencer's turn.
            results.fetch(all.change().runs().toList());
            new ResultIndexes(
                            table.storage(),
                            planner,
                            IndexedColumn.streamsOf(table.head().peek()))
                    .complete(all);
            return all;
        }

        long commit(CommitOptions stated, @Nullable Long gathered) {
            LockWaits.await(checking, "checking or committing this merge");
            return whileChecking(() -> {
                // While it seems open, the log has the last word on the commit and on each refusal.
                TableState state = stateFor(merge.id());
                if (state.merge(merge.id()).isEmpty()) {
                    return requireCommitted(state, merge.id());
                }
                TaskResult whole;
                try {
                    ReadCheck.requireSameColumns(state, merge.readVersion());
                    whole = allResults(gathered);
                } catch (LedgerlineException refusal) {
                    if (refusal.code() != ErrorCode.CONFLICT) {
                        throw refusal;
                    }
                    CommitRequest early = CommitRequest.ofMerge(state.id(), Change.EMPTY, stated, merge.id());
                    return committer
                            .commit(early.objecting(refusal), null, null)
                            .version();
                }
                MergeRequest request = objects.plan().request();
                CommitOptions options = stated.withReadVersion(merge.readVersion())
                        .withOperation(request.operation())
                        .withAuthor(request.author())
                        .withMergeKey(request.mergeKey());
                CommitRequest commit = CommitRequest.ofMerge(state.id(), whole.change(), options, merge.id());
                return withReadCheck(state, check -> committer
                        .commit(commit, check, whole.findings())
                        .version());
            });
        }

        /** Runs {@code work} and releases {@link #checking}. */
        private long whileChecking(LongSupplier work) {
            try {
                return KeySets.forOpenMerge(work::getAsLong);
            } catch (LedgerlineException e) {
                // It may hold on to a damaged run, or still be in the sequencer's hands.
                if (e.code() == ErrorCode.CORRUPT || e.code() == ErrorCode.OUTCOME_UNKNOWN) {
                    readCheck = null;
                }
                throw e;
            } finally {
                settle();
                checking.unlock();
            }
        }

        /** Counts what is held, and lets go of it if it is too much. */
        private void settle() {
            ReadCheck check = readCheck;
            if (check != null) {
                checkBytes = conditionBytes + check.retainedBytes();
            }
            if (check == null || !mayKeepCheck()) {
                readCheck = null;
            }
        }

        private long withReadCheck(TableState state, ToLongFunction<ReadCheck> work) {
            ReadCheck kept = readCheck;
            if (kept != null && kept.fits(state)) {
                return work.applyAsLong(kept);
            }
            MergePlan plan = objects.plan();
            try (HeldCondition where =
                    planner.parse(plan.request().where(), ReadCheck.columnsOf(table, state, plan.readVersion()))) {
                conditionBytes = where.retainedBytes();
                ReadCheck check = ReadCheck.ofPlan(
                        table, planner, state, plan.readVersion(), where.condition(), plan.isSerializable());
                readCheck = check;
                return work.applyAsLong(check);
            }
        }

        /** A table's only check is kept whatever its size: without it, a large merge's commit would take seconds more. */
        private boolean mayKeepCheck() {
            long othersBytes = watches.values().stream()
                    .filter(other -> !other.equals(this))
                    .mapToLong(Watch::keptBytes)
                    .sum();
            return othersBytes == 0
                    || othersBytes + checkBytes
                            <= table.storage().resources().cache().capacityBytes() / CHECKS_PART_OF_CACHE;
        }

        long keptBytes() {
            return readCheck == null ? 0 : checkBytes;
        }
    }
}
