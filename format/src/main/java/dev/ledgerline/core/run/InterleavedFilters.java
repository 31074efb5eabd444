package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.KeyFilter;
import dev.ledgerline.core.store.Crc32c;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of many runs' filters, arranged so that one read asks them all about a path. Thread-safe.
 *
 * <p>The paths are cut into zones. A path's hash picks the same bucket in every full filter, so a zone has one line for
 * each bucket: that bucket of every segment that reaches into the zone, and a checksum.
 */
final class InterleavedFilters {
    static final int LINES = KeyFilter.FULL_BUCKETS;

    /** From here on it is quicker to read each filter once, for all its keys. */
    private static final int DENSE_KEYS_PER_ZONE = 64;

    private static final int NEVER_DENSE_KEYS = 512;

    /** @param runs for each bucket of a line, the number of its run */
    @SuppressWarnings("ArrayRecordComponent")
    record Zone(long offset, short[] runs) {
        int lineBytes() {
            return runs.length * KeyFilter.BUCKET_BYTES + RunFormat.CHECKSUM_BYTES;
        }
    }

    private final List<RunRef> runs;
    private final Map<RunRef, Integer> numbers = new HashMap<>();
    private final BytesVector firstPaths;
    private final List<Zone> zones;
    private final CacheFile file;

    InterleavedFilters(List<RunRef> runs, BytesVector firstPaths, List<Zone> zones, CacheFile file) {
        this.runs = runs;
        this.firstPaths = firstPaths;
        this.zones = zones;
        this.file = file;
        runs.forEach(run -> numbers.put(run, numbers.size()));
    }

    static int checksum(byte[] line, int start, int length, long offsetInFile) {
        return Crc32c.of(line, start, length) ^ (int) Hashes.fold(offsetInFile);
    }

    /** The run's place in what {@link #narrow} returns, or -1. */
    int numberOf(RunRef run) {
        Integer number = numbers.get(run);
        return number != null && runs.get(number).agreesWith(run) && !file.isGone() ? number : -1;
    }

    /**
     * For each run, those of {@code keys} that it may hold, or null for none. The whole answer is null if the keys lie too
     * densely, or if the file is lost or damaged.
     */
    @Nullable
    KeyBatch @Nullable [] narrow(KeyBatch keys) {
        int zonesSpanned = zoneOf(keys, keys.size() - 1) - zoneOf(keys, 0) + 1;
        if (keys.size() > Math.max(NEVER_DENSE_KEYS, DENSE_KEYS_PER_ZONE * zonesSpanned)) {
            return null;
        }
        @Nullable KeyBatch[] candidates = new KeyBatch[runs.size()];
        ByteSink line = new ByteSink(0);
        for (int key = 0; key < keys.size(); key++) {
            int number = zoneOf(keys, key);
            if (number < 0) {
                continue;
            }
            Zone zone = zones.get(number);
            long hash = keys.hashes()[key];
            if (!read(zone, KeyFilter.bucketOf(hash, LINES), line)) {
                file.delete();
                return null;
            }
            int buckets = zone.runs().length;
            for (int bucket = KeyFilter.nextMatch(line.bytes, 0, buckets, hash);
                    bucket < buckets;
                    bucket = KeyFilter.nextMatch(line.bytes, bucket + 1, buckets, hash)) {
                int run = zone.runs()[bucket];
                KeyBatch ofRun = candidates[run] == null ? new KeyBatch(1) : candidates[run];
                ofRun.addUnlessLast(keys, key);
                candidates[run] = ofRun;
            }
        }
        return candidates;
    }

    void delete() {
        file.delete();
    }

    private int zoneOf(KeyBatch keys, int key) {
        BytesVector paths = keys.paths();
        return firstPaths.upperBound(0, zones.size(), paths.data, paths.starts[key], paths.lengths[key]) - 1;
    }

    private boolean read(Zone zone, int number, ByteSink line) {
        int length = zone.lineBytes();
        int checked = length - RunFormat.CHECKSUM_BYTES;
        long offset = zone.offset() + (long) number * length;
        line.reserve(length);
        return file.read(offset, line.bytes, 0, length)
                && checksum(line.bytes, 0, checked, offset) == LittleEndian.getInt(line.bytes, checked);
    }
}
