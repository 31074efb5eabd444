package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of a run that were removed or replaced. Most are in a stored bitmap that is read through the cache, so
 * that memory does not grow with the table: whole while there is room, and otherwise in {@link BitmapSlices slices}.
 * Immutable: nobody may change {@code recent}.
 *
 * @param recent the rows that died since {@code saved} was written, and none of those in it
 */
public record DeadRows(
        @Tag("s") @Nullable Saved saved, @Tag("r") RoaringBitmap recent) {
    public static final DeadRows NONE = new DeadRows(null, new RoaringBitmap());

    /**
     * A stored bitmap.
     *
     * @param checksum that of its object, by which a process that has worked it out knows that it was right; absent in
     *     format 1
     */
    public record Saved(
            @Tag("i") RunId id,
            @Tag("n") int count,
            @Tag("c") @Nullable Integer checksum) {
        /** A bit for each row of the largest run that compaction makes. */
        private static final long USUAL_LARGEST_BYTES = 4 << 20;

        /** Stores {@code rows} under a fresh name. */
        static Saved write(Storage storage, long bornSlot, RoaringBitmap rows) {
            rows.runOptimize();
            byte[] object = Envelope.DEAD_ROWS.seal(rows);
            Saved saved = new Saved(storage.newId(bornSlot), rows.getCardinality(), Envelope.checksumIn(object));
            storage.store().create(saved.objectName(), ByteBuffer.wrap(object));
            // Or the first commit to need it would work it out in the sequencer's turn.
            saved.open(storage, () -> saved.loadedAndCopied(storage, object));
            return saved;
        }

        /** Brings it into the cache. */
        public void load(Storage storage) {
            open(storage);
        }

        /** Reads the bitmap from the store, past the cache. */
        public RoaringBitmap read(Storage storage) {
            return decode(fetch(storage));
        }

        /** Those of {@code rows} that are in the bitmap, for the caller to own. */
        RoaringBitmap among(RoaringBitmap rows, Storage storage) {
            for (int attempt = 0; attempt < 2; attempt++) {
                SavedRows saved = open(storage);
                RoaringBitmap dead = saved.among(rows);
                if (dead != null) {
                    return dead;
                }
                // A local copy is gone or damaged, or the object is. Reading it whole tells which.
                storage.resources().cache().removeCostly(this, saved);
            }
            return RoaringBitmap.and(read(storage), rows);
        }

        private SavedRows open(Storage storage) {
            return open(storage, () -> loadWhole(storage));
        }

        private SavedRows open(Storage storage, Supplier<Cache.Loaded<SavedRows>> load) {
            // A dead row takes two bytes at most. Decoding holds the object, its body and the bitmap.
            long loadBytes = 3 * Math.min(2L * count, USUAL_LARGEST_BYTES);
            return storage.resources().cache().getCostly(this, loadBytes, load, SavedRows::retainedBytes);
        }

        private Cache.Loaded<SavedRows> loadWhole(Storage storage) {
            RecentObjects recent = storage.recent();
            byte[] copy = recent == null ? null : recent.get(this);
            if (copy != null) {
                try {
                    return loaded(storage, copy);
                } catch (CorruptException damagedCopy) {
                    // The store's may be sound.
                }
            }
            byte[] derived = Derivation.objectOf(storage, this);
            return loadedAndCopied(storage, derived == null ? fetch(storage) : derived);
        }

        private Cache.Loaded<SavedRows> loadedAndCopied(Storage storage, byte[] object) {
            RecentObjects recent = storage.recent();
            if (recent != null) {
                // Reads of older versions want it long after the memory cache has dropped it.
                recent.put(this, object);
            }
            return loaded(storage, object);
        }

        private Cache.Loaded<SavedRows> loaded(Storage storage, byte[] object) {
            RoaringBitmap rows = decode(object);
            return new Cache.Loaded<>(new WholeRows(rows), () -> {
                BitmapSlices.Source near = near(storage.store(), object);
                return near == null ? null : BitmapSlices.of(object, rows, near);
            });
        }

        /** Where slices can be read without a request each, or null if the local disk has no room for a copy. */
        private BitmapSlices.@Nullable Source near(Store store, byte[] object) {
            String name = objectName();
            // An earlier copy or handle may be what failed.
            store.distrust(name);
            if (store instanceof BlockCache cache) {
                CachedObject cached = cache.object(name);
                cached.keep(id.toString(), () -> List.of(new Span(0, object.length)), object);
                return cached.isKept() ? (offset, into) -> cached.readKept(offset, into, 0, into.length) : null;
            }
            return store.isRemote()
                    ? null
                    : (offset, into) -> {
                        store.read(name, offset, into, 0, into.length);
                        return true;
                    };
        }

        private byte[] fetch(Storage storage) {
            byte[] object = storage.store().read(objectName());
            if (object == null) {
                throw new CorruptException(objectName(), "it is missing");
            }
            return object;
        }

        private RoaringBitmap decode(byte[] object) {
            RoaringBitmap rows = Envelope.DEAD_ROWS.open(objectName(), object, RoaringBitmap.class);
            if (rows.getCardinality() != count) {
                throw new CorruptException(objectName(), "it is another bitmap");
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
        return saved == null ? recent.clone() : mask(storage).within(0, Integer.MAX_VALUE);
    }

    public RowMask mask(Storage storage) {
        return saved == null && recent.isEmpty() ? RowMask.NONE : new Mask(storage);
    }

    private final class Mask implements RowMask {
        /** Listing this many containers takes as long as searching for one. */
        private static final int CONTAINERS_PER_SEARCH = 8;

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
                rows.andNot(saved.among(rows, storage));
            }
        }

        @Override
        public void strikeOut(int[] rows, int count) {
            if (saved != null) {
                if (!(saved.open(storage) instanceof WholeRows whole)) {
                    RowMask.super.strikeOut(rows, count);
                    return;
                }
                whole.strikeOut(rows, count);
            }
            if (count > recent.getContainerCount() / CONTAINERS_PER_SEARCH) {
                strikeOutRecentByTable(rows, count);
                return;
            }
            for (int i = 0; i < count; i++) {
                rows[i] = recent.contains(rows[i]) ? STRUCK_OUT : rows[i];
            }
        }

        /** Spares each row the search for its container. */
        private void strikeOutRecentByTable(int[] rows, int count) {
            if (recent.isEmpty()) {
                return;
            }
            @Nullable Container[] containers = new Container[1 + (recent.last() >>> Character.SIZE)];
            for (ContainerPointer at = recent.getContainerPointer(); at.getContainer() != null; at.advance()) {
                containers[at.key()] = at.getContainer();
            }
            for (int i = 0; i < count; i++) {
                int key = rows[i] >>> Character.SIZE;
                Container dead = key < containers.length ? containers[key] : null;
                if (dead != null && dead.contains((char) rows[i])) {
                    rows[i] = STRUCK_OUT;
                }
            }
        }

        @Override
        public boolean isLoaded() {
            return saved == null || storage.resources().cache().peekCostly(saved) != null;
        }

        @Override
        public void load() {
            if (saved != null) {
                saved.load(storage);
            }
        }

        @Override
        public RoaringBitmap within(int fromRow, int toRow) {
            RoaringBitmap rows = recent.selectRange(fromRow, toRow);
            if (saved != null) {
                rows.or(saved.among(RoaringBitmap.bitmapOfRange(fromRow, toRow), storage));
            }
            return rows;
        }
    }
}
