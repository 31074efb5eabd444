package dev.ledgerline.parquet;

import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The CRC32C of a whole data file, by which an entry vouches for a file that Ledgerline did not write. */
public final class FileChecksum {
    /** Those who need only a part of a file read the rest for its checksum up to this size. */
    private static final int SMALL_BYTES = 8 << 20;

    private static final int STEP_BYTES = 128 << 10;

    private FileChecksum() {}

    public static long of(Path path, String name) {
        return FileBytes.reading(path, name, file -> {
            CRC32C sum = new CRC32C();
            byte[] step = new byte[(int) Math.min(STEP_BYTES, file.size())];
            for (long position = 0; position < file.size(); position += step.length) {
                int length = (int) Math.min(step.length, file.size() - position);
                file.ranges().read(position, step, 0, length);
                sum.update(step, 0, length);
            }
            return sum.getValue();
        });
    }

    /** Takes one request. Null for a large file. */
    public static @Nullable Long ifSmall(Store folder, String path, long size) {
        if (size > SMALL_BYTES) {
            return null;
        }
        InOrder pieces = new InOrder();
        try {
            while (pieces.summedBytes < size) {
                folder.stream(path, new Span(pieces.summedBytes, size - pieces.summedBytes), pieces);
            }
        } finally {
            folder.distrust(path);
        }
        return pieces.sum.getValue();
    }

    /** Passes over pieces that come again, or too early. */
    private static final class InOrder implements Store.Sink {
        final CRC32C sum = new CRC32C();
        long summedBytes;

        @Override
        public void accept(long offset, byte[] bytes, int length, long objectBytes) {
            long known = summedBytes - offset;
            if (known >= 0 && known < length) {
                sum.update(bytes, (int) known, length - (int) known);
                summedBytes = offset + length;
            }
        }
    }

    public static void requireIfSmall(Store folder, String path, long size, @Nullable Long committed) {
        Long found = committed == null ? null : ifSmall(folder, path, size);
        if (committed != null && found != null) {
            requireEqual(found, folder.location() + "/" + path, committed);
        }
    }

    static void require(Path path, String name, long committed) {
        requireEqual(of(path, name), name, committed);
    }

    private static void requireEqual(long found, String name, long committed) {
        if (found != committed) {
            throw Checksums.damaged(name, "its crc32c is " + found + ", but it was committed with " + committed);
        }
    }
}
