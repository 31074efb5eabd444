package dev.ledgerline.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;

/** The last bytes of a Parquet file: the length of its footer, and "PAR1". */
final class Trailer {
    static final int BYTES = 8;

    private static final int MAGIC = 'P' | ('A' << 8) | ('R' << 16) | ('1' << 24);

    private Trailer() {}

    static byte[] of(int footerBytes) {
        return ByteBuffer.allocate(BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(footerBytes)
                .putInt(MAGIC)
                .array();
    }

    /** A file that is nothing but this footer. */
    static FileBytes fileOf(String name, byte[] footer) {
        ByteBuffer all = ByteBuffer.allocate(footer.length + BYTES).put(footer).put(of(footer.length));
        return new FileBytes(
                name, all.capacity(), (position, into, at, length) -> all.get((int) position, into, at, length));
    }

    /** The footer of a file that is known to be Parquet. */
    static byte[] footerOf(FileBytes file) {
        long start = footerStart(file.tail(BYTES), file.size());
        return file.read(start, Math.toIntExact(file.size() - BYTES - start));
    }

    /** Where the footer starts in a file of this size that ends with {@code tail}. Negative if it is no Parquet. */
    static long footerStart(byte[] tail, long size) {
        if (tail.length < BYTES) {
            return -1;
        }
        ByteBuffer trailer = ByteBuffer.wrap(tail, tail.length - BYTES, BYTES).order(LITTLE_ENDIAN);
        int footerBytes = trailer.getInt();
        return trailer.getInt() == MAGIC && footerBytes >= 0 ? size - BYTES - footerBytes : -1;
    }
}
