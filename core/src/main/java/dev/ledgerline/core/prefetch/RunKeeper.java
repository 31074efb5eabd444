package dev.ledgerline.core.prefetch;

import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.compaction.Compactor;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.DeadRows;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the runs that this process should hold with those that it has, and fetches what is missing: to the local disk
 * from a store with a block cache, and otherwise to the page cache. A plan of 600 scattered files would otherwise wait for
 * 600 requests or seeks. Only speed depends on it. One thread at a time in each lane.
 */
public final class RunKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RunKeeper.class);

    /** A generous guess at an entry with its share of the filter. */
    private static final int ENTRY_BYTES = 48;

    private static final int SMALL_RUNS_AT_ONCE = 16;

    /** A round lasts as long as its slowest request, and a merge's results come faster than short rounds could take them. */
    private static final int RESULTS_PER_ROUND = 96;

    /** A copy may have been evicted or found damaged, or room may have come free. */
    private static final Duration LOOK_AGAIN_EVERY = Duration.ofSeconds(30);

    /** Each has a thread of its own, so that a new small run waits neither for a large one nor for a merge's hundreds. */
    public enum Kind {
        SMALL,
        LARGE,
        RESULTS
    }

    /** How much of a run is wanted. */
    private enum Need {
        FILTERS,
        ENTRIES,
        ENTRIES_AND_INDEXES
    }

    private record Wanted(RunRef run, Need need) {}

    /** What one lane holds. */
    private static final class Holdings {
        final Set<RunId> tried = ConcurrentHashMap.newKeySet();
        final Set<RunId> local = ConcurrentHashMap.newKeySet();
        final Set<RunId> keysTried = new HashSet<>();
        List<Wanted> wanted = List.of();
        long lookedNanos;
    }

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final boolean isCached;
    private final UpcomingRuns upcoming;
    private final Holdings small = new Holdings();
    private final Holdings large = new Holdings();
    private final Holdings results = new Holdings();

    /** Runs from before this are indexed when plans ask, which takes every core. */
    private volatile long firstSlot = Long.MAX_VALUE;

    private Set<DeadRows.Saved> loadedBitmaps = Set.of();

    public RunKeeper(TableLog table, Planner planner, Router router, String self) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.isCached = storage.runs().isCached();
        this.upcoming = new UpcomingRuns(table, router, self);
    }

    /** Fetches a little of what is missing. Returns whether there was anything. */
    public boolean runDue(Kind lane) {
        TableState state = table.head().peek();
        if (lane == Kind.SMALL) {
            loadBitmaps(state);
            firstSlot = state.exists() ? Math.min(firstSlot, state.slot()) : firstSlot;
        }
        Holdings holdings =
                switch (lane) {
                    case SMALL -> hold(lane, small, runsOfSize(Compactor.Size.SMALL, small, state));
                    case LARGE -> hold(lane, large, runsOfSize(Compactor.Size.LARGE, large, state));
                    case RESULTS -> hold(lane, results, resultsOfMerges(state));
                };
        List<Wanted> missing = holdings.wanted.stream()
                .filter(each -> !holdings.tried.contains(each.run.id()))
                .limit(lane == Kind.RESULTS ? RESULTS_PER_ROUND : SMALL_RUNS_AT_ONCE)
                .toList();
        if (missing.isEmpty()) {
            return isCached
                    && KeysAhead.fetchSome(storage, holdings.wanted.stream().map(Wanted::run), holdings.keysTried);
        }
        List<Wanted> together = missing.stream()
                .takeWhile(each -> isCached && Runs.isSmall(each.run))
                .toList();
        // Plans are asking for a small live run already, and would only fetch it themselves. So would a merge's commit.
        IoClass ioClass = lane != Kind.LARGE && !together.isEmpty() ? IoClass.FOREGROUND : IoClass.FILL_AHEAD;
        ioClass.run(() -> fetch(together.isEmpty() ? missing.subList(0, 1) : together, holdings, state));
        return true;
    }

    /** Whether a live run's paths and filters have been fetched. For any thread. */
    public boolean isLocal(RunId run) {
        return small.local.contains(run) || large.local.contains(run);
    }

    /** Whether the paths of a run among the results of open merges can be read without a request. For any thread. */
    public boolean hasResult(RunId run) {
        return !isCached || results.local.contains(run);
    }

    /** The rows, dead or alive, of the runs whose paths have yet to be fetched, or found no room. */
    public long coldRows(TableState state) {
        return liveRuns(state)
                .filter(run -> !isLocal(run.id()))
                .mapToLong(RunRef::rows)
                .sum();
    }

    /** The live runs and the next output of a compaction, smallest first. Then what a sequencer would ask about keys. */
    private List<Wanted> runsOfSize(Compactor.Size size, Holdings holdings, TableState state) {
        List<Wanted> wanted = new ArrayList<>();
        RunRef next = upcoming.next(size, state, holdings.tried::contains);
        Stream.concat(liveRuns(state).filter(run -> Compactor.Size.of(run.weight()) == size), Stream.ofNullable(next))
                .sorted(Comparator.comparingInt(RunRef::rows))
                .forEach(run -> wanted.add(new Wanted(
                        run,
                        run.equals(next) || run.id().bornSlot() >= firstSlot
                                ? Need.ENTRIES_AND_INDEXES
                                : Need.ENTRIES)));
        state.layout().keys().stream()
                .map(DatedRun::ref)
                .filter(run -> isCached && !run.isInline() && Compactor.Size.of(run.rows()) == size)
                .forEach(run -> wanted.add(new Wanted(run, Need.FILTERS)));
        return wanted;
    }

    /** They all become live at once, and most were handed in at other coordinators. Only the commit reads the removes. */
    private List<Wanted> resultsOfMerges(TableState state) {
        boolean leads = table.head().leads(state);
        return !isCached
                ? List.of()
                : upcoming.results(state).stream()
                        .flatMap(result -> Stream.concat(
                                result.adds().stream().map(run -> new Wanted(run, Need.ENTRIES_AND_INDEXES)),
                                result.removes().stream()
                                        .filter(run -> leads)
                                        .map(run -> new Wanted(run, Need.ENTRIES))))
                        .toList();
    }

    /** None if they would crowd the page cache. Its size is not known, so the cap stands in for that of the machine. */
    private Stream<RunRef> liveRuns(TableState state) {
        boolean fits = isCached
                || state.files().liveFiles() * ENTRY_BYTES
                        <= storage.resources().disk().capBytes() / 2;
        return fits ? state.files().refs().stream().filter(run -> !run.isInline()) : Stream.empty();
    }

    /** Has the disk hold what belongs to the wanted runs, and forgets the others. */
    private Holdings hold(Kind lane, Holdings holdings, List<Wanted> wanted) {
        if (!wanted.equals(holdings.wanted)) {
            holdings.wanted = wanted;
            Set<RunId> ids = wanted.stream().map(each -> each.run.id()).collect(Collectors.toSet());
            storage.resources()
                    .disk()
                    .hold(
                            storage.store().location() + " " + lane,
                            ids.stream().map(RunId::toString).collect(Collectors.toSet()));
            holdings.tried.retainAll(ids);
            holdings.keysTried.retainAll(ids);
            holdings.local.retainAll(ids);
        }
        long now = storage.platform().nanoTime();
        if (isCached && now - holdings.lookedNanos >= LOOK_AGAIN_EVERY.toNanos()) {
            holdings.lookedNanos = now;
            holdings.tried.clear();
            holdings.keysTried.clear();
        }
        return holdings;
    }

    /** A small run brings the columns that are to be indexed with it. */
    private void fetch(List<Wanted> missing, Holdings holdings, TableState state) {
        List<StreamId> indexed = isCached ? planner.streamsToPrepare(storage.open(state.files())) : List.of();
        AtomicInteger next = new AtomicInteger();
        Lock oneCore = storage.platform().newLock();
        storage.resources().cores().forEachBlocking(Math.min(missing.size(), SMALL_RUNS_AT_ONCE), fetcher -> {
            for (int i = next.getAndIncrement(); i < missing.size(); i = next.getAndIncrement()) {
                if (fetch(missing.get(i), holdings, indexed)) {
                    oneCore.lock();
                    try {
                        IndexAhead.ahead(storage, planner, state, List.of(missing.get(i).run));
                    } finally {
                        oneCore.unlock();
                    }
                }
            }
        });
    }

    /** Returns whether the run is to be indexed now. */
    private boolean fetch(Wanted wanted, Holdings holdings, List<StreamId> indexed) {
        RunRef ref = wanted.run;
        Runs runs = storage.runs();
        boolean toIndex = wanted.need == Need.ENTRIES_AND_INDEXES && !holdings.local.contains(ref.id());
        holdings.tried.add(ref.id());
        try {
            boolean fits = wanted.need == Need.FILTERS
                    ? runs.fetchFilters(ref)
                    : runs.fetchEntries(ref, wanted.need == Need.ENTRIES ? List.of() : indexed);
            if (!fits) {
                holdings.local.remove(ref.id());
                return false;
            }
            holdings.local.add(ref.id());
            return toIndex;
        } catch (CorruptException e) {
            // It may have been cleaned up by now. Whoever needs the object deals with its loss.
            LOG.debug("Not fetching ahead: {}", e.detail());
            return false;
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
