package dev.ledgerline.core.memory;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.ledgerline.core.platform.Platform;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The one cache for whatever grows with the file count, bounded in bytes. Values are immutable, and a key's type and
 * value decide its value's type: use a small record of your own as the key. Thread-safe.
 */
public final class Cache {
    /** A hash node, Caffeine's node, an entry and a typical key. */
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    private record Entry(Object value, int bytes) {}

    private final long capacityBytes;
    private final com.github.benmanes.caffeine.cache.Cache<Object, Entry> entries;
    private final Shelter shelter;
    private final SharedLoads loads;

    public Cache(long capacityBytes, Platform platform) {
        this.capacityBytes = capacityBytes;
        // Evicting on the caller keeps the bound tight and needs no thread.
        this.entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .weigher((Object key, Entry entry) -> entry.bytes())
                .recordStats()
                .build();
        this.loads = new SharedLoads(platform);
        this.shelter = new Shelter(capacityBytes / 2, platform, new Shelter.Neighbour() {
            @Override
            public void shelterHas(long bytes) {
                eviction().setMaximum(capacityBytes - bytes);
            }

            @Override
            public void take(Object key, Object value, long bytes) {
                put(key, value, bytes);
            }
        });
    }

    /** Loads outside any lock, so {@code load} may call the store; two threads that miss together both load. */
    public <T> T get(Object key, Supplier<T> load, ToLongFunction<T> bytes) {
        T cached = peek(key);
        if (cached != null) {
            return cached;
        }
        T loaded = load.get();
        put(key, loaded, bytes.applyAsLong(loaded));
        return loaded;
    }

    /**
     * Like {@link #get}, for a value that takes long to load and that many requests need from the moment it exists.
     * Threads that miss together share one load, and such values may take half of the cache while they are in use.
     */
    public <T> T getCostly(Object key, Supplier<T> load, ToLongFunction<T> bytes) {
        T cached = peekCostly(key);
        return cached != null ? cached : loads.get(key, () -> loadCostly(key, load, bytes));
    }

    private <T> T loadCostly(Object key, Supplier<T> load, ToLongFunction<T> bytes) {
        T justLoaded = peekCostly(key);
        if (justLoaded != null) {
            return justLoaded;
        }
        T loaded = load.get();
        shelter.add(key, loaded, bytes.applyAsLong(loaded) + ENTRY_OVERHEAD_BYTES);
        return loaded;
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private <T> @Nullable T peekCostly(Object key) {
        T sheltered = (T) shelter.use(key);
        return sheltered != null ? sheltered : peek(key);
    }

    /** The cached value, or null. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T> @Nullable T peek(Object key) {
        Entry entry = entries.getIfPresent(key);
        return entry == null ? null : (T) entry.value();
    }

    /** Like {@link #peek}, but does not count as a use, which costs more than finding the value. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T> @Nullable T glance(Object key) {
        Entry entry = entries.policy().getIfPresentQuietly(key);
        return entry == null ? null : (T) entry.value();
    }

    public void put(Object key, Object value, long bytes) {
        entries.put(key, new Entry(value, (int) Math.min(Integer.MAX_VALUE, bytes + ENTRY_OVERHEAD_BYTES)));
    }

    /** Undoes a {@link #put}. */
    public void remove(Object key) {
        entries.invalidate(key);
    }

    public void clear() {
        shelter.clear();
        entries.invalidateAll();
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public long usedBytes() {
        return eviction().weightedSize().orElseThrow() + shelter.usedBytes();
    }

    private Policy.Eviction<Object, Entry> eviction() {
        return entries.policy().eviction().orElseThrow();
    }

    public long hits() {
        return entries.stats().hitCount();
    }

    public long misses() {
        return entries.stats().missCount();
    }
}
