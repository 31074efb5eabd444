package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.HashMap;
import java.util.Map;

/** Open folders, through which a delete cannot reach a later folder of the same path. For one thread. */
final class FolderHandles implements AutoCloseable {
    private final Map<Path, DirectoryStream<Path>> handles = new HashMap<>();

    @SuppressWarnings("StreamResourceLeak") // They are closed together.
    void open(Path folder) throws IOException {
        Folders.requireNoLinks(folder);
        handles.put(folder, Files.newDirectoryStream(folder));
    }

    /** Does nothing unless the file's folder is open. A link is removed itself, never what it points to. */
    void delete(Path file) throws IOException {
        DirectoryStream<Path> handle = handles.get(Folders.parent(file));
        try {
            if (handle instanceof SecureDirectoryStream<Path> folder) {
                Path name = file.getFileName();
                if (!folder.getFileAttributeView(name, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                        .readAttributes()
                        .isDirectory()) {
                    folder.deleteFile(name);
                }
            } else if (handle != null) {
                // Java has such handles on Linux, but not on every system.
                DirectoryStore.deleteFile(file);
            }
        } catch (NoSuchFileException absent) {
            // As it should be.
        }
    }

    @Override
    public void close() {
        for (DirectoryStream<Path> handle : handles.values()) {
            try {
                handle.close();
            } catch (IOException ignored) {
                // Nothing was written through it.
            }
        }
    }
}
