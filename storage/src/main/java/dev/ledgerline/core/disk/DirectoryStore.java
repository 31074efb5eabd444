package dev.ledgerline.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A store in a directory, local or shared. Each object is a file, published by a hard link (see {@link PendingFile}).
 */
public final class DirectoryStore implements Store {

    private static final int LONGEST_STEP_BYTES = 255;

    private final Folders folders;
    private final Path base;

    private DirectoryStore(Folders folders, Path base) {
        this.folders = folders;
        this.base = base;
    }

    /** Writes nothing: the directory is made with its first object. */
    public static DirectoryStore open(Path directory) {
        try {
            Folders folders = Folders.rootedAt(directory);
            Mounts.requireCoherent(folders.root());
            return new DirectoryStore(folders, folders.root());
        } catch (IOException failure) {
            throw StoreException.failed("open", directory.toString(), failure);
        }
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        try (PendingFile file = new PendingFile(folders, path(name))) {
            file.append(content);
            return file.publish();
        }
    }

    @Override
    public Upload upload(String name) {
        return new PendingFile(folders, path(name));
    }

    @Override
    public byte @Nullable [] read(String name) {
        Path path = path(name);
        try (FileChannel file = openForReading(path)) {
            long size = file.size();
            if (size > LARGEST_WHOLE_READ_BYTES) {
                throw CorruptException.oversized(name, size);
            }
            byte[] content = new byte[(int) size];
            if (!Transfers.read(file, 0, content, 0, content.length)) {
                throw CorruptException.shorterThan(name, size);
            }
            return content;
        } catch (IOException failure) {
            requireAbsent("read", path, failure);
            return null;
        }
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        try {
            if (offset < 0 || !OpenFiles.read(new StoredFile(this, name), offset, into, at, length)) {
                throw CorruptException.shorterThan(name, offset + length);
            }
        } catch (IOException failure) {
            distrust(name);
            requireAbsent("read", path(name), failure);
            throw CorruptException.missing(name);
        }
    }

    @Override
    public long size(String name) {
        Path path = path(name);
        // Opening, unlike a stat, makes an NFS client ask the server.
        try (FileChannel file = openForReading(path)) {
            return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile() ? file.size() : -1;
        } catch (IOException failure) {
            requireAbsent("read", path, failure);
            return -1;
        }
    }

    /** The content was synced before it was linked, so only the link is in doubt. */
    @Override
    public void makeDurable(String name) {
        sync(Folders.parent(path(name)));
    }

    @Override
    public void distrust(String name) {
        OpenFiles.close(new StoredFile(this, name));
    }

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        String folderName = prefix.substring(0, prefix.lastIndexOf('/') + 1);
        Path folder = folder(folderName);
        try {
            Folders.requireNoLinks(folder);
            return new DirectoryListing(prefix, startAfter, limit).of(folder, folderName);
        } catch (IOException failure) {
            requireAbsent("list", folder, failure);
            return List.of();
        }
    }

    @Override
    public List<String> folders(String prefix) {
        Path folder = folder(Names.folderPrefix(prefix));
        try {
            Folders.requireNoLinks(folder);
            return DirectoryListing.folders(folder);
        } catch (IOException failure) {
            requireAbsent("list", folder, failure);
            return List.of();
        }
    }

    @Override
    public boolean delete(List<String> names) {
        return deleteEach(names, DirectoryStore::deleteFile);
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        List<String> names = objects.stream().map(Dated::name).toList();
        PinnedFiles pinned = new PinnedFiles();
        Map<Path, IOException> failures = new HashMap<>();
        for (Path path : names.stream().map(this::path).toList()) {
            try {
                pinned.pin(path);
            } catch (IOException failure) {
                // It counts as a failure of that file's delete, so that a refusal holds up no other file.
                failures.put(path, failure);
            } catch (RuntimeException failure) {
                pinned.close();
                throw failure;
            }
        }
        Unlink unlink = path -> {
            IOException failure = failures.get(path);
            if (failure != null) {
                throw failure;
            }
            pinned.delete(path);
        };
        return new Deletion(() -> deleteEach(names, unlink), pinned::close);
    }

    private interface Unlink {
        void file(Path path) throws IOException;
    }

    private boolean deleteEach(List<String> names, Unlink unlink) {
        Set<Path> touched = new LinkedHashSet<>();
        StoreException refusal = null;
        for (String name : names) {
            Path path = path(name);
            try {
                unlink.file(path);
                touched.add(Folders.parent(path));
            } catch (IOException failure) {
                StoreException failed = StoreException.failed("delete", path.toString(), failure);
                if (failed.isDenied()) {
                    // The other files still go.
                    refusal = failed;
                } else {
                    requireAbsent("delete", path, failure);
                }
            }
            distrust(name);
        }
        for (Path folder : touched) {
            sync(folder);
            folders.removeIfEmpty(folder);
        }
        if (refusal != null) {
            throw refusal;
        }
        return true;
    }

    /** A file server that is read-only or out of inodes does not tell. */
    @Override
    public OptionalLong clockMillis(String prefix) {
        try {
            return OptionalLong.of(PendingFile.clockMillisIn(folder(prefix)));
        } catch (IOException unwritable) {
            return OptionalLong.empty();
        }
    }

    @Override
    public Store under(String folder) {
        return new DirectoryStore(folders, path(folder));
    }

    @Override
    public OptionalLong storedMillis(String name) {
        Path path = path(name);
        try {
            return OptionalLong.of(
                    Files.getLastModifiedTime(path, NOFOLLOW_LINKS).toMillis());
        } catch (IOException failure) {
            requireAbsent("read", path, failure);
            return OptionalLong.empty();
        }
    }

    /** An inode alone may be used again, or be shared by a link. */
    @Override
    public @Nullable String fileIdentity(String name) {
        Path path = path(name);
        try {
            return Files.readAttributes(path, "unix:ino,ctime", NOFOLLOW_LINKS).toString();
        } catch (IOException failure) {
            requireAbsent("read", path, failure);
            return null;
        }
    }

    @Override
    public String location() {
        return base.toString();
    }

    private void sync(Path folder) {
        try {
            folders.sync(folder);
        } catch (NoSuchFileException emptiedAndRemoved) {
            // What remains to be made durable is the folder's removal.
            sync(Folders.parent(folder));
        } catch (IOException failure) {
            throw StoreException.failed("sync", folder.toString(), failure);
        }
    }

    /** A link is removed itself, never what it points to. */
    private static void deleteFile(Path path) throws IOException {
        Folders.requireNoLinks(Folders.parent(path));
        if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
            Files.deleteIfExists(path);
        }
    }

    /** A name is also absent when a step on its way is a file, or too long. The JDK has no exception for either. */
    private void requireAbsent(String action, Path path, IOException failure) {
        if (failure instanceof NoSuchFileException || hasOverlongStep(path)) {
            return;
        }
        for (Path above = path.getParent(); above != null && !above.equals(folders.root()); above = above.getParent()) {
            if (Files.isRegularFile(above)) {
                return;
            }
        }
        throw StoreException.failed(action, path.toString(), failure);
    }

    private static boolean hasOverlongStep(Path path) {
        return StreamSupport.stream(path.spliterator(), false)
                .anyMatch(step -> step.toString().getBytes(UTF_8).length > LONGEST_STEP_BYTES);
    }

    private Path path(String name) {
        try {
            return base.resolve(Names.checked(name));
        } catch (InvalidPathException unspellable) {
            throw LedgerlineException.badRequest(
                    "'" + name + "' cannot be a file's name here. Run Ledgerline in a UTF-8 locale, such as C.UTF-8.");
        }
    }

    private Path folder(String prefix) {
        return prefix.isEmpty() ? base : path(prefix.substring(0, prefix.length() - 1));
    }

    /** Checks for links after opening, so that the common probe for an absent object costs one system call. */
    private static FileChannel openForReading(Path path) throws IOException {
        FileChannel file = FileChannel.open(path, READ);
        try {
            Folders.requireNoLinks(path);
            return file;
        } catch (IOException | RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    /** Compares without building or checking a path, which would cost as much as the read. */
    private record StoredFile(DirectoryStore store, String name) implements OpenFiles.Key {
        @Override
        public FileChannel open() throws IOException {
            return openForReading(store.path(name));
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof StoredFile file
                    && name.equals(file.name)
                    && (store == file.store
                            || (store.folders == file.store.folders && store.base.equals(file.store.base)));
        }

        @Override
        public int hashCode() {
            return 31 * store.base.hashCode() + name.hashCode();
        }
    }
}
