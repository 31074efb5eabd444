package dev.ledgerline.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.client.transport.Refusal;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the JSON Lines that coordinators send, a line at a time. Unknown kinds of line and fields are skipped. */
final class ActionReader {
    enum Kind {
        ADD,
        REMOVE,
        COMMIT,
        END,
        /** The body is over, whether or not an end line came. */
        NOTHING
    }

    private static final int BUFFER_BYTES = 32 << 10;

    private final JsonParser json;
    private final StringWriter text = new StringWriter();
    private Kind kind = Kind.NOTHING;
    private DataFile file = DataFile.of("", 0);
    private JsonNode object = Json.mapper().missingNode();

    ActionReader(InputStream body) throws IOException {
        json = Json.mapper().createParser(new BufferedInputStream(body, BUFFER_BYTES));
        json.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    }

    Kind advance() throws IOException {
        kind = Kind.NOTHING;
        while (kind == Kind.NOTHING && json.nextToken() == JsonToken.START_OBJECT) {
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                json.nextToken();
                readValue(name);
            }
        }
        return kind;
    }

    private void readValue(String name) throws IOException {
        switch (name) {
            case "add" -> readFile(Kind.ADD);
            case "remove" -> readFile(Kind.REMOVE);
            case "commit" -> readObject(Kind.COMMIT);
            case "end" -> readObject(Kind.END);
            case "error" -> failWith(Refusal.of(Json.mapper().readTree(rawValue()), false));
            default -> json.skipChildren();
        }
    }

    private static void failWith(Refusal refusal) throws IOException {
        if (refusal.code() == ErrorCode.BUSY) {
            throw new IOException(refusal.detail(), refusal);
        }
        throw refusal;
    }

    private void readObject(Kind kind) throws IOException {
        this.kind = kind;
        object = Json.mapper().readTree(rawValue());
    }

    private void readFile(Kind kind) throws IOException {
        String path = "";
        long size = 0;
        long modificationTime = 0;
        Map<String, @Nullable String> partitionValues = Map.of();
        String stats = null;
        boolean dataChange = true;
        String root = null;
        DeletionVector vector = null;
        Long checksum = null;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            JsonToken token = json.nextToken();
            switch (name) {
                case "path" -> path = json.getText();
                case "size" -> size = json.getValueAsLong();
                case "modificationTime" -> modificationTime = json.getValueAsLong();
                case "partitionValues" ->
                    partitionValues = token == JsonToken.START_OBJECT ? partitionValues() : Map.of();
                case "stats" -> stats = token == JsonToken.START_OBJECT ? rawValue() : json.getValueAsString();
                case "dataChange" -> dataChange = token != JsonToken.VALUE_FALSE;
                case "root" -> root = json.getValueAsString();
                case "deletionVector" -> vector = Json.mapper().readValue(rawValue(), DeletionVector.class);
                case EntryChecksum.FIELD -> checksum = token == JsonToken.VALUE_NULL ? null : json.getLongValue();
                default -> json.skipChildren();
            }
        }
        this.kind = kind;
        file = new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, Map.of(), vector, checksum);
    }

    private Map<String, @Nullable String> partitionValues() throws IOException {
        Map<String, @Nullable String> values = new LinkedHashMap<>(4);
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            values.put(name, json.getValueAsString());
        }
        return values;
    }

    /** Copies the current value as text. Numbers keep their spelling, so none is rounded and -0.0 keeps its sign. */
    private String rawValue() throws IOException {
        text.getBuffer().setLength(0);
        try (JsonGenerator copy = Json.mapper().createGenerator(text)) {
            int depth = 0;
            for (JsonToken token = json.currentToken(); ; token = json.nextToken()) {
                if (token.isNumeric()) {
                    copy.writeNumber(json.getText());
                } else {
                    copy.copyCurrentEvent(json);
                }
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (depth == 0) {
                    break;
                }
            }
        }
        return text.toString();
    }

    /** Throws if the body is over, for replies that must close with an end line. */
    void requireMore() throws IOException {
        if (kind == Kind.NOTHING) {
            throw new EOFException("The reply has no end line");
        }
    }

    DataFile added() {
        return file;
    }

    String removedPath() {
        return file.path();
    }

    /** The content of a commit line or an end line. */
    JsonNode object() {
        return object;
    }

    /** Passes on the current line, if it is an action. */
    void passTo(ActionSink sink) {
        if (kind == Kind.ADD) {
            Callbacks.run(() -> sink.add(file));
        } else if (kind == Kind.REMOVE) {
            Callbacks.run(() -> sink.remove(file.path(), file.dataChange()));
        }
    }
}
