package dev.ledgerline.delta.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** One of a table's metadata files. */
final class TableMetadata {
    private static final int NEWEST_FORMAT = 3;

    private final String file;
    private final JsonNode json;
    private final JsonNode snapshot;
    private final Locations locations;

    TableMetadata(String given) {
        file = Locations.plain(given);
        json = read();
        int format = json.path("format-version").asInt();
        if (format < 1 || !json.path("location").isTextual()) {
            throw refusal("is not an Iceberg table's metadata");
        } else if (format > NEWEST_FORMAT) {
            throw refusal("has format-version " + format + ", and the import reads up to " + NEWEST_FORMAT);
        } else if (!json.path("encryption-keys").isEmpty() || property("encryption.key-id") != null) {
            throw refusal("is of an encrypted table");
        }
        long current = json.path("current-snapshot-id").asLong(-1);
        snapshot = current == -1 ? MissingNode.getInstance() : withId("snapshots", "snapshot-id", current);
        if (current != -1 && !snapshot.path("manifest-list").isTextual()) {
            throw refusal("has a snapshot without a manifest list. Commit to the table with a newer Iceberg first");
        }
        locations = locate(Locations.plain(json.path("location").asText()));
    }

    private JsonNode read() {
        try (InputStream stored = Locations.open(file)) {
            boolean isZipped = file.endsWith(".gz.metadata.json") || file.endsWith(".gz");
            return Json.mapper().readTree(isZipped ? new GZIPInputStream(stored) : stored);
        } catch (IOException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    file + " is not an Iceberg table's metadata, since it is no JSON. Nothing was imported.",
                    e);
        }
    }

    /** A table that was moved as a whole is found around its metadata file. */
    private Locations locate(String stated) {
        Locations asStated = new Locations(stated, stated);
        String folder = Locations.folderOf(file);
        boolean wasMoved = !file.startsWith(stated + "/")
                && Locations.nameOf(folder).equals("metadata")
                && snapshot.isObject()
                && Locations.exists(new Locations(stated, Locations.folderOf(folder))
                        .of(snapshot.path("manifest-list").asText()));
        return wasMoved ? new Locations(stated, Locations.folderOf(folder)) : asStated;
    }

    Locations locations() {
        return locations;
    }

    String uuid() {
        return json.path("table-uuid").asText("");
    }

    /** Missing if the table has none. */
    JsonNode snapshot() {
        return snapshot;
    }

    JsonNode schema() {
        return json.has("current-schema-id") && json.has("schemas")
                ? withId("schemas", "schema-id", json.path("current-schema-id").asLong())
                : json.path("schema");
    }

    int defaultSpec() {
        return json.path("default-spec-id").asInt(0);
    }

    /** For each field of the spec, the id of the column whose values it holds, or 0 if it holds anything else. */
    List<Integer> identities(int spec) {
        return fieldsOf(spec)
                .valueStream()
                .map(field -> field.path("transform").asText().equals("identity")
                        ? field.path("source-id").asInt()
                        : 0)
                .toList();
    }

    JsonNode fieldsOf(int spec) {
        return json.has("partition-specs")
                ? withId("partition-specs", "spec-id", spec).path("fields")
                : json.path("partition-spec");
    }

    @Nullable
    String property(String name) {
        return json.path("properties").path(name).textValue();
    }

    /** For files without field ids: by the id of a struct, or 0 for the row, its fields' ids by name. Null if there is none. */
    @Nullable
    Map<Integer, Map<String, Integer>> nameMapping() {
        String text = property("schema.name-mapping.default");
        if (text == null) {
            return null;
        }
        try {
            Map<Integer, Map<String, Integer>> mapping = new HashMap<>();
            collect(Json.mapper().readTree(text), 0, mapping);
            return mapping;
        } catch (IOException e) {
            throw refusal("has a name mapping that is no JSON");
        }
    }

    private static void collect(JsonNode fields, int parent, Map<Integer, Map<String, Integer>> mapping) {
        for (JsonNode field : fields) {
            int id = field.path("field-id").asInt(-1);
            field.path("names").forEach(name -> mapping.computeIfAbsent(parent, unseen -> new HashMap<>())
                    .put(name.asText(), id));
            collect(field.path("fields"), id, mapping);
        }
    }

    private JsonNode withId(String list, String key, long id) {
        return json.path(list)
                .valueStream()
                .filter(item -> item.has(key) && item.path(key).asLong() == id)
                .findFirst()
                .orElseThrow(() -> refusal("has no " + key + " " + id + " among its " + list));
    }

    private LedgerlineException refusal(String problem) {
        return LedgerlineException.badRequest(file + " " + problem + ". Nothing was imported.");
    }
}
