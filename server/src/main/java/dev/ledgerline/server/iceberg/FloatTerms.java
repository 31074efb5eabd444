package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the numbers that Arrow, which filters for PyIceberg, may misjudge. It skips row groups by bounds that leave NaN
 * out, and its lists tell the zeros apart, in rows and in bounds.
 */
final class FloatTerms {
    /** @param value NaN, or the zero that a list names */
    record Doubt(Leaf leaf, double value) {
        Expression rows() {
            return new Expression.Comparison(
                    leaf.path(), Operator.EQUAL, value == 0 ? new Literal(BigDecimal.ZERO) : new Literal(value));
        }
    }

    private FloatTerms() {}

    static Set<Doubt> doubtsOf(JsonNode filter, TableDefinition table) {
        Set<Doubt> doubts = new HashSet<>();
        for (IcebergFilter.Term term : IcebergFilter.termsOf(filter, table)) {
            if (!IcebergFilter.isFloating(term.leaf().type()) || term.type().endsWith("null")) {
                continue;
            }
            boolean namesNan = term.type().endsWith("nan");
            for (JsonNode value : term.values()) {
                // PyIceberg sends NaN and the infinities as null.
                double number = value.isNull() ? Double.NaN : value.asDouble(Double.NaN);
                if (Double.isNaN(number) || (number == 0 && term.type().endsWith("in"))) {
                    doubts.add(new Doubt(term.leaf(), number));
                }
            }
            if (namesNan ^ term.type().startsWith("not-") ^ term.negated()) {
                doubts.add(new Doubt(term.leaf(), Double.NaN));
            }
        }
        return doubts;
    }
}
