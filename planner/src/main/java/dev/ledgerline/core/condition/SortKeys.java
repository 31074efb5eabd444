package dev.ledgerline.core.condition;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Keys are byte strings whose unsigned order is the order of the values. Text is its own key. Any other value is first
 * a whole number (days, microseconds, unscaled digits, {@link #ordinal}) and its key is that number in 16 bytes.
 */
public final class SortKeys {
    public static final int NUMBER_BYTES = 2 * Long.BYTES;

    /** Follows a prefix to make a key above all text that starts with it: no UTF-8 contains this byte. */
    public static final byte ABOVE_ALL_TEXT = (byte) 0xFF;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private SortKeys() {}

    /** Numbers the doubles in SQL's order: the two zeros are one value, and NaN is the greatest. */
    public static long ordinal(double value) {
        long bits = Double.doubleToLongBits(value);
        long sign = bits >> (Long.SIZE - 1);
        return ((bits & Long.MAX_VALUE) ^ sign) - sign;
    }

    /** Writes the key of a 128-bit number. */
    public static void putNumber(long high, long low, byte[] into, int at) {
        WORD.set(into, at, high ^ Long.MIN_VALUE);
        WORD.set(into, at + Long.BYTES, low);
    }

    public static byte[] ofNumber(BigInteger number) {
        byte[] key = new byte[NUMBER_BYTES];
        putNumber(number.shiftRight(Long.SIZE).longValue(), number.longValue(), key, 0);
        return key;
    }

    /** The number that a number's key stands for. */
    public static BigInteger toNumber(byte[] key) {
        byte[] twosComplement = key.clone();
        twosComplement[0] ^= Byte.MIN_VALUE;
        return new BigInteger(twosComplement);
    }

    static byte[] append(byte[] key, byte last) {
        byte[] longer = Arrays.copyOf(key, key.length + 1);
        longer[key.length] = last;
        return longer;
    }
}
