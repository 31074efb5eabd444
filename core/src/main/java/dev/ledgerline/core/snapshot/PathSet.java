package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.platform.Cores;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.KeyBatch;
import dev.ledgerline.core.run.KeyMerge;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    /** So few keys take no reservation, no other core, and are kept in memory. */
    private static final int FEW_KEYS = 256;

    private final Storage storage;
    private final List<MaskedRun> sources;
    private final long size;
    private final Asked asked = new Asked();
    private final Map<RunId, RoaringBitmap> found = new LinkedHashMap<>();
    private @Nullable KeyBatch fewKeys;

    /** @param sources runs that share no path */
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
        if (size == 0) {
            return List.of();
        }
        search(snapshot.refs());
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
        search(targets);
        return targets.stream().anyMatch(target -> found.containsKey(target.id()));
    }

    /** About how many keys are still to be probed before {@link #liveRowsIn} can answer. */
    public long probesLeft(Snapshot snapshot) {
        long probes = 0;
        for (RunRef target : unasked(snapshot.refs())) {
            probes += isTiny(target) ? (long) target.rows() * sources.size() : size;
        }
        return probes;
    }

    /** Asks all of {@code targets} that have not been asked, in one pass over the paths. */
    public void search(List<RunRef> targets) {
        if (size == 0) {
            return;
        }
        List<Run> large = new ArrayList<>();
        for (RunRef target : unasked(targets)) {
            Run run = storage.runs().open(target);
            if (isTiny(target)) {
                remember(target, searchFromTarget(run));
            } else if (size <= FEW_KEYS) {
                run.find(fewKeys(), (key, row) -> found.computeIfAbsent(target.id(), id -> new RoaringBitmap())
                        .add(row));
            } else {
                large.add(run);
            }
        }
        if (!large.isEmpty()) {
            searchInBatches(large);
        }
        asked.add(targets);
    }

    private List<RunRef> unasked(List<RunRef> targets) {
        return size == 0 ? List.of() : asked.notAmong(targets);
    }

    private void remember(RunRef target, RoaringBitmap rows) {
        if (!rows.isEmpty()) {
            found.put(target.id(), rows);
        }
    }

    /** Whether looking the target's few paths up in the sources is cheaper than the other way round. */
    private boolean isTiny(RunRef target) {
        return size > FEW_KEYS && target.rows() <= 4 * FEW_KEYS && (long) target.rows() * sources.size() < size;
    }

    private RoaringBitmap searchFromTarget(Run target) {
        KeyBatch keys = keysOf(List.of(MaskedRun.whole(target)), target.rows());
        RoaringBitmap rows = new RoaringBitmap();
        for (MaskedRun source : sources) {
            source.run().find(keys, (targetRow, sourceRow) -> {
                if (source.dead().within(sourceRow, sourceRow + 1).isEmpty()) {
                    rows.add(targetRow);
                }
            });
        }
        return rows;
    }

    private KeyBatch fewKeys() {
        if (fewKeys == null) {
            fewKeys = keysOf(sources, (int) size);
        }
        return fewKeys;
    }

    private static KeyBatch keysOf(List<MaskedRun> runs, int count) {
        KeyBatch keys = new KeyBatch(count);
        fill(keys, new KeyMerge(runs, 0), count, Integer.MAX_VALUE);
        return keys;
    }

    /** Returns whether the batch got full, so that more keys may follow. */
    private static boolean fill(KeyBatch keys, KeyMerge merge, int maxKeys, int maxBytes) {
        int bytes = 0;
        while (keys.size() < maxKeys && bytes < maxBytes) {
            if (!merge.advance()) {
                return false;
            }
            EntryCursor entry = merge.cursor();
            keys.add(entry.pathBytes(), 0, entry.pathLength());
            bytes += entry.pathLength();
        }
        return true;
    }

    private void searchInBatches(List<Run> targets) {
        List<RoaringBitmap> rows =
                targets.stream().map(target -> new RoaringBitmap()).toList();
        Cores cores = storage.resources().cores();
        long readAheadBytes = readAheadBytes(storage, sources.size());
        long bitmapBytes =
                Math.min(2 * size, targets.stream().mapToLong(Run::rows).sum() / Byte.SIZE);
        int batchBytes =
                (int) Math.min(BATCH_BYTES, storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) / 16);
        long bytes = readAheadBytes + bitmapBytes + Math.min(3L * batchBytes, 512 * size);
        try (Reservation unused =
                storage.resources().memory().reserve(MemoryBudget.Use.COMMIT, "path look-up", bytes)) {
            KeyMerge merge = new KeyMerge(sources, readAheadBytes);
            KeyBatch keys = new KeyBatch((int) Math.min(size, batchBytes / 64));
            for (boolean more = true; more; keys.clear()) {
                more = fill(keys, merge, BATCH_KEYS, batchBytes);
                cores.forEach(Cores.Priority.BULK, targets.size(), i -> {
                    RoaringBitmap hits = rows.get(i);
                    targets.get(i).find(keys, (key, row) -> hits.add(row));
                });
            }
        }
        for (int i = 0; i < targets.size(); i++) {
            remember(targets.get(i).ref(), rows.get(i));
        }
    }

    /** What a merge of the keys of so many runs should reserve. */
    public static long readAheadBytes(Storage storage, int runs) {
        return Math.min(runs * 65_536L, storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) / 4);
    }
}
