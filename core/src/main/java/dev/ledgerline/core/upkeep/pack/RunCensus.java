package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the tally of one run's live files, by reading only the rows that die. Not thread-safe.
 *
 * <p>A large run's tally is also stored beside its bitmap of dead rows, or beside the run while that has none, so the
 * next process need not read the run. That object is derived data, and cleanup deletes it with its neighbour.
 */
final class RunCensus {
    /** A run with fewer rows is read about as fast as its tally. */
    static final int STORED_ROWS = 100_000;

    private static final Logger LOG = LoggerFactory.getLogger(RunCensus.class);
    private static final int FIXED_BYTES = 300;

    private final Storage storage;
    private final PackingPolicy policy;

    // The base is the tally of the rows that are not in the stored bitmap. It has reached countedRows.
    private SizeTally base = SizeTally.NONE;
    private DeadRows.@Nullable Saved saved;
    private int countedRows;

    // The tally is the base without the recent rows.
    private SizeTally tally = SizeTally.NONE;
    private RoaringBitmap recent = new RoaringBitmap();

    RunCensus(Storage storage, PackingPolicy policy) {
        this.storage = storage;
        this.policy = policy;
    }

    /** Null until {@link #advance} has reached the run's end. */
    @Nullable
    SizeTally tallyOf(LiveRun live) {
        return countedRows == live.ref().rows() ? tally : null;
    }

    long retainedBytes() {
        return FIXED_BYTES + base.retainedBytes() + tally.retainedBytes();
    }

    /** Forgets all but so many partitions. */
    void shrinkTo(int places) {
        base = base.within(places);
        tally = tally.within(places);
    }

    /**
     * Catches up with a later state of the run.
     *
     * @param places how many partitions it may remember afterwards
     * @return how many rows it read for the first time, at most {@code mostRows}
     */
    int advance(LiveRun live, int mostRows, int places) {
        int rows = live.ref().rows();
        if (live.liveRows() == 0) {
            rebase(SizeTally.NONE, rows);
            return 0;
        }
        if (countedRows == 0 || !Objects.equals(saved, live.dead().saved())) {
            takeUpBitmap(live);
        }
        int fresh = Math.min(mostRows, rows - countedRows);
        if (fresh > 0) {
            RoaringBitmap slice = RoaringBitmap.bitmapOfRange(countedRows, (long) countedRows + fresh);
            maskOf(saved).removeFrom(slice);
            rebase(changed(base, live, slice, 1), countedRows + fresh);
            store(live);
        }
        if (countedRows == rows
                && recent.getCardinality() != live.dead().recent().getCardinality()) {
            tally = changed(tally, live, RoaringBitmap.andNot(live.dead().recent(), recent), -1);
            recent = live.dead().recent();
        }
        if (countedRows == rows && tally.isUsedUp(places)) {
            RoaringBitmap left = RoaringBitmap.bitmapOfRange(0, rows);
            live.dead().mask(storage).removeFrom(left);
            tally = changed(SizeTally.NONE, live, left, 1);
        }
        shrinkTo(places);
        return fresh;
    }

    private void takeUpBitmap(LiveRun live) {
        SizeTally stored = load(live);
        if (stored != null) {
            rebase(stored, live.ref().rows());
        } else if (countedRows > 0) {
            try {
                RoaringBitmap died =
                        maskOf(live.dead().saved()).within(0, countedRows).clone();
                maskOf(saved).removeFrom(died);
                rebase(changed(base, live, died, -1), countedRows);
                store(live);
            } catch (CorruptException cleanedUp) {
                // The earlier bitmap may be long gone. If the run itself is damaged, counting it anew says so.
                rebase(SizeTally.NONE, 0);
            }
        }
        saved = live.dead().saved();
    }

    private void rebase(SizeTally next, int rows) {
        base = next;
        countedRows = rows;
        tally = next;
        recent = new RoaringBitmap();
    }

    private SizeTally changed(SizeTally start, LiveRun live, RoaringBitmap rows, int sign) {
        return new SizeTally.Counter(policy, start)
                .count(storage.runs().open(live.ref()), rows, sign)
                .total();
    }

    private RowMask maskOf(DeadRows.@Nullable Saved bitmap) {
        return new DeadRows(bitmap, new RoaringBitmap()).mask(storage);
    }

    private @Nullable SizeTally load(LiveRun live) {
        try {
            return live.ref().rows() < STORED_ROWS
                    ? null
                    : Envelope.JOB.read(storage.store(), nameOf(live), SizeTally.class);
        } catch (CorruptException damaged) {
            return null;
        }
    }

    private void store(LiveRun live) {
        try {
            if (countedRows == live.ref().rows() && countedRows >= STORED_ROWS) {
                Envelope.JOB.create(storage.store(), nameOf(live), base);
            }
        } catch (StoreException e) {
            LOG.debug("The next process will count the run {} again: {}", live.id(), e.detail());
        }
    }

    private String nameOf(LiveRun live) {
        DeadRows.Saved bitmap = live.dead().saved();
        UpkeepSettings settings = policy.settings();
        return (bitmap == null ? live.id() : bitmap.id())
                .objectName((settings.isAutomatic() ? "tiers-by-key-" : "sizes-") + settings.targetFileBytes());
    }
}
