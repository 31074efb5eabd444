package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * PyIceberg converts a filter's literal to the type that each file has. This finds the rows that it would then misjudge,
 * in a file that holds their column in 32 bits.
 */
final class NarrowedLiterals {
    private static final Set<DataType> INTEGERS =
            Set.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG);
    private static final BigDecimal LARGEST_FLOAT = new BigDecimal("340282346638528859811704183484516925440");

    private final IcebergFilter columns;
    private final Map<Leaf, List<Expression>> misjudged = new HashMap<>();

    private NarrowedLiterals(TableDefinition table) {
        columns = new IcebergFilter(table);
    }

    /** For each leaf, some conditions of which every such row meets one. */
    static Map<Leaf, List<Expression>> misjudgedRows(JsonNode filter, TableDefinition table) {
        NarrowedLiterals literals = new NarrowedLiterals(table);
        literals.visit(filter, false);
        return literals.misjudged;
    }

    private void visit(JsonNode filter, boolean negated) {
        String type = IcebergFilter.typeOf(filter);
        Leaf leaf = columns.leafOf(filter);
        if (type.equals("not")) {
            visit(filter.path("child"), !negated);
        } else if (type.equals("and") || type.equals("or")) {
            visit(filter.path("left"), negated);
            visit(filter.path("right"), negated);
        } else if (leaf != null) {
            for (JsonNode value : filter.has("value") ? List.of(filter.get("value")) : filter.path("values")) {
                if (leaf.type() == Primitive.DOUBLE) {
                    asFloat(leaf, type, negated, value.asDouble());
                } else if (INTEGERS.contains(leaf.type())) {
                    asInteger(leaf, type, negated, value.asDouble());
                }
            }
        }
    }

    /** In a list, a number that is out of range becomes the nearest that is not. */
    private void asInteger(Leaf leaf, String type, boolean negated, double value) {
        if (value >= Integer.MIN_VALUE && value <= Integer.MAX_VALUE) {
            return;
        }
        if (type.endsWith("in")) {
            add(leaf, Operator.EQUAL, (long) (int) value);
        } else if (becomesTrue(type, value) != negated) {
            add(leaf, new Expression.IsNull(leaf.path()));
        }
    }

    /** No float lies between a literal and its rounding, so only that one can end up on the wrong side. */
    private void asFloat(Leaf leaf, String type, boolean negated, double value) {
        double rounded = (float) value;
        if (Math.abs(value) > Float.MAX_VALUE) {
            add(leaf, Operator.GREATER_OR_EQUAL, LARGEST_FLOAT);
            add(leaf, Operator.LESS_OR_EQUAL, LARGEST_FLOAT.negate());
            if (!type.endsWith("in") && becomesTrue(type, value) != negated) {
                add(leaf, new Expression.IsNull(leaf.path()));
            }
            return;
        }
        boolean changesSides =
                switch (type) {
                    case "gt", "lt-eq" -> rounded > value;
                    case "lt", "gt-eq" -> rounded < value;
                    default -> Double.compare(rounded, value) != 0;
                };
        if (changesSides) {
            add(leaf, Operator.EQUAL, new BigDecimal(rounded));
        }
    }

    /** A comparison with a number that is out of range becomes a constant, which holds for nulls too. */
    private static boolean becomesTrue(String comparison, double value) {
        return comparison.equals("not-eq") || comparison.startsWith(value > 0 ? "lt" : "gt");
    }

    private void add(Leaf leaf, Operator operator, Number value) {
        add(leaf, new Expression.Comparison(leaf.path(), operator, new Literal(value)));
    }

    private void add(Leaf leaf, Expression rows) {
        misjudged.computeIfAbsent(leaf, unused -> new ArrayList<>()).add(rows);
    }
}
