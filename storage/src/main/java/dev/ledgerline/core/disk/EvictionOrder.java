package dev.ledgerline.core.disk;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Cache files with their charges, least recently used first. A read only stamps its file, without a lock; the file is
 * put in its true place when it next comes to the front. Guarded by {@link DiskSpace}.
 */
final class EvictionOrder {
    private record Place(CacheFile file, long chargedBytes, long lastUse, long serial) {}

    private final Map<CacheFile, Place> places = new HashMap<>();
    private final TreeSet<Place> order =
            new TreeSet<>(Comparator.comparingLong(Place::lastUse).thenComparingLong(Place::serial));
    private long serial;
    private long bytes;

    long bytes() {
        return bytes;
    }

    int size() {
        return places.size();
    }

    boolean contains(CacheFile file) {
        return places.containsKey(file);
    }

    List<CacheFile> files() {
        return order.stream().map(Place::file).toList();
    }

    long chargedBytes(CacheFile file) {
        Place place = places.get(file);
        return place == null ? 0 : place.chargedBytes();
    }

    void put(CacheFile file, long chargedBytes) {
        remove(file);
        Place place = new Place(file, chargedBytes, file.lastUse(), serial++);
        places.put(file, place);
        order.add(place);
        bytes += chargedBytes;
    }

    /** Returns what the file was charged. */
    long remove(CacheFile file) {
        Place place = places.remove(file);
        if (place == null) {
            return 0;
        }
        order.remove(place);
        bytes -= place.chargedBytes();
        return place.chargedBytes();
    }

    @Nullable
    CacheFile leastRecentlyUsed(Predicate<CacheFile> eligible) {
        for (Place place = order.isEmpty() ? null : order.first(); place != null; place = order.higher(place)) {
            CacheFile file = place.file();
            if (file.lastUse() > place.lastUse()) {
                put(file, place.chargedBytes());
            } else if (eligible.test(file)) {
                return file;
            }
        }
        return null;
    }
}
