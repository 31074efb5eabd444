package dev.ledgerline.rows.source;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a quoted cell that may be several rows. Many writers of tabs and bars quote nothing, so two stray marks would make
 * one cell of all between them.
 */
final class StrayQuotes {
    private static final Pattern INDENT = Pattern.compile("[\r\n]\t+");

    private final String separator;
    private final int width;

    /** Whether the file has quotes that cannot be text. */
    private boolean writerQuotes;

    private long doubtfulLine;

    StrayQuotes(char separator, int width, boolean headerHasQuotes) {
        this.separator = String.valueOf(separator);
        this.width = width;
        this.writerQuotes = headerHasQuotes;
    }

    /** Refuses at once a cell that has a whole row's separators amid its text. */
    void see(CsvReader row) {
        BitSet quoted = row.quoted();
        for (int i = quoted.nextSetBit(0); i >= 0; i = quoted.nextSetBit(i + 1)) {
            String cell = Objects.requireNonNull(row.cells().get(i));
            if (row.spansLines() && holdsOtherRows(cell, row.cells().size())) {
                throw refusal();
            }
            writerQuotes = writerQuotes || cell.indexOf('"') >= 0;
        }
        if (row.spansLines() && !writerQuotes) {
            int fields = Math.min(width, row.cells().size());
            writerQuotes = !textOf(row.cells(), quoted).lines().allMatch(line -> mayBeRow(line, fields));
            doubtfulLine = doubtfulLine > 0 ? doubtfulLine : row.line();
        }
    }

    /** After the last row: where the file reads as more rows without its quotes, and shows no other quoting. Or 0. */
    long doubtfulLine() {
        return writerQuotes ? 0 : doubtfulLine;
    }

    static BadValue refusal() {
        return new BadValue("a cell opens with a quotation mark that closes on a later line, and seems to hold other"
                + " rows. Pass --quotes none if the marks are text, or --quotes doubled if they enclose one cell.");
    }

    private boolean holdsOtherRows(String cell, int fields) {
        return (cell.contains("\n") || cell.contains("\r"))
                && split(cell).size() >= fields
                && INDENT.matcher(cell).replaceAll("").contains(separator);
    }

    private String textOf(List<@Nullable String> cells, BitSet quoted) {
        StringJoiner text = new StringJoiner(separator);
        for (int i = 0; i < cells.size(); i++) {
            String cell = Objects.requireNonNullElse(cells.get(i), "");
            text.add(quoted.get(i) ? '"' + cell + '"' : cell);
        }
        return text.toString();
    }

    /** Whether a line would be read or skipped if quotes meant nothing. */
    private boolean mayBeRow(String line, int fields) {
        List<String> found = split(line);
        return found.stream().skip(found.size() < fields ? 0 : fields).allMatch(String::isBlank);
    }

    private List<String> split(String text) {
        return List.of(text.split(Pattern.quote(separator), -1));
    }
}
