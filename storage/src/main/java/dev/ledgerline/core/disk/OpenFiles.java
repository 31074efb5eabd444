package dev.ledgerline.core.disk;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The process's open files, bounded in number. Thread-safe.
 *
 * <p>A shared channel can be closed under its user at any time: by eviction, or by the JDK when any thread that uses it
 * is interrupted. Positional transfers can be repeated, so the user opens the file again and goes on. That makes
 * reference counts unnecessary.
 */
final class OpenFiles {
    /** Names a file by {@code equals}, and knows how to open it. */
    interface Key {
        FileChannel open() throws IOException;
    }

    private interface Transfer {
        boolean run(FileChannel file) throws IOException;
    }

    private static final int FEWEST_FILES = 3072;

    /** A handle takes under a kilobyte, so they stay within a fiftieth of the heap. */
    private static final int HEAP_BYTES_PER_FILE = 48 << 10;

    /** A handle keeps a file's space in use after another process has deleted it, and hides that it is gone. */
    private static final Duration LONGEST_OPEN = Duration.ofMinutes(1);

    private static final Cache<Key, FileChannel> OPEN = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(mostFiles())
            .expireAfterWrite(LONGEST_OPEN)
            .<Key, FileChannel>removalListener((key, file, cause) -> closeQuietly(file))
            .build();

    private OpenFiles() {}

    /** Random paths touch every part of a table, and opening one costs far more than reading a page of it. */
    private static long mostFiles() {
        long affordable = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FILE;
        if (affordable > FEWEST_FILES
                && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            // The other half is for connections.
            return Math.max(FEWEST_FILES, Math.min(affordable, system.getMaxFileDescriptorCount() / 2));
        }
        return FEWEST_FILES;
    }

    /** Returns false if the file ends before the range does. */
    static boolean read(Key key, long offset, byte[] into, int at, int length) throws IOException {
        return transfer(key, file -> Transfers.read(file, offset, into, at, length));
    }

    /** Leaves {@code bytes} unchanged. */
    static void write(Key key, long offset, ByteBuffer bytes) throws IOException {
        transfer(key, file -> {
            Transfers.write(file, offset, bytes);
            return true;
        });
    }

    static void close(Key key) {
        OPEN.invalidate(key);
    }

    static void closeQuietly(@Nullable FileChannel file) {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException ignored) {
            // The descriptor is released anyway, and whatever had to be durable was synced before.
        }
    }

    private static boolean transfer(Key key, Transfer transfer) throws IOException {
        boolean interrupted = false;
        try {
            while (true) {
                interrupted |= Thread.interrupted();
                FileChannel file = channel(key);
                try {
                    return transfer.run(file);
                } catch (ClosedChannelException closed) {
                    OPEN.asMap().remove(key, file);
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static FileChannel channel(Key key) throws IOException {
        FileChannel file = OPEN.getIfPresent(key);
        if (file != null) {
            return file;
        }
        FileChannel opened = key.open();
        FileChannel raced = OPEN.asMap().putIfAbsent(key, opened);
        if (raced == null) {
            return opened;
        }
        opened.close();
        return raced;
    }
}
