package dev.ledgerline.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.function.Function;

/**
 * Reads a request's optional numbers and times as its query string would. Jackson takes {@code ""} and {@code "null"}
 * for an absent value, and a number for seconds, and each of those would read the newest version.
 */
final class StrictValues {
    private StrictValues() {}

    static Module module() {
        return new SimpleModule(StrictValues.class.getName())
                .addDeserializer(Long.class, reading(Long.class, Long::valueOf))
                .addDeserializer(Integer.class, reading(Integer.class, Integer::valueOf))
                .addDeserializer(Instant.class, reading(Instant.class, Instant::parse));
    }

    private static <T> JsonDeserializer<T> reading(Class<T> type, Function<String, T> parse) {
        return new JsonDeserializer<>() {
            @Override
            public T deserialize(JsonParser json, DeserializationContext context) throws IOException {
                String text = json.hasToken(JsonToken.VALUE_NUMBER_INT) || json.hasToken(JsonToken.VALUE_STRING)
                        ? json.getText()
                        : "";
                try {
                    return parse.apply(text);
                } catch (NumberFormatException | DateTimeException e) {
                    throw InvalidFormatException.from(json, e.getMessage(), text, type);
                }
            }
        };
    }
}
