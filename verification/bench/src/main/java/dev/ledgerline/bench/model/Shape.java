package dev.ledgerline.bench.model;

import static dev.ledgerline.bench.model.Spelling.ascii;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.util.Arrays;

/**
 * How a column's bounds are spread. The model holds every bound as a {@code long} that orders like the real value:
 * days, milliseconds, hundredths (billionths for {@link #MEASURE}), or the number that a string spells.
 */
public enum Shape {
    /** The day of {@link #EVENT_TIME}. */
    EVENT_DATE(Primitive.DATE),
    /** Follows arrival, except in late files. */
    EVENT_TIME(Primitive.TIMESTAMP),
    /** Narrow within a file, and unrelated to its path and time. */
    NARROW_ID(Primitive.LONG),
    NARROW_CODE(Primitive.STRING),
    /** Spans the usual range in every file; one file in a thousand holds an outlier. */
    WEIGHT(Primitive.DOUBLE),
    // The rest span nearly their whole range in every file.
    ID(Primitive.LONG),
    COUNT(Primitive.INTEGER),
    MEASURE(Primitive.DOUBLE),
    /** All null in one file of eight. */
    SENSOR(Primitive.DOUBLE),
    MONEY(new DataType.Decimal(12, 2)),
    TIME(Primitive.TIMESTAMP),
    DATE(Primitive.DATE),
    WORD(Primitive.STRING),
    PLACE(Primitive.STRING),
    SERIAL(Primitive.STRING),
    /** All null in every file. */
    UNUSED(Primitive.STRING),
    /**
     * The first partition column of {@link Layout#NESTED}: 500 values, of which the first has an eighth of the files.
     */
    DEPOT(Primitive.STRING),
    // These are spread like the queried shapes, and have other types.
    DAY_TEXT(Primitive.STRING, EVENT_DATE),
    EPOCH_MILLIS(Primitive.LONG, EVENT_TIME),
    /** All values share their first 40 bytes. */
    NARROW_URN(Primitive.STRING, NARROW_ID),
    /** Comes in clumps, with ever wider gaps between them. */
    NARROW_AMOUNT(new DataType.Decimal(38, 2), NARROW_CODE),
    FEE(new DataType.Decimal(9, 2), WEIGHT);

    public static final int MAX_STRING_BYTES = 52;

    private static final byte[] HEX_DIGITS = ascii("0123456789ABCDEF");
    private static final byte[] NARROW_CODE_PREFIX = ascii("HF");
    private static final byte[] PLACE_PREFIX = ascii("DP-");
    private static final byte[] SERIAL_PREFIX = ascii("SN");
    private static final byte[] DEPOT_PREFIX = ascii("D");
    private static final byte[] URN_PREFIX = ascii("urn:example:payments:europe-west:ledger:");
    private static final byte[][] WORDS = Arrays.stream(("accepted archived boarded booked cancelled collected delayed"
                            + " delivered inspected loaded pending refused stored transferred unloaded weighed")
                    .split(" ", -1))
            .map(Spelling::ascii)
            .toArray(byte[][]::new);

    @SuppressWarnings("ImmutableEnumChecker") // Scalar types are immutable.
    private final DataType type;

    private final Shape spread;

    Shape(DataType type) {
        this.type = type;
        this.spread = this;
    }

    Shape(DataType type, Shape spread) {
        this.type = type;
        this.spread = spread;
    }

    /** The shape whose bounds this one has in the model. */
    Shape spread() {
        return spread;
    }

    /** The real value, unscaled, of a column of numbers. The order is kept. */
    public long number(long value) {
        long clump = this == NARROW_AMOUNT ? value >>> 22 : 0;
        return value + clump * clump * clump;
    }

    public DataType type() {
        return type;
    }

    /** Whether the benchmark's queries name columns of this shape. */
    boolean isQueried() {
        return spread.compareTo(WEIGHT) <= 0;
    }

    /** Spells a string column's value at the start of {@code into}, and returns its length. */
    public int spell(long value, byte[] into) {
        return switch (this) {
            case NARROW_CODE -> spell(NARROW_CODE_PREFIX, value, 12, into);
            case PLACE -> spell(PLACE_PREFIX, value, 5, into);
            case SERIAL -> spell(SERIAL_PREFIX, value, 15, into);
            case DEPOT -> spell(DEPOT_PREFIX, value, 3, into);
            case NARROW_URN -> spell(URN_PREFIX, value, 12, into);
            case DAY_TEXT -> FileNames.spellDate(value, into, 0);
            default -> spell(WORDS[(int) value], 0, 0, into);
        };
    }

    /** The value as JSON and SQL write it, without quotes. */
    public String text(long value) {
        return new Spelling().value(this, value).toString();
    }

    /** The value of a column of doubles. */
    public double toDouble(long value) {
        return value / (this == MEASURE ? 1e9 : 1e2);
    }

    public boolean isQuoted() {
        return type == Primitive.STRING || type == Primitive.DATE || type == Primitive.TIMESTAMP;
    }

    private static int spell(byte[] prefix, long value, int digits, byte[] into) {
        System.arraycopy(prefix, 0, into, 0, prefix.length);
        for (int digit = 0; digit < digits; digit++) {
            into[prefix.length + digit] = HEX_DIGITS[(int) (value >>> (4 * (digits - 1 - digit))) & 15];
        }
        return prefix.length + digits;
    }
}
