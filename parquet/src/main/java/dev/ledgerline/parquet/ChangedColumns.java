package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.ColumnHistory;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a table's drops and renames mean for the columns that its data files hold.
 *
 * @param dropped the paths in files of the dropped fields, in lower case
 * @param shownNames by physical name, the names that columns show or have shown, and under which the table has never stored anything
 */
public record ChangedColumns(Set<List<String>> dropped, Map<String, List<String>> shownNames) implements Serializable {
    public static ChangedColumns of(TableDefinition table) {
        ChangedColumns changed = new ChangedColumns(new HashSet<>(), new HashMap<>());
        if (table.revision() == 0) {
            return changed;
        }
        changed.collect(table.history(), table.nodes(), ColumnHistory.TOP, List.of());
        if (!table.cameWithMapping()) {
            Set<List<String>> stored = new HashSet<>(changed.dropped);
            table.schema().forEach(column -> stored.add(below(List.of(), column.physicalName())));
            Map<String, Set<String>> former = formerNames(table);
            for (Field column : table.schema()) {
                List<String> unstored = Stream.concat(
                                Stream.of(column.name()), former.getOrDefault(column.name(), Set.of()).stream())
                        .filter(name -> !stored.contains(below(List.of(), name)))
                        .distinct()
                        .toList();
                if (!unstored.isEmpty()) {
                    changed.shownNames.put(column.physicalName(), unstored);
                }
            }
        }
        return changed;
    }

    /** By each column's name. One that several have given up may have been any column's. */
    private static Map<String, Set<String>> formerNames(TableDefinition table) {
        Map<String, Set<String>> former = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            table.history().formerNames().forEach((dotted, key) -> {
                if (key == leaf.ordinal() || key == ColumnHistory.SEVERAL) {
                    former.computeIfAbsent(leaf.path().get(0), column -> new HashSet<>())
                            .add(dotted.replaceFirst(
                                    "(\\.[^.]*){" + (leaf.path().size() - 1) + "}$", ""));
                }
            });
        }
        return former;
    }

    private void collect(ColumnHistory history, List<FieldNode> fields, int parentId, List<String> path) {
        history.droppedFrom(parentId).forEach(field -> dropped.add(below(path, field.physicalName())));
        for (FieldNode node : fields) {
            if (node.field().type() instanceof DataType.Struct) {
                collect(
                        history,
                        node.children(),
                        node.id(),
                        below(path, node.field().physicalName()));
            }
        }
    }

    /** Whether this path in a file is that of a dropped field, or lies in one. */
    public boolean isDropped(List<String> path) {
        List<String> steps =
                path.stream().map(step -> step.toLowerCase(Locale.ROOT)).toList();
        return IntStream.rangeClosed(1, steps.size()).anyMatch(length -> dropped.contains(steps.subList(0, length)));
    }

    /** A file's columns, without the dropped fields. */
    public List<Field> withoutDropped(List<Field> stored) {
        return withoutDropped(stored, List.of());
    }

    private List<Field> withoutDropped(List<Field> stored, List<String> parent) {
        List<Field> kept = new ArrayList<>();
        for (Field field : stored) {
            List<String> path = below(parent, field.name());
            if (!dropped.contains(path)) {
                kept.add(
                        field.type() instanceof DataType.Struct struct
                                ? field.withType(new DataType.Struct(withoutDropped(struct.fields(), path)))
                                : field);
            }
        }
        return kept;
    }

    /**
     * Finds that a file's writer went by the name that a column shows, so that its values would be read as null. The
     * result is the rest of a sentence that starts with the file.
     */
    Optional<String> misnaming(StoredSchema file, String physicalName) {
        return shownNames.getOrDefault(physicalName, List.of()).stream()
                .filter(shown -> file.column(shown).isPresent()
                        && file.column(physicalName).isEmpty())
                .findFirst()
                .map(shown -> "has a column '%s', which the table's files hold as '%s'".formatted(shown, physicalName));
    }

    public void requireNoMisnaming(String location, StoredSchema file, String physicalName) {
        misnaming(file, physicalName).ifPresent(problem -> {
            throw LedgerlineException.badRequest(location + " " + problem + ". Remove it with 'ledgerline commit',"
                    + " append a copy of it with 'ledgerline append', and have its writer use that name.");
        });
    }

    private static List<String> below(List<String> path, String name) {
        return Stream.concat(path.stream(), Stream.of(name.toLowerCase(Locale.ROOT)))
                .toList();
    }
}
