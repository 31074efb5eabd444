package dev.ledgerline.core.store;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The accounts of a local disk. Room is charged before it is written and credited after it is deleted, so the cap is
 * never crossed. The least recently used cache files go first. Thread-safe.
 */
final class DiskSpace {
    private static final long BLOCK_BYTES = 4096;

    /** A generous directory entry. Directories never shrink, so the most files ever held stay charged. */
    private static final long ENTRY_BYTES = 256;

    /** The local directory and its one folder. */
    private static final long BASE_BYTES = 2 * BLOCK_BYTES;

    /** Bounds the heap that describes them. */
    private static final int MOST_CACHE_FILES = 16_384;

    /** A full disk gets back this part of the caches. */
    private static final int FREED_SHARE = 8;

    private final Path directory;
    private final long capBytes;
    private final EvictionOrder cacheFiles = new EvictionOrder();
    private final Map<String, CacheFile> kept = new ConcurrentHashMap<>();
    private long spillBytes;
    private long cacheBytes;
    private int spillFiles;
    private int peakFiles;
    private boolean closed;

    /** Counts growths of cache files, and is the clock by which their uses are stamped. */
    private volatile long tick;

    DiskSpace(Path directory, long capBytes) {
        this.directory = directory;
        this.capBytes = capBytes;
    }

    long capBytes() {
        return capBytes;
    }

    long tick() {
        return tick;
    }

    synchronized long usedBytes() {
        return BASE_BYTES + inBlocks(peakFiles * ENTRY_BYTES) + spillBytes + cacheBytes;
    }

    synchronized long spillBytes() {
        return spillBytes;
    }

    synchronized long cacheBytes() {
        return cacheBytes;
    }

    /** Charges for a spill file that grows from one size to another, or refuses. */
    synchronized void growSpill(long fromBytes, long toBytes) {
        long extra = inBlocks(toBytes) - inBlocks(fromBytes);
        boolean isNew = fromBytes == 0 && toBytes > 0;
        if (!makeRoom(extra, isNew)) {
            throw new LedgerlineException(
                    ErrorCode.SPILL_CAP_EXCEEDED,
                    ("This work needs more local disk than the spill cap of %s leaves (%s is spilled already). Nothing"
                                    + " was written. Raise --spill-cap, or send less at once.")
                            .formatted(Sizes.describe(capBytes), Sizes.describe(spillBytes)));
        }
        spillBytes += extra;
        spillFiles += isNew ? 1 : 0;
        notePeak();
    }

    synchronized void releaseSpill(long bytes) {
        spillBytes -= inBlocks(bytes);
        spillFiles -= bytes > 0 ? 1 : 0;
    }

    /** Charges a spill file as a cache file from now on. */
    synchronized CacheFile moveToCache(LocalFile file) {
        releaseSpill(file.size());
        CacheFile moved = new CacheFile(this, file);
        if (!growCache(moved, file.size())) {
            moved.deleteFromDisk();
        }
        return moved;
    }

    /** Charges for a cache file's new size. Returns false if there is no room, or the file has been evicted. */
    synchronized boolean growCache(CacheFile file, long toBytes) {
        tick = tick + 1;
        file.touch();
        boolean isNew = !cacheFiles.contains(file);
        long extra = inBlocks(toBytes) - cacheFiles.chargedBytes(file);
        // Checked first, so that a file that can never fit does not flush all others on its way.
        if (closed || file.isGone() || inBlocks(toBytes) > capBytes - (usedBytes() - cacheBytes)) {
            return false;
        }
        if (isNew && cacheFiles.size() >= MOST_CACHE_FILES) {
            evictOne();
        }
        if (!makeRoom(extra, isNew) || file.isGone()) {
            return false;
        }
        cacheFiles.put(file, inBlocks(toBytes));
        cacheBytes += extra;
        notePeak();
        return true;
    }

    @Nullable
    CacheFile find(String key) {
        return kept.get(key);
    }

    /** Gives a file its key, in place of any other that has it. */
    synchronized void keep(CacheFile file, String key) throws IOException {
        CacheFile replaced = kept.get(key);
        if (replaced != null) {
            evict(replaced);
        }
        if (!file.isGone()) {
            file.takeKey(key);
            kept.put(key, file);
        }
    }

    synchronized void evict(CacheFile file) {
        file.deleteFromDisk();
        cacheBytes -= cacheFiles.remove(file);
        String key = file.key();
        if (key != null) {
            kept.remove(key, file);
        }
    }

    /** For a disk that is full below the cap. Says whether that freed anything. */
    synchronized boolean evictHalf() {
        long before = cacheBytes;
        while (cacheBytes > before / 2) {
            evictOne();
        }
        return before > 0;
    }

    /**
     * After a cache file could not be written. A disk that is full below the cap would otherwise keep its oldest files
     * for good, and lose each new one.
     */
    void relieveIfFull() {
        relieve(directory.toFile()::getUsableSpace);
    }

    /** Asks for the free bytes under the lock, so that many writers who fail together evict only once. */
    synchronized void relieve(LongSupplier freeBytes) {
        long before = cacheBytes;
        long lacking = before / FREED_SHARE - freeBytes.getAsLong();
        while (before - cacheBytes < lacking) {
            evictOne();
        }
    }

    LedgerlineException writeFailed(IOException cause) {
        return new LedgerlineException(
                ErrorCode.SPILL_CAP_EXCEEDED,
                ("Could not spill to %s (%s), although the spill cap of %s is not reached. Nothing was written. Free"
                                + " space on that disk, or move --local-dir to one with room for --spill-cap.")
                        .formatted(directory, cause, Sizes.describe(capBytes)),
                cause);
    }

    /** Leaves kept files on the disk for the next process. */
    synchronized void close() {
        closed = true;
        for (CacheFile file : cacheFiles.files()) {
            if (file.key() == null) {
                evict(file);
            } else {
                file.closeHandle();
            }
        }
    }

    private boolean makeRoom(long bytes, boolean forNewFile) {
        int files = spillFiles + cacheFiles.size() + (forNewFile ? 1 : 0);
        long needed = bytes + inBlocks(Math.max(files, peakFiles) * ENTRY_BYTES) - inBlocks(peakFiles * ENTRY_BYTES);
        if (needed > capBytes - (usedBytes() - cacheBytes)) {
            return false;
        }
        while (needed > capBytes - usedBytes()) {
            evictOne();
        }
        return true;
    }

    private void evictOne() {
        evict(cacheFiles.leastRecentlyUsed());
    }

    private void notePeak() {
        peakFiles = Math.max(peakFiles, spillFiles + cacheFiles.size());
    }

    private static long inBlocks(long bytes) {
        return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    }
}
