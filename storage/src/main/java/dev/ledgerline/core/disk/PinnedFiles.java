package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Files as they were when they were pinned. They are deleted through their open folders, which no later folder of the same
 * path shares. If the folder has stayed, a later file is told by its inode, date and size. For one thread.
 */
final class PinnedFiles implements AutoCloseable {
    private record Identity(@Nullable Object inode, FileTime modified, long bytes) {}

    private final Map<Path, DirectoryStream<Path>> folders = new HashMap<>();
    private final Map<Path, Identity> files = new HashMap<>();

    @SuppressWarnings("StreamResourceLeak") // They are closed together.
    void pin(Path file) throws IOException {
        Path folder = Folders.parent(file);
        if (!folders.containsKey(folder)) {
            Folders.requireNoLinks(folder);
            folders.put(folder, Files.newDirectoryStream(folder));
        }
        Identity identity = identityOf(file);
        if (identity != null) {
            files.put(file, identity);
        }
    }

    /** Does nothing unless this is the file that was pinned. A link is removed itself, never what it points to. */
    void delete(Path file) throws IOException {
        Identity pinned = files.get(file);
        if (pinned == null || !pinned.equals(identityOf(file))) {
            return;
        }
        try {
            if (folders.get(Folders.parent(file)) instanceof SecureDirectoryStream<Path> folder) {
                folder.deleteFile(file.getFileName());
            } else {
                // Java has such handles on Linux, but not on every system.
                Files.delete(file);
            }
        } catch (NoSuchFileException absent) {
            // Someone else was quicker.
        }
    }

    /** Null for a folder, or if nothing is there. */
    private static @Nullable Identity identityOf(Path file) throws IOException {
        try {
            BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
            return found.isDirectory() ? null : new Identity(found.fileKey(), found.lastModifiedTime(), found.size());
        } catch (NoSuchFileException absent) {
            return null;
        }
    }

    @Override
    public void close() {
        for (DirectoryStream<Path> folder : folders.values()) {
            try {
                folder.close();
            } catch (IOException ignored) {
                // Nothing was written through it.
            }
        }
    }
}
