package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes, syncs and removes the folders of a directory store, and keeps symbolic links out. Thread-safe. */
final class Folders {
    /**
     * A folder whose own path is known to be durable. Any process may remove an empty folder and make it again,
     * unsynced, so the folder is known by its inode. The open handle keeps that inode's number from being used again.
     */
    private record Anchor(@Nullable Object inode, FileChannel handle) {}

    private static final int MOST_ANCHORS = 256;

    private static final Cache<Path, Anchor> ANCHORS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MOST_ANCHORS)
            .<Path, Anchor>removalListener(
                    (folder, anchor, cause) -> OpenFiles.closeQuietly(anchor == null ? null : anchor.handle()))
            .build();

    private final Path root;

    private Folders(Path root) {
        this.root = root;
    }

    /** The root need not exist, and may be reached through links. */
    static Folders rootedAt(Path directory) throws IOException {
        return new Folders(resolveLinks(directory.toAbsolutePath()));
    }

    Path root() {
        return root;
    }

    static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    /** A link below the root could lead out of the store, or from one table into another. */
    static void requireNoLinks(Path path) throws IOException {
        if (!path.toRealPath().equals(path)) {
            throw new LedgerlineException(
                    ErrorCode.FORBIDDEN,
                    path + " is reached through a symbolic link, which a store does not follow. Put the real file or"
                            + " folder there, or a bind mount.");
        }
    }

    /** Makes a folder and those above it, without syncing them. */
    static void make(Path folder) throws IOException {
        try {
            requireNoLinks(folder);
        } catch (NoSuchFileException absent) {
            make(parent(folder));
            try {
                Files.createDirectory(folder);
            } catch (FileAlreadyExistsException raced) {
                requireNoLinks(folder);
            }
        }
    }

    /** Makes the entries of a folder durable, and the folder's own place in each folder above it. */
    void sync(Path folder) throws IOException {
        force(folder);
        anchor(folder);
    }

    /** Removes a folder and those above it, below the root, as far as they are empty. The kernel decides that. */
    void removeIfEmpty(Path folder) {
        try {
            for (Path empty = folder; !empty.equals(root) && Files.isDirectory(empty); empty = parent(empty)) {
                Files.delete(empty);
                ANCHORS.invalidate(empty);
            }
        } catch (IOException notEmptyOrGone) {
            // The usual end of the climb.
        }
    }

    private void anchor(Path folder) throws IOException {
        Path above = folder.getParent();
        Object inode = inodeOf(folder);
        Anchor known = ANCHORS.getIfPresent(folder);
        if (above == null || (known != null && inode != null && inode.equals(known.inode()))) {
            return;
        }
        FileChannel handle = FileChannel.open(folder, READ);
        try {
            syncAbove(above);
            if (!Objects.equals(inode, inodeOf(folder))) {
                throw new NoSuchFileException(folder.toString());
            }
        } catch (IOException | RuntimeException failure) {
            handle.close();
            throw failure;
        }
        ANCHORS.put(folder, new Anchor(inode, handle));
    }

    /** The root and folders above it may be new too. One that this user cannot write to holds nothing that it made. */
    private void syncAbove(Path above) throws IOException {
        if (above.startsWith(root) || (Files.isWritable(above) && Files.isReadable(above) && sameDevice(above, root))) {
            sync(above);
        }
    }

    static @Nullable Object inodeOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS)
                .fileKey();
    }

    private static boolean sameDevice(Path one, Path other) throws IOException {
        return Files.getAttribute(one, "unix:dev").equals(Files.getAttribute(other, "unix:dev"));
    }

    private static void force(Path folder) throws IOException {
        try (FileChannel handle = FileChannel.open(folder, READ)) {
            handle.force(true);
        }
    }

    private static Path resolveLinks(Path path) throws IOException {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException absent) {
            return resolveLinks(parent(path)).resolve(path.getFileName()).normalize();
        }
    }
}
