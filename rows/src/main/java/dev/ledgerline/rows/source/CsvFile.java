package dev.ledgerline.rows.source;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.ledgerline.api.schema.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Separated values under a header. An empty field is a missing value. */
final class CsvFile extends TextFile {
    private static final int SAMPLE_ROWS = 50;
    private static final int UNNAMED = -1;

    private static final CsvFactory FORMAT = CsvFactory.builder()
            .enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
            .build();
    private static final CsvFactory TRIMMING =
            FORMAT.rebuild().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final Function<String, Optional<Field>> find;
    private @Nullable CsvLayout layout;

    /** Whether the last reading found titles and no separator in any, so that the first may name the only column. */
    boolean mayBeOneColumn;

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
        CsvLayout layout = layout();
        line = 1;
        List<@Nullable String> row = new ArrayList<>();
        try (JsonParser parser = open(layout.separator(), true, layout.isPadded());
                RawLines raw = new RawLines(open(layout.separator(), false, false), layout.separator())) {
            CsvHeader header = new CsvHeader(layout.header(), find, options);
            titleRows = 0;
            skippedRows = 0;
            int loneTitles = 0;
            for (int above = 0; above < layout.headerRow(); above++) {
                nextRow(parser, row);
                header.requireTitle(row);
                titleRows += CsvLayout.filled(row) > 0 ? 1 : 0;
                loneTitles += row.size() == 1 ? (int) CsvLayout.filled(row) : 0;
            }
            mayBeOneColumn = titleRows > 0 && loneTitles == titleRows;
            nextRow(parser, row);
            List<@Nullable String> names = new ArrayList<>(row);
            int[] columns = columns(names, cells);
            boolean hasNoQuotes = raw.at(line).stream().noneMatch(CsvFile::isQuoted);
            QueryMarks marks = new QueryMarks(names, line, raw, header);
            StrayQuotes quotes = new StrayQuotes(layout.separator(), names.size(), !hasNoQuotes, raw);
            boolean isHeaderBare = hasNoQuotes || marks.explainHeader();
            // A writer that quotes everything quotes missing values too.
            Cells.Blank blank = !isHeaderBare && quotesItsHeader(layout) ? Cells.Blank.NULL : Cells.Blank.EMPTY;
            while (nextRow(parser, row)) {
                boolean isEmpty = isEmpty(row, columns.length) || (!header.mayBeAllText() && isBareSpaces(row, raw));
                boolean isData = isEmpty
                        ? marks.isOfNulls(row, line) || (isHeaderBare && hasQuotedBlank(row, columns.length, raw))
                        : (header.mayBeRepeatedBy(row) && marks.isSetApart(row, line))
                                || !header.isRepeatedBy(row, names);
                if (isData) {
                    marks.seeData(row, line);
                    quotes.see(row, line);
                    pass(row, columns, blank, cells);
                } else if (row.size() > 1 || columns.length == 1) {
                    skippedRows++;
                    if (!isEmpty) {
                        marks.seeHeader(row, line);
                    }
                }
            }
            refuse(marks.standingDoubt());
            refuse(quotes.standingDoubt());
        }
    }

    private void refuse(@Nullable Doubt doubt) {
        if (doubt != null) {
            line = doubt.line();
            throw doubt.refusal();
        }
    }

    /** Under a single name, such a line would be a value only as text. */
    private boolean isBareSpaces(List<@Nullable String> row, RawLines raw) throws IOException {
        return row.size() == 1
                && CsvLayout.filled(row) == 0
                && raw.textOf(line, row).isBlank();
    }

    /** A spreadsheet quotes nothing in its empty rows, unless it quotes its header too. */
    private boolean hasQuotedBlank(List<@Nullable String> row, int width, RawLines raw) throws IOException {
        return row.size() == width
                && row.stream().anyMatch(Objects::nonNull)
                && raw.textOf(line, row).contains("\"");
    }

    private static boolean isQuoted(String rawField) {
        return rawField.strip().startsWith("\"");
    }

    @Override
    char separator() {
        return layout().separator();
    }

    private CsvLayout layout() {
        if (layout == null) {
            layout = findLayout();
        }
        return layout;
    }

    private CsvLayout findLayout() {
        List<CsvLayout> layouts = new ArrayList<>();
        for (char separator : CsvLayout.SEPARATORS.toCharArray()) {
            layouts.add(CsvLayout.of(separator, sample(separator, true, SAMPLE_ROWS), name -> find.apply(name)
                    .isPresent()));
        }
        return Collections.max(layouts, CsvLayout.PLAUSIBILITY);
    }

    private List<List<@Nullable String>> sample(char separator, boolean quoting, int rows) {
        List<List<@Nullable String>> sample = new ArrayList<>();
        try (JsonParser parser = open(separator, quoting, false)) {
            List<@Nullable String> row = new ArrayList<>();
            while (sample.size() < rows && nextRow(parser, row)) {
                sample.add(new ArrayList<>(row));
            }
        } catch (IOException e) {
            // Either the separator is wrong, or reading the whole file will report this fault with its line.
        }
        return sample;
    }

    private boolean quotesItsHeader(CsvLayout layout) {
        List<List<@Nullable String>> raw = sample(layout.separator(), false, layout.headerRow() + 1);
        return raw.size() > layout.headerRow()
                && raw.get(layout.headerRow()).stream().allMatch(name -> name != null && isQuoted(name));
    }

    private JsonParser open(char separator, boolean quoting, boolean trimming) throws IOException {
        CsvParser parser = (CsvParser) open(trimming ? TRIMMING : FORMAT);
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(separator);
        parser.setSchema(quoting ? schema : schema.withoutQuoteChar());
        return parser;
    }

    private boolean nextRow(JsonParser parser, List<@Nullable String> row) throws IOException {
        row.clear();
        if (parser.nextToken() == null) {
            return false;
        }
        line = parser.currentLocation().getLineNr();
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            row.add(token == JsonToken.VALUE_NULL ? null : parser.getText());
        }
        return true;
    }

    private static int[] columns(List<@Nullable String> header, Cells cells) {
        if (CsvLayout.filled(header) == 0) {
            throw new BadValue("there is no header. The first row must name the columns.");
        }
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        int[] columns = new int[header.size()];
        for (int i = 0; i < columns.length; i++) {
            String field = header.get(i);
            String name = field == null ? "" : field.strip();
            if (!name.isEmpty() && !seen.add(name)) {
                throw new BadValue("the header names the column '" + name + "' twice.");
            }
            columns[i] = name.isEmpty() ? UNNAMED : cells.column(name);
        }
        return columns;
    }

    private static boolean isEmpty(List<@Nullable String> row, int width) {
        if (width == 1 && row.size() == 1) {
            return row.get(0) == null;
        }
        for (String field : row) {
            if (field != null && !field.isBlank()) {
                return false;
            }
        }
        return true;
    }

    private void pass(List<@Nullable String> row, int[] columns, Cells.Blank blank, Cells cells) {
        for (int i = 0; i < Math.max(row.size(), columns.length); i++) {
            int column = i < columns.length ? columns[i] : UNNAMED;
            if (i >= row.size() && column != UNNAMED) {
                throw new BadValue("the row has %d fields and the header %d. Is the file cut short?"
                        .formatted(row.size(), columns.length));
            }
            String field = i < row.size() ? row.get(i) : null;
            if (field == null || field.equals(options.nullText())) {
                if (column != UNNAMED) {
                    cells.value(column, Cells.Blank.NULL);
                }
            } else if (column != UNNAMED) {
                cells.value(column, field.isEmpty() ? blank : field);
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
