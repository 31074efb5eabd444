package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/**
 * Compares and copies byte strings a word at a time. Paths and bounds are a few dozen bytes long, and at that length
 * the JDK's routines spend longer choosing a method than working.
 */
public final class ShortBytes {
    private static final int LONGEST = 4 * Long.BYTES;

    private ShortBytes() {}

    public static int sharedPrefix(
            byte[] one, int oneStart, int oneLength, byte[] other, int otherStart, int otherLength) {
        int length = Math.min(oneLength, otherLength);
        for (int at = 0; at < length; at += Long.BYTES) {
            long difference = word(one, oneStart + at) ^ word(other, otherStart + at);
            if (difference != 0) {
                return Math.min(length, at + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
            }
            if (at == LONGEST && length > 2 * LONGEST) {
                int mismatch =
                        Arrays.mismatch(one, oneStart, oneStart + length, other, otherStart, otherStart + length);
                return mismatch < 0 ? length : mismatch;
            }
        }
        return length;
    }

    static boolean equal(byte[] one, int oneStart, byte[] other, int otherStart, int length) {
        if (length < Long.BYTES || length > 2 * Long.BYTES) {
            return sharedPrefix(one, oneStart, length, other, otherStart, length) == length;
        }
        int last = length - Long.BYTES;
        return LittleEndian.getLong(one, oneStart) == LittleEndian.getLong(other, otherStart)
                && LittleEndian.getLong(one, oneStart + last) == LittleEndian.getLong(other, otherStart + last);
    }

    /** In unsigned order. */
    public static int compare(byte[] one, int oneStart, int oneLength, byte[] other, int otherStart, int otherLength) {
        int shared = sharedPrefix(one, oneStart, oneLength, other, otherStart, otherLength);
        return shared == Math.min(oneLength, otherLength)
                ? oneLength - otherLength
                : Byte.compareUnsigned(one[oneStart + shared], other[otherStart + shared]);
    }

    /** The first eight bytes, padded with zeros, as a number that orders as they do. */
    public static long head(byte[] bytes, int start, int length) {
        return Long.reverseBytes(firstWord(bytes, start, length)) ^ Long.MIN_VALUE;
    }

    /** The first eight bytes, padded with zeros, the first being the lowest. */
    public static long firstWord(byte[] bytes, int start, int length) {
        // In two steps, because a shift by 64 shifts nothing.
        int halfBits = Math.min(length, Long.BYTES) * (Byte.SIZE / 2);
        return word(bytes, start) & ~(-1L << halfBits << halfBits);
    }

    /** The ranges must not overlap. */
    public static void copy(byte[] from, int start, byte[] to, int at, int length) {
        if (length < Long.BYTES || length > LONGEST) {
            System.arraycopy(from, start, to, at, length);
            return;
        }
        int last = length - Long.BYTES;
        int second = Math.min(Long.BYTES, last);
        int third = Math.min(2 * Long.BYTES, last);
        LittleEndian.putLong(to, at, LittleEndian.getLong(from, start));
        LittleEndian.putLong(to, at + second, LittleEndian.getLong(from, start + second));
        LittleEndian.putLong(to, at + third, LittleEndian.getLong(from, start + third));
        LittleEndian.putLong(to, at + last, LittleEndian.getLong(from, start + last));
    }

    /** Like {@link #copy}, but free to overwrite whatever follows in {@code to}. */
    public static void append(byte[] from, int start, byte[] to, int at, int length) {
        if (length <= 2 * Long.BYTES && start <= from.length - 2 * Long.BYTES && at <= to.length - 2 * Long.BYTES) {
            LittleEndian.putLong(to, at, LittleEndian.getLong(from, start));
            LittleEndian.putLong(to, at + Long.BYTES, LittleEndian.getLong(from, start + Long.BYTES));
        } else {
            copy(from, start, to, at, length);
        }
    }

    /** Eight bytes, with zeros for those past the end of the array. */
    static long word(byte[] bytes, int at) {
        return at <= bytes.length - Long.BYTES ? LittleEndian.getLong(bytes, at) : lastWord(bytes, at);
    }

    private static long lastWord(byte[] bytes, int at) {
        long word = 0;
        for (int i = bytes.length - 1; i >= at; i--) {
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return word;
    }
}
