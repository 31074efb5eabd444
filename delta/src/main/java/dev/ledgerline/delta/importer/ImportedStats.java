package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An add's statistics as one line of JSON. Like Delta's readers, it takes malformed ones for missing. */
final class ImportedStats {
    private static final int LONGEST_BYTES = ChangeBuilder.MAX_LINE_BYTES * 3 / 4;
    private static final ObjectMapper EXACT = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private ImportedStats() {}

    /** @param rowsInCopy asked only of a file with a deletion vector */
    static byte @Nullable [] of(FileAction add, LongSupplier rowsInCopy) {
        byte[] stats = asLogged(add.fields());
        if (stats == null || stats.length > LONGEST_BYTES) {
            return null;
        }
        try {
            if (!isOneObject(stats)) {
                return null;
            }
            return add.deleted() == null
                    ? stats
                    : Json.toBytes(without(
                            (ObjectNode) EXACT.readTree(stats), add.deleted().cardinality(), rowsInCopy.getAsLong()));
        } catch (IOException malformed) {
            return null;
        }
    }

    private static byte @Nullable [] asLogged(JsonNode add) {
        if (add.path("stats").isTextual()) {
            return add.path("stats").asText().replace('\n', ' ').getBytes(UTF_8);
        }
        return add.path("stats_parsed").isObject() ? Json.toBytes(add.path("stats_parsed")) : null;
    }

    private static boolean isOneObject(byte[] stats) throws IOException {
        try (JsonParser json = EXACT.createParser(stats)) {
            return json.nextToken() == JsonToken.START_OBJECT
                    && json.skipChildren().nextToken() == null;
        }
    }

    /** Bounds still hold once rows are gone. A count of nulls holds only if it was none, or all. */
    private static ObjectNode without(ObjectNode stats, long deletedRows, long rowsLeft) {
        long rows = stats.path("numRecords").asLong(-1);
        if (rows - deletedRows == rowsLeft) {
            keepSureNullCounts(stats.path("nullCount"), rows, rowsLeft);
        } else {
            stats.remove("nullCount");
        }
        return stats.put("numRecords", rowsLeft);
    }

    private static void keepSureNullCounts(JsonNode counts, long rowsBefore, long rowsAfter) {
        if (!(counts instanceof ObjectNode columns)) {
            return;
        }
        for (Map.Entry<String, JsonNode> column : columns.properties()) {
            JsonNode count = column.getValue();
            if (count.isObject()) {
                keepSureNullCounts(count, rowsBefore, rowsAfter);
            } else if (count.asLong(-1) != 0) {
                column.setValue(count.asLong(-1) == rowsBefore ? columns.numberNode(rowsAfter) : columns.nullNode());
            }
        }
    }
}
