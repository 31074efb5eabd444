package dev.ledgerline.core.action;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;

/**
 * How the values of one scalar type are held in a vector, read from text and written as JSON. Immutable.
 *
 * <pre>
 * boolean                      LONG    0 or 1
 * byte, short, integer, long   LONG
 * decimal up to 18 digits      LONG    unscaled
 * wider decimals               INT128  unscaled
 * float, double                DOUBLE  a float is widened exactly
 * date                         LONG    days since 1970
 * timestamp, timestamp_ntz     LONG    microseconds since 1970, in UTC
 * string, binary               BYTES   the text's UTF-8
 * </pre>
 */
public abstract class ValueCodec {
    private final Kind kind;

    ValueCodec(Kind kind) {
        this.kind = kind;
    }

    /** The codec of a type for which {@link DataType#isScalar} holds. */
    public static ValueCodec of(DataType type) {
        if (type instanceof DataType.Decimal decimal) {
            return ExactNumberCodec.decimal(decimal.precision(), decimal.scale());
        }
        if (!(type instanceof DataType.Primitive primitive)) {
            throw new IllegalArgumentException("The values of " + type + " have no order");
        }
        return switch (primitive) {
            case BOOLEAN -> new BooleanCodec();
            case BYTE -> ExactNumberCodec.whole(Byte.SIZE);
            case SHORT -> ExactNumberCodec.whole(Short.SIZE);
            case INTEGER -> ExactNumberCodec.whole(Integer.SIZE);
            case LONG -> ExactNumberCodec.whole(Long.SIZE);
            case FLOAT -> new FloatingCodec(true);
            case DOUBLE -> new FloatingCodec(false);
            case DATE -> new DateCodec();
            case TIMESTAMP -> new TimestampCodec(true);
            case TIMESTAMP_NTZ -> new TimestampCodec(false);
            case STRING, BINARY -> new TextCodec();
        };
    }

    public final Kind kind() {
        return kind;
    }

    /**
     * Sets a row from a statistic or a partition value. A bound that cannot be loosened to a value leaves it missing.
     *
     * @throws IllegalArgumentException if the text is no value of the type; the message says what one looks like
     */
    public final void parse(String text, Rounding rounding, Vector into, int row) {
        parse(new Token().set(text), rounding, into, row);
    }

    /** A present value as JSON. */
    public final String text(Vector values, int row) {
        JsonBuffer json = new JsonBuffer(64);
        write(values, row, json);
        return json.toString();
    }

    abstract void parse(Token text, Rounding rounding, Vector into, int row);

    abstract void write(Vector values, int row, JsonBuffer out);
}
