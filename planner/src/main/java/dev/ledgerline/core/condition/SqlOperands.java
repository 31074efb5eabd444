package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import dev.ledgerline.core.condition.SqlTokens.Kind;
import dev.ledgerline.core.condition.SqlTokens.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads columns and literals. Where one is due, all but a few keywords are names. */
final class SqlOperands {
    private static final Set<String> NEVER_NAMES = Set.of("and", "or", "not");
    private static final Set<String> CASTS = Set.of("cast", "try_cast", "safe_cast");
    private static final Set<String> SIGNS = Set.of("+", "-");
    private static final Set<String> REFUSED_CONSTRUCTS = Set.of("case", "select");
    private static final Set<String> AFTER_NAME =
            Set.of(")", ".", "and", "or", "not", "in", "is", "between", "like", "=", "<>", "!=", "<", "<=", ">", ">=");

    /** What a piece of SQL is. Parentheses can hold any of these, and only what follows them tells which is right. */
    sealed interface Operand {
        default List<String> column() {
            throw SqlTokens.unsupported(this + " in place of a column");
        }

        default Literal literal() {
            throw SqlTokens.unsupported(this + " in place of a literal");
        }

        Expression condition();
    }

    record Column(List<String> column) implements Operand {
        @Override
        public Literal literal() {
            throw LedgerlineException.badRequest(
                    "The condition has the name " + Literals.shorten(String.join(".", column))
                            + " where a literal belongs. Put text in single quotes; two columns cannot be compared.");
        }

        @Override
        public Expression condition() {
            return new Expression.Comparison(column, Operator.EQUAL, new Literal(true));
        }
    }

    record Value(Literal literal) implements Operand {
        static Value of(@Nullable Object value) {
            return new Value(new Literal(value));
        }

        @Override
        public Expression condition() {
            return compare(literal, Operator.EQUAL, new Literal(true));
        }

        @Override
        public String toString() {
            return literal.value() instanceof byte[] ? "bytes" : String.valueOf(literal.value());
        }
    }

    record Term(Expression condition) implements Operand {
        @Override
        public String toString() {
            return "a comparison";
        }
    }

    record KeySet(String id) implements Operand {
        static LedgerlineException misused() {
            return LedgerlineException.badRequest("A key set is used like this: x IN (KEY_SET('its id')).");
        }

        @Override
        public Literal literal() {
            throw misused();
        }

        @Override
        public Expression condition() {
            throw misused();
        }
    }

    private final SqlTokens tokens;
    private final Supplier<Operand> enclosed;

    /** @param enclosed reads what is between parentheses */
    SqlOperands(SqlTokens tokens, Supplier<Operand> enclosed) {
        this.tokens = tokens;
        this.enclosed = enclosed;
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
            throw SqlTokens.unsupported(new Value(left) + " without a column");
        }
        return operator.holds(order) ? Constant.TRUE : Constant.FALSE;
    }

    Operand next() {
        Token first = tokens.peek();
        boolean isNegative = false;
        while (tokens.peek().isAnyOf(SIGNS)) {
            isNegative ^= tokens.take().is("-");
        }
        Operand operand = unsigned();
        while (tokens.takeIf("::")) {
            operand = cast(operand, first);
        }
        if (!first.isAnyOf(SIGNS)) {
            return operand;
        } else if (operand instanceof Value value && value.literal.value() instanceof BigDecimal number) {
            return Value.of(isNegative ? number.negate() : number);
        }
        throw SqlTokens.unsupported(tokens.since(first));
    }

    private Operand unsigned() {
        if (tokens.takeIf("(")) {
            Operand inner = enclosed.get();
            tokens.require(")");
            return inner;
        }
        return switch (tokens.peek().kind()) {
            case NUMBER -> Value.of(Literals.number(tokens.take().text()));
            case STRING -> Value.of(tokens.take().text());
            case QUOTED_NAME -> column(tokens.take());
            case WORD -> word();
            case SIGN, END -> throw tokens.unexpected();
        };
    }

    private Operand word() {
        if (tokens.peek().isAnyOf(NEVER_NAMES)) {
            throw tokens.unexpected();
        }
        Token word = tokens.take();
        Token after = tokens.peek();
        if (word.is("null")) {
            return Value.of(null);
        } else if (word.is("true") || word.is("false")) {
            return Value.of(word.is("true"));
        } else if (word.isAnyOf(REFUSED_CONSTRUCTS) && after.kind() != Kind.END && !after.isAnyOf(AFTER_NAME)) {
            throw SqlTokens.unsupported(tokens.asWritten(word));
        } else if (tokens.takeIf("(")) {
            return call(word);
        } else if (word.is("x") && after.kind() == Kind.STRING && after.start() == word.end()) {
            return bytes(word, tokens.take().text());
        }
        String type = typeFrom(word);
        if (tokens.peek().kind() == Kind.STRING) {
            return typed(type, tokens.take().text());
        } else if (!type.equals(word.text())) {
            throw tokens.unexpected();
        }
        return column(word);
    }

    private Column column(Token first) {
        List<String> path = new ArrayList<>();
        path.add(nameOf(first));
        while (tokens.takeIf(".")) {
            if (tokens.peek().kind() != Kind.WORD && tokens.peek().kind() != Kind.QUOTED_NAME) {
                throw tokens.unexpected();
            }
            path.add(nameOf(tokens.take()));
        }
        return new Column(path);
    }

    private String nameOf(Token token) {
        return token.kind() == Kind.WORD ? tokens.asWritten(token) : token.text();
    }

    /** A key set and a plain cast of text are the only functions. */
    private Operand call(Token function) {
        if (function.is("key_set")) {
            String id = tokens.peek().kind() == Kind.STRING ? tokens.take().text() : null;
            if (id != null && tokens.takeIf(")")) {
                return new KeySet(id);
            }
            throw KeySet.misused();
        } else if (function.isAnyOf(CASTS)) {
            Operand subject = next();
            tokens.require("as");
            Value value = cast(subject, function);
            if (tokens.takeIf(")")) {
                return value;
            }
        }
        for (int open = 1; open > 0 && tokens.peek().kind() != Kind.END; ) {
            Token token = tokens.take();
            open += token.is("(") ? 1 : token.is(")") ? -1 : 0;
        }
        throw SqlTokens.unsupported(tokens.since(function));
    }

    private Value cast(Operand subject, Token first) {
        if (tokens.peek().kind() != Kind.WORD) {
            throw tokens.unexpected();
        }
        String type = typeFrom(tokens.take());
        if (subject instanceof Value value && value.literal.value() instanceof String text) {
            return typed(type, text);
        }
        throw SqlTokens.unsupported(tokens.since(first));
    }

    private String typeFrom(Token first) {
        if (first.is("timestamp") && tokens.takeIf("with")) {
            tokens.require("time");
            tokens.require("zone");
            return "timestamptz";
        }
        return first.is("double") && tokens.takeIf("precision") ? "double precision" : first.text();
    }

    private Value bytes(Token first, String digits) {
        if (digits.length() % 2 != 0 || !digits.chars().allMatch(HexFormat::isHexDigit)) {
            throw SqlTokens.unsupported(tokens.since(first));
        }
        return Value.of(HexFormat.of().parseHex(digits));
    }

    private static Value typed(String type, String text) {
        Object value =
                switch (type) {
                    case "date" -> Literals.date(text);
                    case "timestamp", "timestamptz", "timestamp_ntz" -> Literals.timestamp(text);
                    case "double", "double precision" -> Literals.number(text).doubleValue();
                    case "float", "real" -> Literals.number(text).floatValue();
                    default -> throw SqlTokens.unsupported("a literal of type " + type);
                };
        return Value.of(value);
    }
}
