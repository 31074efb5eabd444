package dev.ledgerline.rows.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Many writers of tabs and bars quote nothing, so two stray quotes would make one cell of all between them. */
final class StrayQuotes {
    /** Tabs that start a line of a cell, as in a letter or a stack trace, follow no value of another row. */
    private static final Pattern INDENT = Pattern.compile("[\r\n]\t+");

    /** A line of a Java stack trace, whose one tab is an indent. */
    private static final Pattern FRAME = Pattern.compile("\tat [^\\s(]+\\([^\t()]*\\)[^\t]*");

    private final char separator;
    private final RawLines raw;
    private final int width;
    private boolean writerQuotes;
    private @Nullable Doubt doubt;

    StrayQuotes(char separator, int width, boolean headerHasQuotes, RawLines raw) {
        this.separator = separator;
        this.raw = raw;
        writerQuotes = headerHasQuotes;
        this.width = width;
    }

    void see(List<@Nullable String> row, long line) throws IOException {
        if (separator != '\t' && separator != '|') {
            return;
        }
        for (String field : row) {
            if (field == null) {
                continue;
            }
            if (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0) {
                if (holdsOtherRows(field, row.size())) {
                    throw refusal();
                }
                writerQuotes = writerQuotes
                        || !raw.textOf(line, row).lines().allMatch(text -> mayBeRow(text, Math.min(width, row.size())));
                doubt = Objects.requireNonNullElseGet(doubt, () -> new Doubt(line, refusal()));
            }
            if (!writerQuotes && field.indexOf('"') >= 0) {
                writerQuotes = raw.textOf(line, row).contains('"' + field.replace("\"", "\"\"") + '"');
            }
        }
    }

    /** After the last row: a cell whose lines are whole rows too, in a file with no other sign of quoting. */
    @Nullable
    Doubt standingDoubt() {
        return writerQuotes ? null : doubt;
    }

    private boolean holdsOtherRows(String field, int fields) {
        return field.chars().filter(letter -> letter == separator).count() >= fields - 1
                && INDENT.matcher(field).replaceAll("").indexOf(separator) >= 0;
    }

    /** Whether a line would be read or skipped if quotes meant nothing. */
    private boolean mayBeRow(String line, int needed) {
        List<String> fields = List.of(line.split(Pattern.quote(String.valueOf(separator)), -1));
        return !FRAME.matcher(line).matches()
                && fields.stream().skip(fields.size() < needed ? 0 : needed).allMatch(String::isBlank);
    }

    private static BadValue refusal() {
        return new BadValue("a cell opens with a quotation mark that closes on a later line, and seems to hold"
                + " other rows. If the mark is text, quote the cell and double the mark. Otherwise save the"
                + " file with commas.");
    }
}
