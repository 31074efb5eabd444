package dev.ledgerline.rows.source;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Types;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns one column's values in a text file (see {@link Cells}) into values of its type, or refuses them. */
final class TextValues {
    static final String NULL_HINT = " If it stands for a missing value, name it with --null.";

    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private final NumberText numbers;
    private final Set<DecimalMark> marksInUse;
    private final TimeText times;

    TextValues(NumberText numbers, TimeText times, Set<DecimalMark> marksInUse) {
        this.numbers = numbers;
        this.times = times;
        this.marksInUse = marksInUse;
    }

    /**
     * A scalar as its usual Java type, with timestamps in UTC; a nested value as JSON text whose scalars are strings.
     */
    @Nullable
    Object convert(Object value, DataType type) {
        if (type == Primitive.STRING && value instanceof String text) {
            return wellFormed(text);
        }
        if (value instanceof Cells.Typed typed) {
            return typed.value();
        }
        if (value instanceof Cells.Blank || (value instanceof String text && text.isBlank())) {
            boolean canBeEmpty = type == Primitive.STRING || type == Primitive.BINARY;
            return canBeEmpty && value == Cells.Blank.EMPTY ? scalar(value, type) : null;
        }
        return type.isScalar() ? scalar(value, type) : nested(value, type).toString();
    }

    private Object scalar(Object value, DataType type) {
        if (value instanceof Map || value instanceof List) {
            throw BadValue.of(value, "is nested, but the type is " + type + ".");
        }
        if (type == Primitive.STRING) {
            return wellFormed(value.toString());
        }
        String text = value.toString().strip();
        if (Types.isNumber(type)) {
            return value instanceof Cells.JsonNumber
                    ? NumberText.parseJson(text, type)
                    : numbers.parse(text, type, marksInUse);
        }
        if (Types.isTime(type)) {
            return time(text, type);
        }
        return type == Primitive.BOOLEAN ? truth(text) : bytes(text);
    }

    /** JSON can spell half of a character, as programs do that cut a text short. UTF-8 would hold a question mark. */
    private static String wellFormed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
                throw BadValue.of(
                        text, "has half of a character, such as an emoji that was cut. Remove its \\u escape.");
            }
        }
        return text;
    }

    private Object time(String text, DataType type) {
        TimeText.Moment moment = times.parse(text);
        if (moment == null) {
            throw times.refusal(text);
        }
        LocalDateTime local = moment.local();
        int offsetSeconds = moment.offset() == null ? 0 : moment.offset().getTotalSeconds();
        if (!local.truncatedTo(ChronoUnit.MICROS).equals(local)) {
            throw BadValue.of(text, "is finer than the microseconds that a timestamp holds.");
        }
        if (type == Primitive.TIMESTAMP) {
            return local.minusSeconds(offsetSeconds);
        }
        if (offsetSeconds != 0 && (type != Primitive.DATE || moment.hasClock())) {
            throw BadValue.of(text, "has a time zone offset, which the type " + type + " would lose.");
        }
        if (type == Primitive.DATE && !local.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw BadValue.of(text, "has a time of day, which the type date would lose.");
        }
        return type == Primitive.DATE ? local.toLocalDate() : local;
    }

    private static Object truth(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw BadValue.of(text, "is not true or false." + NULL_HINT);
        };
    }

    private static Object bytes(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw BadValue.of(text, "is not Base64, in which text files hold binary values.");
        }
    }

    private JsonNode nested(@Nullable Object value, DataType type) {
        if (value == null) {
            return JSON.nullNode();
        }
        if (type.isScalar()) {
            return JSON.textNode(spell(scalar(value, type)));
        }
        if (type instanceof DataType.Array array && value instanceof List<?> elements) {
            ArrayNode list = JSON.arrayNode();
            elements.forEach(element -> list.add(nested(element, array.elementType())));
            return list;
        }
        if (type instanceof DataType.Map map && value instanceof Map<?, ?> members) {
            if (!map.keyType().isScalar() && !members.isEmpty()) {
                throw BadValue.of(value, "is a map with nested keys, which JSON cannot spell. Append it from Parquet.");
            }
            ObjectNode object = JSON.objectNode();
            members.forEach((key, held) -> put(object, spell(scalar(key, map.keyType())), held, map.valueType()));
            return object;
        }
        if (type instanceof DataType.Struct struct && value instanceof Map<?, ?> members) {
            return struct(members, struct.fields());
        }
        throw BadValue.of(value, "is not a " + type + ".");
    }

    private JsonNode struct(Map<?, ?> members, List<Field> fields) {
        ObjectNode object = JSON.objectNode();
        members.forEach((name, held) -> {
            Field field = fields.stream()
                    .filter(candidate -> candidate.name().equalsIgnoreCase(name.toString()))
                    .findFirst()
                    .orElseThrow(() -> BadValue.of(name, "is not one of its fields."));
            put(object, field.name(), held, field.type());
        });
        fields.forEach(field -> object.putIfAbsent(field.name(), JSON.nullNode()));
        return object;
    }

    private void put(ObjectNode object, String name, @Nullable Object value, DataType type) {
        if (object.replace(name, nested(value, type)) != null) {
            throw BadValue.of(name, "appears twice.");
        }
    }

    /** The text that DuckDB casts back to the same value. */
    static String spell(Object scalar) {
        if (scalar instanceof byte[] bytes) {
            return Base64.getEncoder().encodeToString(bytes);
        }
        if (scalar instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        if (scalar instanceof LocalDateTime time) {
            return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        }
        return scalar.toString();
    }
}
