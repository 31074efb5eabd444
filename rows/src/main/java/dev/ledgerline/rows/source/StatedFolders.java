package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.HiveFolders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the {@code column=value} folders above some input files state, as far as the options let them count. */
final class StatedFolders {
    static final String CHOICE =
            " Name the folders that are columns with --folder-columns, or pass --no-folder-columns.";

    private final int files;
    private final boolean isChosen;
    private final Map<String, Column> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final List<Column> columns = new ArrayList<>();

    /** @param values by the files that lie in such a folder */
    record Column(String name, Map<Path, @Nullable String> values) {
        Path firstFile() {
            return values.keySet().iterator().next();
        }

        Field asField() {
            return Field.of(name, HiveFolders.typeOf(values.values()));
        }
    }

    StatedFolders(List<Path> paths, TextOptions options) {
        List<String> chosen = options.folderColumns();
        files = new HashSet<>(paths).size();
        isChosen = chosen != null;
        for (Path file : paths) {
            for (HiveFolders.Folder folder :
                    HiveFolders.in(file.toAbsolutePath().normalize().toString())) {
                if (chosen == null || chosen.stream().anyMatch(folder.column()::equalsIgnoreCase)) {
                    byName.computeIfAbsent(folder.column(), this::add).values.put(file, folder.value());
                }
            }
        }
        for (String name : chosen == null || paths.isEmpty() ? List.<String>of() : chosen) {
            if (!byName.containsKey(name)) {
                throw LedgerlineException.badRequest(
                        "--folder-columns names '%1$s', but no file lies in a folder %1$s=VALUE.".formatted(name));
            }
        }
    }

    private Column add(String name) {
        columns.add(new Column(name, new LinkedHashMap<>()));
        return columns.get(columns.size() - 1);
    }

    /** Outermost first. */
    List<Column> columns() {
        return columns;
    }

    /** Whether the user has said which count. */
    boolean isChosen() {
        return isChosen;
    }

    /** Whether it surely says something of the rows. One that lies above all the input may only be where that was put. */
    boolean isMeant(Column column) {
        return isChosen || column.values.size() < files || new HashSet<>(column.values.values()).size() > 1;
    }

    /**
     * A new table's columns: those of the files, and then those that only the folders have.
     *
     * @param isNamed whether another option takes a name for a column's
     */
    List<Field> extend(List<Field> stored, Map<String, DataType> types, Predicate<String> isNamed) {
        TableDefinition known = TableDefinition.of(stored, List.of());
        List<Field> all = new ArrayList<>(stored);
        for (Column column : columns) {
            if (Source.find(known, column.name).isEmpty()) {
                if (!isMeant(column) && !types.containsKey(column.name) && !isNamed.test(column.name)) {
                    throw LedgerlineException.badRequest(
                            "%s lies in a folder %s=VALUE, which may be a column of the new table.%s"
                                    .formatted(column.firstFile(), column.name, CHOICE));
                }
                all.add(Field.of(
                        column.name,
                        types.getOrDefault(column.name, column.asField().type())));
            }
        }
        return all;
    }
}
