package dev.ledgerline.rows.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one CSV file that would be skipped, were they not marked as in {@link CsvSpelling}. */
final class QueryMarks {
    /** What pyarrow, R and others leave bare while they quote all names and texts. */
    private static final Pattern NO_TEXT = Pattern.compile(
            "(?i)-?(0|[1-9]\\d*)(\\.\\d+)?(e[-+]?\\d+)?|(\\d{4}-\\d\\d-|\\d\\d:)\\d\\d[-+:. TZ\\d]*|true|false|nan?|-?inf");

    private final CsvSpelling spelling;
    private final RawLines raw;
    private final int width;
    private final boolean mayBeAllText;
    private final boolean isPlain;
    private final boolean isMarked;
    private final boolean hasKnownColumn;
    private boolean isAboveNulls;
    private boolean hasData;
    private boolean hasText;
    private @Nullable Doubt doubt;

    /** Until the header or a row is spelled as {@code query} would not. */
    private boolean mayBeQuerys;

    /** A skipped row that is data if {@code query} wrote the file. */
    record Doubt(long line, BadValue refusal) {}

    QueryMarks(List<@Nullable String> names, long line, RawLines raw, CsvHeader header) throws IOException {
        this.raw = raw;
        mayBeAllText = header.mayBeAllText();
        hasKnownColumn = header.hasKnownColumn();
        spelling = new CsvSpelling(names);
        width = names.size();
        isPlain = raw.spells(line, names, spelling.header(false));
        isMarked = raw.spells(line, names, spelling.header(true));
        seeHeader(names, line);
        mayBeQuerys = isPlain || isAboveNulls;
    }

    /** Whether the header's quotes, if any, do not come from a writer that quotes everything. */
    boolean explainHeader() {
        return isPlain || (isMarked && spelling.hasRoomForMarks());
    }

    /** Each of several files that were joined has its own. */
    void seeHeader(List<@Nullable String> row, long line) throws IOException {
        isAboveNulls = mayBeAllText && raw.spells(line, row, spelling.header(true));
    }

    void seeData(List<@Nullable String> row, long line) throws IOException {
        if (isAboveNulls && mayBeQuerys) {
            mayBeQuerys = raw.spells(line, row, spelling.line(row)) || isSpelledApart(row, line);
            hasData = true;
            hasText = hasText
                    || row.stream()
                            .anyMatch(field ->
                                    field != null && !NO_TEXT.matcher(field).matches());
        }
    }

    /** After the last row. Another writer shows by its quotes, or by filling new columns with no text at all. */
    @Nullable
    Doubt standingDoubt() {
        return mayBeQuerys && (hasKnownColumn || hasText || !hasData) ? doubt : null;
    }

    /** Whether a row that looks empty is one of null texts. */
    boolean isOfNulls(List<@Nullable String> row, long line) {
        if (!isAboveNulls || !mayBeQuerys || row.size() != width || row.stream().anyMatch(Objects::nonNull)) {
            return false;
        }
        if (!spelling.hasRoomForMarks() && doubt == null) {
            doubt = new Doubt(
                    line,
                    new BadValue("this row may be empty, or a row of nulls as 'query' prints it."
                            + " Remove it, or give the rows as JSON, as from 'query --format json'."));
        }
        return spelling.hasRoomForMarks();
    }

    /** Whether a row that holds only the columns' names is data. */
    boolean isSetApart(List<@Nullable String> row, long line) throws IOException {
        if (!mayBeQuerys || !isSpelledApart(row, line)) {
            return false;
        }
        // A marked header is query's only above a row of nulls, which raises its own doubt.
        if (!spelling.hasRoomForMarks() && mayBeAllText && isPlain && doubt == null) {
            doubt = new Doubt(line, CsvHeader.mayBeValue());
        }
        return spelling.hasRoomForMarks() && !spelling.lineSetApart(row).equals(spelling.line(row));
    }

    private boolean isSpelledApart(List<@Nullable String> row, long line) throws IOException {
        return width > 1 && raw.spells(line, row, spelling.lineSetApart(row));
    }
}
