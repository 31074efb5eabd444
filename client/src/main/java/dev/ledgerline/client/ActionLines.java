package dev.ledgerline.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes actions as JSON Lines, in Delta Lake's shape. Not thread-safe. Write failures are
 * {@link UncheckedIOException}.
 */
final class ActionLines implements ActionSink, AutoCloseable {
    private static final ObjectWriter UNFLUSHED =
            Json.mapper().writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private interface Value {
        void write() throws IOException;
    }

    private final JsonGenerator json;

    /** Does not take ownership of {@code out}. */
    ActionLines(OutputStream out) {
        try {
            json = Json.mapper().createGenerator(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)
                .setRootValueSeparator(null);
    }

    @Override
    public void add(DataFile file) {
        line("add", () -> {
            json.writeStartObject();
            json.writeStringField("path", file.path());
            json.writeNumberField("size", file.size());
            if (file.modificationTime() != 0) {
                json.writeNumberField("modificationTime", file.modificationTime());
            }
            json.writeObjectFieldStart("partitionValues");
            for (Map.Entry<String, @Nullable String> value :
                    file.partitionValues().entrySet()) {
                json.writeStringField(value.getKey(), value.getValue());
            }
            json.writeEndObject();
            // As a string, the caller's text cannot break out of its line.
            optional("stats", file.stats());
            optional("root", file.root());
            if (file.crc32c() != null) {
                json.writeNumberField(EntryChecksum.FIELD, file.crc32c());
            }
            if (file.deletionVector() != null) {
                json.writeFieldName("deletionVector");
                UNFLUSHED.writeValue(json, file.deletionVector());
            }
            if (!file.keys().isEmpty()) {
                json.writeFieldName("keys");
                UNFLUSHED.writeValue(json, file.keys());
            }
            endAction(file.dataChange());
        });
    }

    @Override
    public void remove(String path, boolean dataChange) {
        line("remove", () -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            endAction(dataChange);
        });
    }

    private void optional(String name, @Nullable String value) throws IOException {
        if (value != null) {
            json.writeStringField(name, value);
        }
    }

    private void endAction(boolean dataChange) throws IOException {
        if (!dataChange) {
            json.writeBooleanField("dataChange", false);
        }
        json.writeEndObject();
    }

    private void line(String kind, Value value) {
        write(() -> {
            json.writeStartObject();
            json.writeFieldName(kind);
            value.write();
            json.writeEndObject();
            json.writeRaw('\n');
        });
    }

    private void write(Value value) {
        try {
            value.write();
        } catch (JsonProcessingException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST, "An action cannot be written: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void flush() {
        write(json::flush);
    }

    @Override
    public void close() {
        write(json::close);
    }
}
