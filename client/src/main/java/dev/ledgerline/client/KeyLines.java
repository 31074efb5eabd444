package dev.ledgerline.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the body of a key set: one JSON value on each line. */
final class KeyLines {
    private KeyLines() {}

    static void write(KeySource keys, OutputStream out) throws IOException {
        JsonGenerator json = Json.mapper().createGenerator(out).setRootValueSeparator(new SerializedString("\n"));
        Consumer<@Nullable Object> sink = key -> {
            try {
                write(key, json);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        keys.forEach(sink);
        json.flush();
    }

    private static void write(@Nullable Object key, JsonGenerator json) throws IOException {
        if (key instanceof byte[] bytes) {
            json.writeStartObject();
            json.writeBinaryField("base64", bytes);
            json.writeEndObject();
        } else if (key instanceof Double || key instanceof Float) {
            double number = ((Number) key).doubleValue();
            json.writeString(Double.isFinite(number) ? new BigDecimal(number).toString() : key.toString());
        } else if (key instanceof Number) {
            json.writeNumber(key.toString());
        } else if (key instanceof String
                || key instanceof Boolean
                || key instanceof LocalDate
                || key instanceof Instant) {
            json.writeString(key.toString());
        } else if (key != null) {
            throw LedgerlineException.badRequest(
                    "A key is a Number, String, byte[], Boolean, LocalDate or Instant, not a "
                            + key.getClass().getName() + ".");
        }
    }
}
