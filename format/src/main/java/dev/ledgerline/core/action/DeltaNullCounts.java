package dev.ledgerline.core.action;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which null counts in a Delta Lake log may be false. For an array or a map, delta-rs counts empty ones and null members
 * too. It logs that count at the top level, under a name from the Parquet path, even if a column has that name.
 */
final class DeltaNullCounts {
    /** What Parquet's writers call the parts of a list or a map. */
    private static final List<String> PART_NAMES =
            List.of("list", "element", "item", "array", "l", "key_value", "entries", "key", "keys", "value", "values");

    private DeltaNullCounts() {}

    /** The {@link Leaf#name names} of the leaves. */
    static Set<String> doubtful(TableDefinition table) {
        Set<String> doubtful = new HashSet<>();
        table.leaves().stream().filter(leaf -> !leaf.type().isScalar()).forEach(leaf -> doubtful.add(leaf.name()));
        if (doubtful.isEmpty()) {
            return doubtful;
        }
        Set<String> strayNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        strayNames.addAll(PART_NAMES);
        for (Field column : table.schema()) {
            List<Field> fields = Fields.all(List.of(column));
            if (fields.stream()
                    .anyMatch(
                            field -> field.type() instanceof DataType.Array || field.type() instanceof DataType.Map)) {
                fields.forEach(field -> strayNames.add(field.physicalName()));
            }
        }
        table.schema().stream()
                .filter(column -> strayNames.contains(column.physicalName()))
                .forEach(column -> doubtful.add(column.name()));
        return doubtful;
    }
}
