package dev.ledgerline.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks into the schema that Spark leaves in a footer, which alone tells its intervals from numbers. */
final class SparkSchema {
    static final String KEY = "org.apache.spark.sql.parquet.row.metadata";

    private SparkSchema() {}

    /** Those of each column's leaves. None if the schema is malformed, which Spark then ignores too. */
    static Map<String, List<Meaning>> meanings(String json) {
        Map<String, List<Meaning>> columns = new HashMap<>();
        if (!json.contains("\"interval ")) {
            return columns;
        }
        try {
            for (JsonNode column : Json.mapper().readTree(json).path("fields")) {
                collect(
                        column.path("type"),
                        columns.computeIfAbsent(column.path("name").asText(), name -> new ArrayList<>()));
            }
            return columns;
        } catch (JsonProcessingException malformed) {
            return Map.of();
        }
    }

    private static void collect(JsonNode type, List<Meaning> leaves) {
        String name = type.asText();
        if (type.isObject()) {
            type.path("fields").forEach(field -> collect(field.path("type"), leaves));
            for (String part : List.of("elementType", "keyType", "valueType", "sqlType")) {
                if (type.has(part)) {
                    collect(type.path(part), leaves);
                }
            }
        } else if (name.matches("interval (year|month).*")) {
            leaves.add(Meaning.of(Meaning.Kind.OTHER, "Spark " + name));
        } else {
            leaves.add(
                    name.startsWith("interval ")
                            ? new Meaning(Meaning.Kind.DURATION, 6, "duration")
                            : Meaning.AS_STORED);
        }
    }
}
