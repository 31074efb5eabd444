package dev.ledgerline.bench.model;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * ASCII text that grows, with the model's values spelled into it. The JDK's formatters take longer over a file's
 * statistics than a coordinator takes to read them, so a load that used them would measure itself.
 */
final class Spelling {
    private static final int LONGEST_VALUE = Shape.MAX_STRING_BYTES;
    private static final long[] POWERS_OF_TEN = new long[19];

    static {
        Arrays.setAll(POWERS_OF_TEN, power -> power == 0 ? 1 : 10 * POWERS_OF_TEN[power - 1]);
    }

    private final byte[] spelled = new byte[LONGEST_VALUE];
    private byte[] bytes = new byte[2 * LONGEST_VALUE];
    private int size;

    static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    boolean isEmpty() {
        return size == 0;
    }

    Spelling clear() {
        size = 0;
        return this;
    }

    Spelling append(char letter) {
        makeRoom(1);
        bytes[size++] = (byte) letter;
        return this;
    }

    Spelling append(byte[] text) {
        return append(text, text.length);
    }

    Spelling append(Spelling other) {
        return append(other.bytes, other.size);
    }

    /** The value as JSON and SQL write it, without quotes. */
    Spelling value(Shape shape, long value) {
        DataType type = shape.type();
        if (type == Primitive.LONG || type == Primitive.INTEGER) {
            return number(value);
        } else if (type == Primitive.DATE) {
            return date(value);
        } else if (type == Primitive.TIMESTAMP) {
            return timestamp(value);
        } else if (type == Primitive.STRING) {
            return append(spelled, shape.spell(value, spelled));
        }
        return decimal(shape.number(value), shape == Shape.MEASURE ? 9 : 2);
    }

    Spelling number(long value) {
        return decimal(value, 0);
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, StandardCharsets.ISO_8859_1);
    }

    private Spelling decimal(long unscaled, int scale) {
        if (unscaled < 0) {
            append('-');
        }
        long magnitude = Math.absExact(unscaled);
        long whole = scale == 0 ? magnitude : magnitude / POWERS_OF_TEN[scale];
        int width = 1;
        while (width < POWERS_OF_TEN.length && whole >= POWERS_OF_TEN[width]) {
            width++;
        }
        digits(whole, width);
        return scale == 0 ? this : append('.').digits(magnitude, scale);
    }

    private Spelling date(long day) {
        makeRoom(LONGEST_VALUE);
        size = FileNames.spellDate(day, bytes, size);
        return this;
    }

    private Spelling timestamp(long millis) {
        long ofDay = Math.floorMod(millis, Arrivals.DAY_MILLIS);
        date(Math.floorDiv(millis, Arrivals.DAY_MILLIS)).append('T');
        digits(ofDay / 3_600_000, 2).append(':').digits(ofDay / 60_000 % 60, 2).append(':');
        digits(ofDay / 1_000 % 60, 2);
        return (ofDay % 1_000 == 0 ? this : append('.').digits(ofDay, 3)).append('Z');
    }

    /** The last {@code width} digits of a number that is not negative. */
    private Spelling digits(long value, int width) {
        makeRoom(width);
        long rest = value;
        for (int at = size + width - 1; at >= size; at--) {
            bytes[at] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        size += width;
        return this;
    }

    private Spelling append(byte[] text, int length) {
        makeRoom(length);
        System.arraycopy(text, 0, bytes, size, length);
        size += length;
        return this;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, 2 * (size + more));
        }
    }
}
