package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import java.time.LocalDate;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scalar column in one of DuckDB's bound expressions, seen through casts that change no value.
 *
 * @param column its name in a condition
 * @param cutToDate whether it is a timestamp that was cast to its date, the one cast that does change values
 */
record Operand(String column, DataType type, boolean cutToDate) {
    private static final Set<String> WHOLE_TYPES = Set.of("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT");
    private static final Set<String> TIMESTAMP_TYPES = Set.of("TIMESTAMP", "TIMESTAMP WITH TIME ZONE");

    static @Nullable Operand of(JsonNode expression, TableDefinition table) {
        Operand operand = resolve(expression, table);
        return operand != null && operand.type.isScalar() ? operand : null;
    }

    static boolean isCall(JsonNode expression, String function) {
        JsonNode path = expression.at("/qname/path");
        return path.path(path.size() - 1).asText().equals(function);
    }

    /** The comparison with a constant; null if the constant has no {@code literal}. */
    @Nullable
    String compare(String sign, JsonNode constant, @Nullable String literal) {
        if (literal == null || !cutToDate) {
            return literal == null ? null : column + " " + sign + " " + literal;
        }
        LocalDate day = LocalDate.ofEpochDay(constant.at("/value/value").asLong());
        if (day.plusDays(1).getYear() > Constants.LAST_YEAR) {
            return null;
        }
        String start = "TIMESTAMP '" + day + " 00:00:00'";
        String end = "TIMESTAMP '" + day.plusDays(1) + " 00:00:00'";
        return switch (sign) {
            case "<", ">=" -> column + " " + sign + " " + start;
            case "<=" -> column + " < " + end;
            case ">" -> column + " >= " + end;
            case "=" -> "(%1$s >= %2$s AND %1$s < %3$s)".formatted(column, start, end);
            default -> "(%1$s < %2$s OR %1$s >= %3$s)".formatted(column, start, end);
        };
    }

    private static @Nullable Operand resolve(JsonNode expression, TableDefinition table) {
        if (Constants.hasCollation(expression.path("return_type"))) {
            return null;
        }
        if (expression.path("type").asText().equals("BOUND_REF")) {
            Field field = table.schema().get(expression.path("index").asInt());
            return new Operand(Sql.name(field.name()), field.type(), false);
        }
        boolean isCast = expression.path("type").asText().equals("OPERATOR_CAST");
        Operand inner =
                isCast || isCall(expression, "struct_extract") ? resolve(expression.at("/children/0"), table) : null;
        if (inner == null || inner.cutToDate) {
            return null;
        }
        return isCast
                ? inner.through(expression)
                : inner.member(expression.at("/children/1/value/value").asText());
    }

    private @Nullable Operand member(String name) {
        if (!(type instanceof DataType.Struct struct)) {
            return null;
        }
        return struct.fields().stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .findFirst()
                .map(field -> new Operand(column + "." + Sql.name(field.name()), field.type(), false))
                .orElse(null);
    }

    /** A cast that overflows fails the query, so only one that rounds, or that gives null instead, changes a value. */
    private @Nullable Operand through(JsonNode cast) {
        if (cast.at("/function_data/try_cast").asBoolean(true)) {
            return null;
        }
        String target = cast.at("/return_type/id").asText();
        if (Types.isTime(type) && target.equals("DATE")) {
            return new Operand(column, type, type != Primitive.DATE);
        }
        if (Types.isTime(type)) {
            return TIMESTAMP_TYPES.contains(target) ? this : null;
        }
        boolean exactTarget = WHOLE_TYPES.contains(target) || target.equals("DECIMAL");
        int targetScale = cast.at("/return_type/type_info/scale").asInt();
        boolean keepsDigits =
                Types.isWhole(type) || (type instanceof DataType.Decimal decimal && decimal.scale() <= targetScale);
        return exactTarget && keepsDigits ? this : null;
    }
}
