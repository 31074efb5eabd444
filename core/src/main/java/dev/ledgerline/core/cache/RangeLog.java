package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Bytes that are appended to a series of spare cache files, of which the oldest goes first. Thread-safe. */
final class RangeLog {
    private static final int FILES = 32;

    private final LocalDisk disk;
    private final long fileBytes;
    private final Map<Long, CacheFile> files = new ConcurrentHashMap<>();

    /** Guarded by this. */
    private long newest;

    RangeLog(LocalDisk disk, long mostBytes) {
        this.disk = disk;
        this.fileBytes = Math.max(RangeRequest.MOST_BYTES, Math.min(mostBytes / FILES, LocalCopy.CACHEABLE_BYTES));
    }

    long capacityBytes() {
        return Math.min(FILES * fileBytes, disk.spareRoom());
    }

    /** Returns their position, which has the file's number in its upper half, or -1 if the disk has no room. */
    long append(ByteBuffer bytes) {
        long position = extend(bytes.remaining());
        CacheFile file = files.get(position >> Integer.SIZE);
        return file != null && file.write(offsetOf(position), bytes) ? position : -1;
    }

    private synchronized long extend(int length) {
        CacheFile file = files.get(newest);
        if (file == null || file.isGone() || file.size() >= fileBytes) {
            file = disk.newCacheFile();
            files.put(++newest, file);
            CacheFile oldest = files.remove(newest - FILES);
            if (oldest != null) {
                oldest.delete();
            }
        }
        long offset = file.extend(length);
        return offset < 0 ? -1 : newest << Integer.SIZE | offset;
    }

    private static long offsetOf(long position) {
        return position & 0xFFFFFFFFL;
    }

    boolean has(long position) {
        CacheFile file = files.get(position >> Integer.SIZE);
        return file != null && !file.isGone();
    }

    boolean read(long position, byte[] into, int at, int length) {
        CacheFile file = files.get(position >> Integer.SIZE);
        return file != null && file.read(offsetOf(position), into, at, length);
    }
}
