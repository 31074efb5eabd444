package dev.ledgerline.core.envelope;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.github.benmanes.caffeine.cache.Interner;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.io.IOException;

/**
 * Decodes stored definitions so that equal columns are one object. Every alter and every root holds the whole
 * definition, and any number of them may be in memory at once.
 */
final class SharedColumns extends StdConverter<Field, Field> {
    private static final Interner<Field> COLUMNS = Interner.newWeakInterner();
    private static final ObjectMapper MAPPER = Json.mapper().copy().addMixIn(Field.class, Shared.class);

    @JsonDeserialize(converter = SharedColumns.class)
    private interface Shared {}

    static TableDefinition decode(byte[] json) throws IOException {
        return MAPPER.readValue(json, TableDefinition.class);
    }

    @Override
    public Field convert(Field column) {
        Field shared = COLUMNS.intern(column);
        // Maps that differ in their order are equal, but metadata is kept as given.
        return shared.toString().equals(column.toString()) ? shared : column;
    }
}
