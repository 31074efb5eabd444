package dev.ledgerline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The hash by which a key column's values are indexed. It depends on the value alone, not on the column's name or width.
 * Hashes are stored and cannot be derived again, so the function must never change.
 */
public final class KeyHash {
    /** Among 6 billion keys, a value then finds 0.005 files that do not hold it. */
    public static final int BITS = 40;

    public static final int BYTES = BITS / Byte.SIZE;
    /** Above every hash. */
    public static final long END = 1L << BITS;
    /** The most keys that an add may list for one column. */
    public static final int MAX_FILE_KEYS = 10_000_000;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private KeyHash() {}

    /** For a whole number of any width. */
    public static long of(long number) {
        return mix(number) >>> (Long.SIZE - BITS);
    }

    public static long of(String text) {
        return of(text.getBytes(UTF_8));
    }

    public static long of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    /** For a binary value, or a string's UTF-8. */
    public static long of(byte[] bytes, int offset, int length) {
        long state = mix(length);
        int end = offset + length;
        int at = offset;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            state = mix(state ^ (long) LONGS.get(bytes, at));
        }
        long last = 0;
        for (int i = end - 1; i >= at; i--) {
            last = last << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return of(at < end ? mix(state ^ last) : state);
    }

    /** Stores a hash as {@link #BYTES} little-endian bytes. */
    public static void put(long hash, byte[] into, int at) {
        INTS.set(into, at, (int) hash);
        into[at + Integer.BYTES] = (byte) (hash >>> Integer.SIZE);
    }

    public static long get(byte[] from, int at) {
        return Integer.toUnsignedLong((int) INTS.get(from, at)) | (from[at + Integer.BYTES] & 0xFFL) << Integer.SIZE;
    }

    /** One step of SplitMix64. */
    private static long mix(long value) {
        long mixed = value + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
