package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One new value of an update.
 *
 * @param path a column's name, followed by those of any fields of structs
 * @param value an expression in DuckDB's SQL over the row as it was
 */
public record Assignment(List<String> path, String value) {
    private static final Pattern NAME = Pattern.compile("\"((?:[^\"]++|\"\")++)\"|([^\\s.=\"]++)");
    private static final Pattern WHOLE =
            Pattern.compile("(?s)\\s*(?<path>(?:%1$s)(?:\\.(?:%1$s))*+)\\s*=(?<value>.*)".formatted(NAME));

    public Assignment {
        if (path == null || path.isEmpty() || path.stream().anyMatch(Objects::isNull) || value == null) {
            throw LedgerlineException.badRequest("An assignment needs a \"path\" of names, and a \"value\".");
        }
    }

    /** Reads {@code COLUMN = EXPRESSION}. */
    public static Assignment parse(String text) {
        Matcher whole = WHOLE.matcher(text);
        if (!whole.matches()) {
            throw LedgerlineException.badRequest("'" + text + "' is no assignment. Write COLUMN = EXPRESSION, with"
                    + " double quotes around a name that has a space or a dot.");
        }
        List<String> path = NAME.matcher(whole.group("path"))
                .results()
                .map(name ->
                        name.group(1) == null ? name.group(2) : name.group(1).replace("\"\"", "\""))
                .toList();
        return new Assignment(path, whole.group("value"));
    }
}
