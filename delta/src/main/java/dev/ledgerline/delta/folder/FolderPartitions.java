package dev.ledgerline.delta.folder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.HiveFolders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partition columns that {@code column=value} folders state. Every file must lie in the same ones. Thread-safe. */
final class FolderPartitions {
    /** By column, one value of each type that only folders state. Null until the first file. */
    private @Nullable Map<String, Map<Primitive, String>> samples;

    private String decidedBy = "";

    /** @param location what messages call the file */
    static Map<String, @Nullable String> valuesIn(String path, String location) {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (HiveFolders.Folder folder : HiveFolders.in(path)) {
            if (values.keySet().stream().anyMatch(folder.column()::equalsIgnoreCase)) {
                throw refusal(location + " lies in two folders that name the column '" + folder.column() + "'.");
            }
            if ((folder.column() + folder.value()).contains("\uFFFD") && !path.contains("%EF%BF%BD")) {
                throw refusal(location + " lies in a folder whose name is not UTF-8.");
            }
            values.put(folder.column(), folder.value());
        }
        return values;
    }

    synchronized void follow(TableDefinition table) {
        begin(table.partitionBy(), "the table's earlier files");
    }

    private Map<String, Map<Primitive, String>> begin(Iterable<String> columns, String file) {
        Map<String, Map<Primitive, String>> begun = new LinkedHashMap<>();
        columns.forEach(column -> begun.put(column, new EnumMap<>(Primitive.class)));
        samples = begun;
        decidedBy = file;
        return begun;
    }

    /** @param isStored whether the file holds a column too, so that its folder decides nothing */
    void add(Map<String, @Nullable String> values, Predicate<String> isStored, String file) {
        Map<String, Primitive> types = new LinkedHashMap<>();
        values.forEach((column, value) -> {
            if ("".equals(value)) {
                throw refusal(file + " has an empty value for '" + column + "', which a partition would keep as null.");
            }
            types.put(column, HiveFolders.typeOf(Collections.singleton(value)));
        });
        synchronized (this) {
            Map<String, Map<Primitive, String>> known = samples == null ? begin(values.keySet(), file) : samples;
            if (!List.copyOf(known.keySet()).equals(List.copyOf(values.keySet()))) {
                throw refusal("The folders of %s name the columns %s, and those of %s name %s."
                        .formatted(file, values.keySet(), decidedBy, known.keySet()));
            }
            known.forEach((column, byType) -> {
                String value = values.get(column);
                if (value != null && !isStored.test(column)) {
                    byType.putIfAbsent(types.get(column), value);
                }
            });
        }
    }

    /** The table of these stored columns. One that the files hold too, or that a table has already, keeps its type. */
    synchronized TableDefinition tableOf(List<Field> stored) {
        List<Field> columns = new ArrayList<>(stored);
        List<String> partitionBy = new ArrayList<>();
        (samples == null ? Map.<String, Map<Primitive, String>>of() : samples).forEach((name, byType) -> {
            Optional<Field> own = stored.stream()
                    .filter(column -> column.name().equalsIgnoreCase(name))
                    .findFirst();
            own.ifPresent(column -> byType.forEach((type, value) -> requireSpelledBack(column, type, value)));
            if (own.isEmpty()) {
                columns.add(Field.of(name, HiveFolders.typeOf(new ArrayList<>(byType.values()))));
            }
            partitionBy.add(own.map(Field::name).orElse(name));
        });
        return TableDefinition.of(columns, partitionBy);
    }

    /** Refuses a value that a column whose type is settled might not spell back, as 007 in a long. */
    private static void requireSpelledBack(Field column, Primitive type, String value) {
        DataType settled = column.type();
        if (settled != Primitive.STRING && settled != type && !settled.widensTo(type)) {
            throw refusal("A folder has '%s' for '%s', which is a %s.".formatted(value, column.name(), settled));
        }
    }

    private static LedgerlineException refusal(String problem) {
        return LedgerlineException.badRequest(problem + ParquetFolder.REMEDY);
    }
}
