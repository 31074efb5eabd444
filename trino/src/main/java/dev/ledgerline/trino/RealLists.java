package dev.ledgerline.trino;

import static io.trino.spi.expression.StandardFunctions.AND_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.GREATER_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.IN_PREDICATE_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.LESS_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.OR_FUNCTION_NAME;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.expression.Call;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Constant;
import io.trino.spi.expression.FunctionName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.RealType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For a short IN list of REALs Trino compares bits, and so tells the zeros apart. Its comparisons do not. */
final class RealLists {
    private static final Constant ZERO = new Constant(0L, RealType.REAL);

    /** As ranges, since a plan's condition cannot spell them. */
    private static final Domain INFINITIES = Domain.create(
            ValueSet.ofRanges(
                    Range.lessThan(RealType.REAL, (long) Float.floatToIntBits(-Float.MAX_VALUE)),
                    Range.greaterThan(RealType.REAL, (long) Float.floatToIntBits(Float.MAX_VALUE))),
            false);

    private RealLists() {}

    /** The same filter with a range for each list's zeros. Trino would put an equality back into the list. */
    static ConnectorExpression withoutZeros(ConnectorExpression filter) {
        if (!(filter instanceof Call call)) {
            return filter;
        }
        List<ConnectorExpression> arguments =
                call.getArguments().stream().map(RealLists::withoutZeros).toList();
        if (!call.getFunctionName().equals(IN_PREDICATE_FUNCTION_NAME)
                || !(arguments.getLast() instanceof Call list)
                || list.getArguments().stream().noneMatch(RealLists::isZero)) {
            return withArguments(call, arguments);
        }
        ConnectorExpression value = arguments.getFirst();
        Call zeros = test(
                AND_FUNCTION_NAME,
                test(GREATER_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME, value, ZERO),
                test(LESS_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME, value, ZERO));
        List<ConnectorExpression> others =
                list.getArguments().stream().filter(each -> !isZero(each)).toList();
        return others.isEmpty()
                ? zeros
                : test(OR_FUNCTION_NAME, zeros, test(IN_PREDICATE_FUNCTION_NAME, value, withArguments(list, others)));
    }

    /** The single values of a REAL's domain. Any other has none. */
    static List<Float> pointsOf(Domain domain) {
        return domain.getType() instanceof RealType
                ? domain.getValues().getRanges().getOrderedRanges().stream()
                        .filter(Range::isSingleValue)
                        .map(point -> Float.intBitsToFloat(((Long) point.getSingleValue()).intValue()))
                        .toList()
                : List.of();
    }

    /**
     * Trino drops the infinities from a list of doubles when it makes a REAL's domain of it. For each column that may have
     * had such a list, this gives the rows that the filter would then miss. There are none if a list has a zero and more,
     * which Trino must not test itself.
     */
    static List<TupleDomain<ColumnHandle>> droppedInfinities(TupleDomain<ColumnHandle> filter) {
        Map<ColumnHandle, Domain> domains = filter.getDomains().orElse(Map.of());
        if (domains.values().stream()
                .map(RealLists::pointsOf)
                .anyMatch(list -> list.size() > 1 && (list.contains(0f) || list.contains(-0f)))) {
            return List.of();
        }
        return domains.entrySet().stream()
                .filter(term -> !pointsOf(term.getValue()).isEmpty())
                .map(term -> {
                    Map<ColumnHandle, Domain> missed = new HashMap<>(domains);
                    missed.put(term.getKey(), INFINITIES);
                    return TupleDomain.withColumnDomains(missed);
                })
                .toList();
    }

    private static boolean isZero(ConnectorExpression value) {
        return value instanceof Constant constant
                && constant.getType() instanceof RealType
                && constant.getValue() instanceof Long bits
                && Float.intBitsToFloat(bits.intValue()) == 0;
    }

    private static Call withArguments(Call call, List<ConnectorExpression> arguments) {
        return new Call(call.getType(), call.getFunctionName(), arguments);
    }

    private static Call test(FunctionName operator, ConnectorExpression left, ConnectorExpression right) {
        return new Call(BooleanType.BOOLEAN, operator, List.of(left, right));
    }
}
