package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link BlockCache} for objects that are read whole, and are too many for a file each. Copies are appended
 * to shared cache files, of which the oldest goes first. They end with the process, which remembers their checksums.
 * Thread-safe.
 */
public final class RecentObjects {
    private static final int FILE_BYTES = 8 << 20;
    private static final int OBJECTS_PER_FILE = 1024;
    private static final int SHARE_OF_DISK = 16;

    /** A copy's key and place take about 128 bytes, and all of them a thirty-second of the memory cache's size. */
    private static final int MEMORY_CACHE_BYTES_PER_OBJECT = 4 << 10;

    private record Place(CacheFile file, long offset, int length, int checksum) {}

    private record Segment(CacheFile file, List<Object> keys) {}

    private final LocalDisk disk;
    private final long mostFiles;
    private final WaitingThreads writer;
    private final Map<Object, Place> places = new ConcurrentHashMap<>();

    /** Oldest first. Guarded by this. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    RecentObjects(Resources resources) {
        this.disk = resources.disk();
        this.mostFiles = Math.min(
                disk.capBytes() / SHARE_OF_DISK / FILE_BYTES,
                resources.cache().capacityBytes() / MEMORY_CACHE_BYTES_PER_OBJECT / OBJECTS_PER_FILE);
        this.writer = new WaitingThreads(resources.platform(), 1);
    }

    public boolean has(Object key) {
        Place place = places.get(key);
        return place != null && !place.file.isGone();
    }

    /** Returns null if there is no sound copy, which says nothing about the store. */
    public byte @Nullable [] get(Object key) {
        Place place = places.get(key);
        if (place == null) {
            return null;
        }
        byte[] bytes = new byte[place.length];
        if (place.file.read(place.offset, bytes, 0, bytes.length) && Crc32c.of(bytes) == place.checksum) {
            return bytes;
        }
        places.remove(key, place);
        return null;
    }

    /** Keeps a copy if the disk has room. Use a small record of your own as the key. */
    public synchronized void put(Object key, byte[] bytes) {
        if (mostFiles == 0 || bytes.length > FILE_BYTES || disk.spareRoom() < 2L * FILE_BYTES) {
            return;
        }
        Segment segment = segmentFor(bytes.length);
        long offset = segment.file.append(ByteBuffer.wrap(bytes));
        if (offset >= 0) {
            segment.keys.add(key);
            places.put(key, new Place(segment.file, offset, bytes.length, Crc32c.of(bytes)));
        }
    }

    /** Like {@link #put}, without waiting for the disk. It is left undone if the disk is behind. */
    public void offer(Object key, byte[] bytes) {
        writer.offer(() -> put(key, bytes));
    }

    private Segment segmentFor(int bytes) {
        Segment last = segments.peekLast();
        if (last != null
                && !last.file.isGone()
                && last.file.size() + bytes <= FILE_BYTES
                && last.keys.size() < OBJECTS_PER_FILE) {
            return last;
        }
        if (segments.size() == mostFiles) {
            Segment oldest = segments.removeFirst();
            for (Object key : oldest.keys) {
                places.computeIfPresent(key, (same, place) -> place.file.equals(oldest.file) ? null : place);
            }
            oldest.file.delete();
        }
        Segment next = new Segment(disk.newCacheFile(), new ArrayList<>());
        segments.addLast(next);
        return next;
    }
}
