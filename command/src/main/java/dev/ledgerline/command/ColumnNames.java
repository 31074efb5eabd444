package dev.ledgerline.command;

import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the names of columns in arguments. As in SQL, a name may stand in quotes, inside which a doubled quote is one:
 * {@code id, "Weight, net"}. Backticks and single quotes serve as well.
 */
public final class ColumnNames {
    private static final String QUOTES = "\"`'";

    private ColumnNames() {}

    /** The names in some arguments, each of which lists one or more. */
    public static List<String> of(List<String> arguments) {
        return arguments.stream()
                .flatMap(argument -> split(argument).stream())
                .map(ColumnNames::name)
                .toList();
    }

    /** What stands between the commas that are outside parentheses and quoted names, without spaces at its ends. */
    public static List<String> split(String list) {
        List<String> items = new ArrayList<>();
        String rest = list.strip();
        while (!rest.isEmpty()) {
            int end = endOfQuotes(rest);
            for (int depth = 0; end < rest.length() && (depth > 0 || rest.charAt(end) != ','); end++) {
                depth += rest.charAt(end) == '(' ? 1 : rest.charAt(end) == ')' && depth > 0 ? -1 : 0;
            }
            items.add(rest.substring(0, end).strip());
            rest = rest.substring(Math.min(end + 1, rest.length())).strip();
        }
        if (items.isEmpty()) {
            throw LedgerlineException.badRequest("An option that takes columns names none.");
        }
        return items;
    }

    /** What stands between the separators that are outside quoted names. A name begins after any dot or colon. */
    public static List<String> cut(String text, char separator) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int at = endOfQuotes(text); at < text.length(); at++) {
            char next = text.charAt(at);
            if (next == separator) {
                parts.add(text.substring(start, at));
                start = at + 1;
            }
            if (next == '.' || next == ':') {
                at += endOfQuotes(text.substring(at + 1));
            }
        }
        parts.add(text.substring(start));
        return parts;
    }

    /** One name, without its quotes. */
    public static String name(String spelled) {
        String text = spelled.strip();
        if (!isQuoted(text)) {
            return text;
        }
        if (endOfQuotes(text) < text.length()) {
            throw LedgerlineException.badRequest(
                    text + " has text after its closing quote. Quote the whole name, and double any quote inside it.");
        }
        String quote = text.substring(0, 1);
        return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }

    public static boolean isQuoted(String spelled) {
        return !spelled.isEmpty() && QUOTES.indexOf(spelled.charAt(0)) >= 0;
    }

    /** Where the quoted name that starts the text ends, or 0 if there is none. */
    private static int endOfQuotes(String text) {
        int end = 0;
        while (isQuoted(text) && end < text.length() && text.charAt(end) == text.charAt(0)) {
            end = text.indexOf(text.charAt(0), end + 1) + 1;
            if (end == 0) {
                throw LedgerlineException.badRequest(text + " opens a quote that never closes.");
            }
        }
        return end;
    }
}
