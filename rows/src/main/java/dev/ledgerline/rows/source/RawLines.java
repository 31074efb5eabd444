package dev.ledgerline.rows.source;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A second reading of a CSV file, which keeps the quotes that the first drops. It goes only as far as it is asked. */
final class RawLines implements Closeable {
    private static final Pattern BREAK = Pattern.compile("\r\n?|\n");

    private final JsonParser parser;
    private final String separator;
    private List<String> fields = List.of();
    private long line;
    private String rowText = "";
    private long rowLine;

    /** @param parser one that knows no quotes */
    RawLines(JsonParser parser, char separator) {
        this.separator = String.valueOf(separator);
        this.parser = parser;
    }

    /** What stands between the separators of a line, which is not before the last one asked for. */
    List<String> at(long wanted) throws IOException {
        while (line < wanted && parser.nextToken() != null) {
            line = parser.currentLocation().getLineNr();
            fields = new ArrayList<>();
            for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
                fields.add(token == JsonToken.VALUE_NULL ? "" : parser.getText());
            }
        }
        return line == wanted ? fields : List.of();
    }

    /** The lines of the row that starts at {@code first}, each but the last ended by a line feed. */
    String textOf(long first, List<@Nullable String> row) throws IOException {
        if (rowLine != first) {
            long breaks = row.stream()
                    .filter(Objects::nonNull)
                    .mapToLong(field -> BREAK.matcher(field).results().count())
                    .sum();
            StringJoiner text = new StringJoiner("\n");
            for (long next = first; next <= first + breaks; next++) {
                text.add(String.join(separator, at(next)));
            }
            rowText = text.toString();
            rowLine = first;
        }
        return rowText;
    }

    boolean spells(long first, List<@Nullable String> row, String spelling) throws IOException {
        return textOf(first, row).equals(BREAK.matcher(spelling).replaceAll("\n"));
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
