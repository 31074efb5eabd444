package dev.ledgerline.rows.query;

import static dev.ledgerline.rows.query.Pushdown.ALL;
import static dev.ledgerline.rows.query.Pushdown.NONE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates DuckDB's bound filters into a scan condition that they imply. {@code NOT} is moved down to the terms, so a
 * term that has no translation can always become {@code TRUE}.
 */
final class ConditionText {
    private static final int MAX_DEPTH = 40;
    private static final Map<String, String> SIGNS = Map.of(
            "COMPARE_EQUAL", "=",
            "COMPARE_NOTEQUAL", "<>",
            "COMPARE_LESSTHAN", "<",
            "COMPARE_LESSTHANOREQUALTO", "<=",
            "COMPARE_GREATERTHAN", ">",
            "COMPARE_GREATERTHANOREQUALTO", ">=");
    private static final Map<String, String> MIRRORED = Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private final TableDefinition table;
    private final Function<JsonNode, @Nullable String> literals;
    private final List<JsonNode> dropped = new ArrayList<>();

    /** @param literals spells a constant, for a coordinator or for DuckDB */
    ConditionText(TableDefinition table, Function<JsonNode, @Nullable String> literals) {
        this.literals = literals;
        this.table = table;
    }

    /** Whether all conditions so far have just the truth values of their filters. */
    boolean wasExact() {
        return dropped.isEmpty();
    }

    /** Those that had no translation so far, for people. */
    List<String> droppedTerms() {
        return dropped.stream().map(term -> TermText.of(term, table)).distinct().toList();
    }

    String of(JsonNode filters) {
        return all(translateEach(filters, false, 0));
    }

    static String any(List<String> terms) {
        return join(terms, " OR ", ALL, NONE);
    }

    private static String all(List<String> terms) {
        return join(terms, " AND ", NONE, ALL);
    }

    private static String join(List<String> terms, String word, String decisive, String neutral) {
        List<String> kept =
                terms.stream().filter(term -> !term.equals(neutral)).distinct().toList();
        if (kept.contains(decisive)) {
            return decisive;
        }
        return kept.isEmpty() ? neutral : kept.size() == 1 ? kept.get(0) : "(" + String.join(word, kept) + ")";
    }

    private List<String> translateEach(JsonNode expressions, boolean negated, int depth) {
        List<String> terms = new ArrayList<>();
        expressions.forEach(expression ->
                terms.add(depth > MAX_DEPTH ? dropped(expression) : translate(expression, negated, depth)));
        return terms;
    }

    private String translate(JsonNode expression, boolean negated, int depth) {
        String kind = expression.path("type").asText();
        JsonNode children = expression.path("children");
        if (kind.equals("OPERATOR_NOT")) {
            return translate(children.path(0), !negated, depth);
        }
        if (kind.equals("CONJUNCTION_AND") || kind.equals("CONJUNCTION_OR")) {
            List<String> terms = translateEach(children, negated, depth + 1);
            return kind.equals("CONJUNCTION_AND") == negated ? any(terms) : all(terms);
        }
        String term = term(kind, expression, children);
        return term == null ? dropped(expression) : negated ? "NOT (" + term + ")" : term;
    }

    private String dropped(JsonNode term) {
        dropped.add(term);
        return ALL;
    }

    /** A condition with exactly the expression's truth value, unknown included; null if there is none. */
    private @Nullable String term(String kind, JsonNode expression, JsonNode children) {
        String sign = SIGNS.get(kind);
        if (sign != null) {
            String direct = compare(children.path(0), sign, children.path(1));
            return direct != null
                    ? direct
                    : compare(children.path(1), MIRRORED.getOrDefault(sign, sign), children.path(0));
        }
        Operand whole = Operand.of(expression, table);
        if (whole != null) {
            return whole.type() == Primitive.BOOLEAN ? whole.column() + " = TRUE" : null;
        }
        Operand operand = Operand.of(children.path(0), table);
        if (operand == null) {
            return null;
        }
        return switch (kind) {
            case "OPERATOR_IS_NULL" -> operand.column() + " IS NULL";
            case "OPERATOR_IS_NOT_NULL" -> operand.column() + " IS NOT NULL";
            case "COMPARE_BETWEEN" -> between(operand, expression.path("function_data"), children);
            case "COMPARE_IN" -> in(operand, children);
            default ->
                Operand.isCall(expression, "prefix") || Operand.isCall(expression, "starts_with")
                        ? prefix(operand, children.path(1))
                        : null;
        };
    }

    private @Nullable String compare(JsonNode column, String sign, JsonNode constant) {
        Operand operand = Operand.of(column, table);
        return operand == null ? null : compare(operand, sign, constant);
    }

    private @Nullable String compare(Operand operand, String sign, JsonNode constant) {
        return operand.compare(sign, constant, literals.apply(constant));
    }

    private @Nullable String between(Operand operand, JsonNode ends, JsonNode children) {
        String lower = compare(operand, ends.path("lower_inclusive").asBoolean() ? ">=" : ">", children.path(1));
        String upper = compare(operand, ends.path("upper_inclusive").asBoolean() ? "<=" : "<", children.path(2));
        return lower == null || upper == null ? null : "(" + lower + " AND " + upper + ")";
    }

    private @Nullable String in(Operand operand, JsonNode children) {
        List<String> items = new ArrayList<>();
        for (int i = 1; i < children.size(); i++) {
            String item =
                    operand.cutToDate() ? compare(operand, "=", children.get(i)) : literals.apply(children.get(i));
            if (item == null) {
                return null;
            }
            items.add(item);
        }
        return operand.cutToDate() ? any(items) : operand.column() + " IN (" + String.join(", ", items) + ")";
    }

    private @Nullable String prefix(Operand operand, JsonNode constant) {
        if (operand.type() != Primitive.STRING || literals.apply(constant) == null) {
            return null;
        }
        String prefix = constant.at("/value/value").asText();
        String escaped = prefix.replaceAll("[%_!]", "!$0");
        return operand.column() + " LIKE " + Sql.text(escaped + "%") + (escaped.equals(prefix) ? "" : " ESCAPE '!'");
    }
}
