package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.PathSearch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.PathRange;
import dev.ledgerline.core.run.merge.KeyMerge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The paths of some runs, and the rows that hold them in other runs.
 *
 * <p>Runs never change, so an answer is found once for each run and then remembered. That is what lets slow look-ups
 * happen before the sequencer: when the snapshot has moved on, only its new runs are left to ask, whether a commit or
 * a compaction brought them. Not thread-safe.
 */
public final class PathSet {
    private static final RoaringBitmap NOWHERE = new RoaringBitmap();
    private static final int BATCH_KEYS = 16_384;
    private static final int BATCH_BYTES = 1 << 20;
    private static final int UNRESERVED_BYTES = 64 << 10;
    private static final int TARGETS_AT_ONCE = 64;
    /** So few keys take no reservation, no other core, and are kept in memory. */
    private static final int FEW_KEYS = 256;

    /** Reading and merging a key takes about as long as trying so many in a filter. */
    private static final int PROBES_PER_MERGED_KEY = 8;

    /** Opening a run takes about as long as so many. For a small commit that is nearly all, and a merge brings hundreds. */
    static final int PROBES_TO_OPEN = 150;

    private final Storage storage;
    private final List<MaskedRun> sources;
    private final long size;
    private final SearchedRuns asked = new SearchedRuns();
    private final Map<RunId, RoaringBitmap> found = new LinkedHashMap<>();
    private @Nullable KeyBatch fewKeys;
    private @Nullable PathRange range;

    /** Lists of runs that are known to need no more asking. Successive states share them. */
    private final Set<List<RunRef>> finished = Collections.newSetFromMap(new IdentityHashMap<>(4));

    /** @param sources runs in which a path that is repeated counts twice in the {@link #size}, and is found once */
    public PathSet(Storage storage, List<MaskedRun> sources) {
        this.storage = storage;
        this.sources = sources;
        this.size = sources.stream().mapToLong(MaskedRun::liveRows).sum();
    }

    public static PathSet of(Storage storage, List<RunRef> runs) {
        return new PathSet(storage, storage.openWhole(runs));
    }

    public long size() {
        return size;
    }

    /**
     * The rows of {@code target}, dead ones included, that hold one of these paths. The caller must not change them.
     */
    public RoaringBitmap rowsIn(RunRef target) {
        search(List.of(target));
        return found.getOrDefault(target.id(), NOWHERE);
    }

    /** The live rows that hold one of these paths. */
    public List<Rows> liveRowsIn(Snapshot snapshot) {
        List<Rows> known = knownLiveRowsIn(snapshot);
        // A path is live in one run at most.
        if (Rows.count(known) == size) {
            return known;
        }
        search(snapshot.refs());
        return knownLiveRowsIn(snapshot);
    }

    private List<Rows> knownLiveRowsIn(Snapshot snapshot) {
        List<Rows> live = new ArrayList<>();
        for (Map.Entry<RunId, RoaringBitmap> hit : found.entrySet()) {
            LiveRun run = snapshot.find(hit.getKey());
            if (run != null) {
                RoaringBitmap rows = hit.getValue().clone();
                run.dead().mask(storage).removeFrom(rows);
                if (!rows.isEmpty()) {
                    live.add(new Rows(run.id(), rows));
                }
            }
        }
        return live;
    }

    /** Whether one of these paths is in one of {@code targets}. */
    public boolean meets(List<RunRef> targets) {
        return !met(targets).isEmpty();
    }

    /** Those of {@code targets} that have one of these paths. */
    public List<RunRef> met(List<RunRef> targets) {
        search(targets);
        return found.isEmpty()
                ? List.of()
                : targets.stream()
                        .filter(target -> found.containsKey(target.id()))
                        .toList();
    }

    /** About how many keys are still to be probed before {@link #liveRowsIn} can answer. */
    public long probesLeft(Snapshot snapshot) {
        return seemsAllFoundIn(snapshot) ? 0 : probesLeft(snapshot.refs());
    }

    /** The same for {@link #search}. */
    public long probesLeft(List<RunRef> targets) {
        return probesFor(unasked(fewKeys == null ? targets : candidates(targets)));
    }

    private long probesFor(List<RunRef> targets) {
        return isCheaperFrom(targets) ? probesFrom(targets) : (size + PROBES_TO_OPEN) * targets.size();
    }

    /** Reads nothing, so it cannot tell which rows are dead. */
    private boolean seemsAllFoundIn(Snapshot snapshot) {
        return size
                <= Rows.count(rowsFound().stream()
                        .filter(some -> snapshot.holds(some.run()))
                        .toList());
    }

    /** The heap that the answers take so far. */
    public long foundBytes() {
        return found.values().stream()
                .mapToLong(RoaringBitmap::getLongSizeInBytes)
                .sum();
    }

    /** The rows found so far, dead ones included. The caller must not change them. */
    List<Rows> rowsFound() {
        return found.entrySet().stream()
                .map(hit -> new Rows(hit.getKey(), hit.getValue()))
                .toList();
    }

    /** What has been found so far in those of {@code runs} that have been asked. The caller must not change it. */
    public FoundRows knownIn(List<RunRef> runs) {
        List<RunId> known = runs.stream()
                .map(RunRef::id)
                .filter(run -> size == 0 || asked.contains(run))
                .toList();
        Set<RunId> among = Set.copyOf(known);
        return new FoundRows(
                known,
                rowsFound().stream().filter(some -> among.contains(some.run())).toList());
    }

    /** Takes {@code rows} to be all that {@code targets} hold of these paths. */
    void assume(Predicate<RunId> targets, List<Rows> rows) {
        if (size > 0) {
            asked.addIds(targets);
            rows.forEach(some -> found.put(some.run(), some.rows()));
        }
    }

    /** Asks all of {@code targets} that have not been asked, in one pass over the paths. */
    public void search(List<RunRef> targets) {
        if (size == 0) {
            return;
        }
        List<RunRef> candidates = candidates(targets);
        List<RunRef> unasked = unasked(candidates);
        if (size <= FEW_KEYS) {
            searchFewKeys(unasked);
        } else {
            searchManyKeys(overlapping(unasked));
        }
        asked.add(candidates);
        if (size <= FEW_KEYS && targets instanceof RunList<?>.Refs list) {
            finished.add(list.split().others());
        }
    }

    /** Like {@link #search}, but always passes over all the paths, and reports each that comes again. */
    public void searchInOnePass(List<RunRef> targets, Consumer<EntryCursor> onRepeat) {
        if (size > 0) {
            searchInBatches(overlapping(targets), onRepeat);
            asked.add(targets);
        }
    }

    private List<RunRef> candidates(List<RunRef> targets) {
        if (size == 0 || size > FEW_KEYS) {
            return targets;
        } else if (!(targets instanceof RunList<?>.Refs list)) {
            return asked.notGiven(targets);
        } else {
            RunList.Split split = list.split();
            List<RunRef> left = new ArrayList<>(finished.contains(split.others()) ? List.of() : split.others());
            left.addAll(split.inlineThatMayHold(fewKeys()));
            return asked.notGiven(left);
        }
    }

    private List<RunRef> unasked(List<RunRef> targets) {
        List<RunRef> rest = size == 0 ? List.of() : asked.notAmong(targets);
        return size <= FEW_KEYS
                ? rest
                : rest.stream()
                        .filter(target -> !Lineage.stemsFrom(storage, target.id(), this::isKnownToHoldNone))
                        .toList();
    }

    private boolean isKnownToHoldNone(RunId run) {
        return asked.contains(run) && !found.containsKey(run);
    }

    private List<RunRef> overlapping(List<RunRef> targets) {
        if (targets.isEmpty()) {
            return targets;
        }
        PathRange own = range != null
                ? range
                : sources.stream()
                        .map(source -> source.run().pathRange())
                        .reduce(PathRange::union)
                        .orElseThrow();
        range = own;
        return targets.stream()
                .filter(target -> own.overlaps(storage.runs().open(target).pathRange()))
                .toList();
    }

    private void searchManyKeys(List<RunRef> targets) {
        if (!isCheaperFrom(targets)) {
            searchInBatches(targets, repeated -> {});
            return;
        }
        for (int from = 0; from < targets.size(); from += TARGETS_AT_ONCE) {
            searchFromTargets(targets.subList(from, Math.min(targets.size(), from + TARGETS_AT_ONCE)));
        }
    }

    private void remember(List<RunRef> targets, List<RoaringBitmap> rows) {
        for (int i = 0; i < targets.size(); i++) {
            if (!rows.get(i).isEmpty()) {
                found.put(targets.get(i).id(), rows.get(i));
            }
        }
    }

    /**
     * Whether looking the targets' paths up in the sources beats another pass over the sources. A large commit must
     * catch up with the runs that came during its first pass, or a busy table would keep it chasing them for ever.
     */
    private boolean isCheaperFrom(List<RunRef> targets) {
        return size > FEW_KEYS && probesFrom(targets) < size * PROBES_PER_MERGED_KEY;
    }

    private long probesFrom(List<RunRef> targets) {
        return targets.stream().mapToLong(RunRef::rows).sum() * (sources.size() + PROBES_PER_MERGED_KEY);
    }

    /** Their paths are asked for together, since opening hundreds of sources costs more than a small commit's probes. */
    private void searchFromTargets(List<RunRef> targets) {
        List<RoaringBitmap> rows =
                targets.stream().map(target -> new RoaringBitmap()).toList();
        KeyMerge paths = new KeyMerge(storage.openWhole(targets), 0);
        KeyBatch keys = new KeyBatch(UNRESERVED_BYTES / 64);
        for (boolean more = true; more; keys.clear()) {
            more = fill(keys, paths, UNRESERVED_BYTES / 64, UNRESERVED_BYTES, repeated -> {});
            PathSearch.run(storage.runs(), targets, amongSources(keys), (target, row) -> rows.get(target)
                    .add(row));
        }
        remember(targets, rows);
    }

    private KeyBatch amongSources(KeyBatch keys) {
        BitSet held = new BitSet();
        for (MaskedRun source : sources) {
            source.run().find(keys, (key, row) -> {
                if (source.dead().within(row, row + 1).isEmpty()) {
                    held.set(key);
                }
            });
        }
        return keys.only(held);
    }

    private KeyBatch fewKeys() {
        if (fewKeys == null) {
            KeyBatch keys = new KeyBatch((int) size);
            fill(keys, new KeyMerge(sources, 0), FEW_KEYS, Integer.MAX_VALUE, repeated -> {});
            fewKeys = keys;
        }
        return fewKeys;
    }

    private void searchFewKeys(List<RunRef> targets) {
        if (!targets.isEmpty()) {
            PathSearch.run(storage.runs(), targets, fewKeys(), (target, row) -> found.computeIfAbsent(
                            targets.get(target).id(), id -> new RoaringBitmap())
                    .add(row));
        }
    }

    /** Returns whether the batch got full, so that more keys may follow. */
    private static boolean fill(
            KeyBatch keys, KeyMerge merge, int maxKeys, int maxBytes, Consumer<EntryCursor> onRepeat) {
        int bytes = 0;
        while (keys.size() < maxKeys && bytes < maxBytes) {
            if (!merge.advance()) {
                return false;
            }
            EntryCursor entry = merge.cursor();
            if (merge.sameAsPrevious()) {
                onRepeat.accept(entry);
            } else {
                keys.add(entry.pathBytes(), 0, entry.pathLength());
                bytes += entry.pathLength();
            }
        }
        return true;
    }

    private void searchInBatches(List<RunRef> targets, Consumer<EntryCursor> onRepeat) {
        List<RoaringBitmap> rows =
                targets.stream().map(target -> new RoaringBitmap()).toList();
        long readAheadBytes = readAheadBytes(storage, sources.size());
        long bitmapBytes =
                Math.min(2 * size, targets.stream().mapToLong(RunRef::rows).sum() / Byte.SIZE);
        int batchBytes =
                (int) Math.min(BATCH_BYTES, storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) / 16);
        long bytes = readAheadBytes + bitmapBytes + Math.min(3L * batchBytes, 512 * size);
        try (Reservation unused =
                storage.resources().memory().reserve(MemoryBudget.Use.COMMIT, "path look-up", bytes)) {
            KeyMerge merge = new KeyMerge(sources, readAheadBytes);
            KeyBatch keys = new KeyBatch((int) Math.min(size, batchBytes / 64));
            for (boolean more = true; more; keys.clear()) {
                more = fill(keys, merge, BATCH_KEYS, batchBytes, onRepeat);
                PathSearch.run(storage.runs(), targets, keys, (target, row) -> rows.get(target)
                        .add(row));
            }
        }
        remember(targets, rows);
    }

    /** What a merge of the keys of so many runs should reserve. */
    public static long readAheadBytes(Storage storage, int runs) {
        return Math.min(runs * 65_536L, storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) / 4);
    }
}
