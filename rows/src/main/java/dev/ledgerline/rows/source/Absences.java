package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects which of a table's columns are missing from which input files. Not thread-safe. */
public final class Absences {
    private final TableDefinition table;
    private final Map<String, List<String>> files = new LinkedHashMap<>();

    public Absences(TableDefinition table) {
        this.table = table;
    }

    /** A file with no columns has no rows, and so lacks nothing. */
    public void see(String file, Collection<Field> columns) {
        Set<Field> present = new HashSet<>(columns);
        for (Field column : table.schema()) {
            if (!present.isEmpty() && !present.contains(column)) {
                files.computeIfAbsent(column.name(), name -> new ArrayList<>()).add(file);
            }
        }
    }

    /** The files that lack each column, by its name. */
    public Map<String, List<String>> byColumn() {
        return files;
    }
}
