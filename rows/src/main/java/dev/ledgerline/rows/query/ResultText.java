package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.rows.duck.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Streams a query's rows as text. DuckDB spells the values, so none passes through a Java type that could change it. It
 * also joins the lines of CSV and JSON, on all cores: handing a string to Java costs more than making it.
 */
final class ResultText {
    private static final String NEEDS_QUOTES = "^[\\s\\p{Z}\\x0B\\x1C-\\x1F]*$|[\",\\r\\n]";

    /** A file of one column has no comma to show that these are not its separator. */
    private static final String NEEDS_QUOTES_ALONE = NEEDS_QUOTES + "|[;|\\t]";

    private final List<Column> columns;
    private final OutputFormat format;
    private final Writer out;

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
            return isNumber()
                    ? type.asPortable(text)
                    : "CASE WHEN %2$s THEN '\"' || replace(%1$s, '\"', '\"\"') || '\"' ELSE %1$s END"
                            .formatted(text, needsQuotes);
        }
    }

    ResultText(List<Column> columns, OutputFormat format, Writer out) {
        this.columns = columns;
        this.format = format;
        this.out = out;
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

    private void printLines(ResultSet rows) throws SQLException, IOException {
        if (format == OutputFormat.CSV) {
            out.write(columns.stream().map(ResultText::heading).collect(Collectors.joining(",", "", "\n")));
        }
        String nulls = nullsAsCsv();
        while (rows.next()) {
            String line = rows.getString(1);
            out.append(format == OutputFormat.CSV && line.length() < columns.size() ? nulls : line)
                    .append('\n');
        }
    }

    /** Bare commas are a spreadsheet's empty row. A pair of quotes tells this one apart, where it can mean only null. */
    private String nullsAsCsv() {
        StringBuilder line = new StringBuilder(",".repeat(columns.size() - 1));
        IntStream.range(0, columns.size())
                .filter(i -> !columns.get(i).type().isText())
                .findFirst()
                .ifPresent(i -> line.insert(i, "\"\""));
        return line.toString();
    }

    private String field(Column column, String text) {
        String needsQuotes = "regexp_matches(%s, %s)"
                .formatted(text, Sql.text(columns.size() == 1 ? NEEDS_QUOTES_ALONE : NEEDS_QUOTES));
        boolean mayStartHeader = text.equals("#1")
                && columns.size() > 1
                && columns.stream().allMatch(other -> other.type().isText());
        return column.asCsv(text, mayStartHeader ? needsQuotes + " OR " + holdsOnlyNames() : needsQuotes);
    }

    /** Such a row would pass for a repeat of the header, unless it is quoted otherwise. */
    private String holdsOnlyNames() {
        UnaryOperator<String> bare = text -> "lower(replace(replace(" + text + ", ' ', ''), '_', ''))";
        String names = Sql.list(columns, column -> bare.apply(Sql.text(column.name())));
        return "CASE WHEN %1$s IN (%2$s) THEN list_has_all([%2$s], [%3$s]) ELSE false END"
                .formatted(
                        bare.apply("#1"),
                        names,
                        each(", ", (column, text) -> bare.apply("coalesce(" + text + ", '')")));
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

    private static String heading(Column column) {
        String name = column.name();
        return Pattern.compile(NEEDS_QUOTES).matcher(name).find() ? '"' + name.replace("\"", "\"\"") + '"' : name;
    }
}
