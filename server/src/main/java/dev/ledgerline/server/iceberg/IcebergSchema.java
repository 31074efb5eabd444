package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.ColumnHistory;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldIds;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns in Iceberg's terms. Within one revision, each change adds leaves whose keys count on from those
 * before, so a schema's id tells which of them it has.
 */
public final class IcebergSchema {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final int FIRST_PARTITION_ID = 1000;

    private final TableDefinition table;
    private final FieldIds numbers;
    private final List<FieldNode> columns;
    private final Map<Integer, List<ColumnHistory.Dropped>> dropped;
    private final Map<Integer, JsonNode> defaults = new HashMap<>();

    public IcebergSchema(TableDefinition table) {
        this.table = table;
        numbers = table.numbers();
        columns = table.nodes();
        dropped = table.history().dropped().stream().collect(Collectors.groupingBy(ColumnHistory.Dropped::parentId));
    }

    public static String uuidOf(TableInfo info) {
        return UUID.nameUUIDFromBytes(info.id().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    public int id() {
        return table.schemaId();
    }

    /** Whether {@link #schema} can make all of the table's earlier schemas. */
    boolean hasOnlyGrown() {
        return table.revision() == 0;
    }

    public int lastColumnId() {
        return Math.max(numbers.lastNestedId(), Collections.max(numbers.idsEverUsed()));
    }

    public int lastPartitionId() {
        return FIRST_PARTITION_ID + table.partitionBy().size() - 1;
    }

    /** The schema with this id, which is of the same revision. */
    public ObjectNode schema(int id) {
        return JSON.objectNode()
                .put("type", "struct")
                .put("schema-id", id)
                .set("fields", fields(columns, id - table.revision()));
    }

    /** Has an entry for each field and each member of a list or map, in the table's order, and then for the dropped ones. */
    public ArrayNode nameMapping() {
        return mapping(columns, ColumnHistory.TOP);
    }

    /** Gives the partition columns a value for the files that lack them, where {@code byType} has one. */
    void setPartitionDefaults(Function<DataType, @Nullable JsonNode> byType) {
        for (Field column : table.partitionColumns()) {
            JsonNode value = byType.apply(column.type());
            if (value != null) {
                defaults.put(idOf(column), value);
            }
        }
    }

    public ObjectNode partitionSpec(int id) {
        ObjectNode spec = JSON.objectNode().put("spec-id", id);
        ArrayNode fields = spec.putArray("fields");
        for (Field column : table.partitionColumns()) {
            int fieldId = FIRST_PARTITION_ID + fields.size();
            fields.addObject()
                    .put("name", column.name())
                    .put("transform", "identity")
                    .put("field-id", fieldId)
                    .put("source-id", idOf(column));
        }
        return spec;
    }

    private int idOf(Field column) {
        return columns.get(table.schema().indexOf(column)).id();
    }

    /** One mapping serves all snapshots, and the earlier ones read the dropped fields. */
    private ArrayNode mapping(List<FieldNode> nodes, int parentId) {
        ArrayNode mapping = JSON.arrayNode();
        nodes.forEach(node -> addTo(mapping, node.id(), node.field().physicalName(), node.children()));
        dropped.getOrDefault(parentId, List.of())
                .forEach(field -> addTo(mapping, field.id(), field.physicalName(), List.of()));
        return mapping;
    }

    private void addTo(ArrayNode mapping, int id, String name, List<FieldNode> children) {
        ObjectNode entry = mapping.addObject().put("field-id", id);
        entry.putArray("names").add(name);
        ArrayNode inside = mapping(children, id);
        if (!inside.isEmpty()) {
            entry.set("fields", inside);
        }
    }

    /** Every field is optional: nothing checks that the writers of data files kept nulls out. */
    private ArrayNode fields(List<FieldNode> nodes, int leaves) {
        ArrayNode converted = JSON.arrayNode();
        for (FieldNode node : nodes) {
            if (existedWith(leaves, node)) {
                ObjectNode field = converted
                        .addObject()
                        .put("id", node.id())
                        .put("name", node.field().name())
                        .put("required", false)
                        .set("type", type(node, leaves));
                String comment = Comments.of(node.field());
                if (comment != null) {
                    field.put("doc", comment);
                }
                if (defaults.containsKey(node.id())) {
                    field.set("initial-default", defaults.get(node.id()));
                }
            }
        }
        return converted;
    }

    /** What lies in an array or a map has no key, and came with that. */
    private static boolean existedWith(int leaves, FieldNode node) {
        return node.field().type() instanceof DataType.Struct
                ? node.children().stream().anyMatch(child -> existedWith(leaves, child))
                : node.statisticsKey() < leaves;
    }

    private JsonNode type(FieldNode node, int leaves) {
        DataType type = node.field().type();
        if (type.isScalar()) {
            return JSON.textNode(scalar(type));
        }
        ObjectNode nested = JSON.objectNode();
        if (type instanceof DataType.Struct) {
            return nested.put("type", "struct").set("fields", fields(node.children(), leaves));
        } else if (type instanceof DataType.Array) {
            nested.put("type", "list").put("element-required", false);
        } else {
            nested.put("type", "map").put("value-required", false);
        }
        for (FieldNode member : node.children()) {
            String name = member.field().name();
            nested.put(name + "-id", member.id()).set(name, type(member, leaves));
        }
        return nested;
    }

    private static String scalar(DataType type) {
        if (!(type instanceof DataType.Primitive primitive)) {
            return type.toString();
        }
        return switch (primitive) {
            case BYTE, SHORT, INTEGER -> "int";
            case TIMESTAMP -> "timestamptz";
            case TIMESTAMP_NTZ -> "timestamp";
            case BOOLEAN, LONG, FLOAT, DOUBLE, DATE, STRING, BINARY -> type.toString();
        };
    }
}
