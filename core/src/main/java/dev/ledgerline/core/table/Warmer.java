package dev.ledgerline.core.table;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.DeadRows;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.LocalDisk;
import dev.ledgerline.core.upkeep.Compactor.Lane;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches, ahead of need, what plans and commits read at random: the paths, filters and footers of the live runs. From
 * a remote store they go to the local disk, and from a directory to the page cache. A plan of 600 scattered files would
 * otherwise wait for 600 requests or seeks. It also has the disk hold what belongs to those runs. One thread for each
 * lane, so that a new small run never waits for a large one.
 */
final class Warmer {
    private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

    /** A generous guess at an entry with its share of the filter. */
    private static final int ENTRY_BYTES = 48;

    /** A copy may have been evicted or found damaged, or room may have come free. */
    private static final Duration LOOK_AGAIN_EVERY = Duration.ofSeconds(30);

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final PreviewWarmer smallPreviews;
    private final PreviewWarmer largePreviews;
    private final ResultWarmer results;
    private final Set<RunId> tried = ConcurrentHashMap.newKeySet();
    private final Set<RunId> fetched = ConcurrentHashMap.newKeySet();

    /** Runs from before this are indexed when plans ask, which takes every core. */
    private volatile long firstSlot = Long.MAX_VALUE;

    // The small lane's own.
    private List<RunRef> held = List.of();
    private Set<DeadRows.Saved> loaded = Set.of();
    private long nextLookNanos;

    Warmer(TableLog table, Planner planner, Router router, Peers peers) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.smallPreviews = new PreviewWarmer(table, planner, router, Lane.SMALL, peers.self());
        this.largePreviews = new PreviewWarmer(table, planner, router, Lane.LARGE, peers.self());
        this.results = new ResultWarmer(table, planner);
        this.nextLookNanos = storage.platform().nanoTime() + LOOK_AGAIN_EVERY.toNanos();
    }

    /** Does a little of what is due. Returns whether there was anything. */
    boolean runDue(Lane lane) {
        TableState state = table.head().peek();
        List<RunRef> runs = storedRuns(state);
        if (lane == Lane.SMALL) {
            takeStock(runs);
            loadDeadRows(state);
            firstSlot = state.exists() ? Math.min(firstSlot, state.slot()) : firstSlot;
        }
        boolean worked = (lane == Lane.SMALL ? smallPreviews : largePreviews).runDue(state);
        if (isTooLargeForThePageCache(state)) {
            return worked;
        }
        worked |= lane == Lane.LARGE && storage.store().isRemote() && results.runDue(state);
        Optional<RunRef> cold = runs.stream()
                .filter(run -> Lane.of(run.rows()) == lane && !tried.contains(run.id()))
                .min(Comparator.comparingInt(RunRef::rows));
        cold.ifPresent(run -> fetch(state, run));
        return worked || cold.isPresent();
    }

    /** Whether a live run's paths and filters have been fetched. For any thread. */
    boolean isWarm(RunId run) {
        return fetched.contains(run);
    }

    /** The rows, dead or alive, of the runs whose paths have yet to be fetched, or found no room. */
    long coldRows(TableState state) {
        return isTooLargeForThePageCache(state)
                ? 0
                : storedRuns(state).stream()
                        .filter(run -> !isWarm(run.id()))
                        .mapToLong(RunRef::rows)
                        .sum();
    }

    static void hold(Storage storage, String purpose, Collection<RunRef> runs) {
        Set<String> owners = runs.stream().map(run -> run.id().toString()).collect(Collectors.toSet());
        storage.resources().disk().hold(storage.store().location() + " " + purpose, owners);
    }

    private static List<RunRef> storedRuns(TableState state) {
        return state.files().refs().stream().filter(run -> !run.isInline()).toList();
    }

    /** Its size is not known, so the cap stands in for that of the machine. */
    private boolean isTooLargeForThePageCache(TableState state) {
        LocalDisk disk = storage.resources().disk();
        return !storage.store().isRemote() && state.files().liveFiles() * ENTRY_BYTES > disk.capBytes() / 2;
    }

    private void takeStock(List<RunRef> runs) {
        if (!runs.equals(held)) {
            hold(storage, "live", runs);
            held = runs;
            Set<RunId> live = runs.stream().map(RunRef::id).collect(Collectors.toSet());
            tried.retainAll(live);
            fetched.retainAll(live);
        }
        if (storage.store().isRemote() && storage.platform().nanoTime() - nextLookNanos >= 0) {
            tried.clear();
            nextLookNanos = storage.platform().nanoTime() + LOOK_AGAIN_EVERY.toNanos();
        }
    }

    /** Each plan that came before the first had read a new bitmap would ask the store for it too. */
    private void loadDeadRows(TableState state) {
        Set<DeadRows.Saved> before = loaded;
        loaded = state.files().runs().stream()
                .flatMap(run -> Stream.ofNullable(run.dead().saved()))
                .collect(Collectors.toSet());
        for (DeadRows.Saved saved : loaded) {
            try {
                if (storage.store().isRemote() && !before.contains(saved)) {
                    saved.load(storage);
                }
            } catch (CorruptException e) {
                LOG.debug("Not loading ahead: {}", e.detail());
            }
        }
    }

    private void fetch(TableState state, RunRef run) {
        tried.add(run.id());
        try {
            if (!storage.runs().fetchEntries(run)) {
                fetched.remove(run.id());
            } else if (fetched.add(run.id()) && run.id().bornSlot() >= firstSlot) {
                Indexing.ahead(storage, planner, state, List.of(storage.runs().open(run)));
            }
        } catch (CorruptException e) {
            // It may have been cleaned up by now. Whoever needs the object deals with its loss.
            LOG.debug("Not fetching ahead: {}", e.detail());
        }
    }
}
