package dev.ledgerline.core.table;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.merge.MergeObjects;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches, ahead of need, what plans and commits read at random: the paths, filters and footers of the live runs. From
 * a remote store they go to the local disk, and from a directory to the page cache. A plan of 600 scattered files would
 * otherwise wait for 600 requests or seeks. One thread at a time.
 */
final class Warmer {
    private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

    /** A generous guess at an entry with its share of the filter. */
    private static final int ENTRY_BYTES = 48;

    private static final int RESULTS_AT_ONCE = 8;
    private static final Duration LIST_RESULTS_EVERY = Duration.ofMillis(500);

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final Set<RunId> warmRuns = new HashSet<>();
    private final Map<RunId, Set<Integer>> warmTasks = new HashMap<>();
    private long nextListingNanos;

    Warmer(TableLog table, Planner planner) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.nextListingNanos = storage.platform().nanoTime();
    }

    /** Does a little of what is due, each thing once. Returns whether there was anything. */
    boolean runDue() {
        TableState state = table.head().peek();
        // Fetching more than the disk can keep would only push out what is in use.
        if (state.files().liveFiles() * ENTRY_BYTES > storage.resources().disk().capBytes() / 2) {
            return false;
        }
        warmTasks.keySet().removeIf(id -> state.merge(id).isEmpty());
        if (storage.store().isRemote() && storage.platform().nanoTime() - nextListingNanos >= 0) {
            state.merges().forEach(merge -> warmResults(state, merge));
            nextListingNanos = storage.platform().nanoTime() + LIST_RESULTS_EVERY.toNanos();
        }
        return warmSmallestRun(state);
    }

    private boolean warmSmallestRun(TableState state) {
        List<LiveRun> runs = state.files().runs();
        warmRuns.retainAll(runs.stream().map(LiveRun::id).collect(Collectors.toSet()));
        Optional<RunRef> cold = runs.stream()
                .map(LiveRun::ref)
                .filter(run -> !run.isInline() && !warmRuns.contains(run.id()))
                .min(Comparator.comparingInt(RunRef::rows));
        cold.ifPresent(run -> {
            warmRuns.add(run.id());
            try {
                storage.runs().fetchEntries(run);
            } catch (CorruptException e) {
                // It may have been cleaned up by now. Whoever needs the object deals with its loss.
                LOG.debug("Not fetching ahead: {}", e.detail());
            }
        });
        return cold.isPresent();
    }

    /** A merge's results all become live at once, and most were handed in at other coordinators. */
    private void warmResults(TableState state, Entry.MergeOpened merge) {
        Set<Integer> warm = warmTasks.computeIfAbsent(merge.id(), id -> new HashSet<>());
        MergeObjects objects = new MergeObjects(storage, merge.id());
        if (warm.size() == merge.tasks()) {
            return;
        }
        List<Integer> tasks = objects.finishedTasks(merge.tasks()).stream()
                .filter(task -> !warm.contains(task))
                .toList();
        for (int from = 0; from < tasks.size(); from += RESULTS_AT_ONCE) {
            List<Integer> some = tasks.subList(from, Math.min(tasks.size(), from + RESULTS_AT_ONCE));
            warm.addAll(some);
            fetchResults(state, objects, some).forEach(result -> Indexing.ahead(storage, planner, state, result));
        }
    }

    private List<Change> fetchResults(TableState state, MergeObjects objects, List<Integer> tasks) {
        Change[] results = new Change[tasks.size()];
        storage.resources().cores().forEachBlocking(tasks.size(), i -> {
            Change result = objects.result(tasks.get(i));
            result.adds().forEach(storage.runs()::fetchEntries);
            // Only the commit reads these.
            if (table.head().leads(state)) {
                result.removes().forEach(storage.runs()::fetchEntries);
            }
            results[i] = result;
        });
        return List.of(results);
    }
}
