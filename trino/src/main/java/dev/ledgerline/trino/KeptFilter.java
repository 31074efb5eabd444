package dev.ledgerline.trino;

import static io.trino.spi.expression.StandardFunctions.AND_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.IN_PREDICATE_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.IS_NULL_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.LESS_THAN_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.LESS_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.OR_FUNCTION_NAME;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.expression.Call;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Constant;
import io.trino.spi.expression.FunctionName;
import io.trino.spi.expression.Variable;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Prunes files by a filter that was left to Trino because it may name a REAL's infinity. */
final class KeptFilter {
    private KeptFilter() {}

    /** Holds every row that passes the filter. */
    static TupleDomain<ColumnHandle> bounds(Constraint filter) {
        Map<String, ColumnHandle> columns = filter.getAssignments();
        return columns.values().stream().anyMatch(column -> ((TableColumn) column).type() instanceof RealType)
                ? bounds(filter.getExpression()).transformKeys(columns::get)
                : TupleDomain.all();
    }

    private static TupleDomain<String> bounds(ConnectorExpression filter) {
        if (!(filter instanceof Call call)) {
            return TupleDomain.all();
        }
        List<ConnectorExpression> arguments = call.getArguments();
        if (call.getFunctionName().equals(AND_FUNCTION_NAME)) {
            return TupleDomain.intersect(
                    arguments.stream().map(KeptFilter::bounds).toList());
        } else if (call.getFunctionName().equals(OR_FUNCTION_NAME)) {
            return TupleDomain.columnWiseUnion(
                    arguments.stream().map(KeptFilter::bounds).toList());
        } else if (!arguments.isEmpty() && arguments.getFirst() instanceof Variable column) {
            return TupleDomain.withColumnDomains(Map.of(
                    column.getName(), domain(call.getFunctionName(), column.getType(), arguments.getLast(), true)));
        } else if (arguments.size() == 2 && arguments.getLast() instanceof Variable column) {
            return TupleDomain.withColumnDomains(Map.of(
                    column.getName(), domain(call.getFunctionName(), column.getType(), arguments.getFirst(), false)));
        }
        return TupleDomain.all();
    }

    /** Trino has turned every "greater than" round. */
    private static Domain domain(FunctionName test, Type type, ConnectorExpression other, boolean isColumnFirst) {
        if (test.equals(IS_NULL_FUNCTION_NAME)) {
            return Domain.onlyNull(type);
        }
        boolean isList = test.equals(IN_PREDICATE_FUNCTION_NAME);
        List<? extends ConnectorExpression> operands = isList ? other.getChildren() : List.of(other);
        List<Object> values = operands.stream()
                .flatMap(operand -> operand instanceof Constant constant
                                && constant.getType().equals(type)
                        ? Stream.ofNullable(constant.getValue())
                        : null)
                .filter(value -> !TypeUtils.isFloatingPointNaN(type, value))
                .toList();
        if (values.isEmpty()
                || values.size() < operands.size()
                || !type.getTypeParameters().isEmpty()) {
            return Domain.all(type);
        } else if (isList || test.equals(EQUAL_OPERATOR_FUNCTION_NAME)) {
            return Domain.multipleValues(type, values);
        }
        Object limit = values.getFirst();
        if (test.equals(LESS_THAN_OPERATOR_FUNCTION_NAME)) {
            return within(isColumnFirst ? Range.lessThan(type, limit) : Range.greaterThan(type, limit));
        } else if (test.equals(LESS_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME)) {
            return within(isColumnFirst ? Range.lessThanOrEqual(type, limit) : Range.greaterThanOrEqual(type, limit));
        }
        return Domain.all(type);
    }

    private static Domain within(Range range) {
        return Domain.create(ValueSet.ofRanges(range), false);
    }
}
