package dev.ledgerline.core.keys;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian words and packed numbers in byte arrays, which must go on for a word past what is read or written. */
final class Bits {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bits() {}

    static long word(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    static void putWord(byte[] bytes, int at, long word) {
        LONGS.set(bytes, at, word);
    }

    /** Number {@code index} of those of {@code width} bits, at most 56, that begin at {@code start}. */
    static long get(byte[] bytes, int start, int index, int width) {
        int bit = index * width;
        return word(bytes, start + (bit >>> 3)) >>> (bit & 7) & ((1L << width) - 1);
    }

    /** Writes the low {@code width} bits of each value, and returns where they end. Zeroes up to a word after that. */
    static int pack(long[] values, int count, int width, byte[] into, int start) {
        long mask = (1L << width) - 1;
        long pending = 0;
        int bits = 0;
        int at = start;
        for (int i = 0; i < count; i++) {
            long value = values[i] & mask;
            pending |= value << bits;
            bits += width;
            if (bits >= Long.SIZE) {
                putWord(into, at, pending);
                at += Long.BYTES;
                bits -= Long.SIZE;
                pending = value >>> (width - bits);
            }
        }
        putWord(into, at, pending);
        return start + packedBytes(count, width);
    }

    static int packedBytes(int count, int width) {
        return (count * width + 7) >>> 3;
    }

    /** The size of a bitmap in whole words. */
    static int bitmapBytes(int bits) {
        return (bits + 63) >>> 6 << 3;
    }

    static int width(long greatest) {
        return Long.SIZE - Long.numberOfLeadingZeros(greatest);
    }
}
