package dev.ledgerline.api.schema;

import static dev.ledgerline.api.LedgerlineException.badRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** Keeps the names and ids under which data files hold a table's columns apart. */
final class StoredNames {
    private StoredNames() {}

    /**
     * Gives each new column of a table with column mapping a name that no file can hold yet. Its own may be that of a
     * renamed column, or of one that was dropped before an import.
     */
    static List<Field> fresh(List<Field> added, List<Field> existing, String tableId) {
        if (Fields.all(existing).stream().noneMatch(Field::hasMapping)) {
            return added;
        }
        return added.stream()
                .map(column -> column.hasMapping()
                        ? column
                        : column.withPhysicalName(
                                "col-" + UUID.nameUUIDFromBytes((tableId + "/" + column.name()).getBytes(UTF_8))))
                .toList();
    }

    /**
     * Moves a column that would by default be stored under an earlier one's physical name to {@code name_1}. Stored
     * definitions can have such a column, and that is where the row commands put its values.
     */
    static List<Field> apart(List<Field> columns) {
        Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<Field> separated = new ArrayList<>();
        for (Field column : columns) {
            Field stored = column;
            for (int n = 1; !column.hasMapping() && taken.contains(stored.physicalName()); n++) {
                stored = column.withPhysicalName(column.name() + "_" + n);
            }
            taken.add(stored.physicalName());
            separated.add(stored);
        }
        return List.copyOf(separated);
    }

    static void requireDistinct(List<Field> columns) {
        requireDistinctNames(new DataType.Struct(columns));
        Map<Integer, Field> byId = new HashMap<>();
        for (Field field : Fields.all(columns)) {
            Field other = field.mappingId() > 0 ? byId.put(field.mappingId(), field) : null;
            if (other != null) {
                throw badRequest("The columns '%s' and '%s' both have the %s %d. Give one another, or none."
                        .formatted(other.name(), field.name(), Field.FIELD_ID_KEY, field.mappingId()));
            }
        }
    }

    private static void requireDistinctNames(DataType type) {
        if (type instanceof DataType.Array array) {
            requireDistinctNames(array.elementType());
        } else if (type instanceof DataType.Map map) {
            requireDistinctNames(map.keyType());
            requireDistinctNames(map.valueType());
        } else if (type instanceof DataType.Struct struct) {
            Map<String, Field> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            for (Field field : struct.fields()) {
                Field other = byName.put(field.physicalName(), field);
                if (other != null) {
                    throw badRequest("Data files would hold both '%s' and '%s' as '%s'. Give one another %s."
                            .formatted(other.name(), field.name(), field.physicalName(), Field.PHYSICAL_NAME_KEY));
                }
                requireDistinctNames(field.type());
            }
        }
    }
}
