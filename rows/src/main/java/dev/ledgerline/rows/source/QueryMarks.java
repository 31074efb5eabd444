package dev.ledgerline.rows.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one CSV file that would be skipped, were they not marked as in {@link CsvSpelling}. */
final class QueryMarks {
    private final CsvSpelling spelling;
    private final RawLines raw;
    private final int width;
    private final boolean mayBeAllText;
    private final boolean isPlain;
    private final boolean isMarked;
    private boolean isAboveNulls;
    private boolean hasData;
    private boolean isFirstUnderHeader;
    private boolean hasText;
    private @Nullable Doubt doubt;

    /** Until the header or a row is spelled as {@code query} would not. */
    private boolean mayBeQuerys;

    QueryMarks(List<@Nullable String> names, long line, RawLines raw, CsvHeader header) throws IOException {
        this.raw = raw;
        mayBeAllText = header.mayBeAllText();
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
        isAboveNulls = (mayBeAllText || !spelling.hasRoomForMarks()) && raw.spells(line, row, spelling.header(true));
        isFirstUnderHeader = true;
    }

    void seeData(List<@Nullable String> row, long line) throws IOException {
        if (isAboveNulls && mayBeQuerys) {
            boolean isShownAsText = isFirstUnderHeader && raw.spells(line, row, spelling.firstLine(row));
            mayBeQuerys = isShownAsText || raw.spells(line, row, spelling.line(row)) || isSpelledApart(row, line);
            hasData = true;
            // For a column of another type, what looks like text is one more spelling of a value. Only the mark counts.
            hasText = hasText || (CsvSpelling.showsText(row) ? mayBeAllText : isShownAsText);
        }
        isFirstUnderHeader = false;
    }

    /** After the last row. Another writer shows by its quotes, or by rows with no sign of text at all. */
    @Nullable
    Doubt standingDoubt() {
        return mayBeQuerys && (hasText || (mayBeAllText && !hasData)) ? doubt : null;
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
