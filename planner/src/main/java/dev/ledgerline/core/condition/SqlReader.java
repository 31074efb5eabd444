package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Provider;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;

/** Parses SQL with JSqlParser, and copies the part of its syntax that a condition may use into an expression. */
final class SqlReader {
    static {
        LexerTables.shareEqualOnes();
    }

    private static final Map<String, Operator> OPERATORS = Map.of(
            "=", Operator.EQUAL,
            "<>", Operator.NOT_EQUAL,
            "!=", Operator.NOT_EQUAL,
            "<", Operator.LESS,
            "<=", Operator.LESS_OR_EQUAL,
            ">", Operator.GREATER,
            ">=", Operator.GREATER_OR_EQUAL);

    private final SqlTokens tokens;

    private SqlReader(SqlTokens tokens) {
        this.tokens = tokens;
    }

    static Expression read(String sql) {
        SqlTokens.requireAtMost(Condition.MAX_LENGTH, sql.length(), "characters");
        CCJSqlParser parser = parserOf(SqlTokens.disguise(sql)).withAllowComplexParsing(false);
        SqlTokens tokens = new SqlTokens(parser);
        try {
            tokens.prepare();
            Object tree = parser.Expression();
            if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
                throw unexpected(parser.getToken(1));
            }
            return new SqlReader(tokens).condition(tree);
        } catch (ParseException e) {
            throw unexpected(parser.getToken(1));
        } catch (TokenMgrException e) {
            throw LedgerlineException.badRequest(
                    "The condition is not valid SQL: it has an unclosed quote or a stray character. Check its quotes.");
        } catch (StackOverflowError e) {
            // Chains of signs, casts or arithmetic nest without parentheses. None is part of a valid condition.
            throw LedgerlineException.tooLarge("The condition is nested too deeply. Simplify it.");
        }
    }

    /** Left to itself, the tokeniser fills in a stack trace each time that it meets the end. */
    private static CCJSqlParser parserOf(String text) {
        Provider source = new StringProvider(text) {
            @Override
            public int read(char[] into, int at, int length) throws IOException {
                int count = super.read(into, at, length);
                if (count < 0) {
                    throw new EndOfText();
                }
                return count;
            }
        };
        return new CCJSqlParser(source);
    }

    private static final class EndOfText extends IOException {
        private static final long serialVersionUID = 1;

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    static LedgerlineException unsupported(Object syntax) {
        return LedgerlineException.badRequest(
                "A condition cannot use " + Literals.shorten(SqlTokens.reveal(syntax.toString()))
                        + ". Compare a column with literals by =, <>, <, <=, >, >=, BETWEEN, IN, IS NULL or LIKE 'prefix%',"
                        + " and join such terms with AND, OR and NOT.");
    }

    private static LedgerlineException unexpected(Token token) {
        String cause = token.kind == CCJSqlParserConstants.EOF
                ? "it ends too early"
                : "it cannot be read from " + Literals.shorten(SqlTokens.reveal(token.image)) + " on (line "
                        + token.beginLine + ", column " + token.beginColumn + ")";
        return LedgerlineException.badRequest("The condition is not valid SQL: " + cause
                + ". Write it like a WHERE clause, with reserved words as names in double quotes.");
    }

    private Expression condition(Object syntax) {
        Object node = SqlOperands.unwrap(syntax);
        if (node instanceof AndExpression) {
            return new Expression.And(chain(node));
        } else if (node instanceof OrExpression) {
            return new Expression.Or(chain(node));
        } else if (node instanceof NotExpression not) {
            return new Expression.Not(condition(not.getExpression()));
        } else if (node instanceof InExpression in) {
            return negatedIf(in.isNot(), in(in));
        } else if (node instanceof Between between && !between.isUsingSymmetric()) {
            return negatedIf(between.isNot(), between(between));
        } else if (node instanceof IsNullExpression isNull) {
            Expression term = new Expression.IsNull(SqlOperands.column(isNull.getLeftExpression()));
            return negatedIf(isNull.isNot() || isNull.isUseNotNull(), term);
        } else if (node instanceof IsBooleanExpression is) {
            return negatedIf(is.isNot(), isSame(is.getLeftExpression(), new Literal(is.isTrue())));
        } else if (node instanceof IsDistinctExpression is) {
            return negatedIf(!is.isNot(), isSame(is.getLeftExpression(), SqlOperands.literal(is.getRightExpression())));
        } else if (node instanceof LikeExpression like) {
            return negatedIf(like.isNot(), like(like));
        } else if (node instanceof BinaryExpression binary) {
            Operator operator = OPERATORS.get(binary.getStringExpression());
            if (operator == null) {
                throw unsupported(binary.getStringExpression());
            }
            return comparison(binary.getLeftExpression(), operator, binary.getRightExpression());
        } else if (SqlOperands.isColumn(node)) {
            return new Expression.Comparison(SqlOperands.column(node), Operator.EQUAL, new Literal(true));
        }
        return SqlOperands.compare(SqlOperands.literal(node), Operator.EQUAL, new Literal(true));
    }

    /** The operands of a chain of one operator. JSqlParser nests them to the left, far too deep for recursion. */
    private List<Expression> chain(Object last) {
        Deque<Object> operands = new ArrayDeque<>();
        Object node = last;
        while (node.getClass() == last.getClass()) {
            operands.push(((BinaryExpression) node).getRightExpression());
            node = ((BinaryExpression) node).getLeftExpression();
        }
        operands.push(node);
        List<Expression> conditions = new ArrayList<>();
        for (Object operand : operands) {
            conditions.add(condition(operand));
        }
        return conditions;
    }

    private static Expression comparison(Object left, Operator operator, Object right) {
        if (SqlOperands.isColumn(left)) {
            return new Expression.Comparison(SqlOperands.column(left), operator, SqlOperands.literal(right));
        } else if (SqlOperands.isColumn(right)) {
            return comparison(right, operator.mirrored(), left);
        }
        return SqlOperands.compare(SqlOperands.literal(left), operator, SqlOperands.literal(right));
    }

    private static Expression between(Between between) {
        Object subject = between.getLeftExpression();
        return new Expression.And(List.of(
                comparison(subject, Operator.GREATER_OR_EQUAL, between.getBetweenExpressionStart()),
                comparison(subject, Operator.LESS_OR_EQUAL, between.getBetweenExpressionEnd())));
    }

    private Expression in(InExpression in) {
        List<String> column = SqlOperands.column(in.getLeftExpression());
        if (SqlOperands.unwrap(in.getRightExpression()) instanceof Function call
                && in.getRightExpression() instanceof ParenthesedExpressionList
                && "KEY_SET".equalsIgnoreCase(call.getName())) {
            if (call.getParameters() != null
                    && call.getParameters().size() == 1
                    && SqlOperands.literal(call.getParameters().get(0)).value() instanceof String id
                    && tokens.nextTakenValues().isEmpty()) {
                return new Expression.InKeySet(column, id);
            }
            throw LedgerlineException.badRequest("A key set is used like this: x IN (KEY_SET('its id')).");
        }
        if (!(in.getRightExpression() instanceof ParenthesedExpressionList<?> list) || list.isEmpty()) {
            throw unsupported("IN without a list of values");
        }
        List<Literal> values = new ArrayList<>(tokens.nextTakenValues());
        list.forEach(value -> values.add(SqlOperands.literal(value)));
        return new Expression.In(column, values);
    }

    /** Equality that is never unknown. */
    private static Expression isSame(Object subject, Literal value) {
        List<String> column = SqlOperands.column(subject);
        Expression isNull = new Expression.IsNull(column);
        return value.value() == null
                ? isNull
                : new Expression.And(
                        List.of(new Expression.Not(isNull), new Expression.Comparison(column, Operator.EQUAL, value)));
    }

    private static Expression like(LikeExpression like) {
        if (like.getLikeKeyWord() != LikeExpression.KeyWord.LIKE) {
            throw unsupported(like.getLikeKeyWord());
        }
        List<String> column = SqlOperands.column(like.getLeftExpression());
        Object pattern = SqlOperands.literal(like.getRightExpression()).value();
        Object escape = like.getEscape() == null
                ? ""
                : SqlOperands.literal(like.getEscape()).value();
        if (pattern == null || escape == null) {
            return Constant.NULL;
        }
        if (pattern instanceof String text && escape instanceof String sign && sign.length() <= 1) {
            return LikePattern.toExpression(column, text, sign);
        }
        throw unsupported(like);
    }

    private static Expression negatedIf(boolean negated, Expression expression) {
        return negated ? new Expression.Not(expression) : expression;
    }
}
