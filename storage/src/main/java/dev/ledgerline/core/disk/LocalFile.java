package dev.ledgerline.core.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A growing file on the local disk, which appears with its first write. Its owner does the accounting. */
final class LocalFile implements OpenFiles.Key {
    private Path path;
    private boolean created;
    private volatile long size;
    private volatile boolean deleted;

    /** @param size above zero for a file that exists already */
    LocalFile(Path path, long size) {
        this.path = path;
        this.size = size;
        this.created = size > 0;
    }

    long size() {
        return size;
    }

    synchronized Path path() {
        return path;
    }

    boolean isDeleted() {
        return deleted;
    }

    /** Adds room at the end, and returns where it begins. */
    synchronized long extend(long bytes) {
        long offset = size;
        size = offset + bytes;
        return offset;
    }

    /** Fills room that was added before. Leaves {@code bytes} unchanged. */
    void write(long offset, ByteBuffer bytes) throws IOException {
        try {
            OpenFiles.write(this, offset, bytes);
        } finally {
            closeIfDeleted();
        }
    }

    /** Returns false if the file ends before the range does. */
    boolean read(long offset, byte[] into, int at, int length) throws IOException {
        try {
            return offset >= 0 && offset <= size - length && OpenFiles.read(this, offset, into, at, length);
        } finally {
            closeIfDeleted();
        }
    }

    synchronized void rename(String name) throws IOException {
        path = Files.move(path, path.resolveSibling(name));
    }

    void delete() {
        synchronized (this) {
            if (deleted) {
                return;
            }
            deleted = true;
            try {
                if (created) {
                    Files.deleteIfExists(path);
                }
            } catch (IOException leftBehind) {
                // The next start removes it or counts it.
            }
        }
        OpenFiles.close(this);
    }

    @Override
    public synchronized FileChannel open() throws IOException {
        if (deleted) {
            throw new NoSuchFileException(path.toString());
        }
        if (!created) {
            // The directory may have been wiped since the start.
            Files.createDirectories(Folders.parent(path));
            Files.createFile(path);
            created = true;
        }
        return FileChannel.open(path, READ, WRITE);
    }

    /** A handle opened just before the deletion would keep the space in use. */
    private void closeIfDeleted() {
        if (deleted) {
            OpenFiles.close(this);
        }
    }
}
