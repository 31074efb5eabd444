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
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Streams a query's rows as text. DuckDB spells the values, so none passes through a Java type that could change it. It
 * also joins the lines of CSV and JSON, on all cores: handing a string to Java costs more than making it.
 */
final class ResultText {
    private static final String NEEDS_QUOTES = "^$|[\",\\r\\n]";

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

        String asCsv(String text) {
            return isNumber()
                    ? type.asPortable(text)
                    : "CASE WHEN regexp_matches(%1$s, %2$s) THEN '\"' || replace(%1$s, '\"', '\"\"') || '\"' ELSE %1$s END"
                            .formatted(text, Sql.text(NEEDS_QUOTES));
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
            case CSV -> "SELECT concat(%s) FROM (%s)".formatted(each(", ',', ", Column::asCsv), texts);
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
        while (rows.next()) {
            out.append(rows.getString(1)).append('\n');
        }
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
