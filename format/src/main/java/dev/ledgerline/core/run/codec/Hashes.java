package dev.ledgerline.core.run.codec;

/** The hash behind key filters. Stored filters depend on it, so it changes only with the format version. */
public final class Hashes {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private Hashes() {}

    public static long of(byte[] bytes, int offset, int length) {
        int end = offset + length;
        long hash = (length + 1) * GOLDEN;
        for (int at = offset; at < end - Long.BYTES; at += Long.BYTES) {
            hash = fold(hash ^ LittleEndian.getLong(bytes, at));
        }
        long last = length >= Long.BYTES
                ? LittleEndian.getLong(bytes, end - Long.BYTES)
                : Long.reverseBytes(ShortBytes.firstWord(bytes, offset, length))
                        >>> ((Long.BYTES - length) * Byte.SIZE);
        return fold(fold(hash ^ last));
    }

    /** Both halves of a 128-bit product, so that every input bit reaches every output bit. */
    public static long fold(long value) {
        return value * GOLDEN ^ Math.multiplyHigh(value, GOLDEN);
    }
}
