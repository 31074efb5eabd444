package dev.ledgerline.parquet;

import static dev.ledgerline.parquet.Checksums.BLOCK_BYTES;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of a data file, and hands out no byte that fails its checksum. A file without checksums is read as it
 * is. Damage is {@code corrupt}, and names the file. Not thread-safe.
 */
public final class CheckedFile {
    public static final String REMEDY = "Put the file back from a backup, or remove it with 'ledgerline commit'.";

    /** The most that is read at once, and the share of one thread when all is tested. */
    private static final int STRETCH_BYTES = 8 << 20;

    /** Stays in the processor's cache between being read and being summed. */
    private static final int STEP_BYTES = 2 * BLOCK_BYTES;

    private final FileBytes file;
    private final @Nullable Checksums checksums;
    private final byte[] tail;

    /** The bytes that were read last. */
    private byte[] window = new byte[0];

    private long windowStart;
    private int windowBytes;

    /** Reads and tests the footer. */
    public CheckedFile(FileBytes file) {
        this.file = file;
        byte[] end = file.tail(Checksums.FIRST_READ_BYTES);
        checksums = Checksums.of(file, end);
        tail = checksums == null ? end : checksums.tail();
    }

    /** The same file, read through its checksums. One request fetches all of a small one. Not thread-safe. */
    static FileBytes checking(FileBytes file) {
        return checking(file, STEP_BYTES, 0);
    }

    /** The same for an entry's file, where the first request fetches this much of its end, which is kept. */
    public static FileBytes checking(FileBytes file, int keptBytes, long modificationTime) {
        return new CheckedFile(file.endingWith(file.tail(keptBytes))).ofEntry(modificationTime);
    }

    /** Its bytes, unless its name shows that an entry of this time was made for another file. */
    public FileBytes ofEntry(long modificationTime) {
        FileIdentity.require(file.name(), file.size(), modificationTime, () -> Optional.ofNullable(checksums));
        return new FileBytes(file.name(), file.size(), this::readFully);
    }

    private void readFully(long position, byte[] into, int at, int length) {
        Objects.checkFromToIndex(position, position + length, file.size());
        for (int done = 0; done < length; ) {
            done += read(position + done, into, at + done, length - done);
        }
    }

    /** Tests a table's file. One that Ledgerline wrote was committed with its true size, which is 0 if unknown. */
    public static void requireWhole(
            Path path, String name, long committedBytes, long modificationTime, @Nullable Long crc32c) {
        long bytes = path.toFile().length();
        Optional<Checksums> checksums = testedChecksums(path, name);
        boolean isOwn = checksums.isPresent();
        if (committedBytes > 0 && bytes != committedBytes && (isOwn || hasLostItsEnd(path, name))) {
            throw Checksums.damaged(name, "it has " + bytes + " bytes, but was committed with " + committedBytes);
        } else if (crc32c != null) {
            FileChecksum.require(path, name, crc32c);
        } else if (!isOwn) {
            PageChecksums.requireMatch(path, name);
        }
        FileIdentity.require(name, committedBytes, modificationTime, () -> checksums);
    }

    private static boolean hasLostItsEnd(Path path, String name) {
        return FileBytes.reading(path, name, file -> Trailer.footerStart(file.tail(Trailer.BYTES), file.size()) < 0);
    }

    /** Tests all of a file on this machine, by Ledgerline's checksums or else by those of its pages. */
    public static void requireWhole(Path path, String name) {
        requireWhole(path, name, path.toFile().length(), 0, null);
    }

    /** Works on all cores. Empty if the file has none. */
    private static Optional<Checksums> testedChecksums(Path path, String name) {
        return FileBytes.reading(path, name, file -> {
            Checksums checksums = new CheckedFile(file).checksums;
            if (checksums != null) {
                LongStream.range(0, (checksums.bodyBytes() + STRETCH_BYTES - 1) / STRETCH_BYTES)
                        .parallel()
                        .forEach(stretch -> requireStretch(file, checksums, stretch * STRETCH_BYTES));
            }
            return Optional.ofNullable(checksums);
        });
    }

    private static void requireStretch(FileBytes file, Checksums checksums, long start) {
        long end = Math.min(start + STRETCH_BYTES, checksums.bodyBytes());
        byte[] step = new byte[(int) Math.min(STEP_BYTES, end - start)];
        for (long position = start; position < end; position += step.length) {
            int length = (int) Math.min(step.length, end - position);
            file.ranges().read(position, step, 0, length);
            checksums.requireMatch(position, step, length);
        }
    }

    /** Reads up to {@code length} bytes, as a stream does. Returns how many, or -1 at the end of the file. */
    public int read(long position, byte[] into, int at, int length) {
        long tailStart = file.size() - tail.length;
        if (length == 0) {
            return 0;
        } else if (position >= file.size()) {
            return -1;
        } else if (position >= tailStart) {
            return copy(tail, (int) (position - tailStart), tail.length, into, at, length);
        } else if (position < windowStart || position >= windowStart + windowBytes) {
            load(position, Math.min(length, STRETCH_BYTES), tailStart);
        }
        return copy(window, (int) (position - windowStart), windowBytes, into, at, length);
    }

    /** Fetches the whole blocks around a range, in one request. */
    private void load(long position, int length, long limit) {
        windowStart = position / BLOCK_BYTES * BLOCK_BYTES;
        windowBytes = 0;
        long end = Math.min(limit, (position + length + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES);
        int bytes = (int) (end - windowStart);
        if (window.length < bytes) {
            window = new byte[bytes];
        }
        file.ranges().read(windowStart, window, 0, bytes);
        if (checksums != null) {
            checksums.requireMatch(windowStart, window, bytes);
        }
        windowBytes = bytes;
    }

    private static int copy(byte[] from, int start, int end, byte[] into, int at, int length) {
        int bytes = Math.min(length, end - start);
        System.arraycopy(from, start, into, at, bytes);
        return bytes;
    }
}
