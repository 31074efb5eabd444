package dev.ledgerline.core.disk;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.Sizes;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The accounts of a local disk. Room is charged before it is written and credited after it is deleted, so the cap is
 * never crossed. Spare cache files go before held ones, and of each kind the least recently used. Thread-safe.
 */
final class DiskSpace {
    /** Owns the spills of index builds, compactions and all else that no request waits for. Other owners are sorts. */
    static final Object UPKEEP = new Object();

    private static final long BLOCK_BYTES = 4096;

    /** A generous directory entry. Directories never shrink, so the most files ever held stay charged. */
    private static final long ENTRY_BYTES = 256;

    /** The local directory and its folders. */
    private static final long BASE_BYTES = (1 + LocalFolder.values().length) * BLOCK_BYTES;

    /** Bounds the heap that describes them, which is under a kilobyte each. 600M files need 18,000, and a large merge 3,000. */
    private static final long MOST_CACHE_FILES =
            Math.max(16_384, Runtime.getRuntime().maxMemory() / (16 << 10));

    /** Held files leave this part of the cap to the others, through which merges and index builds read. */
    private static final int SPARE_SHARE = 32;

    /** Extra copies leave a larger part, which also holds what is borrowed from other disks. */
    private static final int ROOMY_SPARE_SHARE = 10;

    /** Spare files leave this much of a file system free, whatever the cap allows. */
    private static final long FREE_BYTES = 64 << 20;

    /** A full disk gets back this part of the caches. */
    private static final int FREED_SHARE = 8;

    final SlowReads slowReads = new SlowReads();

    private final Path directory;
    private final long capBytes;
    private final Map<LocalFolder, FileStore> devices;
    private final CacheFiles cacheFiles = new CacheFiles();
    private final Map<String, CacheFile> kept = new ConcurrentHashMap<>();
    private final Map<Object, Long> bytesByOwner = new HashMap<>();
    private long spillBytes;
    private long noteBytes;
    private long grownUncheckedBytes;
    private int spillFiles;
    private int peakFiles;
    private boolean closed;

    /** Counts growths of cache files, and is the clock by which their uses are stamped. */
    private volatile long tick;

    DiskSpace(Path directory, long capBytes, Map<LocalFolder, FileStore> devices) {
        this.devices = devices;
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
        return BASE_BYTES + inBlocks(peakFiles * ENTRY_BYTES) + noteBytes + spillBytes + cacheBytes();
    }

    synchronized long spillBytes() {
        return spillBytes;
    }

    synchronized long cacheBytes() {
        return cacheFiles.bytes();
    }

    synchronized long heldBytes() {
        return cacheFiles.heldBytes(LocalDisk.RANKS);
    }

    synchronized long shareBytes() {
        return cacheFiles.heldBytes(1);
    }

    synchronized void setRank(CacheFile file, int rank) {
        cacheFiles.setRank(file, rank);
    }

    /** What spare files can take without evicting each other. */
    synchronized long spareRoom() {
        long forCaches = capBytes - (usedBytes() - cacheBytes());
        return Math.min(forCaches, Math.max(capBytes / SPARE_SHARE, forCaches - heldBytes()));
    }

    synchronized boolean canHold(long bytes, int rank) {
        // An extra copy stops short of where it would be evicted, so that small changes do not have it come and go.
        long leftBytes = capBytes / SPARE_SHARE + (rank == 0 ? 0 : capBytes / ROOMY_SPARE_SHARE);
        return bytes <= capBytes - (usedBytes() - cacheBytes()) - cacheFiles.heldBytes(rank + 1) - leftBytes;
    }

    synchronized void hold(String holder, Set<String> owners) {
        cacheFiles.hold(holder, owners);
    }

    synchronized void release(String prefix) {
        cacheFiles.release(prefix);
    }

    synchronized Set<String> heldBy(String prefix) {
        return cacheFiles.heldBy(prefix);
    }

    synchronized List<CacheFile> cacheFiles() {
        return cacheFiles.files();
    }

    synchronized boolean isHeld(String owner) {
        return cacheFiles.isHeld(owner);
    }

    /** Charges for a spill file that grows from one size to another, or refuses. */
    synchronized void growSpill(@Nullable Object owner, long fromBytes, long toBytes) {
        long extra = inBlocks(toBytes) - inBlocks(fromBytes);
        boolean isNew = fromBytes == 0 && toBytes > 0;
        if (!makeRoom(extra, isNew)) {
            long ofOthers = bytesOfOthers(owner);
            if (ofOthers > 0 && extra <= capBytes - (usedBytes() - cacheBytes()) + ofOthers) {
                throw LedgerlineException.busy(
                        "Other commits, reads and upkeep hold %s of the spill cap of %s. Nothing was written. Try again, or raise --spill-cap."
                                .formatted(Sizes.describe(ofOthers), Sizes.describe(capBytes)));
            }
            throw new LedgerlineException(
                    ErrorCode.SPILL_CAP_EXCEEDED,
                    ("This work needs more local disk than the spill cap of %s leaves (%s is spilled already). Nothing"
                                    + " was written. Raise --spill-cap, or send less at once.")
                            .formatted(Sizes.describe(capBytes), Sizes.describe(spillBytes)));
        }
        keepDevicesFree(extra);
        chargeSpill(owner, extra);
        spillFiles += isNew ? 1 : 0;
        notePeak();
    }

    synchronized void releaseSpill(@Nullable Object owner, long bytes) {
        chargeSpill(owner, -inBlocks(bytes));
        spillFiles -= bytes > 0 ? 1 : 0;
    }

    private void chargeSpill(@Nullable Object owner, long bytes) {
        spillBytes += bytes;
        if (owner != null) {
            bytesByOwner.merge(owner, bytes, Long::sum);
            bytesByOwner.remove(owner, 0L);
        }
    }

    /** A spill without an owner may serve a sort, as its merge does. It is taken to serve the largest. */
    private long bytesOfOthers(@Nullable Object owner) {
        if (UPKEEP.equals(owner)) {
            return spillBytes - bytesByOwner.getOrDefault(UPKEEP, 0L);
        }
        LongSummaryStatistics sorts = bytesByOwner.entrySet().stream()
                .filter(account -> !UPKEEP.equals(account.getKey()))
                .mapToLong(Map.Entry::getValue)
                .summaryStatistics();
        long own = owner == null ? Math.max(0, sorts.getMax()) : bytesByOwner.getOrDefault(owner, 0L);
        return bytesByOwner.getOrDefault(UPKEEP, 0L) + sorts.getSum() - own;
    }

    /** Charges for the file of {@link SlotNotes}, which never shrinks. Returns false if there is no room. */
    synchronized boolean growNotes(long toBytes) {
        long extra = inBlocks(toBytes) - noteBytes;
        if (extra > 0 && !makeRoom(extra, false)) {
            return false;
        }
        noteBytes += Math.max(0, extra);
        return true;
    }

    /** Charges a spill file as a cache file from now on. */
    synchronized CacheFile moveToCache(@Nullable Object owner, LocalFile file) {
        releaseSpill(owner, file.size());
        CacheFile moved = new CacheFile(this, file, LocalFolder.SCRATCH, "");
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
        if (closed || file.isGone() || inBlocks(toBytes) > capBytes - (usedBytes() - cacheBytes())) {
            return false;
        }
        keepDevicesFree(extra);
        if (isNew && cacheFiles.size() >= MOST_CACHE_FILES) {
            evictOne(false, any -> true);
        }
        if (!makeRoom(extra, isNew) || file.isGone()) {
            return false;
        }
        cacheFiles.put(file, inBlocks(toBytes));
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
        cacheFiles.remove(file);
        String key = file.key();
        if (key != null) {
            kept.remove(key, file);
        }
    }

    /** For a disk that is too full for a spill, although below the cap. Says whether that freed anything. */
    synchronized boolean evictHalf() {
        return free(LocalFolder.SCRATCH, bytesBeside(LocalFolder.SCRATCH) / 2);
    }

    /**
     * After a cache file could not be written. A disk that is full below the cap would otherwise keep its oldest files
     * for good, and lose each new one.
     */
    void relieveIfFull(LocalFolder folder) {
        relieve(folder, () -> freeBytes(folder));
    }

    /** Asks for the free bytes under the lock, so that many writers who fail together evict only once. */
    synchronized void relieve(LocalFolder folder, LongSupplier freeBytes) {
        free(folder, bytesBeside(folder) / FREED_SHARE - freeBytes.getAsLong());
    }

    private boolean free(LocalFolder folder, long bytes) {
        long before = cacheBytes();
        boolean more = true;
        while (more && before - cacheBytes() < bytes) {
            more = evictOne(false, beside(folder));
        }
        return cacheBytes() < before;
    }

    /** One cap covers folders that may lie on several file systems, so spare files could fill the smallest. */
    private void keepDevicesFree(long grownBytes) {
        grownUncheckedBytes += grownBytes;
        if (grownUncheckedBytes > FREE_BYTES / 4) {
            grownUncheckedBytes = 0;
            devices.keySet().forEach(folder -> evictSpare(folder, FREE_BYTES - freeBytes(folder)));
        }
    }

    synchronized void evictSpare(LocalFolder folder, long bytes) {
        for (long goal = cacheBytes() - bytes; cacheBytes() > goal; ) {
            CacheFile victim = cacheFiles.spareVictim(beside(folder));
            if (victim == null) {
                return;
            }
            evict(victim);
        }
    }

    private long freeBytes(LocalFolder folder) {
        return directory.resolve(folder.fileName).toFile().getUsableSpace();
    }

    private Predicate<CacheFile> beside(LocalFolder folder) {
        return file -> Objects.equals(devices.get(file.folder()), devices.get(folder));
    }

    private long bytesBeside(LocalFolder folder) {
        return cacheFiles.files().stream()
                .filter(beside(folder))
                .mapToLong(cacheFiles::chargedBytes)
                .sum();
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
        if (needed > capBytes - (usedBytes() - cacheBytes())) {
            return false;
        }
        while (needed > capBytes - usedBytes()) {
            evictOne(true, any -> true);
        }
        return true;
    }

    private boolean evictOne(boolean leavesSpare, Predicate<CacheFile> eligible) {
        CacheFile victim = leavesSpare
                ? cacheFiles.victim(capBytes / ROOMY_SPARE_SHARE, capBytes / SPARE_SHARE, eligible)
                : cacheFiles.victim(0, 0, eligible);
        if (victim != null) {
            evict(victim);
        }
        return victim != null;
    }

    private void notePeak() {
        peakFiles = Math.max(peakFiles, spillFiles + cacheFiles.size());
    }

    private static long inBlocks(long bytes) {
        return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    }
}
