package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.store.Store;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A part or manifest in a store. What is decoded from it lives in the process's cache. */
final class StoredObject extends RunObject {
    final Store store;
    final String location;
    private final @Nullable Cache cache;
    /** Made on first use, which a look-up in the cache does not need. A race does no harm. */
    private @Nullable String name;

    private volatile @Nullable CachedObject cached;

    /** With the location, since a copied table has runs of the same names. */
    private record Key(long runHigh, long runLow, int part, int number, String location) {
        @Override
        public int hashCode() {
            return (int) Hashes.fold(runLow ^ runHigh ^ ((long) part << Integer.SIZE) + number);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key that
                    && runHigh == that.runHigh
                    && runLow == that.runLow
                    && part == that.part
                    && number == that.number
                    && location.equals(that.location);
        }
    }

    StoredObject(RunId run, int part, Store store, String location, @Nullable Cache cache) {
        super(run, part);
        this.store = store;
        this.location = location;
        this.cache = cache;
    }

    /** An object that may lie anywhere in the store, and is not cached. */
    static StoredObject named(String name, RunId run, int part, Store store) {
        StoredObject object = new StoredObject(run, part, store, store.location(), null);
        object.name = name;
        return object;
    }

    @Override
    Store place() {
        return store;
    }

    @Override
    String name() {
        String known = name;
        if (known == null) {
            known = run.partName(part);
            name = known;
        }
        return known;
    }

    @Override
    void read(long offset, int length, ByteSink buffer, ByteSource into) {
        buffer.reserve(length + ByteSource.SLACK_BYTES);
        // An uncached object is read to learn what the store holds, which a kept copy does not tell.
        CachedObject near = cache == null ? null : cached();
        if (near == null) {
            store.read(name(), offset, buffer.bytes, 0, length);
        } else {
            near.read(offset, buffer.bytes, 0, length);
        }
        into.wrap(buffer.bytes, 0, length);
    }

    @Override
    @Nullable
    CachedObject cached() {
        CachedObject known = cached;
        if (store instanceof BlockCache blocks && (known == null || known.isRetired())) {
            known = blocks.object(name());
            cached = known;
        }
        return known;
    }

    @Override
    void readAgain(long offset, int length, ByteSink buffer, ByteSource into) {
        store.distrust(name());
        buffer.reserve(length + ByteSource.SLACK_BYTES);
        store.readUncached(name(), offset, buffer.bytes, 0, length);
        into.wrap(buffer.bytes, 0, length);
    }

    @Override
    RunObject uncached() {
        return new StoredObject(run, part, store, location, null);
    }

    @Override
    <T extends Retained> T keep(int number, Supplier<T> load) {
        return cache == null ? load.get() : cache.get(key(number), load, Retained::retainedBytes);
    }

    @Override
    @Nullable
    Retained kept(int number, boolean isUse) {
        return cache == null ? null : isUse ? cache.peek(key(number)) : cache.glance(key(number));
    }

    @Override
    long cacheBytes() {
        return cache == null ? super.cacheBytes() : cache.capacityBytes();
    }

    private Key key(int number) {
        return new Key(run.high(), run.low(), part, number, location);
    }
}
