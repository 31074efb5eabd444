package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import dev.ledgerline.server.iceberg.IcebergFilter.Term;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * PyIceberg converts a filter's literal to the type that each file has. This finds the rows that it would then misjudge,
 * in a file that holds their column in 32 bits, and the digits that a file's decimals need.
 */
final class NarrowedLiterals {
    private static final Set<DataType> INTEGERS =
            Set.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG);
    private static final BigDecimal LARGEST_FLOAT = new BigDecimal("340282346638528859811704183484516925440");

    private final Map<Leaf, List<Expression>> misjudged = new HashMap<>();

    private NarrowedLiterals() {}

    /** For each leaf, some conditions of which every such row meets one. */
    static Map<Leaf, List<Expression>> misjudgedRows(JsonNode filter, TableDefinition table) {
        NarrowedLiterals literals = new NarrowedLiterals();
        List<Term> terms = IcebergFilter.termsOf(filter, table);
        terms.forEach(literals::visit);
        terms.stream()
                .filter(NarrowedLiterals::becomesTrue)
                .map(Term::leaf)
                .distinct()
                .filter(leaf -> AbsentColumns.letsNullsPass(filter, table, leaf, NarrowedLiterals::becomesTrue))
                .forEach(leaf -> literals.add(leaf, new Expression.IsNull(leaf.path())));
        return literals.misjudged;
    }

    /** For each decimal leaf, the most that one of its literals has before the point. */
    static Map<Leaf, Integer> wholeDigits(JsonNode filter, TableDefinition table) {
        Map<Leaf, Integer> digits = new HashMap<>();
        for (Term term : IcebergFilter.termsOf(filter, table)) {
            for (JsonNode value : term.values()) {
                if (term.leaf().type() instanceof DataType.Decimal type
                        && IcebergValues.literal(type, value) instanceof BigDecimal number
                        && number.signum() != 0) {
                    digits.merge(term.leaf(), number.precision() - number.scale(), Math::max);
                }
            }
        }
        return digits;
    }

    private void visit(Term term) {
        Leaf leaf = term.leaf();
        for (JsonNode value : term.values()) {
            if (leaf.type() == Primitive.DOUBLE) {
                asFloat(leaf, term.type(), value.asDouble());
            } else if (term.type().endsWith("in") && isOutOfRange(leaf, value.asDouble())) {
                // It becomes the nearest integer that is not.
                add(leaf, Operator.EQUAL, (long) (int) value.asDouble());
            }
        }
    }

    private static boolean isOutOfRange(Leaf leaf, double value) {
        return leaf.type() == Primitive.DOUBLE
                ? Math.abs(value) > Float.MAX_VALUE
                : INTEGERS.contains(leaf.type()) && (value < Integer.MIN_VALUE || value > Integer.MAX_VALUE);
    }

    /** No float lies between a literal and its rounding, so only that one can end up on the wrong side. */
    private void asFloat(Leaf leaf, String type, double value) {
        double rounded = (float) value;
        if (isOutOfRange(leaf, value)) {
            add(leaf, Operator.GREATER_OR_EQUAL, LARGEST_FLOAT);
            add(leaf, Operator.LESS_OR_EQUAL, LARGEST_FLOAT.negate());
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
    private static boolean becomesTrue(Term term) {
        if (term.type().endsWith("in") || !term.values().iterator().hasNext()) {
            return false;
        }
        double value = term.values().iterator().next().asDouble();
        boolean holds = term.type().equals("not-eq") || term.type().startsWith(value > 0 ? "lt" : "gt");
        return isOutOfRange(term.leaf(), value) && holds != term.negated();
    }

    private void add(Leaf leaf, Operator operator, Number value) {
        add(leaf, new Expression.Comparison(leaf.path(), operator, new Literal(value)));
    }

    private void add(Leaf leaf, Expression rows) {
        misjudged.computeIfAbsent(leaf, unused -> new ArrayList<>()).add(rows);
    }
}
