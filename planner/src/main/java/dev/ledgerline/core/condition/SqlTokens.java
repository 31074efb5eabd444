package dev.ledgerline.core.condition;

import static net.sf.jsqlparser.parser.CCJSqlParserConstants.CLOSING_BRACKET;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.EOF;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.K_COMMA;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.K_IN;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.K_NOT;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.K_NULL;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.OPENING_BRACKET;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_CHAR_LITERAL;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_DOUBLE;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_IDENTIFIER;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_LONG;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_QUOTED_IDENTIFIER;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.Expression.Literal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.Token;

/**
 * A pass over JSqlParser's tokens before its grammar sees them. The grammar recurses, and tries dozens of productions
 * for each value; so this pass enforces the limits, and takes the plain values out of {@code IN} lists. It also marks
 * the keywords that stand for columns.
 */
final class SqlTokens {
    // JSqlParser reads \'' as the end of a string, splits quoted names at dots and takes no line break in one. Unpaired
    // surrogates stand in for these signs meanwhile: no text that came as UTF-8 holds one.
    private static final String SIGNS = "\\.\n\r";
    private static final char FIRST_STAND_IN = '\uD800';
    private static final Pattern COMMENT_STRING_OR_NAME =
            Pattern.compile("--[^\\n\\r]*+|/\\*.*?(?:\\*/|\\z)|'[^']*+'|(\"[^\"]*+\"|`[^`]*+`)", Pattern.DOTALL);

    /** These open constructs that no condition needs, and that nest without parentheses. */
    private static final Set<String> REFUSED = Set.of("case", "select", "[", "{", "?", ";");

    /**
     * A word between one of the first and one of the second can only be a column's name. The empty string is an end.
     */
    private static final Set<String> BEFORE_NAME =
            Set.of("", "(", ".", "and", "or", "not", "=", "<>", "!=", "<", "<=", ">", ">=");

    private static final Set<String> AFTER_NAME = Set.of(
            "", ")", ".", "and", "or", "not", "in", "is", "between", "like", "=", "<>", "!=", "<", "<=", ">", ">=");
    private static final Set<String> NEVER_NAMES = Set.of("and", "or", "not", "null", "true", "false");
    private static final Pattern WORD = Pattern.compile("[a-z_][a-z0-9_]*");

    private final CCJSqlParser parser;
    private final Queue<List<Literal>> takenValues = new ArrayDeque<>();
    private int listValues;

    /** {@code parser} reads text that went through {@link #disguise}. */
    SqlTokens(CCJSqlParser parser) {
        this.parser = parser;
    }

    static String disguise(String sql) {
        return COMMENT_STRING_OR_NAME
                .matcher(hidden(sql, '\\'))
                .replaceAll(part -> Matcher.quoteReplacement(
                        part.group(1) == null ? part.group() : hidden(hidden(part.group(), '\n'), '\r')));
    }

    private static String hidden(String text, char sign) {
        return text.replace(sign, (char) (FIRST_STAND_IN + SIGNS.indexOf(sign)));
    }

    static String reveal(String text) {
        if (text.codePoints().noneMatch(SqlTokens::isStandIn)) {
            return text;
        }
        StringBuilder plain = new StringBuilder();
        text.codePoints().forEach(c -> plain.appendCodePoint(isStandIn(c) ? SIGNS.charAt(c - FIRST_STAND_IN) : c));
        return plain.toString();
    }

    private static boolean isStandIn(int codePoint) {
        return codePoint >= FIRST_STAND_IN && codePoint < FIRST_STAND_IN + SIGNS.length();
    }

    /** The text between a token's quotes, in which a doubled quote is one. */
    static String unquote(String image) {
        String quote = image.substring(0, 1);
        return reveal(image.substring(1, image.length() - 1).replace(quote + quote, quote));
    }

    /** The values taken from the next {@code IN} list, in the order of the text. */
    List<Literal> nextTakenValues() {
        List<Literal> values = takenValues.poll();
        return values == null ? List.of() : values;
    }

    void prepare() {
        int depth = 0;
        int negations = 0;
        int count = 0;
        String previous = "";
        for (Token token = withoutSlashComment(parser.getToken(1)); token.kind != EOF; token = after(token)) {
            String text = textOf(token);
            if (isName(previous, text, token)) {
                token.kind = S_IDENTIFIER;
            }
            previous = text;
            depth += token.kind == OPENING_BRACKET ? 1 : token.kind == CLOSING_BRACKET ? -1 : 0;
            negations = token.kind == K_NOT ? negations + 1 : 0;
            requireAtMost(Condition.MAX_DEPTH, depth + negations, "levels of parentheses and NOT");
            requireAtMost(Condition.MAX_TOKENS, ++count, "words, values and signs outside plain IN lists");
            if (token.kind == K_IN && after(token).kind == OPENING_BRACKET) {
                takenValues.add(takeValues(token.next));
            } else if (token.kind == S_QUOTED_IDENTIFIER) {
                token.image = hidden(token.image, '.');
            } else if (token.kind != S_IDENTIFIER && REFUSED.contains(text)) {
                throw SqlReader.unsupported(token.image);
            }
        }
    }

    /**
     * JSqlParser reserves the keywords of many dialects, among them common names such as {@code number} and
     * {@code key}.
     */
    private boolean isName(String previous, String text, Token token) {
        return token.kind != S_IDENTIFIER
                && BEFORE_NAME.contains(previous)
                && AFTER_NAME.contains(textOf(after(token)))
                && !NEVER_NAMES.contains(text)
                && WORD.matcher(text).matches();
    }

    private static String textOf(Token token) {
        return token.image.toLowerCase(Locale.ROOT);
    }

    /** Unlinks each leading number, string or null with its comma. The last value stays, so the list still parses. */
    private List<Literal> takeValues(Token opening) {
        List<Literal> values = new ArrayList<>();
        while (true) {
            requireAtMost(Condition.MAX_LIST_VALUES, ++listValues, "values in IN lists");
            boolean negative = after(opening).image.equals("-");
            Token value = negative ? after(opening.next) : opening.next;
            boolean isNumber = value.kind == S_LONG || value.kind == S_DOUBLE;
            boolean isNull = !negative && value.kind == K_NULL;
            boolean isText = !negative && value.kind == S_CHAR_LITERAL && value.image.startsWith("'");
            if (!(isNumber || isText || isNull)
                    || after(value).kind != K_COMMA
                    || after(value.next).kind == CLOSING_BRACKET) {
                return values;
            }
            values.add(
                    isNull
                            ? new Literal(null)
                            : new Literal(
                                    isText
                                            ? unquote(value.image)
                                            : Literals.number(negative ? "-" + value.image : value.image)));
            opening.next = value.next.next;
        }
    }

    private Token after(Token token) {
        if (token.next == null) {
            token.next = withoutSlashComment(parser.token_source.getNextToken());
        }
        return token.next;
    }

    /** JSqlParser skips the rest of a line from {@code //} on, which other dialects read as a division. */
    private static Token withoutSlashComment(Token token) {
        for (Token skipped = token.specialToken; skipped != null; skipped = skipped.specialToken) {
            if (skipped.image.startsWith("//")) {
                throw SqlReader.unsupported("//");
            }
        }
        return token;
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
}
