package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.ledgerline.core.run.codec.LittleEndian;

/** Prints sizes and times eight digits at once, with no branch on their length. Jackson's way took a quarter of a plan's lines. */
final class Digits {
    /** The room that any number needs. */
    static final int MOST_BYTES = 21;

    static final long EIGHT_DIGITS = 100_000_000;
    private static final long ZEROS = 0x3030303030303030L;

    private Digits() {}

    /** Returns where the number ends. */
    static int put(long value, byte[] into, int at) {
        if (value < 0 || value >= EIGHT_DIGITS * EIGHT_DIGITS) {
            return NumberOutput.outputLong(value, into, at);
        }
        if (value < EIGHT_DIGITS) {
            return putLeading(value, into, at);
        }
        int next = putLeading(value / EIGHT_DIGITS, into, at);
        LittleEndian.putLong(into, next, digitsOf(value % EIGHT_DIGITS) | ZEROS);
        return next + Long.BYTES;
    }

    /** Prints what follows the point, given in hundred millionths, without zeros at its end but with one digit at least. */
    static int putFraction(long value, byte[] into, int at) {
        long digits = digitsOf(value);
        LittleEndian.putLong(into, at, digits | ZEROS);
        return at + Long.BYTES - Long.numberOfLeadingZeros(digits | 1) / Byte.SIZE;
    }

    private static int putLeading(long value, byte[] into, int at) {
        long digits = digitsOf(value);
        int zeros = Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
        LittleEndian.putLong(into, at, (digits | ZEROS) >>> (zeros * Byte.SIZE));
        return at + Long.BYTES - zeros;
    }

    /** One a byte, the first lowest. Each step halves all groups at once, and divides by multiplying. */
    private static long digitsOf(long value) {
        long fours = value / 10_000 | (value % 10_000) << 32;
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL;
        long twos = hundreds | (fours - hundreds * 100) << 16;
        long tens = ((twos * 103) >>> 10) & 0x000F000F000F000FL;
        return tens | (twos - tens * 10) << 8;
    }
}
