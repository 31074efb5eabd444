package dev.ledgerline.rows.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Spells a bound from a Parquet footer as JSON, or as null if it is in any doubt. Times have no zone, and sort as text.
 */
final class StoredBound {
    private StoredBound() {}

    static @Nullable JsonNode of(@Nullable ByteBuffer bound, SchemaElement stored, DataType type) {
        if (bound == null) {
            return null;
        }
        ByteBuffer plain = bound.slice().order(ByteOrder.LITTLE_ENDIAN);
        int bytes = plain.remaining();
        return switch (stored.getType()) {
            case BOOLEAN -> bytes == 1 ? BooleanNode.valueOf(plain.get() != 0) : null;
            case INT32 -> bytes == Integer.BYTES ? whole(plain.getInt(), stored, type) : null;
            case INT64 -> bytes == Long.BYTES ? whole(plain.getLong(), stored, type) : null;
            // JSON has no infinity, and a bound at one rules out next to nothing. A NaN is no bound.
            case FLOAT ->
                bytes == Float.BYTES && Float.isFinite(plain.getFloat(0)) ? FloatNode.valueOf(plain.getFloat()) : null;
            case DOUBLE ->
                bytes == Double.BYTES && Double.isFinite(plain.getDouble(0))
                        ? DoubleNode.valueOf(plain.getDouble())
                        : null;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> bytes(plain, type);
            // Writers order these in any way.
            case INT96 -> null;
        };
    }

    private static @Nullable JsonNode whole(long value, SchemaElement stored, DataType type) {
        if (type instanceof DataType.Decimal decimal) {
            return DecimalNode.valueOf(BigDecimal.valueOf(value, decimal.scale()));
        }
        if (type == Primitive.DATE && value == (int) value) {
            LocalDate date = LocalDate.ofEpochDay(value);
            return isPlain(date.getYear()) ? TextNode.valueOf(date.toString()) : null;
        }
        if (type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            LocalDateTime time = LocalDateTime.ofInstant(Instant.EPOCH.plus(value, unitOf(stored)), ZoneOffset.UTC);
            return isPlain(time.getYear())
                    ? TextNode.valueOf(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time))
                    : null;
        }
        return LongNode.valueOf(value);
    }

    /** Files with nanoseconds are copied, never registered. */
    private static ChronoUnit unitOf(SchemaElement stored) {
        boolean hasUnit = stored.isSetLogicalType() && stored.getLogicalType().isSetTIMESTAMP();
        boolean millis = hasUnit
                ? stored.getLogicalType().getTIMESTAMP().getUnit().isSetMILLIS()
                : stored.getConverted_type() == ConvertedType.TIMESTAMP_MILLIS;
        return millis ? ChronoUnit.MILLIS : ChronoUnit.MICROS;
    }

    private static boolean isPlain(int year) {
        return year >= 1 && year <= 9999;
    }

    private static @Nullable JsonNode bytes(ByteBuffer plain, DataType type) {
        if (type instanceof DataType.Decimal decimal && plain.hasRemaining()) {
            byte[] bigEndian = new byte[plain.remaining()];
            plain.get(bigEndian);
            return DecimalNode.valueOf(new BigDecimal(new BigInteger(bigEndian), decimal.scale()));
        }
        try {
            return type == Primitive.STRING
                    ? TextNode.valueOf(
                            StandardCharsets.UTF_8.newDecoder().decode(plain).toString())
                    : null;
        } catch (CharacterCodingException cutInsideACharacter) {
            return null;
        }
    }
}
