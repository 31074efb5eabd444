package dev.ledgerline.rows.source;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.ledgerline.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON objects, one after another or in a list. Numbers keep their digits until their column's type is known. */
final class JsonFile extends TextFile {
    private static final JsonFactory FORMAT = Json.newFactory()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Json.MAX_NESTING)
                    .build())
            .build();

    JsonFile(Path path, TextOptions options) {
        super(path, options);
    }

    /** The value in a CSV field that belongs to a struct, array or map column. */
    static Object parse(String json) {
        try (JsonParser parser = FORMAT.createParser(json)) {
            parser.nextToken();
            Object value = value(parser);
            if (parser.nextToken() != null) {
                throw BadValue.of(json, "is more than one JSON value.");
            }
            return value == null ? Cells.Blank.NULL : value;
        } catch (IOException e) {
            throw BadValue.of(json, "is not JSON, which a nested column needs.");
        }
    }

    @Override
    void readRows(Cells cells) throws IOException {
        try (JsonParser parser = FORMAT.createParser(text())) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                line = parser.currentTokenLocation().getLineNr();
                if (token == JsonToken.START_OBJECT) {
                    readRow(parser, cells);
                } else if (!token.isStructStart() && !token.isStructEnd()) {
                    throw new BadValue("each row must be a JSON object.");
                }
            }
        }
    }

    @Override
    char separator() {
        return ',';
    }

    private void readRow(JsonParser parser, Cells cells) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int column = cells.column(name);
            parser.nextToken();
            Object value = value(parser);
            boolean isNullWord =
                    value instanceof Cells.Quoted word && word.text().equals(options.nullText());
            cells.value(column, value == null || isNullWord ? Cells.Blank.NULL : value);
        }
        cells.endRow();
    }

    private static @Nullable Object value(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_STRING -> new Cells.Quoted(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Cells.JsonNumber(parser.getText());
            case START_ARRAY -> list(parser);
            case START_OBJECT -> object(parser);
            default -> parser.getText();
        };
    }

    private static List<@Nullable Object> list(JsonParser parser) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(value(parser));
        }
        return elements;
    }

    private static Map<String, @Nullable Object> object(JsonParser parser) throws IOException {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            members.put(name, value(parser));
        }
        return members;
    }
}
