package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds up the sizes of a table's live files, at a cost in proportion to what has changed since it last did. Thread-safe. */
public final class Census {
    private static final Logger LOG = LoggerFactory.getLogger(Census.class);

    /** A tenth of a second's work. */
    private static final int ROWS_PER_STEP = 1 << 20;

    /** The tallies of all a table's runs share this part of the cache, which lends what open tables retain. */
    private static final int PART_OF_CACHE = 16;

    private final TableLog table;
    private final Lock counting;
    private final AtomicBoolean isQueued = new AtomicBoolean();
    private volatile @Nullable Totals latest;
    private volatile long retainedBytes;

    // Guarded by counting.
    private final Map<RunId, RunCensus> runs = new HashMap<>();
    private @Nullable PackingPolicy countedBy;

    /** The figures of {@link UpkeepStatus}. */
    public record Totals(long version, long uncountedFiles, long bytes, long smallFiles, long backlogFiles) {
        public UpkeepStatus toStatus(boolean hasWorkers, @Nullable String problem) {
            return new UpkeepStatus(version, uncountedFiles, bytes, smallFiles, backlogFiles, hasWorkers, problem);
        }
    }

    /**
     * @param tallies of the runs that have been counted
     * @param due the partitions that are worth packing
     */
    record Count(
            TableState state,
            PackingPolicy policy,
            Map<RunId, SizeTally> tallies,
            Map<String, Tiers> due,
            Totals totals) {}

    public Census(TableLog table) {
        this.table = table;
        this.counting = table.storage().platform().newLock();
    }

    /** Counts for a moment, and leaves any rest to the background. */
    public Totals totals() {
        Totals totals = step().totals;
        if (totals.uncountedFiles > 0) {
            queue();
        }
        return totals;
    }

    /** The last whole count, if any. Reads nothing, but has a newer one made if the table has changed. */
    public @Nullable Totals peek() {
        Totals known = latest;
        if (known == null || known.version != table.head().peek().version()) {
            queue();
        }
        return known;
    }

    public long retainedBytes() {
        return retainedBytes;
    }

    private void queue() {
        if (isQueued.compareAndSet(false, true)
                && !table.storage().resources().cores().background(this::stepInBackground)) {
            isQueued.set(false);
        }
    }

    private void stepInBackground() {
        isQueued.set(false);
        try {
            IoClass.UPKEEP.run(this::totals);
        } catch (LedgerlineException e) {
            LOG.debug("The files of {} are counted later: {}", table.name(), e.detail());
        }
    }

    Count step() {
        LockWaits.await(counting, "counting this table's files");
        try {
            TableState state = table.head().peek().requireTable(table.name());
            PackingPolicy policy = new PackingPolicy(state.definition().upkeep());
            if (!policy.equals(countedBy)) {
                runs.clear();
                countedBy = policy;
            }
            Count count = sum(state, policy, advance(state.files(), policy));
            latest = count.totals.uncountedFiles == 0 ? count.totals : latest;
            return count;
        } finally {
            counting.unlock();
        }
    }

    private Map<RunId, SizeTally> advance(Snapshot files, PackingPolicy policy) {
        runs.keySet().retainAll(files.runs().stream().map(LiveRun::id).collect(Collectors.toSet()));
        Map<RunId, SizeTally> tallies = new HashMap<>();
        int places = placesPerRun(files);
        runs.values().forEach(run -> run.shrinkTo(places));
        int rowsLeft = ROWS_PER_STEP;
        for (LiveRun live : files.runs()) {
            RunCensus run = runs.computeIfAbsent(live.id(), id -> new RunCensus(table.storage(), policy));
            rowsLeft -= run.advance(live, rowsLeft, places);
            SizeTally tally = run.tallyOf(live);
            if (tally == null) {
                break;
            }
            tallies.put(live.id(), tally);
        }
        retainedBytes =
                runs.values().stream().mapToLong(RunCensus::retainedBytes).sum();
        return tallies;
    }

    /** How many partitions each run may remember. A run needs no more places than it has rows. */
    private int placesPerRun(Snapshot files) {
        long bytes = table.storage().resources().cache().capacityBytes() / PART_OF_CACHE;
        // A run has two tallies.
        long affordable = bytes / (2 * SizeTally.PARTITION_BYTES);
        int places = SizeTally.MOST_PARTITIONS;
        while (places > 1 && placesTaken(files, places) > affordable) {
            places /= 2;
        }
        return places;
    }

    private static long placesTaken(Snapshot files, int placesPerRun) {
        return files.runs().stream()
                .mapToLong(run -> Math.min(placesPerRun, run.ref().rows()))
                .sum();
    }

    private static Count sum(TableState state, PackingPolicy policy, Map<RunId, SizeTally> tallies) {
        Map<String, Tiers.Sum> partitions = new HashMap<>();
        for (SizeTally tally : tallies.values()) {
            tally.partitions().forEach((values, tiers) -> partitions
                    .computeIfAbsent(values, unseen -> new Tiers.Sum())
                    .add(tiers));
        }
        Map<String, Tiers> due = new TreeMap<>();
        partitions.forEach((values, sum) -> due.put(values, sum.total()));
        due.values().removeIf(tiers -> policy.dueFiles(tiers) == 0);
        Totals totals = new Totals(
                state.version(),
                state.files().runs().stream()
                        .filter(run -> !tallies.containsKey(run.id()))
                        .mapToLong(LiveRun::liveRows)
                        .sum(),
                tallies.values().stream().mapToLong(SizeTally::bytes).sum(),
                tallies.values().stream().mapToLong(SizeTally::smallFiles).sum(),
                due.values().stream().mapToLong(policy::dueFiles).sum());
        return new Count(state, policy, tallies, due, totals);
    }
}
