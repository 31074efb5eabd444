package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.CorruptException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of a run that were removed or replaced. Most are in a stored bitmap that is read through the cache, so
 * that memory does not grow with the table. Immutable: nobody may change {@code recent}.
 *
 * @param recent the rows that died since {@code saved} was written, and none of those in it
 */
public record DeadRows(@Nullable Saved saved, RoaringBitmap recent) {
    public static final DeadRows NONE = new DeadRows(null, new RoaringBitmap());

    /** A stored bitmap. */
    public record Saved(RunId id, int count) {
        /** Stores {@code rows} under a fresh name. */
        static Saved write(Storage storage, long bornSlot, RoaringBitmap rows) {
            rows.runOptimize();
            Saved saved = new Saved(storage.newId(bornSlot), rows.getCardinality());
            Envelope.DEAD_ROWS.create(storage.store(), saved.objectName(), rows);
            return saved;
        }

        /** Through the cache. Nobody may change it. */
        public RoaringBitmap load(Storage storage) {
            return storage.resources().cache().getCostly(this, () -> read(storage), RoaringBitmap::getLongSizeInBytes);
        }

        /** Reads the bitmap from the store, past the cache. */
        public RoaringBitmap read(Storage storage) {
            RoaringBitmap rows = Envelope.DEAD_ROWS.read(storage.store(), objectName(), RoaringBitmap.class);
            if (rows == null || rows.getCardinality() != count) {
                throw new CorruptException(objectName(), rows == null ? "it is missing" : "it is another bitmap");
            }
            return rows;
        }

        private String objectName() {
            return id.objectName("dead");
        }
    }

    public int count() {
        return (saved == null ? 0 : saved.count) + recent.getCardinality();
    }

    /**
     * These rows and {@code rows}, which must have been live. The two share all containers that {@code rows} leave alone:
     * just after a merge, a copy for each commit would be megabytes.
     */
    public DeadRows plus(RoaringBitmap rows) {
        RoaringBitmap both = new RoaringBitmap();
        ContainerPointer old = recent.getContainerPointer();
        for (ContainerPointer fresh = rows.getContainerPointer(); fresh.getContainer() != null; fresh.advance()) {
            shareBelow(fresh.key(), old, both);
            if (old.getContainer() != null && old.key() == fresh.key()) {
                both.append(old.key(), old.getContainer().or(fresh.getContainer()));
                old.advance();
            } else {
                both.append(fresh.key(), fresh.getContainer().clone());
            }
        }
        shareBelow(Integer.MAX_VALUE, old, both);
        return new DeadRows(saved, both);
    }

    private static void shareBelow(int key, ContainerPointer from, RoaringBitmap into) {
        for (; from.getContainer() != null && from.key() < key; from.advance()) {
            into.append(from.key(), from.getContainer());
        }
    }

    /** The rows that are dead here but were live in {@code earlier}, a state of the same run. */
    RoaringBitmap since(DeadRows earlier, Storage storage) {
        if (Objects.equals(saved, earlier.saved)) {
            return RoaringBitmap.andNot(recent, earlier.recent);
        }
        RoaringBitmap rows = all(storage);
        earlier.mask(storage).removeFrom(rows);
        return rows;
    }

    /** A copy that the caller owns. */
    public RoaringBitmap all(Storage storage) {
        return saved == null ? recent.clone() : RoaringBitmap.or(saved.load(storage), recent);
    }

    public RowMask mask(Storage storage) {
        return saved == null && recent.isEmpty() ? RowMask.NONE : new Mask(storage);
    }

    private final class Mask implements RowMask {
        private final Storage storage;

        Mask(Storage storage) {
            this.storage = storage;
        }

        @Override
        public int count() {
            return DeadRows.this.count();
        }

        @Override
        public void removeFrom(RoaringBitmap rows) {
            rows.andNot(recent);
            if (saved != null && !rows.isEmpty()) {
                rows.andNot(saved.load(storage));
            }
        }

        @Override
        public RoaringBitmap within(int fromRow, int toRow) {
            RoaringBitmap rows = recent.selectRange(fromRow, toRow);
            if (saved != null) {
                rows.or(saved.load(storage).selectRange(fromRow, toRow));
            }
            return rows;
        }
    }
}
