package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import java.util.List;

/** Gives a key that a stored map has twice its last value, as Parquet's format says. DuckDB reads both, and fails later. */
public final class UniqueKeys {
    private static final String LAST_ENTRIES = """
            CASE WHEN list_unique(map_keys(%1$s)) = cardinality(%1$s) THEN map_entries(%1$s)
                ELSE list_filter(map_entries(%1$s), lambda entry$, place$:
                    NOT list_contains(map_keys(%1$s)[place$ + 1:], struct_extract(entry$, 'key'))) END""";

    private UniqueKeys() {}

    /** Of a query with these columns. */
    public static String in(String select, List<Field> columns) {
        List<Field> withMaps =
                columns.stream().filter(column -> hasMap(column.type())).toList();
        String replaced = Sql.list(
                withMaps, column -> of(Sql.name(column.name()), column.type(), 0) + " AS " + Sql.name(column.name()));
        return withMaps.isEmpty() ? select : "SELECT * REPLACE (%s) FROM (%s)".formatted(replaced, select);
    }

    private static String of(String value, DataType type, int depth) {
        String item = "item$" + depth;
        if (type instanceof DataType.Map map) {
            return "map_from_entries(list_transform(%s, lambda %s: {'key': %s, 'value': %s}))"
                    .formatted(
                            LAST_ENTRIES.formatted(value),
                            item,
                            Reshape.member(item, "key"),
                            of(Reshape.member(item, "value"), map.valueType(), depth + 1));
        } else if (type instanceof DataType.Array array && hasMap(type)) {
            return "list_transform(%s, lambda %s: %s)".formatted(value, item, of(item, array.elementType(), depth + 1));
        } else if (type instanceof DataType.Struct struct && hasMap(type)) {
            String fields = Sql.list(
                    struct.fields(),
                    field -> Sql.text(field.name()) + ": "
                            + of(Reshape.member(value, field.name()), field.type(), depth));
            return "CASE WHEN %s IS NOT NULL THEN {%s} END".formatted(value, fields);
        }
        return value;
    }

    private static boolean hasMap(DataType type) {
        return type instanceof DataType.Map
                || (type instanceof DataType.Array array && hasMap(array.elementType()))
                || (type instanceof DataType.Struct struct
                        && struct.fields().stream().anyMatch(field -> hasMap(field.type())));
    }
}
