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
import org.jspecify.annotations.Nullable;

/**
 * What a table's drops and renames mean for the columns that its data files hold.
 *
 * @param dropped the paths in files of the dropped fields, in lower case
 * @param renamed the fields that a writer may have stored under a name that they show or have shown
 * @param importedRoot of a table that came with physical names, whose imported files may hold dropped fields under any name
 */
public record ChangedColumns(
        Set<List<String>> dropped,
        List<Renamed> renamed,
        @Nullable String importedRoot) implements Serializable {
    /**
     * A column or a struct's field.
     *
     * @param path its physical names, from the column on
     * @param shownNames those under which the table has never stored anything in that place
     */
    public record Renamed(List<String> path, List<String> shownNames) implements Serializable {}

    public static ChangedColumns of(TableDefinition table) {
        ChangedColumns changed =
                new ChangedColumns(new HashSet<>(), new ArrayList<>(), table.cameWithMapping() ? table.root() : null);
        if (table.revision() == 0) {
            return changed;
        }
        changed.collect(table.history(), table.nodes(), ColumnHistory.TOP, List.of());
        // Without a root, nothing tells the files of an earlier owner from later ones.
        if (!table.cameWithMapping() || table.root() != null) {
            changed.findRenamed(table, table.schema(), List.of(), formerNames(table), List.of());
        }
        return changed;
    }

    private void findRenamed(
            TableDefinition table,
            List<Field> fields,
            List<String> stored,
            Map<List<String>, Set<String>> former,
            List<String> shown) {
        List<String> parent =
                stored.stream().map(step -> step.toLowerCase(Locale.ROOT)).toList();
        Set<List<String>> taken = new HashSet<>(dropped);
        fields.forEach(field -> taken.add(below(parent, field.physicalName())));
        for (Field field : fields) {
            List<String> path = Stream.concat(stored.stream(), Stream.of(field.physicalName()))
                    .toList();
            Set<String> before = former.getOrDefault(below(shown, field.name()), Set.of());
            List<String> unstored = Stream.concat(Stream.of(field.name()), before.stream())
                    .filter(name -> !taken.contains(below(parent, name)))
                    .distinct()
                    .toList();
            boolean isRenamedHere = before.stream().anyMatch(name -> !name.equalsIgnoreCase(field.name()));
            if (!unstored.isEmpty() && (isRenamedHere || !table.cameWithMapping())) {
                renamed.add(new Renamed(path, unstored));
            }
            if (field.type() instanceof DataType.Struct struct) {
                findRenamed(table, struct.fields(), path, former, below(shown, field.name()));
            }
        }
    }

    /** By the path that each field shows, in lower case. A name that several have given up may have been any field's. */
    private static Map<List<String>, Set<String>> formerNames(TableDefinition table) {
        Map<List<String>, Set<String>> former = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            List<String> path = leaf.path().stream()
                    .map(step -> step.toLowerCase(Locale.ROOT))
                    .toList();
            table.history().formerNames().forEach((dotted, key) -> {
                String rest = dotted;
                for (int depth = path.size();
                        depth > 0 && (key == leaf.ordinal() || key == ColumnHistory.SEVERAL);
                        depth--) {
                    int dot = depth == 1 ? -1 : rest.lastIndexOf('.');
                    former.computeIfAbsent(path.subList(0, depth), field -> new HashSet<>())
                            .add(rest.substring(dot + 1));
                    rest = dot < 0 ? rest : rest.substring(0, dot);
                }
            });
        }
        return former;
    }

    /** The names of a file's columns that tell whether this one is misnamed, beside its own. */
    public List<String> shownNamesOf(String physicalName) {
        return renamed.stream()
                .filter(field -> field.path().equals(List.of(physicalName)))
                .flatMap(field -> field.shownNames().stream())
                .toList();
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
    Optional<String> misnaming(@Nullable String location, StoredSchema file, String physicalName) {
        if (renamed.isEmpty() || mayBeImported(location)) {
            return Optional.empty();
        }
        return renamed.stream()
                .filter(field -> field.path().get(0).equals(physicalName) && !has(file, field.path()))
                .flatMap(field -> field.shownNames().stream()
                        .map(shown -> Stream.concat(
                                        field.path().stream().limit(field.path().size() - 1L), Stream.of(shown))
                                .toList())
                        .filter(shown -> has(file, shown))
                        .map(shown -> "has a column '%s', which the table's files hold as '%s'"
                                .formatted(String.join(".", shown), String.join(".", field.path()))))
                .findFirst();
    }

    /** Such a file's location has its root in it, as does that of its spare, unless it is the table's own copy. */
    private boolean mayBeImported(@Nullable String location) {
        return importedRoot != null
                && (location == null
                        || ImportedCopies.isOne(location)
                        || location.contains(importedRoot.replaceFirst("^\\w+:/", "") + "/"));
    }

    private static boolean has(StoredSchema file, List<String> path) {
        Optional<DataType> type = file.column(path.get(0)).map(StoredColumn::type);
        for (String step : path.subList(1, path.size())) {
            type = type.flatMap(outer -> outer instanceof DataType.Struct struct
                    ? struct.fields().stream()
                            .filter(field -> field.name().equalsIgnoreCase(step))
                            .findFirst()
                            .map(Field::type)
                    : Optional.empty());
        }
        return type.isPresent();
    }

    public void requireNoMisnaming(String location, StoredSchema file, String physicalName) {
        misnaming(location, file, physicalName).ifPresent(problem -> {
            throw LedgerlineException.badRequest(location + " " + problem + ". Remove it with 'ledgerline commit',"
                    + " append a copy of it with 'ledgerline append', and have its writer use that name.");
        });
    }

    private static List<String> below(List<String> path, String name) {
        return Stream.concat(path.stream(), Stream.of(name.toLowerCase(Locale.ROOT)))
                .toList();
    }
}
