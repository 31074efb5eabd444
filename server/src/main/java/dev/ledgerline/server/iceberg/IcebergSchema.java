package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns in Iceberg's terms.
 *
 * <p>A column's id is its position, which is what Iceberg's generic reader assumes of a file without ids. Nested fields
 * are numbered depth first, far above. Columns are only ever appended, so a field keeps its id for good, and the number
 * of columns serves as the schema's id. The ids of a Delta table with column mapping are kept, also those that it
 * gives the members of arrays and maps for the sake of Iceberg.
 */
final class IcebergSchema {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final int FIRST_PARTITION_ID = 1000;

    /** Past every position, and past the ids under which imported files still hold columns that Delta dropped. */
    private static final int MADE_UP_IDS = 1 << 30;

    /** Holds ids by the path from the field's physical name, such as {@code col-1.element.key}. */
    private static final String MEMBER_IDS_KEY = "delta.columnMapping.nested.ids";

    private final TableDefinition table;
    private final ArrayNode nameMapping = JSON.arrayNode();
    private final ArrayNode columns;
    private int lastId;

    IcebergSchema(TableDefinition table) {
        this.table = table;
        int greatestKept = Fields.greatestMappingId(table.schema());
        this.lastId = Math.max(greatestKept, MADE_UP_IDS);
        this.columns = fields(table.schema(), nameMapping, greatestKept == 0);
    }

    int id() {
        return columns.size();
    }

    int lastColumnId() {
        return lastId;
    }

    int lastPartitionId() {
        return FIRST_PARTITION_ID + table.partitionBy().size() - 1;
    }

    /** The schema as it was when the table had {@code id} columns. */
    ObjectNode schema(int id) {
        ObjectNode schema = JSON.objectNode().put("type", "struct").put("schema-id", id);
        ArrayNode fields = schema.putArray("fields");
        for (int i = 0; i < id; i++) {
            fields.add(columns.get(i));
        }
        return schema;
    }

    /** Has an entry for each field and each member of a list or map, in the table's order. */
    JsonNode nameMapping() {
        return nameMapping;
    }

    /** Gives the partition columns a value for the files that lack them, where {@code byType} has one. */
    void setPartitionDefaults(Function<DataType, @Nullable JsonNode> byType) {
        for (Field column : table.partitionColumns()) {
            JsonNode value = byType.apply(column.type());
            if (value != null) {
                ((ObjectNode) columns.get(table.schema().indexOf(column))).set("initial-default", value);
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
                    .set(
                            "source-id",
                            columns.get(table.schema().indexOf(column)).get("id"));
        }
        return spec;
    }

    /** Every field is optional: nothing checks that the writers of data files kept nulls out. */
    private ArrayNode fields(List<Field> fields, ArrayNode mapping, boolean byPosition) {
        ArrayNode converted = JSON.arrayNode();
        for (Field field : fields) {
            int id = field.mappingId() > 0 ? field.mappingId() : byPosition ? converted.size() + 1 : ++lastId;
            converted
                    .addObject()
                    .put("id", id)
                    .put("name", field.name())
                    .put("required", false)
                    .set("type", mapped(id, field.physicalName(), field.type(), mapping, memberIdsOf(field)));
        }
        return converted;
    }

    /** Gives the kept id, if any, of the member at a path such as {@code .element.key}. */
    private static Function<String, @Nullable Object> memberIdsOf(Field field) {
        Map<?, ?> ids = field.metadata().get(MEMBER_IDS_KEY) instanceof Map<?, ?> kept ? kept : Map.of();
        return path -> ids.get(field.physicalName() + path);
    }

    private JsonNode mapped(
            int id, String nameInFiles, DataType type, ArrayNode mapping, Function<String, @Nullable Object> ids) {
        ObjectNode entry = mapping.addObject().put("field-id", id);
        entry.putArray("names").add(nameInFiles);
        return type.isScalar() ? JSON.textNode(scalar(type)) : nested(type, entry.putArray("fields"), ids);
    }

    private ObjectNode nested(DataType type, ArrayNode mapping, Function<String, @Nullable Object> ids) {
        ObjectNode node = JSON.objectNode();
        if (type instanceof DataType.Struct struct) {
            node.put("type", "struct").set("fields", fields(struct.fields(), mapping, false));
        } else if (type instanceof DataType.Array array) {
            member(
                    node.put("type", "list").put("element-required", false),
                    "element",
                    array.elementType(),
                    mapping,
                    ids);
        } else if (type instanceof DataType.Map map) {
            member(node.put("type", "map").put("value-required", false), "key", map.keyType(), mapping, ids);
            member(node, "value", map.valueType(), mapping, ids);
        }
        return node;
    }

    private void member(
            ObjectNode collection,
            String name,
            DataType type,
            ArrayNode mapping,
            Function<String, @Nullable Object> ids) {
        int madeUp = ++lastId;
        int id = ids.apply("." + name) instanceof Number kept ? kept.intValue() : madeUp;
        collection
                .put(name + "-id", id)
                .set(name, mapped(id, name, type, mapping, path -> ids.apply("." + name + path)));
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
