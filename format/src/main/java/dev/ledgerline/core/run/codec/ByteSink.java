package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** A growable array that encoders append to. */
public final class ByteSink {
    private static final int LONGEST_VARINT = 10;

    public byte[] bytes;
    public int size;

    public ByteSink(int capacity) {
        bytes = new byte[capacity];
    }

    /** Makes room for {@code length} more bytes; this may replace the array. */
    public void reserve(int length) {
        if (length > bytes.length - size) {
            grow(length);
        }
    }

    private void grow(int length) {
        // The spare words let short values be copied and compared whole.
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length + 2 * Long.BYTES), bytes.length * 2));
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeInt(int value) {
        reserve(Integer.BYTES);
        LittleEndian.putInt(bytes, size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        reserve(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += Long.BYTES;
    }

    public void writeVarint(long value) {
        reserve(LONGEST_VARINT);
        long rest = value;
        int at = size;
        while ((rest & ~0x7FL) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        size = at + 1;
    }

    public void writeZigzag(long value) {
        writeVarint(value << 1 ^ value >> 63);
    }

    public void write(byte[] source, int offset, int length) {
        reserve(length);
        ShortBytes.append(source, offset, bytes, size, length);
        size += length;
    }
}
