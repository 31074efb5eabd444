package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What people have written about a table and its columns. A table's is a property and a field's is in its metadata, as in
 * Spark. They change how no file is read, so a change of one is no change of the schema's id.
 */
public final class Comments {
    public static final String KEY = "comment";

    private Comments() {}

    public static @Nullable String of(TableDefinition table) {
        return table.properties().get(KEY);
    }

    public static @Nullable String of(Field field) {
        return field.metadata().get(KEY) instanceof String comment ? comment : null;
    }

    /** For comparing two schemas. */
    public static List<Field> without(List<Field> schema) {
        return Fields.map(schema, field -> on(field, null));
    }

    /** The table with another system's comment, as far as that fits. */
    public static TableDefinition on(TableDefinition table, @Nullable String comment) {
        if (comment == null || comment.isEmpty()) {
            return table;
        }
        int length = Math.min(comment.length(), TableProperties.MAX_VALUE_LENGTH);
        byte[] whole = comment.substring(0, length).getBytes(StandardCharsets.UTF_8);
        return table.withProperties(Map.of(KEY, new String(whole, StandardCharsets.UTF_8)));
    }

    /** The field with this comment, or with none if it is null or empty. */
    public static Field on(Field field, @Nullable String comment) {
        Map<String, Object> metadata = new LinkedHashMap<>(field.metadata());
        metadata.compute(KEY, (key, old) -> comment == null || comment.isEmpty() ? null : comment);
        return new Field(field.name(), field.type(), field.nullable(), metadata);
    }

    /** Sets those of columns or fields, which are named as in {@link ColumnChanges}. Null or empty removes one. */
    public static TableDefinition changing(TableDefinition table, Map<String, ? extends @Nullable String> comments) {
        List<FieldNode> columns = table.nodes();
        Map<Integer, String> byId = new HashMap<>();
        comments.forEach((name, comment) -> {
            if (byId.put(SchemaEdit.only(name, columns).id(), checked(name, comment)) != null) {
                throw LedgerlineException.badRequest("The change names the column " + name + " twice.");
            }
        });
        return new TableDefinition(
                commented(columns, byId),
                table.partitionBy(),
                table.checkpointInterval(),
                table.retention(),
                table.keyRetention(),
                table.root(),
                table.properties(),
                table.fieldIds(),
                table.indexColumns(),
                table.keyColumns());
    }

    private static String checked(String column, @Nullable String comment) {
        if (comment != null
                && (comment.length() > TableProperties.MAX_VALUE_LENGTH
                        || !StandardCharsets.UTF_8.newEncoder().canEncode(comment))) {
            throw LedgerlineException.badRequest("The comment on " + column + " must be a text of at most "
                    + TableProperties.MAX_VALUE_LENGTH + " whole characters.");
        }
        return comment == null ? "" : comment;
    }

    private static List<Field> commented(List<FieldNode> nodes, Map<Integer, String> byId) {
        return nodes.stream()
                .map(node -> {
                    Field field = node.field().type() instanceof DataType.Struct
                            ? node.field().withType(new DataType.Struct(commented(node.children(), byId)))
                            : node.field();
                    return byId.containsKey(node.id()) ? on(field, byId.get(node.id())) : field;
                })
                .toList();
    }
}
