package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.math.BigInteger;

/**
 * Writes bounds in Iceberg's binary form, as Avro's bytes. Iceberg takes a bound at its word, so each is widened by all
 * that Ledgerline's own plans allow for.
 */
final class BinaryValues {
    /** A maximum of so many bytes may have 32 characters, and then covers every text that starts with it. */
    private static final int MAY_BE_CUT_BYTES = 32;

    private static final int LONGEST_TEXT_BYTES = 64;
    private static final int MICROS_PER_MILLI = 1000;

    private BinaryValues() {}

    static boolean isFloating(DataType type) {
        return type == Primitive.FLOAT || type == Primitive.DOUBLE;
    }

    /** Returns false, and writes nothing, if Iceberg has no bound for the value. */
    static boolean writeBound(DataType type, Vector values, int row, boolean isUpper, ByteSink out) {
        if (!values.isPresent(row) || type == Primitive.BINARY) {
            return false;
        } else if (values instanceof BytesVector texts) {
            return writeText(texts.data(), texts.start(row), texts.length(row), isUpper, out);
        } else if (values instanceof DoubleVector numbers) {
            return writeFloating(type, numbers.get(row), isUpper, out);
        } else if (type instanceof DataType.Decimal && values instanceof LongVector numbers) {
            writeUnscaled(numbers.get(row), out);
        } else if (type instanceof DataType.Decimal) {
            byte[] unscaled = unscaled(values, row).toByteArray();
            writeBytes(unscaled, 0, unscaled.length, out);
        } else {
            writeWhole((Primitive) type, ((LongVector) values).get(row), isUpper, out);
        }
        return true;
    }

    static BigInteger unscaled(Vector values, int row) {
        return values instanceof Int128Vector wide ? wide.get(row) : BigInteger.valueOf(((LongVector) values).get(row));
    }

    static void writeBytes(byte[] bytes, int start, int length, ByteSink out) {
        out.writeZigzag(length);
        append(bytes, start, length, out);
    }

    static void append(byte[] bytes, int start, int length, ByteSink out) {
        out.reserve(length);
        System.arraycopy(bytes, start, out.bytes, out.size, length);
        out.size += length;
    }

    /** In two's complement, the highest byte first, and in as few as it needs. */
    private static void writeUnscaled(long value, ByteSink out) {
        int bytes = (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / Byte.SIZE + 1;
        out.writeZigzag(bytes);
        for (int i = bytes - 1; i >= 0; i--) {
            out.writeByte((int) (value >> (i * Byte.SIZE)));
        }
    }

    private static void writeWhole(Primitive type, long value, boolean isUpper, ByteSink out) {
        switch (type) {
            case BOOLEAN -> {
                out.writeZigzag(1);
                out.writeByte((int) value);
            }
            case BYTE, SHORT, INTEGER, DATE -> {
                out.writeZigzag(Integer.BYTES);
                out.writeInt((int) value);
            }
            default -> {
                boolean mayBeCut = isUpper && type != Primitive.LONG && value % MICROS_PER_MILLI == 0;
                out.writeZigzag(Long.BYTES);
                out.writeLong(mayBeCut ? Math.max(value, value + MICROS_PER_MILLI - 1) : value);
            }
        }
    }

    /** Iceberg puts -0.0 below 0.0, and has no bound that is NaN. */
    private static boolean writeFloating(DataType type, double value, boolean isUpper, ByteSink out) {
        if (Double.isNaN(value)) {
            return false;
        }
        double bound = value != 0 ? value : isUpper ? 0.0 : -0.0;
        if (type == Primitive.FLOAT) {
            out.writeZigzag(Float.BYTES);
            out.writeInt(Float.floatToRawIntBits((float) bound));
        } else {
            out.writeZigzag(Double.BYTES);
            out.writeLong(Double.doubleToRawLongBits(bound));
        }
        return true;
    }

    private static boolean writeText(byte[] text, int start, int length, boolean isUpper, ByteSink out) {
        boolean isRaised = isUpper && length >= MAY_BE_CUT_BYTES;
        int kept = Math.min(length, LONGEST_TEXT_BYTES);
        while (kept > 0
                && ((kept < length && isInsideCharacter(text[start + kept]))
                        || (isRaised && !canBeRaised(text[start + kept - 1])))) {
            kept--;
        }
        if (isRaised && kept == 0) {
            return false;
        }
        writeBytes(text, start, kept, out);
        if (isRaised) {
            out.bytes[out.size - 1]++;
        }
        return true;
    }

    private static boolean isInsideCharacter(byte next) {
        return (next & 0xC0) == 0x80;
    }

    /** Whether the character that ends with this byte has a successor which differs only there. */
    private static boolean canBeRaised(byte last) {
        return last != 0x7F && last != (byte) 0xBF;
    }
}
