package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.apache.avro.generic.GenericFixed;
import org.jspecify.annotations.Nullable;

/** Single values in Iceberg's JSON. */
final class IcebergValues {
    private IcebergValues() {}

    /**
     * A filter's value as a condition takes it, or null if its meaning is in doubt. The specification spells dates
     * and times as text, and the Java client sends their number of days or microseconds.
     */
    static @Nullable Object literal(DataType type, JsonNode json) {
        JsonNode value = json.isObject() ? json.path("value") : json;
        try {
            if (type instanceof DataType.Decimal) {
                return value.isTextual() || value.isIntegralNumber() ? new BigDecimal(value.asText()) : null;
            }
            return type instanceof Primitive primitive ? primitiveLiteral(primitive, value) : null;
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException malformed) {
            return null;
        }
    }

    private static @Nullable Object primitiveLiteral(Primitive type, JsonNode value) {
        boolean whole = value.isIntegralNumber() && value.canConvertToLong();
        return switch (type) {
            case BOOLEAN -> value.isBoolean() ? value.booleanValue() : null;
            case BYTE, SHORT, INTEGER, LONG -> whole ? value.longValue() : null;
            case FLOAT -> exact(Float.parseFloat(value.asText()));
            case DOUBLE -> exact(Double.parseDouble(value.asText()));
            case DATE -> whole ? LocalDate.ofEpochDay(value.longValue()) : LocalDate.parse(value.asText());
            case TIMESTAMP, TIMESTAMP_NTZ -> whole ? instantOf(value.longValue()) : instantOf(type, value.asText());
            case STRING -> value.textValue();
            case BINARY -> value.isTextual() ? HexFormat.of().parseHex(value.asText()) : null;
        };
    }

    private static Number exact(double value) {
        return Double.isFinite(value) ? new BigDecimal(value) : (Number) value;
    }

    private static Instant instantOf(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private static Instant instantOf(Primitive type, String text) {
        return type == Primitive.TIMESTAMP
                ? Instant.parse(text)
                : LocalDateTime.parse(text).toInstant(ZoneOffset.UTC);
    }

    /** A manifest's partition value, as an action spells it. */
    static String partitionText(Field column, Object avro) {
        if (column.type() instanceof DataType.Decimal decimal) {
            return new BigDecimal(new BigInteger(((GenericFixed) avro).bytes()), decimal.scale()).toPlainString();
        }
        String text =
                switch ((Primitive) column.type()) {
                    case DATE -> LocalDate.ofEpochDay((Integer) avro).toString();
                    case TIMESTAMP -> localTime((Long) avro) + "Z";
                    case TIMESTAMP_NTZ -> localTime((Long) avro).replace('T', ' ');
                    case BINARY -> textOrEmpty((ByteBuffer) avro);
                    default -> avro.toString();
                };
        if (text.isEmpty()) {
            throw LedgerlineException.badRequest("The partition column '" + column.name()
                    + "' holds a value that is empty or not UTF-8, and would not be read back as it is."
                    + " Nothing was written.");
        }
        return text;
    }

    private static String textOrEmpty(ByteBuffer bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException notText) {
            return "";
        }
    }

    /** Writes a partition value. */
    static void write(DataType type, Vector values, int row, JsonBuffer out) {
        if (!values.isPresent(row)) {
            out.raw("null");
        } else if (type instanceof DataType.Decimal decimal) {
            BigInteger unscaled = values instanceof Int128Vector wide
                    ? wide.get(row)
                    : BigInteger.valueOf(((LongVector) values).get(row));
            out.string(new BigDecimal(unscaled, decimal.scale()).toPlainString());
        } else if (values instanceof LongVector longs) {
            write((Primitive) type, longs.get(row), out);
        } else if (values instanceof DoubleVector doubles) {
            out.raw(number(doubles.get(row)));
        } else if (type == Primitive.BINARY) {
            out.string(HexFormat.of().withUpperCase().formatHex(((BytesVector) values).get(row)));
        } else if (values instanceof BytesVector text) {
            out.string(text.data(), text.start(row), text.length(row));
        }
    }

    private static void write(Primitive type, long value, JsonBuffer out) {
        switch (type) {
            case BOOLEAN -> out.raw(value == 0 ? "false" : "true");
            case DATE -> out.string(LocalDate.ofEpochDay(value).toString());
            case TIMESTAMP -> out.string(localTime(value) + "+00:00");
            case TIMESTAMP_NTZ -> out.string(localTime(value));
            default -> out.number(value);
        }
    }

    /** Iceberg reads only JSON numbers here. One too large for a double reads as infinity; NaN has no spelling. */
    static String number(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "1e999" : "-1e999";
        }
        return Double.isNaN(value) ? "\"NaN\"" : Double.toString(value);
    }

    private static String localTime(long micros) {
        return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(instantOf(micros).atOffset(ZoneOffset.UTC));
    }
}
