package dev.ledgerline.core.log.replay;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Chooses what to merge. Runs are merged with others of their size, which are those that arrived at about the same
 * time, so a row is rewritten once for every eightfold growth and a run spans one window of arrival.
 */
public final class CompactionPolicy {
    private static final int TIER_RATIO_BITS = 3;
    private static final int RUNS_PER_TIER = 1 << TIER_RATIO_BITS;
    private static final int MAX_INPUTS = 64;
    /** Everything smaller is in the lowest tier. */
    private static final int SMALLEST_TIER_ROWS = 512;

    private static final int LARGEST_RECORD_RUN_ROWS = 1 << 24;
    private static final long SHORTEST_BUCKET_MILLIS = 1000;

    private CompactionPolicy() {}

    /** Grows with the table, so that the number of runs that a key look-up must ask does not. */
    public static int largestRunRows(long liveFiles) {
        return (int) Math.max(1 << 20, Math.min(liveFiles / 16, 1 << 25));
    }

    /** The same by {@link LiveRun#liveWeight}, so that a few files with millions of keys are not rewritten as if they were few. */
    public static int largestRunWeight(Snapshot files) {
        return largestRunRows(
                files.runs().stream().mapToLong(LiveRun::liveWeight).sum());
    }

    /** The merges of stored runs that are worth doing now, smallest first. They share no run. */
    public static List<List<LiveRun>> forFiles(Snapshot files, Predicate<RunId> available) {
        List<List<LiveRun>> jobs = new ArrayList<>();
        List<LiveRun> stored = files.runs().stream()
                .filter(run -> !run.ref().isInline() && available.test(run.id()))
                .toList();
        List<LiveRun> empty = stored.stream().filter(run -> run.liveRows() == 0).toList();
        if (!empty.isEmpty()) {
            jobs.add(empty);
        }
        List<LiveRun> others = stored.stream().filter(run -> run.liveRows() > 0).toList();
        jobs.addAll(tiers(others, LiveRun::liveWeight, largestRunWeight(files)));
        Set<RunId> taken = jobs.stream().flatMap(List::stream).map(LiveRun::id).collect(Collectors.toSet());
        others.stream()
                .filter(run -> run.ref().weight() - run.liveWeight() > Math.max(run.liveWeight(), SMALLEST_TIER_ROWS)
                        && !taken.contains(run.id()))
                .forEach(run -> jobs.add(List.of(run)));
        return jobs;
    }

    /** The merges of stored records that are worth doing now. Records stay in their bucket until they expire. */
    public static List<List<DatedRun>> forRecords(
            RecordKind shelf, TableState state, long nowMillis, Predicate<RunId> available) {
        List<DatedRun> stored = state.layout().shelf(shelf).stream()
                .filter(run -> !run.ref().isInline() && available.test(run.id()))
                .toList();
        Duration retention = retention(shelf, state.definition());
        List<List<DatedRun>> jobs = new ArrayList<>();
        for (List<DatedRun> bucket : buckets(shelf, stored, state, nowMillis)) {
            DatedRun first = bucket.get(0);
            boolean closed = !first.hasExpired(retention, nowMillis)
                    && bucketOf(shelf, first.newestMillis(), retention) < bucketOf(shelf, nowMillis, retention);
            if (closed) {
                windows(bucket, run -> run.ref().rows(), LARGEST_RECORD_RUN_ROWS).stream()
                        .filter(window -> window.size() > 1)
                        .forEach(jobs::add);
            } else {
                jobs.addAll(tiers(bucket, run -> run.ref().rows(), LARGEST_RECORD_RUN_ROWS));
            }
        }
        return jobs;
    }

    /** The merges that rewrite all of {@code runs}. A full-grown run stays alone, so its indexes need no sorting. */
    public static List<List<LiveRun>> everyWindow(List<LiveRun> runs, Snapshot files) {
        int maxWeight = largestRunWeight(files);
        List<List<LiveRun>> windows = new ArrayList<>();
        List<LiveRun> growing = new ArrayList<>();
        for (LiveRun run : runs) {
            if (isFullGrown(run.liveWeight(), maxWeight)) {
                windows.add(List.of(run));
            } else {
                growing.add(run);
            }
        }
        // These take longest to index, on one core, so they go first.
        windows.addAll(0, windows(growing, LiveRun::liveWeight, maxWeight));
        return windows;
    }

    private static boolean isFullGrown(long rows, long maxRows) {
        return rows >= maxRows / 3;
    }

    /** The merges that rewrite all of {@code runs}. */
    public static List<List<DatedRun>> everyWindow(
            RecordKind shelf, List<DatedRun> runs, TableState state, long nowMillis) {
        return buckets(shelf, runs, state, nowMillis).stream()
                .flatMap(bucket -> windows(bucket, run -> run.ref().rows(), LARGEST_RECORD_RUN_ROWS).stream())
                .toList();
    }

    /** Groups runs of records whose times are close enough to expire together. The expired ones are one group, and so are the erased. */
    public static Collection<List<DatedRun>> buckets(
            RecordKind shelf, List<DatedRun> runs, TableState state, long nowMillis) {
        Duration retention = retention(shelf, state.definition());
        Function<DatedRun, Long> bucket =
                run -> shelf == RecordKind.REMOVALS && state.upkeep().hasErased(run)
                        ? -2
                        : run.hasExpired(retention, nowMillis) ? -1 : bucketOf(shelf, run.newestMillis(), retention);
        return runs.stream()
                .collect(Collectors.groupingBy(bucket, TreeMap::new, Collectors.toList()))
                .values();
    }

    /**
     * Those of {@code runs} that a new run of {@code newRows} takes in as it is written. Tiers are twofold here and
     * hold one run each, so a row is rewritten at most once for every doubling.
     */
    public static <T> List<T> absorbedBy(long newRows, List<T> runs, ToLongFunction<T> rows) {
        List<T> absorbed = new ArrayList<>();
        long total = newRows;
        for (T run : runs.stream().sorted(Comparator.comparingLong(rows)).toList()) {
            long more = rows.applyAsLong(run);
            if (doublings(more) > doublings(total) || total + more > LARGEST_RECORD_RUN_ROWS) {
                break;
            }
            absorbed.add(run);
            total += more;
        }
        return absorbed;
    }

    /** Cuts {@code runs}, in order, into groups that one merge can take and that give at most {@code maxRows}. */
    public static <T> List<List<T>> windows(List<T> runs, ToLongFunction<T> rows, long maxRows) {
        List<List<T>> windows = new ArrayList<>();
        List<T> window = new ArrayList<>();
        long windowRows = 0;
        for (T run : runs) {
            if (windows.isEmpty() || window.size() == MAX_INPUTS || windowRows + rows.applyAsLong(run) > maxRows) {
                window = new ArrayList<>();
                windows.add(window);
                windowRows = 0;
            }
            window.add(run);
            windowRows += rows.applyAsLong(run);
        }
        return windows;
    }

    private static Duration retention(RecordKind shelf, TableDefinition table) {
        return shelf == RecordKind.KEYS ? table.keyRetention() : table.retention();
    }

    /** Every commit looks its key up in every bucket, so keys get fewer. */
    private static long bucketOf(RecordKind shelf, long timeMillis, Duration retention) {
        return timeMillis
                / Math.max(SHORTEST_BUCKET_MILLIS, retention.toMillis() / (shelf == RecordKind.KEYS ? 4 : 32));
    }

    private static <T> List<List<T>> tiers(List<T> runs, ToLongFunction<T> rows, long maxRows) {
        Map<Integer, List<T>> tiers = runs.stream()
                .filter(run -> !isFullGrown(rows.applyAsLong(run), maxRows))
                .collect(
                        Collectors.groupingBy(run -> tierOf(rows.applyAsLong(run)), TreeMap::new, Collectors.toList()));
        List<List<T>> jobs = new ArrayList<>();
        for (List<T> tier : tiers.values()) {
            List<List<T>> windows = windows(tier, rows, maxRows);
            for (int i = 0; i < windows.size(); i++) {
                if (i < windows.size() - 1 || windows.get(i).size() >= RUNS_PER_TIER) {
                    jobs.add(windows.get(i));
                }
            }
        }
        return jobs;
    }

    private static int tierOf(long rows) {
        return doublings(rows) / TIER_RATIO_BITS;
    }

    private static int doublings(long rows) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(rows, SMALLEST_TIER_ROWS));
    }
}
