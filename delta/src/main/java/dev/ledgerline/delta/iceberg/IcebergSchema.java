package dev.ledgerline.delta.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The table's current columns. They keep their field ids, so that Iceberg's clients read the same files rightly from the catalog. */
final class IcebergSchema {
    private static final Map<String, Primitive> PRIMITIVES = Map.of(
            "boolean", Primitive.BOOLEAN,
            "int", Primitive.INTEGER,
            "long", Primitive.LONG,
            "float", Primitive.FLOAT,
            "double", Primitive.DOUBLE,
            "date", Primitive.DATE,
            "timestamp", Primitive.TIMESTAMP_NTZ,
            "timestamptz", Primitive.TIMESTAMP,
            "string", Primitive.STRING,
            "binary", Primitive.BINARY);

    private final JsonNode json;
    private final List<Field> columns;
    private final Set<Integer> withInitialDefault = new HashSet<>();
    private final List<String> withWriteDefault = new ArrayList<>();

    IcebergSchema(JsonNode json) {
        this.json = json;
        columns = columns(id -> null);
        for (JsonNode field : json.findParents("id")) {
            noteDefaults(field);
        }
    }

    private void noteDefaults(JsonNode field) {
        if (field.hasNonNull("initial-default")) {
            withInitialDefault.add(field.path("id").asInt());
        }
        if (field.hasNonNull("write-default")) {
            withWriteDefault.add(field.path("name").asText());
        }
        field.path("type").findParents("id").forEach(this::noteDefaults);
    }

    List<Field> columns() {
        return columns;
    }

    /** @param physicalNames by id, or null for a field that is to state none */
    List<Field> columns(IntFunction<@Nullable String> physicalNames) {
        return fields(json.path("fields"), physicalNames);
    }

    /** The fields that are not null in a file that lacks them. */
    List<Field> withInitialDefault() {
        return Fields.all(columns).stream()
                .filter(field -> withInitialDefault.contains(field.mappingId()))
                .toList();
    }

    List<String> withWriteDefault() {
        return withWriteDefault;
    }

    List<String> identifiers() {
        Set<Integer> ids = new HashSet<>();
        json.path("identifier-field-ids").forEach(id -> ids.add(id.asInt()));
        return columns.stream()
                .filter(column -> ids.contains(column.mappingId()))
                .map(Field::name)
                .toList();
    }

    private static List<Field> fields(JsonNode fields, IntFunction<@Nullable String> physicalNames) {
        return fields.valueStream().map(field -> field(field, physicalNames)).toList();
    }

    private static Field field(JsonNode field, IntFunction<@Nullable String> physicalNames) {
        String name = field.path("name").asText();
        int id = field.path("id").asInt();
        if (id <= 0) {
            throw LedgerlineException.badRequest("The Iceberg table's column '" + name + "' has no field id above 0.");
        }
        String physicalName = physicalNames.apply(id);
        Map<String, Object> metadata = new LinkedHashMap<>();
        metadata.put(Field.FIELD_ID_KEY, id);
        if (physicalName != null) {
            metadata.put(Field.PHYSICAL_NAME_KEY, physicalName);
        }
        Map<String, Integer> memberIds = new TreeMap<>();
        collectMembers(field.path("type"), physicalName == null ? name : physicalName, memberIds);
        if (!memberIds.isEmpty()) {
            metadata.put(Field.MEMBER_IDS_KEY, memberIds);
        }
        DataType type = type(field.path("type"), name, physicalNames);
        return Comments.on(
                new Field(name, type, !field.path("required").asBoolean(), metadata),
                field.path("doc").textValue());
    }

    private static void collectMembers(JsonNode type, String path, Map<String, Integer> ids) {
        for (String member : List.of("element", "key", "value")) {
            if (type.has(member + "-id")) {
                ids.put(path + "." + member, type.path(member + "-id").asInt());
                collectMembers(type.path(member), path + "." + member, ids);
            }
        }
    }

    private static DataType type(JsonNode type, String name, IntFunction<@Nullable String> physicalNames) {
        String kind = type.isTextual() ? type.asText() : type.path("type").asText();
        return switch (kind) {
            case "struct" -> new DataType.Struct(fields(type.path("fields"), physicalNames));
            case "list" ->
                new DataType.Array(
                        type(type.path("element"), name, physicalNames),
                        !type.path("element-required").asBoolean());
            case "map" ->
                new DataType.Map(
                        type(type.path("key"), name, physicalNames),
                        type(type.path("value"), name, physicalNames),
                        !type.path("value-required").asBoolean());
            default -> scalar(kind, name);
        };
    }

    private static DataType scalar(String kind, String name) {
        DataType type = kind.startsWith("decimal")
                ? DataType.parse(kind)
                : kind.startsWith("fixed[") ? Primitive.BINARY : PRIMITIVES.get(kind);
        if (type == null) {
            throw LedgerlineException.badRequest(
                    "The Iceberg table's column '%s' has the type %s, which no Ledgerline table has.%s"
                            .formatted(name, kind, IcebergSnapshot.REMEDY));
        }
        return type;
    }
}
