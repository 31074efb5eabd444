package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.rows.duck.Sql;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Spells the constants of DuckDB's plans as literals of a scan condition. */
final class Constants {
    static final int LAST_YEAR = 9999;

    private Constants() {}

    static boolean hasCollation(JsonNode type) {
        return !type.at("/type_info/collation").asText().isEmpty();
    }

    /** Null for anything but a constant that is not null and that a condition can state exactly. */
    static @Nullable String literal(JsonNode expression) {
        JsonNode type = expression.at("/value/type");
        JsonNode value = expression.at("/value/value");
        if (!expression.path("type").asText().equals("VALUE_CONSTANT") || value.isMissingNode() || hasCollation(type)) {
            return null;
        }
        return switch (type.path("id").asText()) {
            case "BOOLEAN" -> value.asBoolean() ? "TRUE" : "FALSE";
            case "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT" ->
                whole(value).toString();
            case "DECIMAL" ->
                new BigDecimal(whole(value), type.at("/type_info/scale").asInt()).toPlainString();
            case "FLOAT", "DOUBLE" -> floating(value);
            case "VARCHAR" -> Sql.text(value.asText());
            case "DATE" -> date(LocalDate.ofEpochDay(value.asLong()));
            case "TIMESTAMP", "TIMESTAMP WITH TIME ZONE" -> timestamp(value.asLong());
            default -> null;
        };
    }

    /** The same in DuckDB's SQL, which would give a bare number another type, and so perhaps another value. */
    static @Nullable String typedLiteral(JsonNode expression) {
        String literal = literal(expression);
        if (literal == null || literal.contains("\0")) {
            return null;
        }
        JsonNode type = expression.at("/value/type");
        return switch (type.path("id").asText()) {
            case "FLOAT", "DOUBLE" ->
                Sql.text(literal.replace("'", "")) + "::" + type.path("id").asText();
            case "DECIMAL" ->
                "'%s'::DECIMAL(%s, %s)"
                        .formatted(
                                literal,
                                type.at("/type_info/width").asInt(),
                                type.at("/type_info/scale").asInt());
            case "TIMESTAMP WITH TIME ZONE" -> literal.replace("TIMESTAMP", "TIMESTAMPTZ");
            default -> literal;
        };
    }

    private static BigInteger whole(JsonNode value) {
        return value.isObject()
                ? value.path("upper")
                        .bigIntegerValue()
                        .shiftLeft(Long.SIZE)
                        .add(value.path("lower").bigIntegerValue())
                : value.bigIntegerValue();
    }

    private static String floating(JsonNode value) {
        if (value.isNumber()) {
            return Double.toString(value.doubleValue());
        }
        String word = value.asText();
        return word.matches("(?i)-?nan") ? "'NaN'" : word.startsWith("-") ? "'-Infinity'" : "'Infinity'";
    }

    private static @Nullable String date(LocalDate date) {
        return isOrdinary(date) ? "DATE '" + date + "'" : null;
    }

    private static @Nullable String timestamp(long micros) {
        LocalDateTime time = LocalDateTime.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC);
        return isOrdinary(time.toLocalDate())
                ? "TIMESTAMP '" + time.toLocalDate() + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + "'"
                : null;
    }

    private static boolean isOrdinary(LocalDate date) {
        return date.getYear() >= 1 && date.getYear() <= LAST_YEAR;
    }
}
