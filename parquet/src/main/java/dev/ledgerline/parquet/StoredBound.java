package dev.ledgerline.parquet;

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
import org.jspecify.annotations.Nullable;

/**
 * Spells a bound from a Parquet footer as JSON, or as null if it is in any doubt. Times have no zone, and sort as text.
 */
final class StoredBound {
    private StoredBound() {}

    static @Nullable JsonNode of(StoredChunk chunk, boolean isMaximum, DataType type) {
        byte[] bound = chunk.orderedBound(isMaximum);
        if (bound == null) {
            return null;
        }
        ByteBuffer plain = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN);
        int bytes = bound.length;
        return switch (chunk.metadata().getType()) {
            case BOOLEAN, INT32, INT64 -> whole(chunk.whole(bound), type);
            // JSON has no infinity, and a bound at one rules out next to nothing. A NaN is no bound.
            case FLOAT ->
                bytes == Float.BYTES && Float.isFinite(plain.getFloat(0)) ? single(plain.getFloat(), type) : null;
            case DOUBLE ->
                bytes == Double.BYTES && Double.isFinite(plain.getDouble(0))
                        ? DoubleNode.valueOf(plain.getDouble())
                        : null;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
                type instanceof DataType.Decimal ? whole(chunk.whole(bound), type) : text(plain, type);
            // Writers order these in any way.
            case INT96 -> null;
        };
    }

    /** The shortest text of a float names another number as a double. */
    private static JsonNode single(float value, DataType type) {
        return type == Primitive.DOUBLE ? DoubleNode.valueOf(value) : FloatNode.valueOf(value);
    }

    private static @Nullable JsonNode whole(@Nullable BigInteger number, DataType type) {
        if (number == null) {
            return null;
        } else if (type instanceof DataType.Decimal decimal) {
            return DecimalNode.valueOf(new BigDecimal(number, decimal.scale()));
        } else if (type == Primitive.BOOLEAN) {
            return BooleanNode.valueOf(number.signum() != 0);
        }
        long value = number.longValue();
        if (type == Primitive.DATE && value == (int) value) {
            LocalDate date = LocalDate.ofEpochDay(value);
            return isPlain(date.getYear()) ? TextNode.valueOf(date.toString()) : null;
        }
        if (type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            LocalDateTime time = LocalDateTime.ofInstant(Instant.EPOCH.plus(value, ChronoUnit.MICROS), ZoneOffset.UTC);
            return isPlain(time.getYear())
                    ? TextNode.valueOf(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time))
                    : null;
        }
        return LongNode.valueOf(value);
    }

    private static boolean isPlain(int year) {
        return year >= 1 && year <= 9999;
    }

    private static @Nullable JsonNode text(ByteBuffer plain, DataType type) {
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
