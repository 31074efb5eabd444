package dev.ledgerline.rows.data;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.command.TemporaryFolders;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.FileBytes;
import dev.ledgerline.rows.duck.Jobs;
import dev.ledgerline.rows.duck.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Moves a table's data files between its store and this machine. Files in a directory are read where they lie; those
 * in S3 are copied to scratch space first. Thread-safe.
 */
public final class TableFolder {
    private static final int PARALLEL_TRANSFERS = 64;
    /** About as many as finish while one stalls for a second. */
    static final int QUEUED_TRANSFERS = 2048;

    private static final int BATCH_FILES = 10_000;
    private static final long BATCH_BYTES = 1L << 30;

    /** Shared by all tables, so that a worker keeps its S3 connections from task to task. */
    private static final Map<String, Store> STORES = new ConcurrentHashMap<>();

    private final String location;
    private final Store store;
    private final @Nullable Resources upkeep;

    /**
     * Refuses a directory that this machine does not have.
     *
     * @param location the table's {@link dev.ledgerline.api.TableInfo#location}
     */
    public TableFolder(String location) {
        this(location, null);
    }

    /** One whose transfers go through the process's scheduler, within its budget for upkeep. */
    public static TableFolder forUpkeep(String location, Resources resources) {
        return new TableFolder(location, resources);
    }

    private TableFolder(String location, @Nullable Resources upkeep) {
        this.upkeep = upkeep;
        this.location = location;
        if (!isRemote(location) && !Files.isDirectory(Path.of(location))) {
            throw new LedgerlineException(
                    ErrorCode.NOT_FOUND,
                    "The table's folder " + location + " is not on this machine. Mount the store at the same path as "
                            + "the coordinator has it. If the folder was removed, `ledgerline describe` names the remedy.");
        }
        store = shared(location);
    }

    public static boolean isRemote(String location) {
        return location.contains("://");
    }

    public Store store() {
        return store;
    }

    /** The length of the file in the store, or else of its spare, or -1 if it is missing. */
    public long storedSize(DataFile file) {
        long size = sizeOf(folderOf(file), file);
        return size >= 0 || file.root() == null ? size : sizeOf(SpareRoot.of(file.root(), location), file);
    }

    private long sizeOf(String folder, DataFile file) {
        if (isRemote(folder)) {
            return storeAt(folder).size(file.path());
        }
        Path path = Path.of(folder, file.path());
        return Files.isRegularFile(path) ? path.toFile().length() : -1;
    }

    /** By path, what tells each stored file from a later one in its place. Missing files have none. */
    public Map<String, String> stamps(List<DataFile> files) {
        Map<String, String> stamps = new ConcurrentHashMap<>();
        inParallel(files, file -> stampOf(file).ifPresent(stamp -> stamps.put(file.path(), stamp)));
        return stamps;
    }

    private Optional<String> stampOf(DataFile file) {
        if (isRemote(folderOf(file))) {
            return Optional.ofNullable(storeAt(folderOf(file)).find(file.path()))
                    .map(found -> found.tag() + " " + found.storedMillis());
        }
        try {
            BasicFileAttributes found =
                    Files.readAttributes(Path.of(file.location(location)), BasicFileAttributes.class);
            return Optional.of(found.fileKey() + " " + found.lastModifiedTime());
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Cuts a list of files into parts that are small enough to fetch at once. */
    public static List<List<DataFile>> batches(List<DataFile> files) {
        List<List<DataFile>> batches = new ArrayList<>();
        for (int from = 0, to = 0; from < files.size(); from = to) {
            for (long bytes = 0; to < files.size() && to - from < BATCH_FILES && bytes < BATCH_BYTES; to++) {
                bytes += files.get(to).size();
            }
            batches.add(files.subList(from, to));
        }
        return batches;
    }

    /** Makes the files readable, in the same order, and refuses a damaged one. {@link #release} frees the space. */
    public List<LocalFile> fetch(List<DataFile> files, Scratch scratch) {
        List<LocalFile> local = fetchUnchecked(files, scratch);
        local.parallelStream().forEach(TableFolder::requireWhole);
        return local;
    }

    static void requireWhole(LocalFile file) {
        DataFile entry = file.entry();
        CheckedFile.requireWhole(file.path(), file.location(), entry.size(), entry.modificationTime(), entry.crc32c());
    }

    /** For a caller that tests the files' checksums itself. */
    public List<LocalFile> fetchUnchecked(List<DataFile> files, Scratch scratch) {
        long remoteBytes =
                files.stream().filter(this::isRemote).mapToLong(DataFile::size).sum();
        if (remoteBytes > scratch.usableBytes()) {
            throw LedgerlineException.tooLarge(
                    ("The files to read take %,d bytes, and the temporary folder has room for"
                                    + " %,d. Narrow the condition, or read the table with Spark.")
                            .formatted(remoteBytes, scratch.usableBytes()));
        }
        List<LocalFile> local =
                files.stream().map(file -> placeOf(file, scratch)).toList();
        inParallel(local.stream().filter(file -> isRemote(file.entry())).toList(), this::copy);
        return local;
    }

    /** Where a file lies, or where a remote one is to be {@linkplain #copy copied}. */
    LocalFile placeOf(DataFile file, Scratch scratch) {
        if (isRemote(file)) {
            return new LocalFile(file, scratch.newPath(), file.location(location));
        }
        String folder = SpareFolder.toRead(file.root(), location, file.path(), file.size(), this::storeAt);
        return new LocalFile(file, Path.of(folder, file.path()), file.location(location));
    }

    String locationOf(DataFile file) {
        return file.location(location);
    }

    void copy(LocalFile file) {
        var unused = inFolderOrSpare(file.entry(), folder -> {
            copy(folder, file);
            return true;
        });
    }

    /** Lets {@code reader} read ranges of a file where it lies, untested, and adds up their bytes. */
    <T> T reading(DataFile entry, AtomicLong bytesRead, Function<FileBytes, T> reader) {
        String name = locationOf(entry);
        Function<FileBytes, T> counting =
                file -> reader.apply(new FileBytes(name, file.size(), (position, into, at, length) -> {
                    file.ranges().read(position, into, at, length);
                    bytesRead.addAndGet(length);
                }));
        return inFolderOrSpare(
                entry,
                folder -> isRemote(folder)
                        ? counting.apply(FileBytes.of(storeAt(folder), entry.path(), entry.size()))
                        : FileBytes.reading(Path.of(folder, entry.path()), name, counting));
    }

    /** Turns to the spare of an imported file that Delta has deleted since the plan. */
    private <T> T inFolderOrSpare(DataFile entry, Function<String, T> reader) {
        try {
            return reader.apply(folderOf(entry));
        } catch (LedgerlineException failure) {
            String other = SpareFolder.toRead(entry.root(), location, entry.path(), entry.size(), this::storeAt);
            if (other.equals(folderOf(entry))) {
                throw failure;
            }
            return reader.apply(other);
        }
    }

    private void copy(String folder, LocalFile file) {
        DataFile entry = file.entry();
        if (isRemote(folder)) {
            storeAt(folder).getFile(entry.path(), entry.size(), file.path());
            return;
        }
        // Readers follow symbolic links, which a store does not.
        Path stored = Path.of(folder, entry.path());
        try {
            Files.copy(stored, file.path(), StandardCopyOption.REPLACE_EXISTING);
        } catch (NoSuchFileException missing) {
            throw CorruptException.missing(stored.toString());
        } catch (IOException e) {
            throw StoreException.failed("read", stored.toString(), e);
        }
    }

    public void release(List<LocalFile> fetched) {
        fetched.stream().filter(file -> isRemote(file.entry())).forEach(file -> TemporaryFolders.delete(file.path()));
    }

    /** Stores newly written files durably and deletes the local ones. After a failure none of them is stored. */
    public void publish(List<LocalFile> written) {
        try {
            inParallel(written, file -> {
                storeAt(location).putFile(file.entry().path(), file.path());
                TemporaryFolders.delete(file.path());
            });
        } catch (LedgerlineException e) {
            discardAfter(e, LocalFile.entries(written));
            throw e;
        }
    }

    /** Deletes files that no version lists. */
    public void discard(List<DataFile> files) {
        store.delete(files.stream().map(DataFile::path).toList());
    }

    private void discardAfter(LedgerlineException failure, List<DataFile> files) {
        try {
            discard(files);
        } catch (LedgerlineException e) {
            failure.addSuppressed(e);
        }
    }

    private String folderOf(DataFile file) {
        return file.root() == null ? location : file.root();
    }

    /** Whether it is copied before it is read. An imported one is if it or its spare lies in S3. */
    public boolean isRemote(DataFile file) {
        return isRemote(folderOf(file)) || isRemote(location);
    }

    private Store storeAt(String folder) {
        Store plain = folder.equals(location) ? store : shared(folder);
        return upkeep == null ? plain : Stores.scheduled(plain, upkeep);
    }

    private static Store shared(String folder) {
        return isRemote(folder) ? STORES.computeIfAbsent(folder, Stores::open) : Stores.open(folder);
    }

    private <T> void inParallel(List<T> files, Consumer<T> transfer) {
        IoClass io = upkeep == null ? IoClass.FOREGROUND : IoClass.UPKEEP;
        try (Jobs jobs = new Jobs(PARALLEL_TRANSFERS, QUEUED_TRANSFERS)) {
            files.forEach(file -> jobs.submit(() -> io.run(() -> transfer.accept(file))));
        }
    }
}
