package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.HexValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Reads columns and literals out of JSqlParser's syntax tree. */
final class SqlOperands {
    private SqlOperands() {}

    static Object unwrap(Object syntax) {
        Object node = syntax;
        while (node instanceof ParenthesedExpressionList<?> list && list.size() == 1) {
            node = list.get(0);
        }
        return node;
    }

    /** JSqlParser takes a column named {@code year} or {@code day} for a unit of time. */
    static boolean isColumn(Object syntax) {
        Object node = unwrap(syntax);
        return node instanceof Column || node instanceof DateUnitExpression;
    }

    static List<String> column(Object syntax) {
        if (!isColumn(syntax)) {
            throw SqlReader.unsupported(syntax + " in place of a column");
        }
        List<String> path = new ArrayList<>();
        for (String name : unwrap(syntax).toString().split("\\.", -1)) {
            path.add(name.startsWith("\"") || name.startsWith("`") ? SqlTokens.unquote(name) : name);
        }
        return path;
    }

    static Literal literal(Object syntax) {
        return new Literal(value(unwrap(syntax)));
    }

    /** Decides a term without a column, such as the {@code 1 = 1} that query builders write. */
    static Constant compare(Literal left, Operator operator, Literal right) {
        Object a = left.value();
        Object b = right.value();
        if (a == null || b == null) {
            return Constant.NULL;
        }
        int order;
        if (a instanceof BigDecimal x && b instanceof BigDecimal y) {
            order = x.compareTo(y);
        } else if (a instanceof Boolean x && b instanceof Boolean y) {
            order = x.compareTo(y);
        } else {
            throw SqlReader.unsupported(a + " without a column");
        }
        return operator.holds(order) ? Constant.TRUE : Constant.FALSE;
    }

    private static @Nullable Object value(Object node) {
        if (node instanceof NullValue) {
            return null;
        } else if (node instanceof BooleanValue truth) {
            return truth.getValue();
        } else if (node instanceof LongValue || node instanceof DoubleValue) {
            return Literals.number(node.toString());
        } else if (node instanceof StringValue && node.toString().startsWith("'")) {
            return SqlTokens.unquote(node.toString());
        } else if (node instanceof HexValue hex && hex.getValue().matches("[xX]'(?:\\p{XDigit}{2})*+' *")) {
            // The parser's token takes in the spaces that follow it.
            return HexFormat.of().parseHex(hex.getValue(), 2, hex.getValue().lastIndexOf('\''));
        } else if (node instanceof DateTimeLiteralExpression time) {
            return typed(time.getType().name(), SqlTokens.unquote(time.getValue()));
        } else if (node instanceof CastExpression cast
                && cast.getFormat() == null
                && cast.getColDataType().getArgumentsStringList() == null
                && cast.getColDataType().getArrayData().isEmpty()
                && value(unwrap(cast.getLeftExpression())) instanceof String text) {
            return typed(cast.getColDataType().getDataType(), text);
        } else if (node instanceof SignedExpression signed
                && signed.getSign() != '~'
                && value(unwrap(signed.getExpression())) instanceof BigDecimal number) {
            return signed.getSign() == '-' ? number.negate() : number;
        } else if (isColumn(node)) {
            throw LedgerlineException.badRequest(
                    "The condition has the name " + Literals.shorten(SqlTokens.reveal(node.toString()))
                            + " where a literal belongs. Put text in single quotes; two columns cannot be compared.");
        }
        throw SqlReader.unsupported(node);
    }

    private static Object typed(String type, String text) {
        return switch (type.toLowerCase(Locale.ROOT)) {
            case "date" -> Literals.date(text);
            case "timestamp", "timestamptz", "timestamp_ntz", "timestamp with time zone" -> Literals.timestamp(text);
            case "double", "double precision" -> Literals.number(text).doubleValue();
            case "float", "real" -> Literals.number(text).floatValue();
            default -> throw SqlReader.unsupported("a literal of type " + type);
        };
    }
}
