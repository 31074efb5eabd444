package dev.ledgerline.rows.source;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A second reading of a CSV file, which keeps the quotes that the first drops. It goes only as far as it is asked. */
final class RawLines implements Closeable {
    private final JsonParser parser;
    private List<String> fields = List.of();
    private long line;

    /** @param parser one that knows no quotes */
    RawLines(JsonParser parser) {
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

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
