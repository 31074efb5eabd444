package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression;
import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates an Iceberg filter. Whatever it does not understand keeps every file.
 *
 * <p>Iceberg's logic has two values, so a null is "not equal" to everything; hence negations are pushed down to the
 * terms, where the null case can be spelled out. A null or a NaN is neither less nor greater than a value, so no
 * comparison is the opposite of another.
 */
final class IcebergFilter {
    private static final Map<String, String> OPPOSITES = opposites(
            "is-null",
            "not-null",
            "is-nan",
            "not-nan",
            "eq",
            "not-eq",
            "in",
            "not-in",
            "starts-with",
            "not-starts-with",
            "and",
            "or",
            "true",
            "false");

    private static final Map<String, Operator> OPERATORS = Map.of(
            "eq", Operator.EQUAL,
            "lt", Operator.LESS,
            "lt-eq", Operator.LESS_OR_EQUAL,
            "gt", Operator.GREATER,
            "gt-eq", Operator.GREATER_OR_EQUAL);

    /** By dotted name in lower case. Null where two fields are spelled alike, such as {@code a.b} and {@code `a.b`}. */
    private final Map<String, @Nullable Leaf> leaves = new HashMap<>();

    private final Set<List<String>> testedForNull = new HashSet<>();

    /** A test of one leaf. */
    record Term(Leaf leaf, String type, boolean negated, Iterable<JsonNode> values) {}

    IcebergFilter(TableDefinition table) {
        for (Leaf leaf : table.leaves()) {
            String name = String.join(".", leaf.path()).toLowerCase(Locale.ROOT);
            leaves.put(name, leaves.containsKey(name) ? null : leaf);
        }
    }

    static Expression translate(JsonNode filter, TableDefinition table) {
        return new IcebergFilter(table).translate(filter, false);
    }

    /** For a client that may have bound the names to any of the table's schemas. Those that have had two meanings prune nothing. */
    static Expression translateForAnySchema(JsonNode filter, TableDefinition table, TableDefinition newest) {
        IcebergFilter translator = new IcebergFilter(table);
        if (newest.revision() > 0) {
            newest.history().formerNames().forEach(translator::forgetUnless);
            newest.leaves()
                    .forEach(leaf -> translator.forgetUnless(leaf.name().toLowerCase(Locale.ROOT), leaf.ordinal()));
        }
        return translator.translate(filter, false);
    }

    private void forgetUnless(String name, int key) {
        leaves.computeIfPresent(name, (same, leaf) -> leaf.ordinal() == key ? leaf : null);
    }

    /** The paths of the leaves that the filter tests with {@code IS NULL}, however that is spelled. */
    static Set<List<String>> testedForNull(JsonNode filter, TableDefinition table) {
        IcebergFilter translator = new IcebergFilter(table);
        translator.translate(filter, false);
        return translator.testedForNull;
    }

    static List<Term> termsOf(JsonNode filter, TableDefinition table) {
        return new IcebergFilter(table).termsOf(filter, false).toList();
    }

    private Stream<Term> termsOf(JsonNode filter, boolean negated) {
        return switch (typeOf(filter)) {
            case "not" -> termsOf(filter.path("child"), !negated);
            case "and", "or" ->
                Stream.concat(termsOf(filter.path("left"), negated), termsOf(filter.path("right"), negated));
            default -> Stream.ofNullable(termOf(filter, negated));
        };
    }

    @Nullable
    Term termOf(JsonNode filter, boolean negated) {
        Leaf leaf = leafOf(filter);
        Iterable<JsonNode> values = filter.has("value") ? List.of(filter.get("value")) : filter.path("values");
        return leaf == null ? null : new Term(leaf, typeOf(filter), negated, values);
    }

    private Expression translate(JsonNode filter, boolean negated) {
        String written = typeOf(filter);
        if (written.equals("not")) {
            return translate(filter.path("child"), !negated);
        }
        if (negated && OPERATORS.containsKey(written)) {
            return negatedComparison(written, filter);
        }
        String type = negated ? OPPOSITES.getOrDefault(written, "") : written;
        return switch (type) {
            case "true" -> Constant.TRUE;
            case "false" -> Constant.FALSE;
            case "and" -> new Expression.And(operands(filter, negated, new ArrayList<>()));
            case "or" -> new Expression.Or(operands(filter, negated, new ArrayList<>()));
            default -> term(type, filter);
        };
    }

    /** Iceberg nests a chain of ORs two by two. */
    private List<Expression> operands(JsonNode junction, boolean negated, List<Expression> into) {
        for (JsonNode side : List.of(junction.path("left"), junction.path("right"))) {
            if (typeOf(side).equals(typeOf(junction))) {
                operands(side, negated, into);
            } else {
                into.add(translate(side, negated));
            }
        }
        return into;
    }

    /** Null for a transform, or a name that is no leaf's. */
    @Nullable
    Leaf leafOf(JsonNode filter) {
        JsonNode operand = either(filter, "term", filter.has("child") ? "child" : "left");
        boolean isReference = operand.path("type").asText().equals("reference");
        // Bare text names a column only as a "term". In the newer fields it is a literal.
        JsonNode name = isReference ? either(operand, "name", "term") : filter.path("term");
        return name.isTextual() ? leaves.get(name.asText().toLowerCase(Locale.ROOT)) : null;
    }

    /** The specification has an older and a newer spelling for most parts of a term. */
    private static JsonNode either(JsonNode node, String field, String otherSpelling) {
        return node.has(field) ? node.get(field) : node.path(otherSpelling);
    }

    private Expression term(String type, JsonNode filter) {
        Leaf leaf = leafOf(filter);
        if (leaf == null) {
            return Constant.UNDECIDED;
        }
        Expression isNull = new Expression.IsNull(leaf.path());
        if (type.equals("is-null")) {
            testedForNull.add(leaf.path());
            return isNull;
        }
        if (type.equals("not-null")) {
            return new Expression.Not(isNull);
        }
        if (type.startsWith("not-")) {
            return negation(OPPOSITES.getOrDefault(type, ""), leaf, filter);
        }
        return positiveTerm(type, leaf, filter);
    }

    /** A plan's conditions take NaN for the greatest number, so they would not find it under "not greater". */
    private Expression negatedComparison(String type, JsonNode filter) {
        Leaf leaf = leafOf(filter);
        if (leaf == null) {
            return Constant.UNDECIDED;
        }
        Expression otherOrNull = negation(type, leaf, filter);
        return isFloating(leaf.type()) ? new Expression.Or(List.of(otherOrNull, isNan(leaf))) : otherOrNull;
    }

    private static Expression negation(String type, Leaf leaf, JsonNode filter) {
        return new Expression.Or(
                List.of(new Expression.Not(positiveTerm(type, leaf, filter)), new Expression.IsNull(leaf.path())));
    }

    static boolean isFloating(DataType type) {
        return type == Primitive.FLOAT || type == Primitive.DOUBLE;
    }

    private static Expression isNan(Leaf leaf) {
        return new Expression.Comparison(leaf.path(), Operator.EQUAL, new Literal(Double.NaN));
    }

    private static Expression positiveTerm(String type, Leaf leaf, JsonNode filter) {
        DataType column = leaf.type();
        JsonNode value = either(filter, "value", "right");
        JsonNode values = filter.path("values").isObject() ? filter.at("/values/values") : filter.path("values");
        if (type.equals("is-nan") && isFloating(column)) {
            return isNan(leaf);
        }
        if (type.equals("starts-with")
                && column == Primitive.STRING
                && IcebergValues.literal(column, value) instanceof String prefix) {
            return new Expression.StartsWith(leaf.path(), prefix);
        }
        if (type.equals("in") && values.isArray()) {
            return in(leaf, values);
        }
        Operator operator = OPERATORS.get(type);
        Object literal = operator == null ? null : IcebergValues.literal(column, value);
        return operator == null || literal == null
                ? Constant.UNDECIDED
                : new Expression.Comparison(leaf.path(), operator, new Literal(literal));
    }

    private static Expression in(Leaf leaf, JsonNode values) {
        List<Literal> literals = new ArrayList<>();
        for (JsonNode value : values) {
            Object literal = IcebergValues.literal(leaf.type(), value);
            if (literal == null) {
                return Constant.UNDECIDED;
            }
            literals.add(new Literal(literal));
        }
        return literals.isEmpty() ? Constant.FALSE : new Expression.In(leaf.path(), literals);
    }

    static String typeOf(JsonNode filter) {
        String type = filter.isBoolean() ? filter.asText() : filter.path("type").asText();
        return (type.equals("literal") ? filter.path("value").asText() : type).toLowerCase(Locale.ROOT);
    }

    private static Map<String, String> opposites(String... pairs) {
        Map<String, String> opposites = new HashMap<>();
        for (int i = 0; i < pairs.length; i++) {
            opposites.put(pairs[i], pairs[i ^ 1]);
        }
        return Map.copyOf(opposites);
    }
}
