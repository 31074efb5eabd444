package dev.ledgerline.core.keyset;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one set with runs. Neither ever changes, so a run is joined once for all the tasks, splits and checks that use
 * the set: its rows are kept in the cache, and those of a long join in the store too, for other coordinators.
 * Thread-safe.
 */
final class OpenKeySet {
    private static final Logger LOG = LoggerFactory.getLogger(OpenKeySet.class);

    /** With fewer keys or files, joining again takes no longer than asking the store. */
    private static final int FEWEST_KEYS_TO_SAVE = 1 << 10;

    private static final int FEWEST_FILES_TO_SAVE = 1 << 16;

    private record RowsKey(Store store, RunId set, RunId run, boolean byKeys) {}

    private final Storage storage;
    private final Planner planner;
    private final RunId id;
    private final KeySet set;
    private final Lock joining;

    OpenKeySet(Storage storage, Planner planner, RunId id, KeySet set) {
        this.storage = storage;
        this.planner = planner;
        this.id = id;
        this.set = set;
        this.joining = storage.platform().newLock();
    }

    int column() {
        return set.column();
    }

    long retainedBytes() {
        RunRef values = set.values();
        return values != null && values.isInline() ? 2 * values.bytes() : 0;
    }

    /** The rows of each run, dead or alive, that may hold one of the values. Nobody may change them. */
    Map<RunId, RoaringBitmap> rowsIn(List<Run> runs, SetColumn column, boolean isShared) {
        Map<RunId, RoaringBitmap> rows = new ConcurrentHashMap<>();
        if (set.size() == 0) {
            runs.forEach(run -> rows.put(run.ref().id(), new RoaringBitmap()));
        } else if (!isShared) {
            join(runs, column, rows);
        } else if (!takeCached(runs, column, rows).isEmpty()) {
            StoreWaits.announce();
            joining.lock();
            try {
                find(takeCached(runs, column, rows), column, rows);
            } finally {
                joining.unlock();
            }
        }
        return rows;
    }

    /** Returns the runs that are still lacking. */
    private List<Run> takeCached(List<Run> runs, SetColumn column, Map<RunId, RoaringBitmap> rows) {
        for (Run run : runs) {
            RoaringBitmap cached = cache().peek(keyOf(run, column));
            if (cached != null) {
                rows.put(run.ref().id(), cached);
            }
        }
        return lacking(runs, rows);
    }

    private static List<Run> lacking(List<Run> runs, Map<RunId, RoaringBitmap> rows) {
        return runs.stream().filter(run -> !rows.containsKey(run.ref().id())).toList();
    }

    private void find(List<Run> runs, SetColumn column, Map<RunId, RoaringBitmap> rows) {
        forEachWorthSaving(runs, run -> {
            RoaringBitmap saved = Envelope.KEY_ROWS.read(storage.store(), nameOf(run, column), RoaringBitmap.class);
            if (saved != null) {
                rows.put(run.ref().id(), saved);
            }
        });
        List<Run> unsaved = lacking(runs, rows);
        join(unsaved, column, rows);
        for (Run run : runs) {
            cache().put(keyOf(run, column), of(run, rows), of(run, rows).getLongSizeInBytes());
        }
        forEachWorthSaving(
                unsaved, run -> Envelope.KEY_ROWS.create(storage.store(), nameOf(run, column), of(run, rows)));
    }

    private void join(List<Run> runs, SetColumn column, Map<RunId, RoaringBitmap> rows) {
        Run values = storage.runs().open(Objects.requireNonNull(set.values()));
        Cores cores = storage.resources().cores();
        if (column.isKeyColumn()) {
            KeyIndex hashes = values.keys(KeySet.HASH_COLUMN);
            Consumer<Run> join = run -> rows.put(run.ref().id(), HashJoin.rows(hashes, run, column.ordinal(), cores));
            List<Run> remote = runs.stream().filter(Run::isRemote).toList();
            cores.forEachBlocking(remote.size(), i -> join.accept(remote.get(i)));
            lacking(runs, rows).forEach(join);
        }
        List<BoundsJoin.Candidates> withoutKeys = new ArrayList<>();
        for (Run run : runs) {
            withoutKeys.add(new BoundsJoin.Candidates(
                    run,
                    column.isKeyColumn()
                            ? run.keys(column.ordinal()).rowsWithoutKeys().clone()
                            : RoaringBitmap.bitmapOfRange(0, run.rows()),
                    rows.computeIfAbsent(run.ref().id(), unused -> new RoaringBitmap())));
        }
        BoundsJoin.run(planner, column, values, withoutKeys);
    }

    /** Saved rows are derived data: failing to read or write them only costs time. */
    private void forEachWorthSaving(List<Run> runs, Consumer<Run> call) {
        List<Run> large = runs.stream()
                .filter(run -> set.size() >= FEWEST_KEYS_TO_SAVE && run.rows() >= FEWEST_FILES_TO_SAVE)
                .toList();
        storage.resources().cores().forEachBlocking(large.size(), i -> {
            try {
                call.accept(large.get(i));
            } catch (LedgerlineException e) {
                LOG.debug("Doing without the saved rows of key set {}: {}", id, e.detail());
            }
        });
    }

    private static RoaringBitmap of(Run run, Map<RunId, RoaringBitmap> rows) {
        return Objects.requireNonNull(rows.get(run.ref().id()));
    }

    private RowsKey keyOf(Run run, SetColumn column) {
        return new RowsKey(storage.store(), id, run.ref().id(), column.isKeyColumn());
    }

    /** Named after the set, so that cleanup takes both. */
    private String nameOf(Run run, SetColumn column) {
        return id.objectName(
                (column.isKeyColumn() ? "by-keys-" : "by-bounds-") + run.ref().id());
    }

    private Cache cache() {
        return storage.resources().cache();
    }
}
