package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

/**
 * A position in some bytes, which throws {@link MalformedException} rather than pass their end. The array goes on for
 * {@link #SLACK_BYTES} past that end, so decoders may load whole words.
 */
public final class ByteSource {
    public static final int SLACK_BYTES = Long.BYTES;

    /** In a varint, set in every byte but the last. */
    private static final long HIGH_BITS = 0x8080808080808080L;

    public byte[] bytes = {};
    public int position;
    public int limit;

    public ByteSource wrap(byte[] array, int from, int to) {
        bytes = array;
        position = from;
        limit = to;
        return this;
    }

    public int remaining() {
        return limit - position;
    }

    /** Passes {@code length} bytes and returns where they start. */
    public int skip(long length) {
        check(length >= 0 && length <= remaining(), "a section ends early");
        int start = position;
        position += (int) length;
        return start;
    }

    public int readByte() {
        check(position < limit, "a section ends early");
        return bytes[position++] & 0xFF;
    }

    public long readLong() {
        return LittleEndian.getLong(bytes, skip(Long.BYTES));
    }

    /** Up to eight bytes are decoded without a branch, since the lengths of sizes and times are unpredictable. */
    public long readVarint() {
        long word = LittleEndian.getLong(bytes, position);
        int length = varintLength(word);
        if (length > Long.BYTES) {
            return readLongVarint();
        }
        skip(length);
        return varintIn(word);
    }

    /** The bytes of the varint that begins a word, or 9 if it goes on past it. */
    public static int varintLength(long word) {
        return (Long.numberOfTrailingZeros(~word & HIGH_BITS) >>> 3) + 1;
    }

    /** The varint that begins a word and ends in it. */
    public static long varintIn(long bytes) {
        long stops = ~bytes & HIGH_BITS;
        long word = bytes & (stops ^ (stops - 1));
        word = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
        word = (word & 0x00003FFF00003FFFL) | (word & 0x3FFF00003FFF0000L) >>> 2;
        return (word & 0x000000000FFFFFFFL) | (word & 0x0FFFFFFF00000000L) >>> 4;
    }

    private long readLongVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number does not end");
    }

    public long readZigzag() {
        return fromZigzag(readVarint());
    }

    public static long fromZigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }

    /** A number from 0 to {@code most}. */
    public int readCount(int most) {
        long count = bytes[position];
        if (count >= 0 && position < limit) {
            position++;
        } else {
            count = readVarint();
        }
        check(count >= 0 && count <= most, "a count is out of range");
        return (int) count;
    }
}
