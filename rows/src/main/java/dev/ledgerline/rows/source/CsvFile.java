package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.source.CsvOptions.Doubtful;
import dev.ledgerline.rows.source.CsvOptions.Quotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Separated values under a header. An empty field is a missing value. Below the header, a line is skipped only if it
 * cannot be a row of the table, or an option says so.
 */
final class CsvFile extends TextFile {
    private static final int SAMPLE_ROWS = 50;
    private static final int UNNAMED = -1;
    private static final String SUMS_UP =
            "seems to sum up the rows above it. Pass --total-rows skip, or --total-rows keep if the row is data.";
    private static final Pattern COMMENT = Pattern.compile("#|sep=");

    private final Function<String, Optional<Field>> find;
    private @Nullable CsvLayout layout;

    /** Whether the last reading found titles and no separator in any, so that the first may name the only column. */
    boolean mayBeOneColumn;

    /** Whether they are comments, or a row of separators sets them apart. A blank line could be a null. */
    boolean hasMarkedTitles;

    /**
     * Reads nothing yet.
     *
     * @param find gives the table's column of a name, if there is a table yet
     */
    CsvFile(Path path, TextOptions options, Function<String, Optional<Field>> find) {
        super(path, options);
        this.find = find;
    }

    @Override
    void readRows(Cells cells) throws IOException {
        line = 1;
        try (CsvReader rows = open(separator(), layout().isPadded())) {
            skipTitles(rows);
            next(rows);
            new Body(rows, cells).read();
        }
    }

    private void skipTitles(CsvReader rows) throws IOException {
        CsvHeader header = new CsvHeader(layout().header(), false, find, options);
        List<List<@Nullable String>> above = sample(separator()).subList(0, layout().headerRow());
        List<Long> filled = above.stream().map(CsvLayout::filled).toList();
        titleRows = filled.size() - Collections.frequency(filled, 0L);
        int titles = 0;
        for (int i = 0; i < above.size(); i++) {
            next(rows);
            if (filled.get(i) > 0 && ++titles > options.csv().titleRows()) {
                header.requireTitle(rows.cells(), titleRows);
            }
        }
        mayBeOneColumn = titleRows > options.csv().titleRows()
                && above.stream().allMatch(row -> row.size() == 1 || CsvLayout.filled(row) == 0);
        hasMarkedTitles = above.stream().anyMatch(row -> row.size() > 1)
                || above.stream()
                        .allMatch(row -> row.get(0) == null
                                || COMMENT.matcher(row.get(0)).lookingAt());
    }

    private boolean next(CsvReader rows) throws IOException {
        try {
            return rows.next();
        } finally {
            line = Math.max(1, rows.line());
        }
    }

    @Override
    char separator() {
        return layout().separator();
    }

    private CsvLayout layout() {
        if (layout == null) {
            List<CsvLayout> layouts = new ArrayList<>();
            for (char separator : CsvLayout.SEPARATORS.toCharArray()) {
                layouts.add(CsvLayout.of(
                        separator, sample(separator), name -> find.apply(name).isPresent()));
            }
            layout = Collections.max(layouts, CsvLayout.PLAUSIBILITY);
        }
        return layout;
    }

    private List<List<@Nullable String>> sample(char separator) {
        List<List<@Nullable String>> sample = new ArrayList<>();
        try (CsvReader rows = open(separator, false)) {
            while (sample.size() < SAMPLE_ROWS && rows.next()) {
                List<@Nullable String> row = new ArrayList<>(rows.cells());
                // Spaces inside quotes are no padding.
                rows.quoted().stream()
                        .forEach(i -> row.set(i, String.valueOf(row.get(i)).strip()));
                sample.add(row);
            }
        } catch (IOException | BadValue e) {
            // Either the separator is wrong, or reading the whole file will report this fault with its line.
        }
        return sample;
    }

    private CsvReader open(char separator, boolean trims) throws IOException {
        return new CsvReader(text(), separator, options.csv().quotes(), trims);
    }

    private record HeldRow(long line, List<@Nullable String> cells) {}

    /** One reading of the rows under the header. */
    private final class Body {
        private final CsvReader rows;
        private final Cells cells;
        private final CsvHeader header;
        private final CsvSpelling spelling;
        private final int[] columns;
        private final boolean mayBeQuerys;
        private final Doubtful emptyRows;
        private final long headerLine = line;

        /** What {@code ""} stands for. A writer that quotes everything quotes missing values too. */
        private final Cells.Blank quotedBlank;

        private TotalRows.@Nullable Lines linesOfTotals;

        private final ColumnSums sums = new ColumnSums();

        /** A row of sums without a known label, which is data if another row follows it. */
        private @Nullable HeldRow held;

        /** @param rows at the header */
        Body(CsvReader rows, Cells cells) throws IOException {
            this.rows = rows;
            this.cells = cells;
            List<@Nullable String> names = new ArrayList<>(rows.cells());
            columns = columns(names);
            header = new CsvHeader(names, !rows.quoted().isEmpty(), find, options);
            spelling = new CsvSpelling(names);
            BitSet quoted = rows.quoted();
            boolean quotesAllNames = quoted.cardinality() == names.size();
            boolean isAboveNulls = separator() == ','
                    && line == 1
                    && quoted.equals(spelling.quotedNames(true))
                    && (!quotesAllNames || hasNoNeedlessQuotes());
            mayBeQuerys = isAboveNulls || quoted.equals(spelling.quotedNames(false));
            quotedBlank = quotesAllNames && !mayBeQuerys ? Cells.Blank.NULL : Cells.Blank.EMPTY;
            Doubtful chosen = options.csv().emptyRows();
            emptyRows = chosen != Doubtful.REFUSE
                    ? chosen
                    : isAboveNulls ? Doubtful.KEEP : header.requiresValue(0) ? Doubtful.SKIP : chosen;
        }

        /** Tells {@code query} from a writer that quotes everything, where their headers are alike. */
        private boolean hasNoNeedlessQuotes() throws IOException {
            try (CsvReader ahead = open(',', false)) {
                ahead.next();
                while (ahead.next()) {
                    if (!spelling.spells(ahead.cells(), ahead.quoted(), header.isLike(ahead.cells()))) {
                        return false;
                    }
                }
                return true;
            } catch (BadValue reportedWithItsLineLater) {
                return false;
            }
        }

        void read() throws IOException {
            skippedRows = 0;
            boolean marksMayBeText = options.csv().quotes() == Quotes.AUTO && "\t|".indexOf(separator()) >= 0;
            StrayQuotes strays =
                    new StrayQuotes(separator(), columns.length, !rows.quoted().isEmpty());
            while (next(rows)) {
                if (marksMayBeText) {
                    strays.see(rows);
                }
                List<@Nullable String> row = rows.cells();
                if (isEmpty(row) ? keepsEmpty(row) : isData(row) && !skipsAsTotal(row)) {
                    passOrHold(row);
                } else if (row.size() > 1 || columns.length == 1) {
                    skippedRows++;
                }
            }
            if (strays.doubtfulLine() > 0) {
                line = strays.doubtfulLine();
                throw StrayQuotes.refusal();
            }
            if (held != null && options.csv().totalRows() == Doubtful.REFUSE) {
                line = held.line;
                throw new BadValue("this row " + SUMS_UP);
            }
            skippedRows += held == null ? 0 : 1;
        }

        private void passOrHold(List<@Nullable String> row) {
            passHeld();
            if (options.csv().totalRows() != Doubtful.KEEP
                    && sums.add(row)
                    && !(quotesMarkData() && spelling.hasNeedlessQuotes(row, rows.quoted()))) {
                held = new HeldRow(line, new ArrayList<>(row));
            } else {
                pass(row);
            }
        }

        private void passHeld() {
            if (held != null) {
                line = held.line;
                pass(held.cells);
                line = rows.line();
                held = null;
            }
        }

        private boolean quotesMarkData() {
            return options.csv().totalRows() == Doubtful.REFUSE && mayBeQuerys && separator() == ',';
        }

        private boolean isEmpty(List<@Nullable String> row) {
            boolean quotesShowValue =
                    row.size() >= header.width() && (quotedBlank == Cells.Blank.EMPTY || row.size() == 1);
            if (quotesShowValue && !rows.quoted().isEmpty()) {
                return false;
            }
            for (String cell : row) {
                if (cell != null && (!cell.isBlank() || (columns.length == 1 && header.mayBeAllText()))) {
                    return false;
                }
            }
            return true;
        }

        private boolean keepsEmpty(List<@Nullable String> row) {
            if (row.size() < header.width()) {
                return false;
            }
            if (emptyRows == Doubtful.REFUSE) {
                throw mayBeNulls();
            }
            return emptyRows == Doubtful.KEEP;
        }

        private BadValue mayBeNulls() {
            return new BadValue("this row has no value. Pass --empty-rows skip if such rows are only padding, as"
                    + " spreadsheets save them, or --empty-rows keep if they are rows of nulls.");
        }

        private boolean isData(List<@Nullable String> row) {
            if (!header.isLike(row) && !rows.startsWithMark()) {
                return true;
            }
            Doubtful chosen = options.csv().repeatedHeaders();
            boolean isSetApart = chosen == Doubtful.REFUSE && mayBeQuerys && spelling.spells(row, rows.quoted(), true);
            return !header.isRepeatedBy(row, rows.startsWithMark(), isSetApart ? Doubtful.KEEP : chosen);
        }

        private boolean skipsAsTotal(List<@Nullable String> row) throws IOException {
            Doubtful chosen = options.csv().totalRows();
            int label = chosen == Doubtful.KEEP ? -1 : TotalRows.labelIn(row);
            if (label < 0 || (quotesMarkData() && rows.quoted().get(label))) {
                return false;
            }
            passHeld();
            if (linesOfTotals == null) {
                try (CsvReader all = open(separator(), layout().isPadded())) {
                    linesOfTotals = TotalRows.linesIn(all, headerLine);
                } catch (BadValue reportedWithItsLineLater) {
                    linesOfTotals = new TotalRows.Lines(Set.of(), Set.of());
                }
            }
            if (chosen == Doubtful.REFUSE && linesOfTotals.all().contains(line)) {
                throw BadValue.of(String.valueOf(row.get(label)), SUMS_UP);
            }
            if (linesOfTotals.unsure().contains(line)) {
                throw BadValue.of(
                        String.valueOf(row.get(label)),
                        "may be data, since only some of its numbers are sums. Remove the file's totals, and pass --total-rows keep.");
            }
            return linesOfTotals.all().contains(line);
        }

        private int[] columns(List<@Nullable String> names) {
            if (CsvLayout.filled(names) == 0) {
                throw new BadValue("there is no header. The first row must name the columns.");
            }
            Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            int[] numbers = new int[names.size()];
            for (int i = 0; i < numbers.length; i++) {
                String field = names.get(i);
                String name = field == null ? "" : field.strip();
                if (name.indexOf('\0') >= 0) {
                    throw new BadValue("the header has zero bytes. If the file is text, name its encoding, as in"
                            + " --encoding utf-16le.");
                }
                if (!name.isEmpty() && !seen.add(name)) {
                    throw new BadValue("the header names the column '" + name + "' twice.");
                }
                numbers[i] = name.isEmpty() ? UNNAMED : cells.column(name);
            }
            return numbers;
        }

        private void pass(List<@Nullable String> row) {
            for (int i = 0; i < Math.max(row.size(), columns.length); i++) {
                int column = i < columns.length ? columns[i] : UNNAMED;
                if (i >= row.size() && column != UNNAMED) {
                    throw BadValue.of(
                            String.join(
                                    String.valueOf(separator()),
                                    row.stream()
                                            .map(cell -> cell == null ? "" : cell)
                                            .toList()),
                            "has %d of the header's %d fields. Is the file cut short? Complete the row, or remove it."
                                    .formatted(row.size(), columns.length));
                }
                String field = i < row.size() ? row.get(i) : null;
                if (field == null || field.equals(options.nullText())) {
                    if (column != UNNAMED) {
                        cells.value(column, Cells.Blank.NULL);
                    }
                } else if (column != UNNAMED) {
                    cells.value(column, field.isEmpty() ? quotedBlank : field);
                } else if (!field.isBlank()) {
                    throw BadValue.of(
                            field,
                            "in field %d has no name in the header. Name the column, or quote a value that holds the separator."
                                    .formatted(i + 1));
                }
            }
            cells.endRow();
        }
    }
}
