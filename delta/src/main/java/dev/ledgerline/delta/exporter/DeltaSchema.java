package dev.ledgerline.delta.exporter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A table's definition as Delta Lake's {@code protocol} and {@code metaData}. */
final class DeltaSchema {

    private final TableDefinition table;
    private final boolean mapped;
    private final boolean barsDeltaRs;
    private final boolean barsDeltaRsWrites;
    private final boolean hasVectors;
    private final List<Field> columns;

    /** @param files has inspected all of them */
    DeltaSchema(TableDefinition table, ReaderCheck files) {
        this.table = table;
        hasVectors = files.hasVectors();
        barsDeltaRs = files.caveats().has(Caveat.BARS_DELTA_RS);
        barsDeltaRsWrites = files.caveats().has(Caveat.BARS_DELTA_RS_WRITES);
        mapped = files.caveats().has(Caveat.MAPS_COLUMNS)
                || Fields.all(table.schema()).stream()
                        .anyMatch(field -> !field.physicalName().equals(field.name()));
        columns = table.nodes().stream()
                .map(this::exported)
                .map(column -> files.columnsWithNulls().contains(column.name()) ? allowingNulls(column) : column)
                .toList();
    }

    /** Spark makes up a value for a null where the schema allows none. */
    private static Field allowingNulls(Field column) {
        return Fields.map(List.of(column), field -> new Field(field.name(), field.type(), true, field.metadata()))
                .get(0);
    }

    /** The same leaves with the same keys, under the names that a log's statistics use. */
    TableDefinition withPhysicalNames() {
        return new TableDefinition(
                Fields.map(table.schema(), field -> Field.of(field.physicalName(), field.type())),
                table.partitionColumns().stream().map(Field::physicalName).toList(),
                table.checkpointInterval(),
                table.retention(),
                table.keyRetention(),
                null,
                Map.of(),
                table.fieldIds(),
                List.of(),
                List.of());
    }

    /** Asks as little of readers as the columns allow, since many refuse a feature that they do not know. */
    Map<String, Object> protocol() {
        List<String> features = new ArrayList<>();
        if (mapped) {
            features.add("columnMapping");
        }
        if (columns.stream().anyMatch(column -> holdsLocalTimestamps(column.type()))) {
            features.add("timestampNtz");
        }
        if (hasVectors) {
            features.add("deletionVectors");
        }
        if (barsDeltaRs) {
            // They change nothing without a variant column. delta-rs lacks the second, which needs the first.
            features.addAll(List.of("variantType", "variantShredding"));
        }
        if (features.isEmpty() && !barsDeltaRsWrites) {
            return Map.of("minReaderVersion", 1, "minWriterVersion", 2);
        }
        // Delta's writers enforce NOT NULL through this feature.
        List<String> writerFeatures = new ArrayList<>(features);
        writerFeatures.add("invariants");
        if (barsDeltaRsWrites) {
            // It changes nothing, and delta-rs lacks it.
            writerFeatures.add("domainMetadata");
        }
        if (features.isEmpty()) {
            return Map.of("minReaderVersion", 1, "minWriterVersion", 7, "writerFeatures", writerFeatures);
        }
        return Map.of(
                "minReaderVersion",
                3,
                "minWriterVersion",
                7,
                "readerFeatures",
                features,
                "writerFeatures",
                writerFeatures);
    }

    Map<String, Object> metadata(long createdMillis) {
        Map<String, String> settings = new LinkedHashMap<>();
        if (mapped) {
            settings.put("delta.columnMapping.mode", "name");
            settings.put(
                    "delta.columnMapping.maxColumnId",
                    Collections.max(table.numbers().idsEverUsed()).toString());
        }
        if (hasVectors) {
            // Without it, delta-rs filters a file's rows before it applies the vector.
            settings.put("delta.enableDeletionVectors", "true");
        }
        JsonNode schema = Json.mapper().valueToTree(new DataType.Struct(columns));
        addEmptyMetadata(schema);
        Map<String, Object> metadata = new LinkedHashMap<>(Map.of(
                "id", UUID.randomUUID().toString(),
                "format", Map.of("provider", "parquet", "options", Map.of()),
                "schemaString", schema.toString(),
                "partitionColumns", table.partitionBy(),
                "configuration", settings,
                "createdTime", createdMillis));
        metadata.computeIfAbsent("description", key -> Comments.of(table));
        return metadata;
    }

    /**
     * Keeps comments and column mapping. Other metadata, such as a generation rule, would need a feature of its own.
     */
    private Field exported(FieldNode node) {
        Field field = node.field();
        Map<String, Object> metadata = new LinkedHashMap<>(field.metadata());
        metadata.keySet().retainAll(List.of("comment"));
        Map<String, Integer> memberIds = new LinkedHashMap<>();
        DataType type = exported(node, field.physicalName(), memberIds);
        if (mapped) {
            // The ids that the files have, so that a reader which goes by them, or another import, agrees.
            metadata.put(Field.FIELD_ID_KEY, node.id());
            metadata.put(Field.PHYSICAL_NAME_KEY, field.physicalName());
            if (!memberIds.isEmpty()) {
                metadata.put(Field.MEMBER_IDS_KEY, memberIds);
            }
        }
        return new Field(field.name(), type, field.nullable(), metadata);
    }

    private DataType exported(FieldNode node, String path, Map<String, Integer> memberIds) {
        DataType type = node.field().type();
        if (type instanceof DataType.Struct) {
            return new DataType.Struct(
                    node.children().stream().map(this::exported).toList());
        }
        List<DataType> members = new ArrayList<>();
        for (FieldNode member : node.children()) {
            String memberPath = path + "." + member.field().name();
            memberIds.put(memberPath, member.id());
            members.add(exported(member, memberPath, memberIds));
        }
        if (type instanceof DataType.Map map) {
            return new DataType.Map(members.get(0), members.get(1), map.valueContainsNull());
        }
        return type instanceof DataType.Array array ? new DataType.Array(members.get(0), array.containsNull()) : type;
    }

    /** Delta requires {@code metadata} on every field. */
    private static void addEmptyMetadata(JsonNode type) {
        for (JsonNode field : type.path("fields")) {
            ((ObjectNode) field).withObjectProperty("metadata");
            addEmptyMetadata(field.path("type"));
        }
        for (String inner : List.of("elementType", "keyType", "valueType")) {
            if (type.has(inner)) {
                addEmptyMetadata(type.get(inner));
            }
        }
    }

    private static boolean holdsLocalTimestamps(DataType type) {
        if (type instanceof DataType.Struct struct) {
            return struct.fields().stream().anyMatch(field -> holdsLocalTimestamps(field.type()));
        }
        if (type instanceof DataType.Map map) {
            return holdsLocalTimestamps(map.keyType()) || holdsLocalTimestamps(map.valueType());
        }
        return type instanceof DataType.Array array
                ? holdsLocalTimestamps(array.elementType())
                : type == DataType.Primitive.TIMESTAMP_NTZ;
    }
}
