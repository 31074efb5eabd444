package dev.ledgerline.api.schema;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.ledgerline.api.LedgerlineException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The type of a column. {@code toString} gives its name for messages. */
@JsonSerialize(using = DataTypeJson.Writer.class)
@JsonDeserialize(using = DataTypeJson.Reader.class)
public sealed interface DataType {
    /** Whether values have an order, so that the type can have bounds and can partition a table. */
    default boolean isScalar() {
        return this instanceof Primitive || this instanceof Decimal;
    }

    /** Whether a key column can have this type: whole numbers, strings and binary. */
    default boolean canBeKey() {
        return this instanceof Primitive primitive
                && switch (primitive) {
                    case BYTE, SHORT, INTEGER, LONG, STRING, BINARY -> true;
                    default -> false;
                };
    }

    /** Whether a column can change to the other type, although its files and statistics stay as they are. */
    default boolean widensTo(DataType other) {
        if (this instanceof Decimal from && other instanceof Decimal to) {
            return from.scale() == to.scale() && from.precision() < to.precision();
        }
        List<DataType> whole = List.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG);
        return (this == Primitive.FLOAT && other == Primitive.DOUBLE)
                || (whole.contains(this) && whole.indexOf(this) < whole.indexOf(other));
    }

    /** The scalar type with this name, such as {@code long} or {@code decimal(12,2)}. */
    static DataType parse(String name) {
        String spelling = name.strip().toLowerCase(Locale.ROOT);
        for (Primitive primitive : Primitive.values()) {
            if (primitive.toString().equals(spelling)) {
                return primitive;
            }
        }
        Matcher decimal = Decimal.SPELLING.matcher(spelling);
        if (decimal.matches()) {
            return new Decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
        }
        throw LedgerlineException.badRequest("The type '" + name + "' is unknown. Use one of "
                + Arrays.toString(Primitive.values()) + ", decimal(p,s), or a struct, array or map object.");
    }

    /** A type without parameters. */
    enum Primitive implements DataType {
        BOOLEAN,
        BYTE,
        SHORT,
        INTEGER,
        LONG,
        FLOAT,
        DOUBLE,
        DATE,
        TIMESTAMP,
        TIMESTAMP_NTZ,
        STRING,
        BINARY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** An exact number of {@code precision} digits, {@code scale} of them after the point. */
    record Decimal(int precision, int scale) implements DataType {
        public static final int MAX_PRECISION = 38;
        private static final Pattern SPELLING =
                Pattern.compile("decimal\\s*\\(\\s*(\\d{1,9})\\s*,\\s*(\\d{1,9})\\s*\\)");

        public Decimal {
            if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
                throw LedgerlineException.badRequest("decimal(" + precision + "," + scale
                        + ") is not a type. The precision is 1 to 38, and the scale 0 to the precision.");
            }
        }

        @Override
        public String toString() {
            return "decimal(" + precision + "," + scale + ")";
        }
    }

    /** Named fields, each with statistics of its own. */
    record Struct(List<Field> fields) implements DataType {
        public Struct {
            fields = List.copyOf(fields);
        }

        @Override
        public String toString() {
            return fields.stream()
                    .map(field -> field.name() + ":" + field.type())
                    .collect(Collectors.joining(",", "struct<", ">"));
        }
    }

    /** A list of values. Its only statistic is the null count. */
    record Array(DataType elementType, boolean containsNull) implements DataType {
        @Override
        public String toString() {
            return "array<" + elementType + ">";
        }
    }

    /** Values by key. Its only statistic is the null count. */
    record Map(DataType keyType, DataType valueType, boolean valueContainsNull) implements DataType {
        @Override
        public String toString() {
            return "map<" + keyType + "," + valueType + ">";
        }
    }
}
