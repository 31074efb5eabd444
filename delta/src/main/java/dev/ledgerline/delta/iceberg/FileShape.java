package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.parquet.FileColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the table's fields a file holds under which names. Iceberg finds them by id, or else by its name mapping.
 *
 * @param leaves the table's, by their paths in the file, as far as they can have bounds
 */
record FileShape(List<Stored> fields, Map<List<String>, Leaf> leaves) {
    /** The id of a stored field that the table does not have, or no longer. */
    static final int STRANGER = -1;

    /**
     * A column of the file, or a field of a struct.
     *
     * @param parent the id of the struct, or 0 for the row
     */
    record Stored(List<String> path, int parent, int id) {
        String name() {
            return path.get(path.size() - 1);
        }
    }

    /** @param mapping as in {@link TableMetadata#nameMapping}, for a file without ids */
    static FileShape of(FileColumn row, List<FieldNode> columns, @Nullable Map<Integer, Map<String, Integer>> mapping) {
        FileShape shape = new FileShape(new ArrayList<>(), new HashMap<>());
        shape.addFields(row, List.of(), 0, columns, List.of(), mapping);
        return shape;
    }

    Map<Integer, String> namesById() {
        Map<Integer, String> names = new HashMap<>();
        fields.stream().filter(field -> field.id != STRANGER).forEach(field -> names.put(field.id, field.name()));
        return names;
    }

    private void addFields(
            FileColumn struct,
            List<String> path,
            int parent,
            List<FieldNode> known,
            List<String> tablePath,
            @Nullable Map<Integer, Map<String, Integer>> mapping) {
        for (FileColumn stored : struct.children()) {
            Integer id = mapping == null
                    ? stored.id()
                    : mapping.getOrDefault(parent, Map.of()).get(stored.name());
            FieldNode field = known.stream()
                    .filter(each -> id != null && each.id() == id)
                    .findFirst()
                    .orElse(null);
            List<String> storedPath = stored.pathBelow(path);
            fields.add(new Stored(storedPath, parent, field == null ? STRANGER : field.id()));
            if (field != null) {
                List<String> named = Stream.concat(
                                tablePath.stream(), Stream.of(field.field().name()))
                        .toList();
                addInside(stored, storedPath, field, named, mapping);
            }
        }
    }

    private void addInside(
            FileColumn stored,
            List<String> path,
            FieldNode field,
            List<String> tablePath,
            @Nullable Map<Integer, Map<String, Integer>> mapping) {
        DataType type = field.field().type();
        if (type.isScalar()) {
            leaves.put(path, new Leaf(0, tablePath, type));
        } else if (type instanceof DataType.Struct) {
            addFields(stored, path, field.id(), field.children(), tablePath, mapping);
        } else {
            List<FileColumn> members = type instanceof DataType.Array ? stored.listMembers() : stored.mapMembers();
            for (int i = 0; i < Math.min(members.size(), field.children().size()); i++) {
                FileColumn repeated = stored.children().get(0);
                List<String> above = members.get(i).equals(repeated) ? path : repeated.pathBelow(path);
                addInside(
                        members.get(i),
                        members.get(i).pathBelow(above),
                        field.children().get(i),
                        tablePath,
                        mapping);
            }
        }
    }
}
