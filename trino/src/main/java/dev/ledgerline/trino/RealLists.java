package dev.ledgerline.trino;

import static io.trino.spi.expression.StandardFunctions.AND_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.GREATER_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.IN_PREDICATE_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.LESS_THAN_OR_EQUAL_OPERATOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.OR_FUNCTION_NAME;

import io.trino.spi.expression.Call;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Constant;
import io.trino.spi.expression.FunctionName;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.RealType;
import java.util.List;

/** For a short IN list of REALs Trino compares bits, and so tells the zeros apart. Its comparisons do not. */
final class RealLists {
    private static final Constant ZERO = new Constant(0L, RealType.REAL);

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
