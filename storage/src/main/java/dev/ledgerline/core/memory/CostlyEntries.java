package dev.ledgerline.core.memory;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values that are costly to load for as long as they are in use. The rest of the {@link Cache} goes by frequency
 * alone, so when it is full of busy pages, it turns a newcomer away however often that is asked for. Thread-safe.
 */
final class CostlyEntries {
    private static final Duration IDLE_AFTER = Duration.ofSeconds(5);

    /** A stand-in takes as long to load as its value, and little room. */
    private static final Duration STAND_IN_IDLE_AFTER = Duration.ofMinutes(2);

    /** The rest of the cache. */
    interface Neighbour {
        void costlyEntriesHave(long bytes);

        void take(Object key, Object value, long bytes);
    }

    private static final class Held {
        final Object value;
        final long bytes;
        final Duration idleAfter;
        volatile long usedNanos;

        Held(Object value, long bytes, Duration idleAfter, long usedNanos) {
            this.value = value;
            this.bytes = bytes;
            this.idleAfter = idleAfter;
            this.usedNanos = usedNanos;
        }

        boolean isInUse(long nowNanos) {
            return nowNanos - usedNanos < idleAfter.toNanos();
        }
    }

    private record Stay(Object key, Held entry, long idleNanos) {}

    private final long capacityBytes;
    private final Platform platform;
    private final Neighbour neighbour;
    private final Map<Object, Held> held = new ConcurrentHashMap<>();

    CostlyEntries(long capacityBytes, Platform platform, Neighbour neighbour) {
        this.capacityBytes = capacityBytes;
        this.platform = platform;
        this.neighbour = neighbour;
    }

    @Nullable
    Object use(Object key) {
        Held entry = held.get(key);
        if (entry == null) {
            return null;
        }
        entry.usedNanos = platform.nanoTime();
        return entry.value;
    }

    void add(Object key, Object value, long bytes) {
        add(key, value, bytes, IDLE_AFTER);
    }

    /** Adds a value only if it and all that are in use take no more than {@code limitBytes}. */
    synchronized boolean addWithin(long limitBytes, Object key, Object value, long bytes) {
        long now = platform.nanoTime();
        long inUse = held.values().stream()
                .filter(entry -> entry.isInUse(now))
                .mapToLong(entry -> entry.bytes)
                .sum();
        boolean fits = inUse + bytes <= limitBytes;
        if (fits) {
            add(key, value, bytes);
        }
        return fits;
    }

    void addStandIn(Object key, Object standIn, long bytes) {
        add(key, standIn, bytes, STAND_IN_IDLE_AFTER);
    }

    /** Passes on the values that have been idle, and the least recently used of those that no longer fit. */
    private synchronized void add(Object key, Object value, long bytes, Duration idleAfter) {
        if (bytes > capacityBytes) {
            neighbour.take(key, value, bytes);
            return;
        }
        long now = platform.nanoTime();
        held.put(key, new Held(value, bytes, idleAfter, now));
        List<Stay> latestFirst = held.entrySet().stream()
                .map(entry -> new Stay(entry.getKey(), entry.getValue(), now - entry.getValue().usedNanos))
                .sorted(Comparator.comparingLong(Stay::idleNanos))
                .toList();
        long kept = 0;
        for (Stay stay : latestFirst) {
            if (stay.entry.isInUse(now) && kept + stay.entry.bytes <= capacityBytes) {
                kept += stay.entry.bytes;
            } else {
                neighbour.take(stay.key, stay.entry.value, stay.entry.bytes);
                held.remove(stay.key);
            }
        }
        neighbour.costlyEntriesHave(kept);
    }

    /** The neighbour gets the room back when the next value is added. */
    synchronized void remove(Object key, Object value) {
        held.computeIfPresent(key, (same, entry) -> entry.value == value ? null : entry);
    }

    synchronized void clear() {
        held.clear();
        neighbour.costlyEntriesHave(0);
    }

    long usedBytes() {
        return held.values().stream().mapToLong(entry -> entry.bytes).sum();
    }
}
