package dev.ledgerline.core.memory;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.ledgerline.core.runtime.Platform;
import java.util.concurrent.atomic.LongAdder;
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

    /** A small cache does better with this much of the costly values whole than with more of anything else. */
    private static final long COSTLY_BYTES_FIRST = 16L << 20;

    /** With less than one part in so many, reads would decode the same footers for every row. */
    private static final int LEAST_PART = 8;

    private record Entry(Object value, int bytes) {}

    /** A value, and a way to make a far smaller one that does its work more slowly. That gives null if it cannot. */
    public record Loaded<T>(T value, Supplier<@Nullable T> standIn) {}

    private final long capacityBytes;
    private final com.github.benmanes.caffeine.cache.Cache<Object, Entry> entries;
    private final CostlyEntries costly;
    private final SharedLoads loads;
    private final Allowance loading;
    private final SharedLoans shared = new SharedLoans(this::lend);
    private final LongAdder costlyHits = new LongAdder();

    // Guarded by this.
    private long costlyBytes;
    private long lentBytes;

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
        this.loading = new Allowance("decoding stored objects", capacityBytes / 2, platform);
        this.costly = new CostlyEntries(capacityBytes / 2, platform, new CostlyEntries.Neighbour() {
            @Override
            public void costlyEntriesHave(long bytes) {
                setCostlyBytes(bytes);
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

    /** Like {@link #get}, for a value so large that threads which miss together must share one load. */
    public <T> T getShared(Object key, Supplier<T> load, ToLongFunction<T> bytes) {
        T cached = peek(key);
        return cached != null ? cached : loads.get(key, () -> get(key, load, bytes));
    }

    /**
     * Like {@link #get}, for a value that takes long to load and that many requests need from the moment it exists.
     * Threads that miss together share one load. Once the values in use have their share of the cache, a newcomer's
     * stand-in is kept and returned in its place. Values that have none may take half of the cache.
     *
     * @param loadBytes the most that {@code load} holds at once; loads wait for each other so that all stay in bounds
     */
    public <T> T getCostly(Object key, long loadBytes, Supplier<Loaded<T>> load, ToLongFunction<T> bytes) {
        T held = heldCostly(key);
        if (held != null) {
            costlyHits.increment();
            return held;
        }
        T cached = peek(key);
        return cached != null ? cached : loads.get(key, () -> loadCostly(key, loadBytes, load, bytes));
    }

    /** What {@link #getCostly} has at hand, or null. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T> @Nullable T peekCostly(Object key) {
        T held = heldCostly(key);
        return held != null ? held : glance(key);
    }

    private <T> T loadCostly(Object key, long loadBytes, Supplier<Loaded<T>> load, ToLongFunction<T> bytes) {
        T justLoaded = peekCostly(key);
        if (justLoaded != null) {
            return justLoaded;
        }
        return whileLoading(loadBytes, () -> keep(key, load.get(), bytes));
    }

    /** Runs a load that holds up to {@code loadBytes} at once. Such loads wait for each other, and must not nest. */
    public <T> T whileLoading(long loadBytes, Supplier<T> load) {
        try (Allowance.Share unused = loading.take(loadBytes)) {
            return load.get();
        }
    }

    /** An empty loan. */
    public Loan newLoan() {
        return new Loan(this::lend);
    }

    /** A loan for a thing that several may hold at once, which counts once. It may only be closed. */
    public Loan sharedLoan(Object thing, long bytes) {
        return shared.join(thing, bytes);
    }

    private synchronized void lend(long moreBytes) {
        lentBytes += moreBytes;
        fit();
    }

    private synchronized void setCostlyBytes(long bytes) {
        costlyBytes = bytes;
        fit();
    }

    private void fit() {
        eviction().setMaximum(Math.max(capacityBytes / LEAST_PART, capacityBytes - costlyBytes - lentBytes));
    }

    private <T> T keep(Object key, Loaded<T> loaded, ToLongFunction<T> bytes) {
        long wholeBytes = bytes.applyAsLong(loaded.value) + ENTRY_OVERHEAD_BYTES;
        if (costly.addWithin(costlyShareBytes(), key, loaded.value, wholeBytes)) {
            return loaded.value;
        }
        T standIn = loaded.standIn.get();
        if (standIn == null) {
            costly.add(key, loaded.value, wholeBytes);
            return loaded.value;
        }
        costly.addStandIn(key, standIn, bytes.applyAsLong(standIn) + ENTRY_OVERHEAD_BYTES);
        return standIn;
    }

    /** More would push out the footers and pages that every request needs, which costs more than stand-ins do. */
    private long costlyShareBytes() {
        return Math.max(capacityBytes / 8, Math.min(COSTLY_BYTES_FIRST, capacityBytes * 3 / 8));
    }

    /** Drops what {@link #getCostly} returned, unless another value has taken its place. */
    public void removeCostly(Object key, Object value) {
        costly.remove(key, value);
        entries.asMap().computeIfPresent(key, (same, entry) -> entry.value() == value ? null : entry);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private <T> @Nullable T heldCostly(Object key) {
        return (T) costly.use(key);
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
        costly.clear();
        entries.invalidateAll();
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public long usedBytes() {
        return eviction().weightedSize().orElseThrow() + costly.usedBytes();
    }

    public synchronized long lentBytes() {
        return lentBytes;
    }

    private Policy.Eviction<Object, Entry> eviction() {
        return entries.policy().eviction().orElseThrow();
    }

    public long hits() {
        return entries.stats().hitCount() + costlyHits.sum();
    }

    public long misses() {
        return entries.stats().missCount();
    }
}
