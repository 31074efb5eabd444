package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import java.util.Locale;
import java.util.Set;

/** Steps through the words, values and signs of a condition. It also bounds their nesting, since its readers recurse. */
final class SqlTokens {
    private static final Set<String> PAIRS_OF_SIGNS = Set.of("<=", ">=", "<>", "!=", "::", "&&", "||", "//", "==");
    private static final Set<String> PUNCTUATION = Set.of("(", ")", ",", ".");
    private static final Set<String> OTHER_OPERATORS = Set.of("ilike", "rlike", "regexp", "similar", "xor", "collate");

    enum Kind {
        WORD,
        QUOTED_NAME,
        NUMBER,
        STRING,
        SIGN,
        END
    }

    /** @param text a word in lower case, what is between the quotes, or else as written */
    record Token(Kind kind, String text, int start, int end) {
        boolean is(String wordOrSign) {
            return (kind == Kind.WORD || kind == Kind.SIGN) && text.equals(wordOrSign);
        }

        boolean isAnyOf(Set<String> wordsOrSigns) {
            return (kind == Kind.WORD || kind == Kind.SIGN) && wordsOrSigns.contains(text);
        }
    }

    private final String sql;
    private Token next;
    private int takenEnd;
    private int taken;
    private int depth;
    private int negations;

    SqlTokens(String sql) {
        requireAtMost(Condition.MAX_LENGTH, sql.length(), "characters");
        this.sql = sql;
        this.next = tokenAt(skipBlanks(0));
    }

    Token peek() {
        return next;
    }

    Token take() {
        Token token = next;
        depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
        negations = token.is("not") ? negations + 1 : 0;
        requireAtMost(Condition.MAX_DEPTH, depth + negations, "levels of parentheses and NOT");
        taken++;
        takenEnd = token.end;
        next = tokenAt(skipBlanks(token.end));
        return token;
    }

    boolean takeIf(String wordOrSign) {
        boolean isNext = next.is(wordOrSign);
        if (isNext) {
            take();
        }
        return isNext;
    }

    void require(String wordOrSign) {
        if (!takeIf(wordOrSign)) {
            throw unexpected();
        }
    }

    /** How many tokens have been taken. */
    int taken() {
        return taken;
    }

    String asWritten(Token token) {
        return sql.substring(token.start, token.end);
    }

    /** The text from {@code first} to the last token taken. */
    String since(Token first) {
        return sql.substring(first.start, takenEnd);
    }

    /** Says that the next token cannot stand where it does. */
    LedgerlineException unexpected() {
        if ((next.kind == Kind.SIGN && !next.isAnyOf(PUNCTUATION)) || next.isAnyOf(OTHER_OPERATORS)) {
            return unsupported(asWritten(next));
        }
        String before = sql.substring(0, next.start);
        String cause = next.kind == Kind.END
                ? "it ends too early"
                : "it cannot be read from " + Literals.shorten(asWritten(next)) + " on (line "
                        + (1 + before.chars().filter(sign -> sign == '\n').count()) + ", column "
                        + (next.start - before.lastIndexOf('\n')) + ")";
        return LedgerlineException.badRequest("The condition is not valid SQL: " + cause
                + ". Write it like a WHERE clause, with reserved words as names in double quotes.");
    }

    static LedgerlineException unsupported(String syntax) {
        return LedgerlineException.badRequest("A condition cannot use " + Literals.shorten(syntax)
                + ". Compare a column with literals by =, <>, <, <=, >, >=, BETWEEN, IN, IS NULL or LIKE 'prefix%',"
                + " and join such terms with AND, OR and NOT.");
    }

    static void requireAtMost(int limit, int count, String what) {
        if (count > limit) {
            throw LedgerlineException.tooLarge(String.format(
                    Locale.ROOT,
                    "A condition may have at most %,d %s. Simplify it, or plan it in pieces.",
                    limit,
                    what));
        }
    }

    private int skipBlanks(int from) {
        int at = from;
        while (at < sql.length()) {
            if (Character.isWhitespace(sql.charAt(at))) {
                at++;
            } else if (sql.startsWith("--", at)) {
                while (at < sql.length() && sql.charAt(at) != '\n' && sql.charAt(at) != '\r') {
                    at++;
                }
            } else if (sql.startsWith("/*", at)) {
                at = endOfComment(at);
            } else {
                break;
            }
        }
        return at;
    }

    /** Comments nest, as in standard SQL. */
    private int endOfComment(int start) {
        int at = start + 2;
        for (int open = 1; open > 0; ) {
            if (at >= sql.length()) {
                throw unclosed("comment");
            }
            int step = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
            open += step;
            at += step == 0 ? 1 : 2;
        }
        return at;
    }

    private Token tokenAt(int start) {
        if (start == sql.length()) {
            return new Token(Kind.END, "", start, start);
        }
        char first = sql.charAt(start);
        if (first == '\'' || first == '"' || first == '`') {
            return quotedAt(start, first);
        }
        int numberEnd = endOfNumber(start);
        int wordEnd = endOfWord(start);
        if (wordEnd > numberEnd) {
            return new Token(Kind.WORD, sql.substring(start, wordEnd).toLowerCase(Locale.ROOT), start, wordEnd);
        } else if (numberEnd > start) {
            return new Token(Kind.NUMBER, sql.substring(start, numberEnd), start, numberEnd);
        }
        String pair = sql.substring(start, Math.min(sql.length(), start + 2));
        String sign = PAIRS_OF_SIGNS.contains(pair) ? pair : pair.substring(0, 1);
        return new Token(Kind.SIGN, sign, start, start + sign.length());
    }

    /** A doubled quote is one, and no other sign is special. */
    private Token quotedAt(int start, char quote) {
        int close = sql.indexOf(quote, start + 1);
        while (close >= 0 && charAt(close + 1) == quote) {
            close = sql.indexOf(quote, close + 2);
        }
        if (close < 0) {
            throw unclosed("quote");
        }
        String single = String.valueOf(quote);
        String text = sql.substring(start + 1, close).replace(single + single, single);
        return new Token(quote == '\'' ? Kind.STRING : Kind.QUOTED_NAME, text, start, close + 1);
    }

    private int endOfNumber(int start) {
        int end = endOfDigits(start);
        if (charAt(end) == '.' && (end > start || endOfDigits(end + 1) > end + 1)) {
            end = endOfDigits(end + 1);
        }
        if (end > start && (charAt(end) == 'e' || charAt(end) == 'E')) {
            int exponent = end + (charAt(end + 1) == '+' || charAt(end + 1) == '-' ? 2 : 1);
            end = endOfDigits(exponent) > exponent ? endOfDigits(exponent) : end;
        }
        return end;
    }

    private int endOfDigits(int start) {
        int end = start;
        while (charAt(end) >= '0' && charAt(end) <= '9') {
            end++;
        }
        return end;
    }

    private int endOfWord(int start) {
        int end = start;
        while (isOfWord(charAt(end)) || (end > start && charAt(end) == '@')) {
            end++;
        }
        return end;
    }

    private static boolean isOfWord(char sign) {
        return sign < 0x80
                ? Character.isLetterOrDigit(sign) || sign == '_' || sign == '$' || sign == '#'
                : !Character.isWhitespace(sign);
    }

    /** A blank past the end. */
    private char charAt(int at) {
        return at < sql.length() ? sql.charAt(at) : ' ';
    }

    private static LedgerlineException unclosed(String what) {
        return LedgerlineException.badRequest(
                "The condition is not valid SQL: it has an unclosed " + what + ". Check its " + what + "s.");
    }
}
