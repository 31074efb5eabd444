package dev.ledgerline.api.schema;

import java.util.List;

/**
 * A column that can have statistics: any field that is not a struct, reached through structs only. Arrays and maps
 * are leaves with a null count and no bounds.
 *
 * @param ordinal the key of its statistics, which never changes. Leaves count from 0 in the order in which their table
 *     gained them
 * @param path the field names from the top of the schema down
 */
public record Leaf(int ordinal, List<String> path, DataType type) {
    public Leaf {
        path = List.copyOf(path);
    }

    /** The path with dots, for messages. */
    public String name() {
        return String.join(".", path);
    }
}
