package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Indexer;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.AdoptedColumn;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.job.JobBoard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequencer's side of a table's stored indexes. It logs which columns are adopted, compares what the live runs should
 * have with what the store lists, and builds or deletes the difference. Any step may be repeated, or done late by a former
 * sequencer: at worst an index is built twice. Thread-safe.
 */
public final class IndexUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(IndexUpkeep.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(30);
    private static final int JOBS_PER_ROUND = 32;
    private static final int JOBS_OFFERED_AT_ONCE = 8;

    private record Missing(
            RunRef run, FacetStreams column, @Nullable LiveRun origin) {
        String name() {
            return ColumnIndex.headName(run.id(), column);
        }
    }

    private final TableLog table;
    private final Storage storage;
    private final Indexes indexes;
    private final Indexer indexer;
    private final JobBoard board;
    private final Semaphore buildingHere;
    private final CurrentColumns columns;
    private final Lock round;

    /** The names of each live run's indexes, as they were listed or have been built since. */
    private final Map<RunId, Set<String>> stored = new ConcurrentHashMap<>();

    private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

    /** Guarded by {@link #round}. */
    private List<FacetStreams> listedFor = List.of();

    public IndexUpkeep(TableLog table, Planner planner, JobBoard board) {
        this.table = table;
        this.storage = table.storage();
        this.indexes = planner.indexes();
        this.indexer = planner.indexer();
        this.board = board;
        this.buildingHere = new Semaphore(indexer.builders());
        this.columns = new CurrentColumns(table);
        this.round = storage.platform().newLock();
    }

    /** Hears whose indexes some coordinator's plans have searched, and whose they have lacked. */
    public void noteUse(List<String> used, List<String> missed) {
        TableState state = table.head().peek();
        List<String> adoptable = new ArrayList<>(missed);
        if (!missed.isEmpty()) {
            stored.clear();
            adoptable.retainAll(IndexedColumn.byId(state.definition()).keySet());
            IndexedColumn.declaredIn(state.definition()).forEach(column -> adoptable.remove(column.id()));
        }
        long nowMillis = table.nowMillis();
        Proposal adoption = draft -> {
            List<AdoptedColumn> next = AdoptionPolicy.next(draft.upkeep().adopted(), used, adoptable, nowMillis);
            return next.equals(draft.upkeep().adopted()) ? List.of() : List.of(new Entry.ColumnsAdopted(next));
        };
        if (!adoption.decide(state).isEmpty()) {
            table.sequencer().submit(adoption);
        }
    }

    /** Does some of what is due. Returns whether it built anything. */
    public boolean runDue() {
        TableState state = table.head().peek();
        if (!table.head().leads(state) || !state.exists() || state.upkeep().hasDiverged() || !round.tryLock()) {
            return false;
        }
        try {
            noteUse(List.of(), List.of());
            List<Missing> missing = IoClass.UPKEEP.call(() -> survey(state));
            buildAll(missing, indexer.builders());
            return !missing.isEmpty();
        } finally {
            round.unlock();
        }
    }

    /**
     * Gives a run that is about to join the table its indexes, so that plans do not slow down when it does. Never fails.
     *
     * @param inputs whose live rows it holds
     */
    public void prepare(RunRef run, List<LiveRun> inputs) {
        LiveRun origin = inputs.size() == 1 && Indexes.areStored(run) ? inputs.get(0) : null;
        try {
            if (Indexes.isWorthIndexing(run)) {
                buildAll(
                        columns.get().stream()
                                .map(column -> new Missing(run, column, origin))
                                .toList(),
                        1);
            }
        } catch (LedgerlineException e) {
            LOG.debug("Run {} is indexed later: {}", run.id(), e.detail());
        }
    }

    /** Brings the indexes that workers have built for such a run to the local disk. Never fails. */
    public void fetch(RunRef run) {
        try {
            if (storage.runs().isCached() && Indexes.areStored(run)) {
                IoClass.FILL_AHEAD.run(() -> storage.resources()
                        .cores()
                        .forEachBlocking(
                                columns.get(),
                                JOBS_OFFERED_AT_ONCE,
                                column -> indexes.keepLocally(storage.runs().open(run), column, 1)));
            }
        } catch (LedgerlineException e) {
            LOG.debug("The indexes of run {} are fetched later: {}", run.id(), e.detail());
        }
    }

    /** One column after another, since a plan is quick only once all runs have its index. */
    private List<Missing> survey(TableState state) {
        List<FacetStreams> wanted = columns.get();
        if (!wanted.equals(listedFor)) {
            stored.clear();
        } else if (wanted.isEmpty()) {
            return List.of();
        }
        List<RunRef> runs = state.files()
                .needed()
                .map(LiveRun::ref)
                .filter(Indexes::areStored)
                .distinct()
                .sorted(Comparator.comparingInt(RunRef::rows).reversed())
                .toList();
        stored.keySet().retainAll(runs.stream().map(RunRef::id).collect(Collectors.toSet()));
        Map<RunId, Set<String>> known = new ConcurrentHashMap<>(stored);
        List<RunId> unknown = runs.stream()
                .map(RunRef::id)
                .filter(id -> !known.containsKey(id))
                .toList();
        storage.resources()
                .cores()
                .forEachBlocking(unknown, JOBS_OFFERED_AT_ONCE, id -> known.put(id, listAndTidy(id, wanted)));
        listedFor = wanted;
        long nowNanos = storage.platform().nanoTime();
        failedNanos.values().removeIf(failed -> nowNanos - failed > REST_AFTER_FAILURE.toNanos());
        return wanted.stream()
                .flatMap(column -> runs.stream().map(run -> new Missing(run, column, null)))
                .filter(index -> !known.getOrDefault(index.run.id(), Set.of()).contains(index.name())
                        && !failedNanos.containsKey(index.name()))
                .limit(JOBS_PER_ROUND)
                .toList();
    }

    /** Deletes the indexes of other columns. Pieces that no head names stay until their run goes, since one may be about to. */
    private Set<String> listAndTidy(RunId run, List<FacetStreams> wanted) {
        List<String> heads =
                wanted.stream().map(column -> ColumnIndex.headName(run, column)).toList();
        Set<String> names = ConcurrentHashMap.newKeySet();
        List<String> lapsed = new ArrayList<>();
        Listing.of(storage.store(), ColumnIndex.prefixOf(run))
                .forEach(name -> (heads.stream().anyMatch(name::startsWith) ? names : lapsed).add(name));
        if (!lapsed.isEmpty() && wanted.equals(IndexedColumn.streamsOf(table.current()))) {
            storage.store().delete(lapsed);
        }
        stored.put(run, names);
        return names;
    }

    private void buildAll(List<Missing> missing, int buildersHere) {
        storage.resources()
                .cores()
                .forEachBlocking(missing, board.hasWorkers() ? JOBS_OFFERED_AT_ONCE : buildersHere, index -> {
                    try {
                        IoClass.UPKEEP.run(() -> build(index));
                        stored.getOrDefault(index.run.id(), new HashSet<>()).add(index.name());
                    } catch (LedgerlineException e) {
                        failedNanos.put(index.name(), storage.platform().nanoTime());
                        throw e;
                    }
                });
    }

    private void build(Missing index) {
        Run run = storage.runs().open(index.run);
        // This process may still hold one that the store has lost.
        indexes.forget(run, index.column);
        Supplier<IndexJob.Built> here = () -> {
            indexer.build(run, index.origin == null ? null : storage.open(index.origin), index.column, PATIENCE);
            return new IndexJob.Built(0);
        };
        if (run.rows() > JobBoard.FEWEST_ROWS) {
            board.run(
                    IndexJob.KIND,
                    new IndexJob(index.run, index.column.toString(), index.origin),
                    table.head().peek().slot(),
                    buildingHere,
                    here);
            indexes.open(run, index.column);
        } else {
            var unused = here.get();
        }
    }
}
