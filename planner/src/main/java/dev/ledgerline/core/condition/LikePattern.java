package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;

/** Bounds can judge a {@code LIKE} pattern only by the text before its first wildcard. */
final class LikePattern {
    private LikePattern() {}

    /** {@code escape} is one character, or empty. */
    static Expression toExpression(List<String> column, String pattern, String escape) {
        StringBuilder prefix = new StringBuilder();
        for (int at = 0; at < pattern.length(); at++) {
            char next = pattern.charAt(at);
            if (escape.indexOf(next) >= 0) {
                if (++at == pattern.length()) {
                    throw LedgerlineException.badRequest("The LIKE pattern '" + Literals.shorten(pattern)
                            + "' ends in its escape character. Double that character to match it.");
                }
                prefix.append(pattern.charAt(at));
            } else if (next == '%' || next == '_') {
                Expression startsWith = new Expression.StartsWith(column, prefix.toString());
                boolean anythingFollows =
                        !escape.equals("%") && pattern.chars().skip(at).allMatch(c -> c == '%');
                return anythingFollows
                        ? startsWith
                        : new Expression.And(List.of(startsWith, Expression.Constant.UNDECIDED));
            } else {
                prefix.append(next);
            }
        }
        return new Expression.Comparison(column, Expression.Operator.EQUAL, new Expression.Literal(prefix.toString()));
    }
}
