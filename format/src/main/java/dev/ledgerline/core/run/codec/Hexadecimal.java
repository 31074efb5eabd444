package dev.ledgerline.core.run.codec;

/** Turns eight hexadecimal digits into their values and back, a word at a time. */
public final class Hexadecimal {
    /** How far the letters lie beyond the place after '9'. */
    static final int UPPER = 'A' - '9' - 1;

    static final int LOWER = 'a' - '9' - 1;

    private static final long ONES = 0x0101010101010101L;

    private Hexadecimal() {}

    /** One value a byte. A byte that is no digit gives some value, which does not {@link #spell} it. */
    public static long values(long digits) {
        return ((digits & (0x0F * ONES)) + ((digits >>> 6) & ONES) * 9) & (0x0F * ONES);
    }

    static long spell(long values, int letterCase) {
        return values + '0' * ONES + (((values + 6 * ONES) >>> 4) & ONES) * letterCase;
    }

    /** Four bits a value, the lowest byte's lowest. */
    public static long pack(long values) {
        long packed = (values | values >>> 4) & 0x00FF00FF00FF00FFL;
        packed = (packed | packed >>> 8) & 0x0000FFFF0000FFFFL;
        return (packed | packed >>> 16) & 0xFFFFFFFFL;
    }

    static long unpack(int packed) {
        long values = Integer.toUnsignedLong(packed);
        values = (values | values << 16) & 0x0000FFFF0000FFFFL;
        values = (values | values << 8) & 0x00FF00FF00FF00FFL;
        return (values | values << 4) & (0x0F * ONES);
    }
}
