package dev.ledgerline.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.KeyHashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All the values that one file has in one key column. Plans believe them, so a value that is left out hides its rows.
 * Order, repeats and nulls do not matter. Immutable.
 */
public final class Keys extends JsonSerializable.Base {
    /** Fewer take about as much memory as their file's statistics. */
    private static final int FEWEST_SPILLED = 512;

    private interface Text {
        void writeTo(JsonGenerator json) throws IOException;
    }

    private final int count;
    private final Text text;

    private Keys(int count, Text text) {
        this.count = count;
        this.text = text;
    }

    /** For a column of whole numbers of any width. */
    public static Keys ofNumbers(long... values) {
        return of(LongStream.of(values).map(KeyHash::of));
    }

    public static Keys ofStrings(Collection<? extends @Nullable String> values) {
        return of(values.stream().filter(Objects::nonNull).mapToLong(KeyHash::of));
    }

    public static Keys ofBinary(Collection<byte @Nullable []> values) {
        return of(values.stream().filter(Objects::nonNull).mapToLong(KeyHash::of));
    }

    private static Keys of(LongStream hashes) {
        KeyHashes set = new KeyHashes();
        hashes.forEach(set::add);
        return new Keys(set.size(), set::writeTo);
    }

    /**
     * For a writer that gathers many large files for one commit. It takes the sets over, and large ones wait on disk.
     *
     * @param scratch gives unused paths. The caller deletes those files once the commit has ended
     */
    public static Map<String, Keys> spilling(Map<String, KeyHashes> byColumn, Supplier<Path> scratch) {
        Map<String, Keys> keys = new LinkedHashMap<>();
        byColumn.forEach((column, set) -> keys.put(
                column, new Keys(set.size(), set.size() < FEWEST_SPILLED ? set::writeTo : spill(set, scratch.get()))));
        return keys;
    }

    private static Text spill(KeyHashes set, Path file) {
        try (JsonGenerator json = Json.mapper().createGenerator(Files.newOutputStream(file))) {
            set.writeTo(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return json -> {
            try (JsonParser spilled = Json.mapper().createParser(file.toFile())) {
                spilled.nextToken();
                json.copyCurrentStructure(spilled);
            }
        };
    }

    /** How many are distinct. */
    public int count() {
        return count;
    }

    /** Writes the compact form. */
    @Override
    public void serialize(JsonGenerator json, SerializerProvider provider) throws IOException {
        text.writeTo(json);
    }

    @Override
    public void serializeWithType(JsonGenerator json, SerializerProvider provider, TypeSerializer type)
            throws IOException {
        text.writeTo(json);
    }
}
