package dev.ledgerline.rows.duck;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.command.TemporaryFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A temporary folder. Its owner holds a lock on a file in it, by which later processes recognise and remove the
 * folders of killed ones. Thread-safe.
 */
public final class Scratch implements AutoCloseable {
    private static final String PREFIX = "ledgerline-rows-";
    private static final String LOCK = "lock";
    private static final Path PARENT = Path.of(System.getProperty("java.io.tmpdir"));

    /** A younger folder may be one whose owner is about to lock it. */
    private static final Duration LOCKED_WITHIN = Duration.ofMinutes(1);

    static {
        // Once, before this process has a folder: closing any handle of a file would drop its own lock on it.
        removeAbandoned();
    }

    private final Path folder;
    private final FileChannel lock;
    private final AtomicInteger names = new AtomicInteger();

    public Scratch() {
        try {
            folder = Files.createTempDirectory(PARENT, PREFIX);
            lock = FileChannel.open(folder.resolve(LOCK), CREATE_NEW, WRITE);
            lock.lock();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create a scratch folder in " + PARENT, e);
        }
    }

    /** A path in the folder that nothing has used yet. */
    public Path newPath() {
        return folder.resolve(Integer.toString(names.incrementAndGet()));
    }

    Path folder() {
        return folder;
    }

    public long usableBytes() {
        return folder.toFile().getUsableSpace();
    }

    /** The folder is renamed first, so that a transfer which was given up can add nothing to it. */
    @Override
    public void close() {
        if (!lock.isOpen()) {
            return;
        }
        try (lock) {
            TemporaryFolders.delete(Files.move(folder, folder.resolveSibling(folder.getFileName() + "-closed")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void removeAbandoned() {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(PARENT, PREFIX + "*")) {
            folders.forEach(Scratch::removeIfAbandoned);
        } catch (IOException e) {
            // Creating this process's own folder there reports the cause.
        }
    }

    private static void removeIfAbandoned(Path folder) {
        Path lockFile = folder.resolve(LOCK);
        try (FileChannel lock = FileChannel.open(lockFile, WRITE)) {
            Instant created = Files.getLastModifiedTime(lockFile).toInstant();
            if (created.plus(LOCKED_WITHIN).isBefore(Instant.now()) && lock.tryLock() != null) {
                TemporaryFolders.delete(folder);
            }
        } catch (IOException | UncheckedIOException e) {
            // It is another user's, or another process is removing it.
        }
    }
}
