package dev.ledgerline.delta.iceberg;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;

/** Reads a metadata file without its history, which grows with every commit. It passes over the file twice. */
final class CurrentMetadata {
    /** A tree takes about ten times the room of its text, and the deletes have a quarter of the heap. */
    private static final long MOST_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 40;

    private static final Set<String> WHOLE = Set.of(
            "format-version",
            "table-uuid",
            "location",
            "encryption-keys",
            "properties",
            "current-snapshot-id",
            "current-schema-id",
            "schema",
            "default-spec-id",
            "partition-spec",
            "partition-specs");

    /** The lists of which only the current item is kept, with the key of an item's id. */
    private static final Map<String, String> HISTORIES = Map.of("snapshots", "snapshot-id", "schemas", "schema-id");

    private final String file;
    private final ObjectNode kept = Json.mapper().createObjectNode();

    /** Of the text that is kept, or is being made into a tree. */
    private long heldBytes;

    private boolean isHolding;

    private interface FieldReader {
        void read(String name, JsonParser value) throws IOException;
    }

    private CurrentMetadata(String file) {
        this.file = file;
    }

    static JsonNode read(String file) {
        CurrentMetadata metadata = new CurrentMetadata(file);
        metadata.forEachField(WHOLE, (name, value) -> metadata.kept.set(name, metadata.treeOf(value)));
        metadata.forEachField(HISTORIES.keySet(), metadata::keepCurrent);
        return metadata.kept;
    }

    private void keepCurrent(String list, JsonParser items) throws IOException {
        String key = HISTORIES.getOrDefault(list, "");
        ArrayNode current = kept.putArray(list);
        if (!items.isExpectedStartArrayToken()) {
            return;
        }
        while (items.nextToken() != JsonToken.END_ARRAY) {
            long before = heldBytes;
            JsonNode item = treeOf(items);
            if (item.path(key).asLong(-2) == kept.path("current-" + key).asLong(-1)) {
                current.add(item);
            } else {
                heldBytes = before;
            }
        }
    }

    private JsonNode treeOf(JsonParser value) throws IOException {
        isHolding = true;
        JsonNode tree = value.readValueAsTree();
        isHolding = false;
        return tree;
    }

    private void forEachField(Set<String> wanted, FieldReader reader) {
        boolean isZipped = file.endsWith(".gz.metadata.json") || file.endsWith(".gz");
        try (InputStream stored = Locations.open(file);
                JsonParser json =
                        Json.mapper().createParser(counted(isZipped ? new GZIPInputStream(stored) : stored))) {
            json.nextToken();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                json.nextToken();
                if (wanted.contains(name)) {
                    reader.read(name, json);
                }
                json.skipChildren();
            }
        } catch (IOException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    file + " is not an Iceberg table's metadata, since it is no JSON. Nothing was imported.",
                    e);
        }
    }

    private InputStream counted(InputStream text) {
        return new FilterInputStream(text) {
            @Override
            public int read(byte[] into, int at, int length) throws IOException {
                int count = super.read(into, at, length);
                heldBytes += isHolding ? count : 0;
                if (heldBytes > MOST_KEPT_BYTES) {
                    throw LedgerlineException.tooLarge("The current snapshot, columns and properties in " + file
                            + " do not fit in this --memory. Nothing was imported. Raise it.");
                }
                return count;
            }
        };
    }
}
