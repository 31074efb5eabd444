package dev.ledgerline.core.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SteadyClock;
import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An object on its way into a directory: written under a temporary name beside its target, synced, linked to the
 * target, and then the folder is synced. A link, unlike a rename, fails if the target exists. While the temporary file
 * is there the folder is not empty, so nobody can remove it.
 */
final class PendingFile implements Upload {
    private static final SteadyClock CLOCK = new SteadyClock(Platform.system());

    /** Removing a live writer's file only makes its link fail, so this age is about thrift, not safety. */
    private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

    private static final int MOST_FOLDER_RACES = 100;

    private final Folders folders;
    private final Path target;
    private final Path temporary;
    private final FileChannel file;
    private long size;
    private boolean closed;

    PendingFile(Folders folders, Path target) {
        this.folders = folders;
        this.target = target;
        this.temporary = target.resolveSibling(
                Names.TEMPORARY + Long.toHexString(Platform.system().randomLong()));
        try {
            this.file = createInFolder(temporary);
        } catch (IOException failure) {
            throw StoreException.failed("create", target.toString(), failure);
        }
    }

    /** Removes what a crashed writer left, if {@code temporary} has not been written to for long. */
    static void removeIfAbandoned(Path temporary) {
        try {
            long writtenMillis = Files.getLastModifiedTime(temporary).toMillis();
            long dueMillis = writtenMillis + ABANDONED_AFTER.toMillis();
            if (CLOCK.nowMillis() > dueMillis && clockMillisIn(Folders.parent(temporary)) > dueMillis) {
                Files.delete(temporary);
            }
        } catch (IOException goneOrReadOnly) {
            // Whoever lists the folder next tries again.
        }
    }

    /** The file server's time, which it gives to a new file. */
    static long clockMillisIn(Path folder) throws IOException {
        Path probe = Files.createTempFile(folder, Names.TEMPORARY, "");
        try {
            return Files.getLastModifiedTime(probe).toMillis();
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    @Override
    public void write(ByteBuffer bytes) {
        append(bytes);
        bytes.position(bytes.limit());
    }

    @Override
    public void finish() {
        if (!publish()) {
            throw StoreException.taken(target.toString());
        }
    }

    /** Leaves the buffers unchanged. */
    void append(ByteBuffer... content) {
        try {
            Transfers.write(file, size, content);
        } catch (IOException failure) {
            throw StoreException.failed("write", target.toString(), failure);
        }
        for (ByteBuffer piece : content) {
            size += piece.remaining();
        }
    }

    /** Returns false if the target exists. Once linked, the target stays whatever fails: someone may have read it. */
    boolean publish() {
        Turns.leave();
        try {
            file.force(false);
            boolean linked = link();
            if (linked) {
                // Before the temporary file goes, or whoever deletes the target at once could take the folder too.
                folders.sync(Folders.parent(target));
            }
            close();
            return linked;
        } catch (IOException failure) {
            throw StoreException.failed("create", target.toString(), failure);
        }
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        OpenFiles.closeQuietly(file);
        try {
            Files.deleteIfExists(temporary);
        } catch (IOException leftBehind) {
            // It is removed later as abandoned.
        }
    }

    private boolean link() throws IOException {
        try {
            Files.createLink(target, temporary);
            return true;
        } catch (FileAlreadyExistsException exists) {
            // An NFS client that resends a link whose reply was lost meets its own file.
            Object ours = Folders.inodeOf(temporary);
            return ours != null && ours.equals(Folders.inodeOf(target));
        }
    }

    /** Another process may remove the folder, being empty, between its making and the file's. */
    private static FileChannel createInFolder(Path path) throws IOException {
        for (int races = 0; ; races++) {
            try {
                Folders.make(Folders.parent(path));
                return FileChannel.open(path, CREATE_NEW, WRITE);
            } catch (NoSuchFileException folderRemoved) {
                if (races == MOST_FOLDER_RACES) {
                    throw folderRemoved;
                }
            }
        }
    }
}
