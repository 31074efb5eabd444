package dev.ledgerline.core.run.codec;

/** How a stream's values are held and ordered. The ordinals are stored. */
public enum Kind {
    /** Signed 64-bit numbers: whole numbers, booleans, dates, timestamps and decimals of up to 18 digits. */
    LONG,
    /** Kept bit for bit and ordered by {@link Double#compare}: NaN is greatest and -0.0 is below 0.0. */
    DOUBLE,
    /** Signed 128-bit numbers: the unscaled values of wide decimals. */
    INT128,
    /** Byte strings in unsigned order. */
    BYTES;

    /** An empty vector of each kind, by code. */
    public static Vector[] newVectors() {
        return new Vector[] {LONG.newVector(), DOUBLE.newVector(), INT128.newVector(), BYTES.newVector()};
    }

    /** The stored form, and the place in {@link #newVectors}. */
    @SuppressWarnings("EnumOrdinal")
    public int code() {
        return ordinal();
    }

    public Vector newVector() {
        return switch (this) {
            case LONG -> new LongVector();
            case DOUBLE -> new DoubleVector();
            case INT128 -> new Int128Vector();
            case BYTES -> new BytesVector();
        };
    }
}
