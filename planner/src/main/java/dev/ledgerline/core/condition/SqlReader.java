package dev.ledgerline.core.condition;

import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import dev.ledgerline.core.condition.SqlOperands.Column;
import dev.ledgerline.core.condition.SqlOperands.KeySet;
import dev.ledgerline.core.condition.SqlOperands.Operand;
import dev.ledgerline.core.condition.SqlOperands.Term;
import dev.ledgerline.core.condition.SqlTokens.Kind;
import dev.ledgerline.core.condition.SqlTokens.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads the grammar of docs/conditions.md by recursive descent. The journal says why no library does: reading-sql.md. */
final class SqlReader {
    private static final Set<String> OR = Set.of("or");
    private static final Set<String> AND = Set.of("and", "&&");
    private static final Set<String> NOT = Set.of("not", "!");
    private static final Map<String, Operator> OPERATORS = Map.of(
            "=", Operator.EQUAL,
            "<>", Operator.NOT_EQUAL,
            "!=", Operator.NOT_EQUAL,
            "<", Operator.LESS,
            "<=", Operator.LESS_OR_EQUAL,
            ">", Operator.GREATER,
            ">=", Operator.GREATER_OR_EQUAL);

    private final SqlTokens tokens;
    private final SqlOperands operands;
    private int listValues;
    private int tokensInLists;

    private SqlReader(String sql) {
        this.tokens = new SqlTokens(sql);
        this.operands = new SqlOperands(tokens, this::disjunction);
    }

    static Expression read(String sql) {
        SqlReader reader = new SqlReader(sql);
        Operand whole = reader.disjunction();
        if (reader.tokens.peek().kind() != Kind.END) {
            throw reader.tokens.unexpected();
        }
        return whole.condition();
    }

    private Operand disjunction() {
        return chain(OR, () -> chain(AND, this::negation, Expression.And::new), Expression.Or::new);
    }

    private Operand chain(Set<String> joints, Supplier<Operand> link, Function<List<Expression>, Expression> join) {
        Operand first = link.get();
        if (!tokens.peek().isAnyOf(joints)) {
            return first;
        }
        List<Expression> links = new ArrayList<>(List.of(first.condition()));
        while (tokens.peek().isAnyOf(joints)) {
            tokens.take();
            links.add(link.get().condition());
        }
        return new Term(join.apply(links));
    }

    private Operand negation() {
        int negations = 0;
        for (; tokens.peek().isAnyOf(NOT); negations++) {
            tokens.take();
        }
        Operand term = term();
        SqlTokens.requireAtMost(
                Condition.MAX_TOKENS, tokens.taken() - tokensInLists, "words, values and signs outside IN lists");
        return negations == 0 ? term : new Term(negatedIf(negations % 2 == 1, term.condition()));
    }

    private Operand term() {
        Operand subject = operands.next();
        if (tokens.peek().isAnyOf(OPERATORS.keySet())) {
            Operator operator =
                    Objects.requireNonNull(OPERATORS.get(tokens.take().text()));
            return new Term(comparison(subject, operator, operands.next()));
        } else if (tokens.takeIf("is")) {
            return new Term(is(subject.column()));
        } else if (tokens.takeIf("notnull")) {
            return new Term(new Expression.Not(new Expression.IsNull(subject.column())));
        }
        boolean isNegated = tokens.takeIf("not");
        Expression test;
        if (tokens.takeIf("in")) {
            test = in(subject.column());
        } else if (tokens.takeIf("between")) {
            test = between(subject);
        } else if (tokens.peek().is("like")) {
            test = like(subject.column());
        } else if (tokens.takeIf("isnull")) {
            test = new Expression.IsNull(subject.column());
        } else if (isNegated) {
            throw tokens.unexpected();
        } else {
            return subject;
        }
        return new Term(negatedIf(isNegated, test));
    }

    private static Expression comparison(Operand left, Operator operator, Operand right) {
        if (left instanceof Column) {
            return new Expression.Comparison(left.column(), operator, right.literal());
        } else if (right instanceof Column) {
            return comparison(right, operator.mirrored(), left);
        }
        return SqlOperands.compare(left.literal(), operator, right.literal());
    }

    private Expression is(List<String> column) {
        boolean isNegated = tokens.takeIf("not");
        if (tokens.takeIf("distinct")) {
            tokens.require("from");
            return negatedIf(!isNegated, isSame(column, operands.next().literal()));
        } else if (tokens.peek().is("true") || tokens.peek().is("false")) {
            return negatedIf(isNegated, isSame(column, new Literal(tokens.take().is("true"))));
        }
        tokens.require("null");
        return negatedIf(isNegated, new Expression.IsNull(column));
    }

    /** Equality that is never unknown. */
    private static Expression isSame(List<String> column, Literal value) {
        Expression isNull = new Expression.IsNull(column);
        return value.value() == null
                ? isNull
                : new Expression.And(
                        List.of(new Expression.Not(isNull), new Expression.Comparison(column, Operator.EQUAL, value)));
    }

    private Expression between(Operand subject) {
        if (tokens.peek().is("symmetric")) {
            throw SqlTokens.unsupported("BETWEEN SYMMETRIC");
        }
        tokens.takeIf("asymmetric");
        Expression from = comparison(subject, Operator.GREATER_OR_EQUAL, operands.next());
        tokens.require("and");
        return new Expression.And(List.of(from, comparison(subject, Operator.LESS_OR_EQUAL, operands.next())));
    }

    private Expression in(List<String> column) {
        if (!tokens.takeIf("(") || tokens.peek().is(")")) {
            throw SqlTokens.unsupported("IN without a list of values");
        }
        int takenOutside = tokens.taken() - tokensInLists;
        List<Literal> values = new ArrayList<>();
        do {
            SqlTokens.requireAtMost(Condition.MAX_LIST_VALUES, ++listValues, "values in IN lists");
            Operand value = operands.next();
            if (value instanceof KeySet set && values.isEmpty() && tokens.takeIf(")")) {
                return new Expression.InKeySet(column, set.id());
            }
            values.add(value.literal());
            tokensInLists = tokens.taken() - takenOutside;
        } while (tokens.takeIf(","));
        tokens.require(")");
        return new Expression.In(column, values);
    }

    private Expression like(List<String> column) {
        Token like = tokens.take();
        tokens.takeIf("binary");
        Object pattern = operands.next().literal().value();
        Object escape = tokens.takeIf("escape") ? operands.next().literal().value() : "";
        if (pattern == null || escape == null) {
            return Constant.NULL;
        } else if (pattern instanceof String text && escape instanceof String sign && sign.length() <= 1) {
            return LikePattern.toExpression(column, text, sign);
        }
        throw SqlTokens.unsupported(tokens.since(like));
    }

    private static Expression negatedIf(boolean negated, Expression expression) {
        return negated ? new Expression.Not(expression) : expression;
    }
}
