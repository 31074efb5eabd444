package dev.ledgerline.api.schema;

import static dev.ledgerline.api.LedgerlineException.badRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/** Keeps the names and ids under which data files hold a table's columns apart. */
final class StoredNames {

    private final boolean cameWithMapping;
    private final String tableId;

    StoredNames(TableDefinition table, String tableId) {
        this.cameWithMapping = table.cameWithMapping();
        this.tableId = tableId;
    }

    /**
     * Gives a new field a name that no file can hold yet, if its own may be that of a renamed or dropped one. Nobody
     * knows which were dropped before an import.
     */
    List<Field> fresh(List<Field> added, List<Field> siblings, int parentId, ColumnHistory history) {
        Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        history.droppedFrom(parentId).forEach(field -> taken.add(field.physicalName()));
        for (Field field : added) {
            if (field.hasMapping() && taken.contains(field.physicalName())) {
                throw badRequest("Data files hold a dropped column as '%s'. Give '%s' another %s, or none."
                        .formatted(field.physicalName(), field.name(), Field.PHYSICAL_NAME_KEY));
            }
        }
        siblings.forEach(field -> taken.add(field.physicalName()));
        if (parentId == ColumnHistory.TOP) {
            // A writer may have gone by a name that another column showed for a while.
            history.formerNames().keySet().forEach(dotted -> taken.addAll(List.of(dotted, dotted.split("\\.", 2)[0])));
        }
        String seed = tableId + (history.revision() == 0 ? "" : "@" + history.revision()) + "/";
        return added.stream()
                .map(field -> field.hasMapping() || !(cameWithMapping || taken.contains(field.name()))
                        ? field
                        : field.withPhysicalName(
                                "col-" + UUID.nameUUIDFromBytes((seed + field.name()).getBytes(UTF_8))))
                .toList();
    }

    /** The field under another name, but stored as before. */
    Field renamed(Field field, String name) {
        Map<String, Object> metadata = new LinkedHashMap<>(field.metadata());
        if (name.equals(field.physicalName()) && !cameWithMapping) {
            metadata.remove(Field.PHYSICAL_NAME_KEY);
        } else {
            metadata.put(Field.PHYSICAL_NAME_KEY, field.physicalName());
        }
        return new Field(name, field.type(), field.nullable(), metadata);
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

    static Stream<String> misleading(TableDefinition table) {
        ColumnHistory history = table.history();
        Stream<String> reused = table.leaves().stream()
                .filter(leaf -> leaf.ordinal()
                        != history.formerNames().getOrDefault(leaf.name().toLowerCase(Locale.ROOT), leaf.ordinal()))
                .map(Leaf::name);
        if (table.cameWithMapping()) {
            return reused;
        }
        Set<String> stored = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        table.schema().forEach(column -> stored.add(column.physicalName()));
        history.droppedFrom(ColumnHistory.TOP).forEach(column -> stored.add(column.physicalName()));
        Stream<Field> unchecked = table.nodes().stream()
                .flatMap(column ->
                        column.all().skip(stored.contains(column.field().name()) ? 0 : 1))
                .map(FieldNode::field);
        return Stream.concat(
                reused,
                unchecked
                        .filter(field -> !field.name().equalsIgnoreCase(field.physicalName()))
                        .map(Field::name));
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
