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

    /** A stand-in takes as long to load as its value, and little room. */
    private static final Duration STAND_IN_IDLE_AFTER = Duration.ofMinutes(2);

    /** The rest of the cache. */
    interface Neighbour {
        void shelterHas(long bytes);

        void take(Object key, Object value, long bytes);
    }

    private static final class Guest {
        final Object value;
        final long bytes;
        final Duration idleAfter;
        volatile long usedNanos;

        Guest(Object value, long bytes, Duration idleAfter, long usedNanos) {
            this.value = value;
            this.bytes = bytes;
            this.idleAfter = idleAfter;
            this.usedNanos = usedNanos;
        }

        boolean isInUse(long nowNanos) {
            return nowNanos - usedNanos < idleAfter.toNanos();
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

    void add(Object key, Object value, long bytes) {
        add(key, value, bytes, IDLE_AFTER);
    }

    /** Adds a value only if it and all that are in use take no more than {@code limitBytes}. */
    synchronized boolean addWithin(long limitBytes, Object key, Object value, long bytes) {
        long now = platform.nanoTime();
        long inUse = guests.values().stream()
                .filter(guest -> guest.isInUse(now))
                .mapToLong(guest -> guest.bytes)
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
        guests.put(key, new Guest(value, bytes, idleAfter, now));
        List<Stay> latestFirst = guests.entrySet().stream()
                .map(guest -> new Stay(guest.getKey(), guest.getValue(), now - guest.getValue().usedNanos))
                .sorted(Comparator.comparingLong(Stay::idleNanos))
                .toList();
        long kept = 0;
        for (Stay stay : latestFirst) {
            if (stay.guest.isInUse(now) && kept + stay.guest.bytes <= capacityBytes) {
                kept += stay.guest.bytes;
            } else {
                neighbour.take(stay.key, stay.guest.value, stay.guest.bytes);
                guests.remove(stay.key);
            }
        }
        neighbour.shelterHas(kept);
    }

    /** The neighbour gets the room back when the next value is added. */
    synchronized void remove(Object key, Object value) {
        guests.computeIfPresent(key, (same, guest) -> guest.value == value ? null : guest);
    }

    synchronized void clear() {
        guests.clear();
        neighbour.shelterHas(0);
    }

    long usedBytes() {
        return guests.values().stream().mapToLong(guest -> guest.bytes).sum();
    }
}
