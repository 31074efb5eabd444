package dev.ledgerline.core.memory;

import dev.ledgerline.core.platform.Platform;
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
final class Shelter {
    private static final Duration IDLE_AFTER = Duration.ofSeconds(5);

    /** The rest of the cache. */
    interface Neighbour {
        void shelterHas(long bytes);

        void take(Object key, Object value, long bytes);
    }

    private static final class Guest {
        final Object value;
        final long bytes;
        volatile long usedNanos;

        Guest(Object value, long bytes, long usedNanos) {
            this.value = value;
            this.bytes = bytes;
            this.usedNanos = usedNanos;
        }
    }

    private record Stay(Object key, Guest guest, long idleNanos) {}

    private final long capacityBytes;
    private final Platform platform;
    private final Neighbour neighbour;
    private final Map<Object, Guest> guests = new ConcurrentHashMap<>();

    Shelter(long capacityBytes, Platform platform, Neighbour neighbour) {
        this.capacityBytes = capacityBytes;
        this.platform = platform;
        this.neighbour = neighbour;
    }

    @Nullable
    Object use(Object key) {
        Guest guest = guests.get(key);
        if (guest == null) {
            return null;
        }
        guest.usedNanos = platform.nanoTime();
        return guest.value;
    }

    /** Passes on the values that have been idle, and the least recently used of those that no longer fit. */
    synchronized void add(Object key, Object value, long bytes) {
        if (bytes > capacityBytes) {
            neighbour.take(key, value, bytes);
            return;
        }
        long now = platform.nanoTime();
        guests.put(key, new Guest(value, bytes, now));
        List<Stay> latestFirst = guests.entrySet().stream()
                .map(guest -> new Stay(guest.getKey(), guest.getValue(), now - guest.getValue().usedNanos))
                .sorted(Comparator.comparingLong(Stay::idleNanos))
                .toList();
        long kept = 0;
        for (Stay stay : latestFirst) {
            if (stay.idleNanos < IDLE_AFTER.toNanos() && kept + stay.guest.bytes <= capacityBytes) {
                kept += stay.guest.bytes;
            } else {
                neighbour.take(stay.key, stay.guest.value, stay.guest.bytes);
                guests.remove(stay.key);
            }
        }
        neighbour.shelterHas(kept);
    }

    synchronized void clear() {
        guests.clear();
        neighbour.shelterHas(0);
    }

    long usedBytes() {
        return guests.values().stream().mapToLong(guest -> guest.bytes).sum();
    }
}
