package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Column;
import dev.ledgerline.check.history.DataFile;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** The product's JSON, in both directions. */
final class Wire {
    static final ObjectMapper JSON = new ObjectMapper();

    private Wire() {}

    static String table(Duration retention) {
        ObjectNode table =
                JSON.createObjectNode().put("checkpointInterval", 100).put("retention", retention.toString());
        table.putArray("partitionBy").add("event_date");
        table.putArray("keyColumns").add(Column.PARCEL_ID.field());
        ArrayNode schema = table.putArray("schema");
        schema.addObject().put("name", "event_date").put("type", "date");
        schema.addObject().put("name", "carrier").put("type", "string");
        for (Column column : Column.values()) {
            schema.addObject().put("name", column.field()).put("type", column.type());
        }
        return table.toString();
    }

    static String lines(Actions actions) {
        StringBuilder lines = new StringBuilder();
        for (String path : actions.removes()) {
            append(lines, "remove", JSON.createObjectNode().put("path", path), actions.dataChange());
        }
        for (DataFile file : actions.adds()) {
            append(lines, "add", entry(file), actions.dataChange());
        }
        return lines.toString();
    }

    private static void append(StringBuilder lines, String verb, ObjectNode action, boolean dataChange) {
        lines.append(JSON.createObjectNode()
                        .set(verb, action.put("dataChange", dataChange))
                        .toString())
                .append('\n');
    }

    private static ObjectNode entry(DataFile file) {
        ObjectNode entry = JSON.createObjectNode().put("path", file.path()).put("size", file.size());
        entry.set("partitionValues", partitionValues(file));
        Column.PARCEL_ID
                .keys(file)
                .ifPresent(keys -> keys.forEach(entry.putObject("keys").putArray(Column.PARCEL_ID.field())::add));
        return file.hasStatistics() ? entry.set("stats", statistics(file)) : entry;
    }

    private static ObjectNode partitionValues(DataFile file) {
        return JSON.createObjectNode()
                .put("event_date", DataFile.date(file.day()).toString());
    }

    private static ObjectNode statistics(DataFile file) {
        ObjectNode statistics = JSON.createObjectNode().put("numRecords", 310);
        ObjectNode minimums = statistics.putObject("minValues").put("carrier", "a" + file.size());
        ObjectNode maximums = statistics.putObject("maxValues").put("carrier", "ü" + file.size());
        statistics.putObject("nullCount").put("shipment_id", 0).put("carrier", file.day());
        for (Column column : Column.values()) {
            minimums.set(column.field(), column.json(column.minimum(file)));
            maximums.set(column.field(), column.json(column.maximum(file)));
        }
        return statistics;
    }

    static DataFile file(JsonNode add) {
        return new DataFile(add.path("path").asText(), add.path("size").asLong());
    }

    /** Whether an {@code add} has the partition values, and if they were asked for the statistics, that were committed. */
    static boolean isIntact(JsonNode add, boolean withStatistics) {
        DataFile file = file(add);
        if (!partitionValues(file).equals(add.path("partitionValues"))) {
            return false;
        }
        return !withStatistics
                || (file.hasStatistics()
                        ? statistics(file).equals(Wire::compare, add.path("stats"))
                        : add.path("stats").isEmpty());
    }

    /** Numbers may come back in another spelling. All of ours have few enough digits for a double to tell them apart. */
    private static int compare(JsonNode one, JsonNode other) {
        return one.isNumber() && other.isNumber()
                ? Double.compare(one.asDouble(), other.asDouble())
                : one.equals(other) ? 0 : 1;
    }

    static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
