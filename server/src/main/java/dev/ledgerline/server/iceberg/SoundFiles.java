package dev.ledgerline.server.iceberg;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Fingerprints of files in which a check found nothing. {@link Footers} remembers by run and row, and a new file is in
 * another run after each fold and compaction. It forgets a file where it is full. Thread-safe.
 */
public final class SoundFiles {
    private static final int WAYS = 8;
    private static final int FEWEST_PLACES = 1 << 10;
    private static final int MOST_PLACES = 1 << 18;

    private final AtomicLongArray places;

    public SoundFiles(long files) {
        places = new AtomicLongArray(placesFor(files));
    }

    public static int placesFor(long files) {
        return (int) Math.max(FEWEST_PLACES, Math.min(MOST_PLACES, 4 * Long.highestOneBit(files)));
    }

    public long bytes() {
        return (long) Long.BYTES * places.length();
    }

    /** Zero for an entry without a time, since nothing tells it from a later file of its path and size. */
    static long fingerprintOf(EntryCursor entry) {
        if (entry.modificationTime() == 0) {
            return 0;
        }
        BytesVector partitions = entry.partitionDictionary();
        int id = entry.partitionId();
        long hash = Hashes.of(entry.pathBytes(), 0, entry.pathLength());
        hash = Hashes.fold(hash ^ entry.size());
        hash = Hashes.fold(hash ^ entry.modificationTime());
        hash = Hashes.fold(hash ^ entry.flags());
        return hash ^ Hashes.of(partitions.data(), partitions.start(id), partitions.length(id));
    }

    boolean contains(long fingerprint) {
        int first = firstPlaceOf(fingerprint);
        for (int place = first; place < first + WAYS; place++) {
            if (places.get(place) == fingerprint) {
                return fingerprint != 0;
            }
        }
        return false;
    }

    void add(long fingerprint) {
        int first = firstPlaceOf(fingerprint);
        for (int place = first; place < first + WAYS; place++) {
            if (places.compareAndSet(place, 0, fingerprint)) {
                return;
            }
        }
        places.set(first + ((int) (fingerprint >>> Integer.SIZE) & (WAYS - 1)), fingerprint);
    }

    private int firstPlaceOf(long fingerprint) {
        return (int) fingerprint & (places.length() - WAYS);
    }
}
