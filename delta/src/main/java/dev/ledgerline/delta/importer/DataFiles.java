package dev.ledgerline.delta.importer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.disk.ForeignFiles;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.log.DeletionVector;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.delta.parquet.ParquetOutput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** What an import does with data files. Thread-safe. */
final class DataFiles {
    private final Store source;
    private final Store target;
    private final Consumer<String> link;
    private final Consumer<String> beforeCopy;
    private final long rowGroupBytes;
    private final Map<Integer, String> namesById = new HashMap<>();
    private final List<Field> columns;

    /** @param mappedById whether Delta's readers find the source's columns by id, where Ledgerline's go by name */
    DataFiles(
            Store source,
            Store target,
            Consumer<String> link,
            Consumer<String> beforeCopy,
            TableDefinition table,
            boolean mappedById,
            long rowGroupBytes) {
        this.source = source;
        this.columns = table.schema();
        this.target = target;
        this.link = link;
        this.beforeCopy = beforeCopy;
        this.rowGroupBytes = rowGroupBytes;
        for (Field field : Fields.all(table.schema())) {
            if (mappedById && field.mappingId() > 0) {
                namesById.put(field.mappingId(), field.physicalName());
            }
        }
    }

    /** Secures a file that stays in Delta's folder against a power cut, and against Delta's vacuum. */
    void keep(String name) {
        ForeignFiles.makeDurableIfNew(source, name);
        link.accept(name);
    }

    /** Refuses a file in which going by name would read other columns than going by id. */
    void checkColumnIds(String name) {
        if (!namesById.isEmpty() && source.size(name) >= 0) {
            checkColumnIds(name, new ParquetInput(source, name).schema(), columns);
        }
    }

    /**
     * Copies a file into the table's folder without its deleted rows, with the same Parquet schema and metadata. The
     * copy's name determines its rows, so one that an earlier import left is used as it is.
     *
     * @return the copy's length
     */
    long copyWithout(String name, DeletionVector vector, String copyName) {
        long existing = target.size(copyName);
        if (existing >= 0) {
            target.makeDurable(copyName);
            return existing;
        }
        Roaring64NavigableMap deleted = vector.load(source);
        beforeCopy.accept(copyName);
        return copyWithout(source, name, deleted, target, copyName, rowGroupBytes);
    }

    static long copyWithout(
            Store from, String name, Roaring64NavigableMap deleted, Store to, String copyName, long rowGroupBytes) {
        ParquetInput file = new ParquetInput(from, name);
        Map<String, String> metadata = new HashMap<>(file.metadata());
        metadata.remove("writer.model.name");
        return ParquetOutput.write(
                to, copyName, file.schema(), metadata, rowGroupBytes, copy -> copyRows(file, deleted, copy));
    }

    private static void copyRows(ParquetInput file, Roaring64NavigableMap deleted, Consumer<Group> copy) {
        long[] position = {0};
        for (int rowGroup = 0; rowGroup < file.rowGroupCount(); rowGroup++) {
            file.read(rowGroup, file.schema(), new GroupRecordConverter(file.schema()), row -> {
                if (!deleted.contains(position[0]++)) {
                    copy.accept(row);
                }
            });
        }
    }

    /** The rows of a copy, by its own footer. */
    long rowsIn(String copyName) {
        return new ParquetInput(target, copyName).rowCount();
    }

    /** @param fields those that a reader by name looks for in the group, or inside it if it only wraps a member */
    private void checkColumnIds(String name, GroupType group, List<Field> fields) {
        for (Type column : group.getFields()) {
            String expected =
                    column.getId() == null ? null : namesById.get(column.getId().intValue());
            if (expected != null && !Objects.equals(expected, column.getName())) {
                throw LedgerlineException.badRequest("The Delta table uses columnMapping by id, and '" + name
                        + "' stores the column '" + expected + "' as '" + column.getName()
                        + "'. Import needs the physical names: rewrite the file in Delta Lake first.");
            }
            List<Field> namesakes = fields.stream()
                    .filter(field -> field.physicalName().equalsIgnoreCase(column.getName()))
                    .toList();
            if (column.getId() != null && expected == null && !namesakes.isEmpty() && !isWrapper(group)) {
                throw LedgerlineException.badRequest("The Delta table uses columnMapping by id, and '" + name
                        + "' stores a dropped column as '" + column.getName()
                        + "', which is now another's physical name. Rewrite the file in Delta Lake first.");
            }
            if (!column.isPrimitive()) {
                checkColumnIds(
                        name,
                        column.asGroupType(),
                        isWrapper(group)
                                ? fields
                                : namesakes.stream()
                                        .flatMap(field -> fieldsIn(field.type()))
                                        .toList());
            }
        }
    }

    /** Whether the group is one of the two levels of a list or a map. */
    private static boolean isWrapper(GroupType group) {
        return group.getLogicalTypeAnnotation() != null
                || (group.isRepetition(Type.Repetition.REPEATED) && !(group instanceof MessageType));
    }

    static Stream<Field> fieldsIn(DataType type) {
        if (type instanceof DataType.Array array) {
            return fieldsIn(array.elementType());
        } else if (type instanceof DataType.Map map) {
            return Stream.concat(fieldsIn(map.keyType()), fieldsIn(map.valueType()));
        }
        return type instanceof DataType.Struct struct ? struct.fields().stream() : Stream.empty();
    }
}
