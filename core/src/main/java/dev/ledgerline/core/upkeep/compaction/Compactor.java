package dev.ledgerline.core.upkeep.compaction;

import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Receipts;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.replay.Relayout;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rewrite;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.checkpoint.Adoption;
import dev.ledgerline.core.upkeep.checkpoint.Checkpointer;
import dev.ledgerline.core.upkeep.checkpoint.Previews;
import dev.ledgerline.core.upkeep.indexing.IndexUpkeep;
import dev.ledgerline.core.upkeep.job.JobBoard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out what {@link CompactionPolicy} chooses, in two lanes so that small merges never wait for a large one. */
public final class Compactor {
    /** A merge of more rows has a lane of its own, and goes to a worker if there is one. */
    public static final long LARGE_ROWS = JobBoard.FEWEST_ROWS;

    /** A merge leaves hundreds of runs at once, and every plan pays for each until it is compacted. */
    private static final int JOBS_OFFERED_AT_ONCE = 8;

    /** Every coordinator indexes a smaller run for itself, so little would be saved by merging it elsewhere. */
    private static final long FEWEST_ROWS_OF_ERRAND = Indexes.FEWEST_STORED_ROWS;

    /** A full checkpoint merges one window on all cores, while each of the others is indexed on one. */
    private static final int WINDOWS_AT_ONCE = 3;

    private static final int MIN_UNSAVED_DEAD_ROWS = 256;
    private static final int BITMAPS_AT_ONCE = 4;

    /** A checkpoint's runs are smaller, and their merges are too frequent to wait for those of larger ones. */
    private static final int NEWEST_RUN_ROWS = 4096;

    private static final int NEWEST_JOBS_AT_ONCE = 3;
    private static final int SHORT_JOB_ROWS = 1 << 15;

    /** Jobs that merge nothing go before a merge of fewer runs than this. */
    private static final int URGENCY_OF_QUICK_JOBS = 16;

    /** With this much memory for maintenance, jobs of different kinds run side by side. */
    private static final long SIDE_BY_SIDE_BYTES = 32 << 20;

    public enum Size {
        SMALL,
        LARGE;

        public static Size of(long rows) {
            return rows > LARGE_ROWS ? LARGE : SMALL;
        }
    }

    private final TableLog table;
    private final Storage storage;
    private final IndexUpkeep indexing;
    private final JobBoard board;
    private final Semaphore mergingHere = new Semaphore(1);
    private final Map<Size, Lock> lanes;
    private final Map<Size, Previews> previews;
    /** Inputs of the merges under way, and runs that cannot be read. */
    private final Set<RunId> unavailable = ConcurrentHashMap.newKeySet();

    private volatile Errand.Runners deputies = Errand.Runners.NONE;

    /** On a busy table each of these is always due, and each job waits for the store twice. */
    private enum Kind {
        DEAD_ROWS,
        NEWEST_FILES,
        FILES,
        REMOVALS,
        KEYS
    }

    private record Place(Kind kind, int number) {}

    private record Job(Kind kind, List<RunId> inputs, long rows, Supplier<List<Relayout>> work) {
        Size lane() {
            return Size.of(rows);
        }

        boolean mergesFiles() {
            return kind == Kind.NEWEST_FILES || kind == Kind.FILES;
        }

        /** The job with the most inputs goes first, so that no kind of run piles up while another keeps the lane busy. */
        int urgency() {
            return rows == 0 ? URGENCY_OF_QUICK_JOBS : inputs.size();
        }
    }

    public Compactor(TableLog table, IndexUpkeep indexing, JobBoard board) {
        this.table = table;
        this.storage = table.storage();
        this.indexing = indexing;
        this.board = board;
        this.previews =
                Map.of(Size.SMALL, new Previews(storage.platform()), Size.LARGE, new Previews(storage.platform()));
        this.lanes = Map.of(
                Size.SMALL,
                storage.platform().newLock(),
                Size.LARGE,
                storage.platform().newLock());
    }

    public void delegateTo(Errand.Runners runners) {
        deputies = runners;
    }

    /** On a coordinator that follows. Returns the output, once that is stored with its indexes. */
    public RunRef perform(Errand errand) {
        // A small one must keep up even while the cores are full, since every commit pays for the runs that it leaves.
        return errand.weight() > LARGE_ROWS
                ? storage.resources().cores().inBulk(() -> performHere(errand))
                : performHere(errand);
    }

    private RunRef performHere(Errand errand) {
        Cores.Priority priority = priorityOf(errand.weight());
        RecordKind shelf = errand.shelf();
        if (shelf != null) {
            return IoClass.UPKEEP.call(
                    () -> shelf.merge(errand.records(), storage, storage, errand.bornSlot(), priority));
        }
        RunRef output = IoClass.UPKEEP
                .call(() -> merge(errand.files(), errand.bornSlot(), priority))
                .outputs()
                .get(0)
                .ref();
        indexing.prepare(output, errand.files());
        return output;
    }

    public Previews previews(Size lane) {
        return Objects.requireNonNull(previews.get(lane));
    }

    /** Does one job of {@code lane}, and meanwhile those that can run beside it. Returns whether there was any. */
    public boolean runDue(Size lane) {
        Lock lock = Objects.requireNonNull(lanes.get(lane));
        if (!lock.tryLock()) {
            return false;
        }
        try {
            if (lane == Size.SMALL && hasRoomForSeveral()) {
                return JobsByKind.run(storage, this::nextSmallJob);
            }
            List<Job> jobs = dueJobs(lane).toList();
            List<Job> offered = jobs.stream()
                    .filter(Job::mergesFiles)
                    .limit(lane == Size.LARGE ? jobsForOthers() : 0)
                    .toList();
            List<Job> chosen = Stream.concat(jobs.stream().limit(1), offered.stream())
                    .distinct()
                    .toList();
            storage.resources().cores().forEachBlocking(chosen.size(), i -> run(chosen.get(i)));
            return !chosen.isEmpty();
        } finally {
            lock.unlock();
        }
    }

    /** Most coordinators are left to their plans. */
    private int jobsForOthers() {
        return board.hasWorkers() ? JOBS_OFFERED_AT_ONCE : Math.min(JOBS_OFFERED_AT_ONCE, deputies.count() / 3);
    }

    private Map.@Nullable Entry<Place, Runnable> nextSmallJob(Set<Place> taken, boolean isLate) {
        for (Job job : dueJobs(Size.SMALL)
                .filter(job -> !isLate || job.rows() <= SHORT_JOB_ROWS)
                .toList()) {
            for (int number = 0; number < placesFor(job.kind()); number++) {
                Place place = new Place(job.kind(), number);
                if (!taken.contains(place)) {
                    // Now, since the next job may be chosen before this one has begun.
                    unavailable.addAll(job.inputs());
                    return Map.entry(place, () -> run(job));
                }
            }
        }
        return null;
    }

    /** A busy table folds dozens of runs during one merge of them, which mostly waits, and every commit asks each of them. */
    private static int placesFor(Kind kind) {
        return kind == Kind.NEWEST_FILES ? NEWEST_JOBS_AT_ONCE : 1;
    }

    private Stream<Job> dueJobs(Size lane) {
        TableState state = table.head().peek();
        return table.head().leads(state) && state.exists() && !state.upkeep().hasDiverged()
                ? jobs(state).filter(job -> job.lane() == lane)
                : Stream.empty();
    }

    /**
     * Rewrites every stored run, and then writes a checkpoint that shares nothing with earlier ones. Returns its
     * version.
     */
    public long rewriteAll(Checkpointer checkpointer) {
        List<Lock> locks = Stream.of(Size.values()).map(lanes::get).toList();
        locks.forEach(Lock::lock);
        try {
            checkpointer.checkpointNow();
            FullRewrite rewrite = new FullRewrite();
            // The last round holds up other checkpoints, so it is left only what they have stored during the second.
            rewrite.of(table.current());
            rewrite.of(table.current());
            rewrite.isAwaited = true;
            return checkpointer.checkpointWith(rewrite::of);
        } finally {
            locks.forEach(Lock::unlock);
        }
    }

    /** Replacements for every stored run of a table that goes on changing. */
    private final class FullRewrite {
        private record Replacement(List<RunId> inputs, Relayout relayout) {}

        private final Queue<Replacement> done = new ConcurrentLinkedQueue<>();

        /** Commits soon wait for a round that holds up checkpoints, so it neither yields nor waits for followers. */
        private volatile boolean isAwaited;

        /** Rewrites what {@code state} has gained since the last call, and returns all replacements so far. */
        List<Relayout> of(TableState state) {
            // This carries dead rows over. A vacuum or a repair may have taken an input away.
            done.removeIf(old -> Relayout.applyAll(List.of(old.relayout()), state, storage) == null);
            Set<RunId> replaced =
                    done.stream().flatMap(old -> old.inputs().stream()).collect(Collectors.toSet());
            Predicate<RunRef> isNew = run -> !run.isInline() && !replaced.contains(run.id());
            List<Runnable> halves = List.of(() -> files(state, isNew), () -> records(state, isNew));
            if (hasRoomForSeveral()) {
                storage.resources().cores().forEachBlocking(halves.size(), i -> halves.get(i)
                        .run());
            } else {
                halves.forEach(Runnable::run);
            }
            return done.stream().map(Replacement::relayout).toList();
        }

        private void files(TableState state, Predicate<RunRef> isNew) {
            List<LiveRun> stored = state.files().runs().stream()
                    .filter(run -> isNew.test(run.ref()))
                    .toList();
            List<List<LiveRun>> windows = CompactionPolicy.everyWindow(stored, state.files());
            int atOnce = board.hasWorkers() ? windows.size() : hasRoomForSeveral() ? WINDOWS_AT_ONCE : 1;
            storage.resources()
                    .cores()
                    .forEachBlocking(
                            windows,
                            atOnce,
                            window -> done.add(new Replacement(
                                    window.stream().map(LiveRun::id).toList(),
                                    isAwaited
                                            ? Relayout.ofFiles(
                                                    state.slot(), merge(window, state.slot(), Cores.Priority.BULK))
                                            : mergeFiles(window, slot(), Cores.Priority.BULK))));
        }

        private void records(TableState state, Predicate<RunRef> isNew) {
            for (RecordKind shelf : RecordKind.values()) {
                List<DatedRun> records = state.layout().shelf(shelf).stream()
                        .filter(run -> isNew.test(run.ref()))
                        .toList();
                for (List<DatedRun> window : CompactionPolicy.everyWindow(
                        shelf, records, state, table.clock().earliestMillis())) {
                    done.add(new Replacement(
                            DatedRun.ids(window),
                            isAwaited
                                    ? Relayout.mergingRecords(storage, shelf, window, slot(), Cores.Priority.BULK)
                                    : mergeRecords(shelf, window, Cores.Priority.BULK)));
                }
            }
        }
    }

    private void run(Job job) {
        unavailable.addAll(job.inputs());
        RunId damaged = null;
        try {
            List<Relayout> done = job.work().get();
            if (job.mergesFiles() || job.kind() == Kind.REMOVALS) {
                table.sequencer().awaitLargeCommits();
            }
            previews(Size.SMALL).showDuring(done, () -> Adoption.submit(table, done, state -> true));
        } catch (CorruptException e) {
            damaged = RunId.ofObject(e.objectName());
            throw e;
        } finally {
            for (RunId input : job.inputs()) {
                if (!input.equals(damaged)) {
                    unavailable.remove(input);
                }
            }
        }
    }

    private Stream<Job> jobs(TableState state) {
        long nowMillis = table.clock().earliestMillis();
        List<Job> jobs = new ArrayList<>();
        List<LiveRun> unsaved = state.files().runs().stream()
                .filter(Compactor::hasManyUnsavedDeadRows)
                .sorted(Comparator.comparingInt(run -> -run.dead().recent().getCardinality()))
                .limit(hasRoomForSeveral() ? BITMAPS_AT_ONCE : 1)
                .toList();
        if (!unsaved.isEmpty()) {
            jobs.add(new Job(Kind.DEAD_ROWS, List.of(), 0, () -> saveDeadRows(unsaved, state.slot())));
        }
        Duration keysKeptFor = Receipts.keptFor(state.definition().keyRetention());
        List<DatedRun> expiredKeys = state.layout().keys().stream()
                .filter(run -> run.hasExpired(keysKeptFor, nowMillis))
                .filter(run -> run.newestMillis() < table.clock().cutoffMillis(keysKeptFor))
                .filter(run -> !table.versions().cameLateWithin(keysKeptFor, state, run.newestVersion()))
                .toList();
        if (!expiredKeys.isEmpty()) {
            jobs.add(new Job(
                    Kind.KEYS,
                    DatedRun.ids(expiredKeys),
                    0,
                    () -> List.of(Relayout.forgettingKeys(storage, expiredKeys, slot(), damaged -> table.head()
                            .rebuild(Set.of(damaged))))));
        }
        for (List<LiveRun> inputs : CompactionPolicy.forFiles(state.files(), id -> !unavailable.contains(id))) {
            long rows = inputs.stream().mapToLong(LiveRun::liveWeight).sum();
            Kind kind = rows / inputs.size() < NEWEST_RUN_ROWS ? Kind.NEWEST_FILES : Kind.FILES;
            jobs.add(new Job(
                    kind, inputs.stream().map(LiveRun::id).toList(), rows, () -> List.of(compactFiles(inputs))));
        }
        for (RecordKind shelf : RecordKind.values()) {
            for (List<DatedRun> inputs :
                    CompactionPolicy.forRecords(shelf, state, nowMillis, id -> !unavailable.contains(id))) {
                long rows = inputs.stream().mapToLong(run -> run.ref().rows()).sum();
                jobs.add(new Job(
                        shelf == RecordKind.KEYS ? Kind.KEYS : Kind.REMOVALS,
                        DatedRun.ids(inputs),
                        rows,
                        () -> List.of(compactRecords(shelf, inputs))));
            }
        }
        return jobs.stream().sorted(Comparator.comparingInt(Job::urgency).reversed());
    }

    private List<Relayout> saveDeadRows(List<LiveRun> runs, long bornSlot) {
        Relayout[] saved = new Relayout[runs.size()];
        storage.resources()
                .cores()
                .forEachBlocking(
                        saved.length,
                        i -> saved[i] =
                                Relayout.ofFiles(bornSlot, Rewrite.savingDeadRows(storage, runs.get(i), bornSlot)));
        return List.of(saved);
    }

    /**
     * Every root repeats the unsaved rows, and every save rewrites the whole bitmap. The square root balances the two.
     */
    private static boolean hasManyUnsavedDeadRows(LiveRun run) {
        return !run.ref().isInline()
                && run.liveRows() > 0
                && run.dead().recent().getCardinality()
                        > Math.max(MIN_UNSAVED_DEAD_ROWS, Math.sqrt(run.ref().rows()));
    }

    /** Every commit and plan pays for each small run, so the busier the table, the less their merges may wait. */
    private static Cores.Priority priorityOf(long rows) {
        return rows > LARGE_ROWS ? Cores.Priority.BACKGROUND : Cores.Priority.BULK;
    }

    private Relayout compactFiles(List<LiveRun> inputs) {
        Errand errand = Errand.ofFiles(inputs, slot());
        boolean isForWorkers = errand.weight() > LARGE_ROWS && board.hasWorkers();
        RunRef output = isForWorkers ? null : delegate(errand);
        return output != null
                        && output.rows()
                                == inputs.stream().mapToLong(LiveRun::liveRows).sum()
                ? withIndexes(Rewrite.merged(storage, inputs, output), errand.bornSlot())
                : mergeFiles(inputs, errand.bornSlot(), priorityOf(errand.weight()));
    }

    private Relayout compactRecords(RecordKind shelf, List<DatedRun> inputs) {
        Errand errand = Errand.ofRecords(shelf, inputs, slot());
        RunRef output = delegate(errand);
        return output != null
                ? Relayout.ofRecords(errand.bornSlot(), shelf, inputs, output)
                : mergeRecords(shelf, inputs, priorityOf(errand.weight()));
    }

    /** Null unless another coordinator has done it. Drafts search the output as soon as it is adopted, so it is fetched first. */
    private @Nullable RunRef delegate(Errand errand) {
        RunRef output = errand.weight() < FEWEST_ROWS_OF_ERRAND ? null : deputies.run(errand);
        if (output != null && storage.runs().isCached()) {
            IoClass.FILL_AHEAD.run(() -> storage.runs().fetchEntries(output));
        }
        return output;
    }

    private Relayout mergeFiles(List<LiveRun> inputs, long bornSlot, Cores.Priority priority) {
        return withIndexes(IoClass.UPKEEP.call(() -> merge(inputs, bornSlot, priority)), bornSlot);
    }

    private Relayout withIndexes(Rewrite merged, long bornSlot) {
        for (LiveRun output : merged.outputs()) {
            RunRef run = output.ref();
            indexing.prepare(run, merged.inputs());
            previews(Size.of(run.weight())).show(run, () -> indexing.fetch(run));
        }
        return Relayout.ofFiles(bornSlot, merged);
    }

    private Rewrite merge(List<LiveRun> inputs, long bornSlot, Cores.Priority priority) {
        long rows = inputs.stream().mapToLong(LiveRun::liveRows).sum();
        if (inputs.stream().mapToLong(LiveRun::liveWeight).sum() > LARGE_ROWS) {
            CompactionJob.Input job = new CompactionJob.Input(inputs);
            RunRef output = board.run(
                    CompactionJob.KIND,
                    job,
                    bornSlot,
                    mergingHere,
                    () -> CompactionJob.perform(job, bornSlot, storage, priority));
            if (output.rows() == rows) {
                return Rewrite.merged(storage, inputs, output);
            }
        }
        return Rewrite.merging(storage, inputs, bornSlot, priority);
    }

    private Relayout mergeRecords(RecordKind shelf, List<DatedRun> inputs, Cores.Priority priority) {
        return IoClass.UPKEEP.call(() -> Relayout.mergingRecords(storage, shelf, inputs, slot(), priority));
    }

    private boolean hasRoomForSeveral() {
        return storage.resources().memory().shareBytes(MemoryBudget.Use.MAINTENANCE) >= SIDE_BY_SIDE_BYTES;
    }

    private long slot() {
        return table.head().peek().slot();
    }
}
