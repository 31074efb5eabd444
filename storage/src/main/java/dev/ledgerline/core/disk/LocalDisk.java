package dev.ledgerline.core.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns {@code --local-dir} and holds it under {@code --spill-cap}. Spills live until their owner closes them. Cache
 * files fill what is left, and are evicted when anything else needs the room. Nothing here is synced. Thread-safe.
 */
public final class LocalDisk implements AutoCloseable {
    /** On how many disks one content can be held. See {@link CacheFile#setRank}. */
    public static final int RANKS = 3;

    private static final String LOCK = "ledgerline.lock";

    /** Closing any handle to a file drops the process's lock on it, so a second owner here must not even open it. */
    private static final Set<Path> OWNED = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final FileChannel lock;
    private final DiskSpace space;
    private final boolean temporary;
    private final @Nullable SlotNotes slotNotes;
    private final AtomicLong lastNumber = new AtomicLong();

    /** Files are opened again by their paths, and another process's files may have come into the directory. */
    private final String scratchPrefix =
            "scratch-" + Long.toHexString(Platform.system().randomLong()) + "-";

    private LocalDisk(Path directory, FileChannel lock, DiskSpace space, boolean temporary) {
        this.temporary = temporary;
        this.directory = directory;
        this.lock = lock;
        this.space = space;
        this.slotNotes = temporary ? null : new SlotNotes(directory, space);
    }

    /** Takes the directory for this process alone, and deletes the spills that an earlier one left. */
    public static LocalDisk open(Path directory, long capBytes) {
        return open(directory, capBytes, false);
    }

    /** In a new directory under {@code java.io.tmpdir}, which closing removes. */
    public static LocalDisk temporary(long capBytes) {
        try {
            return open(Files.createTempDirectory("ledgerline-"), capBytes, true);
        } catch (IOException failure) {
            throw unusable(Path.of(System.getProperty("java.io.tmpdir")), failure);
        }
    }

    private static LocalDisk open(Path directory, long capBytes, boolean temporary) {
        try {
            Map<LocalFolder, FileStore> devices = new EnumMap<>(LocalFolder.class);
            for (LocalFolder folder : LocalFolder.values()) {
                Path path = directory.resolve(folder.fileName);
                devices.put(folder, Files.getFileStore(Files.isDirectory(path) ? path : Files.createDirectories(path)));
            }
            Path real = directory.toRealPath();
            LocalDisk disk = new LocalDisk(real, lock(real), new DiskSpace(real, capBytes, devices), temporary);
            try {
                disk.recover();
            } catch (IOException | RuntimeException failure) {
                disk.close();
                throw failure;
            }
            return disk;
        } catch (IOException failure) {
            throw unusable(directory, failure);
        }
    }

    private static LedgerlineException unusable(Path directory, IOException cause) {
        return new LedgerlineException(
                ErrorCode.BAD_REQUEST,
                "Cannot use %s for spills and caches (%s). Give a writable directory as --local-dir."
                        .formatted(directory, cause),
                cause);
    }

    /** Does no I/O until something is written. */
    public Spill newSpill() {
        return new Spill(this, IoClass.current().isBackground() ? DiskSpace.UPKEEP : Trace.current());
    }

    /** A request's main spill, such as a commit's sort. Outside a traced request, each counts as a request of its own. */
    public Spill newSortSpill() {
        return new Spill(this, Objects.requireNonNullElseGet(Trace.current(), Object::new));
    }

    /** An empty cache file, which is spare and ends with the process. */
    public CacheFile newCacheFile() {
        return newCacheFile(LocalFolder.SCRATCH, "");
    }

    /**
     * An empty cache file. It is gone after a restart unless it is {@linkplain CacheFile#keepAs kept}.
     *
     * @param owner what it is made from, for {@link #hold}: up to 60 letters, digits and dashes
     */
    public CacheFile newCacheFile(LocalFolder folder, String owner) {
        return new CacheFile(space, newFile(folder), folder, owner);
    }

    /**
     * Has the files of these owners, present and future, outlast all that nobody holds, which are called spare. Replaces
     * what {@code holder} held before.
     */
    public void hold(String holder, Set<String> owners) {
        space.hold(holder, owners);
    }

    /** Ends the holds of all holders whose names start with {@code prefix}. */
    public void release(String prefix) {
        space.release(prefix);
    }

    /** The owners that those holders hold whose names start with {@code prefix}. */
    public Set<String> heldBy(String prefix) {
        return space.heldBy(prefix);
    }

    /** Deletes the cache files but for those whose owner {@code stays}. A file without one has the empty string. */
    public void evictUnless(Predicate<String> stays) {
        space.cacheFiles().stream().filter(file -> !stays.test(file.owner())).forEach(CacheFile::delete);
    }

    public boolean isHeld(String owner) {
        return space.isHeld(owner);
    }

    /** Whether this much more can be held without evicting what is held already. */
    public boolean canHold(long bytes) {
        return canHold(bytes, 0);
    }

    /** The same for a file of this rank, which may evict those of higher ranks. */
    public boolean canHold(long bytes, int rank) {
        return space.canHold(bytes, rank);
    }

    /** What is held, less the extra copies. */
    public long shareBytes() {
        return space.shareBytes();
    }

    public long heldBytes() {
        return space.heldBytes();
    }

    /** What spare files can take without evicting each other. */
    public long spareRoom() {
        return space.spareRoom();
    }

    /**
     * The cache file that this process or an earlier one kept under {@code key}, or null. After a power cut it may be
     * short or damaged, so its content needs checksums.
     */
    public @Nullable CacheFile findCacheFile(String key) {
        return space.find(key);
    }

    /** Null in a temporary directory, which no later process will use. */
    public @Nullable SlotNotes slotNotes() {
        return slotNotes;
    }

    public SlowReads slowReads() {
        return space.slowReads;
    }

    public long capBytes() {
        return space.capBytes();
    }

    /** All that counts against the cap. */
    public long usedBytes() {
        return space.usedBytes();
    }

    public long spillBytes() {
        return space.spillBytes();
    }

    public long cacheBytes() {
        return space.cacheBytes();
    }

    @Override
    public void close() {
        if (lock.isOpen()) {
            if (slotNotes != null) {
                slotNotes.close();
            }
            space.close();
            OpenFiles.closeQuietly(lock);
            OWNED.remove(directory);
            if (temporary) {
                removeDirectory();
            }
        }
    }

    private void removeDirectory() {
        try {
            for (LocalFolder folder : LocalFolder.values()) {
                for (Path file : listFiles(folder)) {
                    Files.deleteIfExists(file);
                }
                Files.deleteIfExists(directory.resolve(folder.fileName));
            }
            Files.deleteIfExists(directory.resolve(LOCK));
            Files.deleteIfExists(directory);
        } catch (IOException leftBehind) {
            // It is a temporary directory, which the system cleans.
        }
    }

    DiskSpace space() {
        return space;
    }

    LocalFile newFile(LocalFolder folder) {
        return new LocalFile(
                directory.resolve(folder.fileName).resolve(scratchPrefix + lastNumber.incrementAndGet()), 0);
    }

    private static FileChannel lock(Path directory) throws IOException {
        if (OWNED.add(directory)) {
            FileChannel lock = null;
            try {
                lock = FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
                if (lock.tryLock() != null) {
                    return lock;
                }
            } catch (IOException failure) {
                abandon(directory, lock);
                throw failure;
            }
            abandon(directory, lock);
        }
        throw LedgerlineException.badRequest(
                "Another Ledgerline process is using " + directory + ". Give each process its own --local-dir.");
    }

    private static void abandon(Path directory, @Nullable FileChannel lock) {
        OpenFiles.closeQuietly(lock);
        OWNED.remove(directory);
    }

    private void recover() throws IOException {
        for (LocalFolder folder : LocalFolder.values()) {
            for (Path path : listFiles(folder)) {
                CacheFile.recover(space, folder, path);
            }
        }
    }

    /** A mount may have a {@code lost+found}. */
    private List<Path> listFiles(LocalFolder folder) throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve(folder.fileName))) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
