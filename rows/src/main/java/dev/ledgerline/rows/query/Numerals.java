package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The numbers in a syntax tree, in groups that DuckDB must give the same type: the elements of one list, or the same
 * place in terms that differ only in their literals.
 */
final class Numerals {
    private static final Set<String> ARITHMETIC = Set.of(
            "+",
            "-",
            "*",
            "%",
            "//",
            "add",
            "subtract",
            "multiply",
            "divide",
            "mod",
            "abs",
            "round",
            "trunc",
            "floor",
            "ceil",
            "ceiling");
    private static final Set<String> NOT_OF_FORM = Set.of("query_location", "query_location_length", "alias");

    private final Engine engine;
    private final Syntax syntax;
    private final Map<String, List<Numeral>> groups = new LinkedHashMap<>();
    private final Map<String, Integer> terms = new HashMap<>();
    private final Deque<JsonNode> enclosing = new ArrayDeque<>();

    Numerals(Engine engine, JsonNode tree) {
        this.engine = engine;
        syntax = new Syntax(engine);
        visit(tree, "", false);
    }

    static boolean isArithmetic(JsonNode expression) {
        return isArithmetic(expression.path("function_name").asText());
    }

    static boolean isArithmetic(String function) {
        return ARITHMETIC.contains(function.toLowerCase(Locale.ROOT));
    }

    Collection<List<Numeral>> groups() {
        return groups.values();
    }

    /** A group together with its repeats, as where a grouped expression is spelled again. */
    List<Numeral> withRepeats(List<Numeral> group) {
        String context = contextOf(group);
        Set<BigDecimal> values = group.stream().map(Numeral::value).collect(Collectors.toSet());
        return groups().stream()
                .filter(other -> other.stream().map(Numeral::value).anyMatch(values::contains))
                .filter(other -> contextOf(other).equals(context))
                .flatMap(List::stream)
                .toList();
    }

    private static String contextOf(List<Numeral> group) {
        return group.get(0).enclosing().stream()
                .filter(expression -> expression.findValue("column_names") != null)
                .findFirst()
                .map(expression -> formOf(expression, false))
                .orElseGet(group.get(0).node()::toString);
    }

    /**
     * @param place is equal for numbers of one group
     * @param isUniform whether the node is a list of the tree whose elements get one type
     */
    private void visit(JsonNode node, String place, boolean isUniform) {
        BigDecimal value = valueOf(node);
        if (value != null) {
            groups.computeIfAbsent(place, key -> new ArrayList<>())
                    .add(new Numeral(node, value, List.copyOf(enclosing)));
        } else if (node.isArray()) {
            for (int i = 0; i < node.size(); i++) {
                int step = isUniform ? terms.computeIfAbsent(formOf(node.path(i), true), form -> terms.size()) : i;
                visit(node.path(i), place + "/" + step, false);
            }
        } else {
            boolean isExpression = node.has("class");
            if (isExpression) {
                enclosing.push(node);
            }
            node.forEachEntry((name, part) -> visit(part, place + "/" + name, part.isArray() && hasUniformParts(node)));
            if (isExpression) {
                enclosing.pop();
            }
        }
    }

    private static boolean hasUniformParts(JsonNode node) {
        return node.path("function_name").asText().equals("list_value")
                || node.path("type")
                        .asText()
                        .matches("COMPARE_(NOT_)?IN|CONJUNCTION_.*|CASE_EXPR|ARRAY_CONSTRUCTOR|EXPRESSION_LIST");
    }

    private @Nullable BigDecimal valueOf(JsonNode node) {
        if (node.has("literal")) {
            return literalOf(node);
        }
        if (!isConstant(node)) {
            return null;
        }
        String select =
                "SELECT typeof(n), n::VARCHAR FROM (SELECT TRY(%s) AS n)".formatted(syntax.spellExpression(node));
        // An unused WITH query may hold one that does not bind.
        if (Introspection.boundPlan(engine, select).isEmpty()) {
            return null;
        }
        return Numeral.parse(
                engine.list(select, row -> BoundCast.isExactNumber(row.getString(1)) ? row.getString(2) : "")
                        .get(0));
    }

    private static @Nullable BigDecimal literalOf(JsonNode node) {
        String text = node.at("/literal/text").asText();
        return switch (node.at("/literal/kind").asText()) {
            case "STRING" -> Numeral.parse(text);
            case "INTEGER", "NUMERIC" -> Numeral.parse(text.replace("_", ""));
            default -> null;
        };
    }

    private static boolean isConstant(JsonNode node) {
        return literalOf(node) != null
                || (isArithmetic(node)
                        && node.path("schema").asText().isEmpty()
                        && node.path("arguments").valueStream().allMatch(each -> isConstant(each.path("expression"))));
    }

    /** What is left of a node without its places in the text and the values of its numbers. */
    static String formOf(JsonNode node, boolean withQualifiers) {
        if (literalOf(node) != null) {
            return "?";
        } else if (!withQualifiers && node.has("column_names")) {
            return Syntax.columnOf(node).toLowerCase(Locale.ROOT);
        } else if (node.isValueNode()) {
            return node.toString();
        }
        StringBuilder form = new StringBuilder("(");
        if (node.isArray()) {
            node.forEach(element -> form.append(formOf(element, withQualifiers)));
        }
        node.forEachEntry((name, part) -> form.append(NOT_OF_FORM.contains(name) ? "" : formOf(part, withQualifiers)));
        if (node.path("type").asText().equals("ARRAY_EXTRACT")) {
            // This number chooses a member, and so a type.
            form.append(node.at("/children/1/literal"));
        }
        return form.append(')').toString();
    }
}
