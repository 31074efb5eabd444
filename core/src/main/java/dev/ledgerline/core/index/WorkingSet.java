package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The index files that plans have used lately. On a disk too small for all that are wanted, each new index would evict
 * the one that is needed next, and no column would ever be whole. So those in use stay, and the others are not built.
 * But an index of a run that the disk holds may always displace spare files, such as those of retired runs. Thread-safe.
 */
final class WorkingSet {
    private static final Duration LATELY = Duration.ofMinutes(5);
    private static final int USUAL_BYTES_PER_ROW = 32;

    private final Platform platform;
    private final LocalDisk disk;
    private final Map<CacheFile, Long> lastUseNanos = new ConcurrentHashMap<>();
    /** Too high by what has gone since the last count. */
    private final AtomicLong mostUsedBytes = new AtomicLong();

    private volatile int countedFiles;

    WorkingSet(Platform platform, LocalDisk disk) {
        this.platform = platform;
        this.disk = disk;
    }

    void noteUse(CacheFile file) {
        long now = platform.nanoTime();
        Long last = lastUseNanos.get(file);
        if ((last == null || now - last > LATELY.toNanos() / 16) && lastUseNanos.put(file, now) == null) {
            mostUsedBytes.addAndGet(file.size());
        }
    }

    /** The last eighth of the disk is for builds in progress, and for the small runs that keep replacing each other. */
    boolean hasRoomFor(Section section) {
        long wanted = (long) section.rows() * USUAL_BYTES_PER_ROW;
        long spare = disk.capBytes() / 8;
        long room = disk.capBytes() - (wanted > spare / 256 ? spare : spare / 2) - wanted;
        if (disk.isHeld(section.run().ref().id().toString()) && disk.heldBytes() <= room) {
            return true;
        }
        if (mostUsedBytes.get() > room || lastUseNanos.size() > 2 * countedFiles) {
            count();
        }
        return mostUsedBytes.get() <= room;
    }

    /** Visits every file, so a merge's thousands of small builds must not each do it. */
    private void count() {
        long now = platform.nanoTime();
        lastUseNanos.entrySet().removeIf(use -> use.getKey().isGone() || now - use.getValue() > LATELY.toNanos());
        mostUsedBytes.set(
                lastUseNanos.keySet().stream().mapToLong(CacheFile::size).sum());
        countedFiles = lastUseNanos.size();
    }
}
