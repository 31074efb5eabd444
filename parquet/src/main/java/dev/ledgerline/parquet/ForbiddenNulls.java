package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.FieldRepetitionType;
import org.jspecify.annotations.Nullable;

/**
 * Searches one file for nulls in the structs, lists and maps that allow none, and in such parts of them. A footer's counts
 * do not tell a null from a null parent, so it reads the definition levels.
 */
final class ForbiddenNulls {
    /** The levels at which a leaf shows such a null, in itself or above it. */
    private final Map<List<String>, BitSet> levelsByLeaf = new HashMap<>();

    /** The columns in which the file lacks such a part altogether. */
    private final List<String> found = new ArrayList<>();

    private ForbiddenNulls() {}

    /** The physical name of the first column that may have one. */
    static Optional<String> firstIn(Pages pages, long size, StoredFooter footer, TableDefinition table) {
        List<Field> nested = table.schema().stream()
                .filter(column -> !column.type().isScalar())
                .toList();
        if (nested.isEmpty() || footer.records() == 0) {
            return Optional.empty();
        }
        ForbiddenNulls search = new ForbiddenNulls();
        search.visitFields(FileColumn.of(footer.schema()), nested, List.of(), 0, new BitSet());
        if (!search.levelsByLeaf.isEmpty()) {
            Set<String> columns = search.levelsByLeaf.keySet().stream()
                    .map(path -> path.get(0))
                    .collect(Collectors.toSet());
            StoredFooter.of(pages.store(), pages.name(), size, StoredFooter.SMALL_SCHEMA_BYTES, columns, chunk -> {
                BitSet levels = search.levelsByLeaf.get(chunk.metadata().getPath_in_schema());
                boolean hasNoNull = chunk.levels() < 2 && chunk.nulls() == 0;
                if (levels != null
                        && !hasNoNull
                        && search.found.isEmpty()
                        && StructLists.mayHave(pages, chunk, levels)) {
                    search.found.add(chunk.column());
                }
            });
        }
        return search.found.stream().findFirst();
    }

    /** @param type null where the table lacks the node */
    private void visit(
            FileColumn node,
            @Nullable DataType type,
            boolean isNullable,
            List<String> above,
            int levelAbove,
            BitSet sought) {
        List<String> path = node.pathBelow(above);
        int level = levelOf(node, levelAbove);
        if (!isNullable && node.element().getRepetition_type() == FieldRepetitionType.OPTIONAL) {
            sought.set(levelAbove);
        }
        if (node.children().isEmpty()) {
            if (!sought.isEmpty()) {
                levelsByLeaf.put(path, sought);
            }
        } else if (type instanceof DataType.Array array) {
            visitMembers(node, array.elementType(), array.containsNull(), path, level, sought);
        } else if (type instanceof DataType.Map map) {
            visitMembers(node, map.valueType(), map.valueContainsNull(), path, level, sought);
        } else {
            visitFields(
                    node, type instanceof DataType.Struct struct ? struct.fields() : List.of(), path, level, sought);
        }
    }

    /** Every leaf shows the state of what is above it, so the first one is searched for that. */
    private void visitFields(FileColumn node, List<Field> fields, List<String> path, int level, BitSet sought) {
        Map<String, Field> lacked = new HashMap<>();
        fields.forEach(field -> lacked.put(field.physicalName(), field));
        BitSet inherited = sought;
        for (FileColumn child : node.children()) {
            Field field = lacked.remove(child.name());
            visit(
                    child,
                    field == null ? null : field.type(),
                    field == null || field.nullable(),
                    path,
                    level,
                    inherited);
            inherited = new BitSet();
        }
        lacked.values().stream()
                .filter(field -> !field.nullable())
                .forEach(field -> found.add(path.isEmpty() ? field.physicalName() : path.get(0)));
    }

    /** The last child of the repeated group is a list's element or a map's value. */
    private void visitMembers(
            FileColumn node, DataType last, boolean isNullable, List<String> path, int level, BitSet sought) {
        FileColumn entry = node.children().get(0);
        BitSet inherited = sought;
        for (int i = 0; i < entry.children().size(); i++) {
            boolean isLast = i == entry.children().size() - 1;
            visit(
                    entry.children().get(i),
                    isLast ? last : null,
                    !isLast || isNullable,
                    entry.pathBelow(path),
                    levelOf(entry, level),
                    inherited);
            inherited = new BitSet();
        }
    }

    private static int levelOf(FileColumn node, int levelAbove) {
        return levelAbove + (node.element().getRepetition_type() == FieldRepetitionType.REQUIRED ? 0 : 1);
    }
}
