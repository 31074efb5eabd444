package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.rows.duck.Scratch;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.CsvSpelling;
import dev.ledgerline.rows.source.PrintedLines;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Streams a query's rows as text. DuckDB spells the values, so none passes through a Java type that could change it. It
 * also joins the lines of CSV and JSON, on all cores: handing a string to Java costs more than making it.
 */
final class ResultText {
    private final List<Column> columns;
    private final OutputFormat format;
    private final Writer out;
    private final Scratch scratch;
    private final CsvSpelling csv;
    private final PrintedLines csvLines = new PrintedLines();

    /** A column of the result. */
    record Column(String name, ResultType type) {
        /** @param typeName DuckDB's */
        Column(String name, String typeName) {
            this(name, new ResultType(typeName));
        }

        boolean isNumber() {
            return type.isNumber();
        }

        String asText(String value) {
            return type.asText(value);
        }

        /** @param needsQuotes a condition on the text */
        String asCsv(String text, String needsQuotes) {
            return "CASE WHEN %2$s THEN '\"' || replace(%1$s, '\"', '\"\"') || '\"' ELSE %1$s END"
                    .formatted(type.asPortable(text), needsQuotes);
        }
    }

    ResultText(List<Column> columns, OutputFormat format, Writer out, Scratch scratch) {
        this.columns = columns;
        this.format = format;
        this.out = out;
        this.scratch = scratch;
        csv = new CsvSpelling(columns.stream().map(Column::name).toList());
    }

    /** The query whose rows {@link #print} takes. */
    String spell(String sql) {
        String texts = "SELECT %s FROM query(%s)".formatted(each(", ", Column::asText), Sql.text(sql));
        return switch (format) {
            case TABLE -> texts;
            case CSV -> "SELECT concat(%s) FROM (%s)".formatted(each(", ',', ", this::field), texts);
            case JSON -> "SELECT concat('{', %s, '}') FROM (%s)".formatted(each(", ',', ", ResultText::member), texts);
        };
    }

    void print(ResultSet rows) throws SQLException {
        try {
            if (format == OutputFormat.TABLE) {
                new TablePrinter(columns, out).print(rows);
            } else {
                printLines(rows);
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Goes on with CSV or JSON whose start another has printed. */
    void printMore(ResultSet rows) throws SQLException {
        try {
            printRest(rows);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void printLines(ResultSet rows) throws SQLException, IOException {
        if (format == OutputFormat.CSV && isAllText()) {
            printUpToNulls(rows);
        } else if (format == OutputFormat.CSV) {
            out.append(csv.header(false)).append('\n');
        }
        printRest(rows);
    }

    private void printRest(ResultSet rows) throws SQLException, IOException {
        String nulls = nullsAsCsv();
        while (rows.next()) {
            String line = rows.getString(1);
            if (format == OutputFormat.CSV) {
                csvLines.write(isOfNulls(line) ? nulls : line, out);
            } else {
                out.append(line).append('\n');
            }
        }
        csvLines.finish(out);
    }

    /** Only the header can tell a row of null texts from an empty one, so the rows wait until one comes, or none. */
    private void printUpToNulls(ResultSet rows) throws SQLException, IOException {
        Path waiting = scratch.newPath();
        boolean hasNulls = false;
        try (Writer lines = Files.newBufferedWriter(waiting)) {
            while (!hasNulls && rows.next()) {
                String line = rows.getString(1);
                hasNulls = isOfNulls(line);
                csvLines.write(line, lines);
            }
        }
        out.append(csv.header(hasNulls)).append('\n');
        try (Reader lines = Files.newBufferedReader(waiting)) {
            lines.transferTo(out);
        }
        Files.delete(waiting);
    }

    private boolean isOfNulls(String line) {
        return line.length() < columns.size();
    }

    private boolean isAllText() {
        return columns.stream().allMatch(column -> column.type().isText());
    }

    /** Bare commas may be a spreadsheet's empty row. A pair of quotes tells this one apart, where it can mean only null. */
    private String nullsAsCsv() {
        StringBuilder line = new StringBuilder(",".repeat(columns.size() - 1));
        IntStream.range(0, columns.size())
                .filter(i -> !columns.get(i).type().isText())
                .findFirst()
                .ifPresent(i -> line.insert(i, "\"\""));
        return line.toString();
    }

    private String field(Column column, String text) {
        String needsQuotes =
                column.isNumber() ? "false" : "regexp_matches(%s, %s)".formatted(text, Sql.text(csv.needsQuotes()));
        boolean maySetApart = text.equals("#" + (csv.cellSetApart() + 1));
        return column.asCsv(text, maySetApart ? needsQuotes + " OR " + holdsOnlyNames() : needsQuotes);
    }

    /** Such a row would pass for a repeat of the header, unless it is quoted otherwise. */
    private String holdsOnlyNames() {
        UnaryOperator<String> bare = text -> "lower(replace(replace(" + text + ", ' ', ''), '_', ''))";
        String names = Sql.list(columns, column -> bare.apply(Sql.text(column.name())));
        return "CASE WHEN %1$s IN (%2$s) THEN list_sort([%2$s]) = list_sort([%3$s]) ELSE false END"
                .formatted(
                        bare.apply(columns.get(0).type().asPortable("#1")),
                        names,
                        each(
                                ", ",
                                (column, text) ->
                                        bare.apply("coalesce(" + column.type().asPortable(text) + ", '')")));
    }

    private String each(String separator, BiFunction<Column, String, String> expression) {
        StringJoiner expressions = new StringJoiner(separator);
        for (int i = 0; i < columns.size(); i++) {
            expressions.add(expression.apply(columns.get(i), "#" + (i + 1)));
        }
        return expressions.toString();
    }

    private static String member(Column column, String text) {
        return Sql.text(TextNode.valueOf(column.name()) + ":") + ", "
                + column.type().asJson(text);
    }
}
