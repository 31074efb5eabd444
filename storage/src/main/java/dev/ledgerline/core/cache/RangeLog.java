package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bytes that are appended to a series of spare cache files, of which the oldest goes first. Each is charged whole when it is
 * begun, since the disk's accounts are locked while files are evicted, and plans append here. Thread-safe.
 */
final class RangeLog {
    private static final int FILES = 32;
    private static final int FIRST_FILE_BYTES = 16 << 10;

    private final LocalDisk disk;
    private final long fileBytes;
    private final Map<Long, CacheFile> files = new ConcurrentHashMap<>();

    // Guarded by this.
    private long newest;
    private long usedBytes;
    private long nextFileBytes = FIRST_FILE_BYTES;

    private volatile long roomBytes;

    RangeLog(LocalDisk disk, long mostBytes) {
        this.disk = disk;
        this.fileBytes = Math.max(RangeRequest.MOST_BYTES, Math.min(mostBytes / FILES, LocalCopy.CACHEABLE_BYTES));
        this.roomBytes = disk.spareRoom();
    }

    long capacityBytes() {
        return Math.min(FILES * fileBytes, roomBytes);
    }

    /** Returns their position, which has the file's number in its upper half, or -1 if the disk has no room. */
    long append(ByteBuffer bytes) {
        long position = extend(bytes.remaining());
        CacheFile file = files.get(position >> Integer.SIZE);
        return file != null && file.write(offsetOf(position), bytes) ? position : -1;
    }

    private synchronized long extend(int length) {
        CacheFile file = files.get(newest);
        if (file == null || file.isGone() || usedBytes + length > file.size()) {
            CacheFile oldest = files.remove(newest + 1 - FILES);
            if (oldest != null) {
                oldest.delete();
            }
            file = disk.newCacheFile();
            if (file.extend(Math.max(nextFileBytes, length)) < 0) {
                return -1;
            }
            files.put(++newest, file);
            usedBytes = 0;
            nextFileBytes = Math.min(fileBytes, 2 * file.size());
            roomBytes = Math.max(fileBytes, disk.spareRoom());
        }
        long offset = usedBytes;
        usedBytes += length;
        return newest << Integer.SIZE | offset;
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
