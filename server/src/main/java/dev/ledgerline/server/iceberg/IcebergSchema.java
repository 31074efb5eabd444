package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldIds;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns in Iceberg's terms. Each change of a schema adds leaves, whose keys count on from those before, so
 * the number of leaves serves as the schema's id.
 */
final class IcebergSchema {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final int FIRST_PARTITION_ID = 1000;

    private final TableDefinition table;
    private final FieldIds numbers;
    private final List<FieldNode> columns;
    private final Map<Integer, JsonNode> defaults = new HashMap<>();

    IcebergSchema(TableDefinition table) {
        this.table = table;
        numbers = table.numbers();
        columns = table.nodes();
    }

    int id() {
        return numbers.statisticsKeys().size();
    }

    int lastColumnId() {
        return Math.max(numbers.lastNestedId(), Collections.max(numbers.ids()));
    }

    int lastPartitionId() {
        return FIRST_PARTITION_ID + table.partitionBy().size() - 1;
    }

    /** The schema as it was when the table had {@code id} leaves. */
    ObjectNode schema(int id) {
        return JSON.objectNode().put("type", "struct").put("schema-id", id).set("fields", fields(columns, id));
    }

    /** Has an entry for each field and each member of a list or map, in the table's order. */
    JsonNode nameMapping() {
        return mapping(columns);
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

    ObjectNode partitionSpec(int id) {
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

    private static ArrayNode mapping(List<FieldNode> nodes) {
        ArrayNode mapping = JSON.arrayNode();
        for (FieldNode node : nodes) {
            ObjectNode entry = mapping.addObject().put("field-id", node.id());
            entry.putArray("names").add(node.field().physicalName());
            if (!node.children().isEmpty()) {
                entry.set("fields", mapping(node.children()));
            }
        }
        return mapping;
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
