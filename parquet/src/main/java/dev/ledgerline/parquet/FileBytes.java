package dev.ledgerline.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * A file that is read by ranges, wherever it lies.
 *
 * @param name what messages call it
 */
public record FileBytes(String name, long size, Ranges ranges) {
    /** Reads exactly the bytes that it is asked for, or fails. Thread-safe. */
    public interface Ranges {
        void read(long position, byte[] into, int at, int length);
    }

    public static FileBytes of(Store store, String path, long size) {
        return new FileBytes(
                store.location() + "/" + path,
                size,
                (position, into, at, length) -> store.read(path, position, into, at, length));
    }

    /** Keeps a file on this machine open while {@code reader} runs. */
    public static <T> T reading(Path path, String name, Function<FileBytes, T> reader) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            return reader.apply(of(file.getChannel(), name));
        } catch (IOException e) {
            // The fault may be this machine's alone, so another worker should try.
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "Cannot open " + e.getMessage() + ". 'ledgerline verify --data' lists a table's missing files.",
                    e);
        }
    }

    public static FileBytes of(FileChannel file, String name) throws IOException {
        return new FileBytes(name, file.size(), (position, into, at, length) -> {
            try {
                for (ByteBuffer rest = ByteBuffer.wrap(into, at, length); rest.hasRemaining(); ) {
                    if (file.read(rest, position + rest.position() - at) < 0) {
                        throw new EOFException("It was cut short while it was read");
                    }
                }
            } catch (IOException e) {
                throw new LedgerlineException(ErrorCode.INTERNAL, "Cannot read " + name + ": " + e.getMessage(), e);
            }
        });
    }

    /** All of a file of under 2 GiB. */
    public InputStream stream() {
        return new RangeStream(this, 0, Math.toIntExact(size));
    }

    /** The same file, of which these last bytes are not fetched again. */
    FileBytes endingWith(byte[] end) {
        long endStart = size - end.length;
        return new FileBytes(name, size, (position, into, at, length) -> {
            if (position >= endStart) {
                System.arraycopy(end, (int) (position - endStart), into, at, length);
            } else {
                ranges.read(position, into, at, length);
            }
        });
    }

    byte[] read(long position, int length) {
        byte[] bytes = new byte[length];
        if (length > 0) {
            ranges.read(position, bytes, 0, length);
        }
        return bytes;
    }

    /** The last bytes, or all of a shorter file. */
    byte[] tail(int length) {
        return read(Math.max(0, size - length), (int) Math.min(size, length));
    }
}
