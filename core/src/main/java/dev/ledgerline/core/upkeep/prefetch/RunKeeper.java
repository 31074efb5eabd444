package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.indexing.CurrentColumns;
import dev.ledgerline.core.upkeep.prefetch.Wanted.Need;
import dev.ledgerline.core.write.merge.FinishedTasks;
import dev.ledgerline.core.write.merge.ResultFolder;
import dev.ledgerline.core.write.merge.ResultIndexes;
import dev.ledgerline.core.write.merge.TaskResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the runs and indexes that this process should hold with those that it has, and fetches what is missing, the most
 * useful bytes first: to the local disk from a store with a block cache, and otherwise to the page cache. It indexes the
 * small runs itself, unless the receiver of a merge's result has. Only speed depends on it. One thread at a time in each lane.
 */
public final class RunKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RunKeeper.class);

    /** A generous guess at an entry with its share of the filter. */
    private static final int ENTRY_BYTES = 48;

    private static final int FEWEST_FETCHED_AT_ONCE = 16;

    /** A run's parts are fetched side by side, so it makes about as many requests at once as this many indexes. */
    private static final int INDEXES_PER_RUN = 8;

    private static final int BORROWED_AT_ONCE = 4;
    private static final int SMALL_THINGS_AT_ONCE = 32;

    /** A round lasts as long as its slowest request, and a merge's results come faster than short rounds could take them. */
    private static final int THINGS_PER_ROUND = 96;

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Each has a thread of its own, so that a new small run waits neither for a large one nor for a merge's hundreds. */
    public enum Kind {
        SMALL,
        LARGE,
        RESULTS,
        /** Makes fewer runs of those results, and fetches nothing else. */
        FOLDS
    }

    private final TableLog table;
    private final Router router;
    private final Storage storage;
    private final Indexes indexes;
    private final Planner planner;
    private final boolean isCached;
    private final UpcomingRuns upcoming;
    private final ResultFolder folder;
    private final CurrentColumns columns;
    private final Holdings small;
    private final Holdings large;
    private final Holdings results;

    private Set<DeadRows.Saved> loadedBitmaps = Set.of();
    private List<FacetStreams> keptColumns = List.of();

    public RunKeeper(TableLog table, Planner planner, Router router, String self) {
        this.table = table;
        this.router = router;
        this.storage = table.storage();
        this.indexes = planner.indexes();
        this.planner = planner;
        this.isCached = storage.runs().isCached();
        FinishedTasks finished = new FinishedTasks(table);
        this.upcoming = new UpcomingRuns(table, router, self, finished);
        this.folder = new ResultFolder(table, planner, self, finished);
        this.columns = new CurrentColumns(table);
        this.small = new Holdings(storage.platform());
        this.large = new Holdings(storage.platform());
        this.results = new Holdings(storage.platform());
    }

    /** Fetches a little of what is missing. Returns whether there was anything. */
    public boolean runDue(Kind lane) {
        TableState state = table.head().peek();
        return switch (lane) {
            case SMALL -> {
                loadBitmaps(state);
                forgetLapsed(state);
                yield fetchDue(state, hold(lane, small, runsOfSize(Compactor.Size.SMALL, small, state)));
            }
            case LARGE -> {
                storage.runs().filterGroups().runDue(() -> liveRuns(state)
                        .filter(run -> !isCached || isLocal(run.id()))
                        .toList());
                yield fetchDue(state, hold(lane, large, runsOfSize(Compactor.Size.LARGE, large, state)));
            }
            case RESULTS -> IoClass.BULK.call(() -> fetchDue(state, hold(lane, results, resultsOfMerges(state))));
            case FOLDS -> folder.runDue();
        };
    }

    private boolean fetchDue(TableState state, Holdings holdings) {
        if (state.exists()) {
            holdings.noteProgress();
        }
        if (indexes.hasSuspects()) {
            holdings.makeDue(this::isSuspect);
        }
        List<Wanted> missing = holdings.due(each -> isCached || !each.columns().isEmpty())
                .limit(THINGS_PER_ROUND)
                .toList();
        if (missing.isEmpty()) {
            return false;
        }
        int copies = holdings.nextCopies(missing.get(0));
        if (missing.get(0).need() == Need.KEYS) {
            int fetched = KeysAhead.fetchSome(
                    storage, missing.stream().map(Wanted::run).toList(), copies);
            missing.subList(0, fetched).forEach(each -> holdings.note(each, copies, true));
        } else {
            fetchSome(missing, copies, holdings);
        }
        return true;
    }

    /** Fetches the first, and those like it that follow. */
    private void fetchSome(List<Wanted> missing, int copies, Holdings holdings) {
        Wanted first = missing.get(0);
        boolean isIndex = first.need() == Need.INDEX;
        boolean isAwaited = isSmall(first) || (isCached && copies == 1);
        List<Wanted> together = missing.stream()
                .takeWhile(each -> each.need() == first.need() && isSmall(each) == isSmall(first))
                .limit(isAwaited ? THINGS_PER_ROUND : isIndex ? BORROWED_AT_ONCE : 1)
                .toList();
        // Plans are asking for the small things already, and would only fetch them themselves. So would a merge's
        // commit.
        IoClass ioClass = isSmall(first) ? IoClass.current() : IoClass.FILL_AHEAD;
        int atOnce = !isCached
                ? 1
                : isSmall(first) ? SMALL_THINGS_AT_ONCE : fetchedAtOnce() / (isIndex ? 1 : INDEXES_PER_RUN);
        ioClass.run(() -> storage.resources().cores().forEachBlocking(together, atOnce, each -> {
            boolean succeeded = false;
            try {
                succeeded = fetch(each, copies, holdings);
            } finally {
                holdings.note(each, copies, succeeded);
            }
        }));
    }

    /** Each index moves only 20 to 50 MB a second from a distant store. */
    private int fetchedAtOnce() {
        return Math.max(FEWEST_FETCHED_AT_ONCE, storage.resources().io().mostCalls() / 4);
    }

    private static boolean isSmall(Wanted wanted) {
        return wanted.need() == Need.HEAD || (wanted.need() != Need.INDEX && Runs.isSmall(wanted.run()));
    }

    /** Whether the first filling is over, also if some things found no room. For any thread. */
    public boolean isFilled() {
        return small.hasCaughtUp() && large.hasCaughtUp();
    }

    /** Whether a run's filters, and any share of its paths that this member keeps, have been fetched. For any thread. */
    public boolean isLocal(RunId run) {
        return small.hasEntries(run) || large.hasEntries(run);
    }

    /** Whether a run of records can be searched without waiting for the store. A directory's are not fetched. For any thread. */
    public boolean hasRecords(RunId run) {
        return isCached ? isLocal(run) : isFilled();
    }

    /** The rows, dead or alive, of the runs whose paths or indexes have yet to be fetched, or found no room. */
    public long coldRows(TableState state) {
        Set<RunId> lacking = Stream.concat(small.lacking(), large.lacking())
                .filter(each -> each.need() == Need.INDEX)
                .map(each -> each.run().id())
                .collect(Collectors.toSet());
        return liveRuns(state)
                .filter(run -> lacking.contains(run.id()) || (wantsEntries(state) && !isLocal(run.id())))
                .mapToLong(RunRef::rows)
                .sum();
    }

    /** For each column of which the store lacks indexes, how many. For any thread. */
    Map<FacetStreams, Long> runsLackingIndexes() {
        return Stream.concat(small.failed(), large.failed())
                .filter(each -> each.need() == Need.HEAD)
                .collect(Collectors.groupingBy(Wanted::column, Collectors.counting()));
    }

    /** Of the live runs and the next output of a compaction, smallest first, and the records that commits search. */
    private List<Wanted> runsOfSize(Compactor.Size size, Holdings holdings, TableState state) {
        RunRef next = upcoming.next(size, state, holdings::hasTried);
        List<RunRef> runs = Stream.concat(
                        liveRuns(state).filter(run -> Compactor.Size.of(run.weight()) == size), Stream.ofNullable(next))
                .sorted(Comparator.comparingInt(RunRef::rows))
                .toList();
        List<Wanted> wanted = new ArrayList<>();
        storedIndexes(runs, Need.HEAD).forEach(wanted::add);
        runs.stream()
                .map(this::entriesOf)
                .filter(each -> !each.columns().isEmpty() || wantsEntries(state))
                .forEach(wanted::add);
        if (isCached) {
            Stream.concat(
                            state.layout().keys().stream().map(DatedRun::ref),
                            state.layout().claims().stream().map(Claim::ref))
                    .filter(run -> !run.isInline() && Compactor.Size.of(run.rows()) == size)
                    .forEach(run -> wanted.add(new Wanted(run, Need.FILTERS, List.of())));
            storedIndexes(runs, Need.INDEX).forEach(wanted::add);
            // Every commit looks its adds up in these.
            DatedRun.refs(state.layout().removals()).stream()
                    .filter(run -> !run.isInline() && Compactor.Size.of(run.rows()) == size)
                    .forEach(run -> wanted.add(new Wanted(run, Need.ENTRIES, List.of())));
            keysOf(runs).forEach(wanted::add);
        }
        return wanted;
    }

    /** One column after another, since a plan waits for the store if any run's index is not here. */
    private Stream<Wanted> storedIndexes(List<RunRef> runs, Need need) {
        return columns.get().stream()
                .flatMap(column ->
                        runs.stream().filter(Indexes::areStored).map(run -> new Wanted(run, need, List.of(column))));
    }

    private static Stream<Wanted> keysOf(List<RunRef> runs) {
        return runs.stream().filter(RunRef::hasKeys).map(run -> new Wanted(run, Need.KEYS, List.of()));
    }

    private Wanted entriesOf(RunRef files) {
        return new Wanted(
                files,
                Need.ENTRIES,
                Indexes.isWorthIndexing(files) && !Indexes.areStored(files) ? columns.get() : List.of());
    }

    /** They all become live at once, and most were handed in at other coordinators. Only the commit reads the removes. */
    private List<Wanted> resultsOfMerges(TableState state) {
        boolean readsRemoves = isCached && (table.head().leads(state) || router.isHeir(state));
        return !isCached && columns.get().isEmpty()
                ? List.of()
                : upcoming.results(state).stream()
                        .flatMap(result -> partsOf(result, readsRemoves))
                        .sorted(Comparator.comparing(Wanted::need))
                        .toList();
    }

    private Stream<Wanted> partsOf(TaskResult result, boolean withRemoves) {
        List<RunRef> adds = result.change().adds();
        return Stream.of(
                        storedIndexes(adds, Need.HEAD),
                        adds.stream().map(run -> entriesOf(run)
                                .builtAt(result.indexesOf(run).orElse(null))),
                        result.change().removes().stream()
                                .filter(run -> withRemoves)
                                .map(run -> new Wanted(run, Need.ENTRIES, List.of())),
                        storedIndexes(isCached ? adds : List.of(), Need.INDEX),
                        keysOf(isCached ? adds : List.of()))
                .flatMap(some -> some);
    }

    private static Stream<RunRef> liveRuns(TableState state) {
        return state.files().refs().stream().filter(run -> !run.isInline());
    }

    /** Not if they would crowd the page cache. Its size is not known, so the cap stands in for that of the machine. */
    private boolean wantsEntries(TableState state) {
        return isCached
                || state.files().liveFiles() * ENTRY_BYTES
                        <= storage.resources().disk().capBytes() / 2;
    }

    /** Has the disk hold what belongs to the wanted runs, and forgets the others. */
    private Holdings hold(Kind lane, Holdings holdings, List<Wanted> wanted) {
        holdings.shareAmong(storage.members());
        if (holdings.want(wanted)) {
            storage.resources()
                    .disk()
                    .hold(
                            storage.store().location() + " " + lane,
                            holdings.runs().stream().map(RunId::toString).collect(Collectors.toSet()));
        }
        return holdings;
    }

    private boolean isSuspect(Wanted wanted) {
        return wanted.columns().stream()
                .anyMatch(column -> indexes.isSuspect(storage.runs().open(wanted.run()), column));
    }

    /** Returns whether it is at hand now. */
    private boolean fetch(Wanted wanted, int copies, Holdings holdings) {
        Run run = storage.runs().open(wanted.run());
        try {
            wanted.columns().stream()
                    .filter(column -> indexes.isSuspect(run, column))
                    .forEach(column -> indexes.check(run, column));
            return switch (wanted.need()) {
                case HEAD -> indexes.open(run, wanted.column()) != null;
                case ENTRIES -> fetchEntries(run, wanted, copies, holdings);
                case KEYS -> throw new IllegalArgumentException("Keys are fetched by object.");
                case FILTERS -> fetchFilters(run.ref(), holdings);
                case INDEX -> indexes.keepLocally(run, wanted.column(), copies);
            };
        } catch (CorruptException e) {
            // It may have been cleaned up by now. Whoever needs the object deals with its loss.
            LOG.debug("Not fetching ahead: {}", e.detail());
            return false;
        }
    }

    private boolean fetchFilters(RunRef run, Holdings holdings) {
        boolean fits = storage.runs().fetchFilters(run);
        holdings.noteEntries(run.id(), fits);
        return fits;
    }

    private boolean fetchEntries(Run run, Wanted wanted, int copies, Holdings holdings) {
        List<FacetStreams> indexed = wanted.columns();
        boolean fits = storage.runs()
                .fetchEntries(
                        run.ref(),
                        indexed.stream().flatMap(FacetStreams::all).distinct().toList(),
                        copies);
        holdings.noteEntries(run.ref().id(), fits);
        if (fits) {
            if (wanted.built() != null) {
                new ResultIndexes(storage, planner, indexed).fetch(run.ref(), wanted.built());
            }
            indexed.forEach(column -> planner.indexer().build(run, column, PATIENCE));
        }
        return fits;
    }

    private void forgetLapsed(TableState state) {
        List<FacetStreams> before = keptColumns;
        keptColumns = columns.get();
        for (FacetStreams column : before) {
            if (!keptColumns.contains(column)) {
                liveRuns(state).forEach(run -> indexes.forget(storage.runs().open(run), column));
            }
        }
    }

    /** Each plan that came before the first had read a new bitmap would wait for the store. */
    private void loadBitmaps(TableState state) {
        Set<DeadRows.Saved> before = loadedBitmaps;
        loadedBitmaps = state.files().runs().stream()
                .flatMap(run -> Stream.ofNullable(isCached ? run.dead().saved() : null))
                .collect(Collectors.toSet());
        List<DeadRows.Saved> fresh =
                loadedBitmaps.stream().filter(saved -> !before.contains(saved)).toList();
        storage.resources().cores().forEachBlocking(fresh.size(), i -> {
            try {
                fresh.get(i).load(storage);
            } catch (CorruptException e) {
                LOG.debug("Not loading ahead: {}", e.detail());
            }
        });
    }
}
