package dev.ledgerline.trino;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.parquet.Origin;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import io.trino.parquet.GroupField;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.GroupColumnIO;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.io.PrimitiveColumnIO;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Matches the table's columns with one file's, at every depth, and refuses those that Trino would misread. */
final class FileColumns {
    /** A field of the file as Trino's reader has it, with the type and the leaves that Ledgerline finds in it. */
    private record Stored(ColumnIO column, DataType type, List<StoredScalar> leaves) {
        ColumnIO child(int place) {
            return ((GroupColumnIO) column).getChild(place);
        }

        Stored inner(ColumnIO inner, DataType innerType, int leavesBefore) {
            return new Stored(inner, innerType, leaves.subList(leavesBefore, leaves.size()));
        }
    }

    private final String location;
    private final Origin origin;
    private final StoredSchema schema;
    private final MessageColumnIO message;
    private final ChangedColumns changed;
    private final TrinoTypes types;

    FileColumns(OpenFile file, ChangedColumns changed, TrinoTypes types) {
        MessageType declared = file.metadata().getFileMetaData().getSchema();
        this.location = file.location();
        this.origin = file.footer().origin();
        this.schema =
                file.footer().columns().orElseThrow(() -> Failures.refusal(file.location(), "has a malformed schema"));
        this.changed = changed;
        this.types = types;
        requireDistinctNames(declared, location);
        this.message = ParquetTypeUtils.getColumnIO(declared, declared);
    }

    /** Trino's reader has put all names in lower case, and would take one column's pages for the other's. */
    private static void requireDistinctNames(GroupType group, String location) {
        Set<String> names = new HashSet<>();
        for (var field : group.getFields()) {
            if (!names.add(field.getName())) {
                throw Failures.refusal(
                        location,
                        "has the name '" + field.getName() + "' in two letter cases, which Trino cannot tell apart");
            } else if (!field.isPrimitive()) {
                requireDistinctNames(field.asGroupType(), location);
            }
        }
    }

    /** Null if the file lacks the column. */
    @Nullable
    Decoding decodingOf(Field column) {
        changed.requireNoMisnaming(location, schema, column.physicalName());
        StoredTypes.misfit(schema, column).ifPresent(problem -> {
            throw Failures.refusal(location, problem);
        });
        return schema.column(column.physicalName())
                .map(found ->
                        new Stored(message.getChild(schema.columns().indexOf(found)), found.type(), found.leaves()))
                .map(stored -> member(stored, column.type(), column.name()))
                .orElse(null);
    }

    /** Trino takes bounds to be of the table's type, and misreads those of a short decimal in over eight bytes. */
    boolean hasUsableBounds(Field column) {
        return origin.hasReliableStatistics()
                && schema.column(column.physicalName())
                        .filter(found -> found.type().equals(column.type())
                                && !found.leaves().getFirst().isDecimalInBytes())
                        .isPresent();
    }

    private Decoding member(Stored stored, DataType wanted, String name) {
        if (stored.column.getType().isRepetition(Repetition.REPEATED)) {
            throw Failures.refusal(
                    location, "stores the column '" + name + "' with a repeated field that is not marked as a list");
        }
        return value(stored, wanted, name);
    }

    private Decoding value(Stored stored, DataType wanted, String name) {
        return switch (stored.type) {
            case DataType.Array array -> array(stored, array, (DataType.Array) wanted, name);
            case DataType.Map map -> map(stored, map, (DataType.Map) wanted, name);
            case DataType.Struct struct -> struct(stored, struct.fields(), (DataType.Struct) wanted, name);
            default ->
                new StoredLeaf(location, name, (PrimitiveColumnIO) stored.column, stored.leaves.getFirst(), origin)
                        .as(types.of(wanted));
        };
    }

    private Decoding array(Stored stored, DataType.Array storedType, DataType.Array wanted, String name) {
        ColumnIO entry = stored.child(0);
        Decoding element = entry instanceof GroupColumnIO group
                        && StoredSchema.wrapsElement(
                                new SchemaElement(group.getName()).setNum_children(group.getChildrenCount()))
                ? member(stored.inner(group.getChild(0), storedType.elementType(), 0), wanted.elementType(), name)
                : value(stored.inner(entry, storedType.elementType(), 0), wanted.elementType(), name);
        ArrayType read = new ArrayType(element.field().getType());
        return group(stored, wanted, read, List.of(element), (arrays, position, into) -> ((ArrayBlockBuilder) into)
                .buildEntry(elements -> element.appendAll(read.getObject(arrays, position), elements)));
    }

    private Decoding map(Stored stored, DataType.Map storedType, DataType.Map wanted, String name) {
        GroupColumnIO entry = (GroupColumnIO) stored.child(0);
        Decoding key = member(stored.inner(entry.getChild(0), storedType.keyType(), 0), wanted.keyType(), name);
        Stored storedValue = stored.inner(entry.getChild(1), storedType.valueType(), countLeaves(storedType.keyType()));
        Decoding value = member(storedValue, wanted.valueType(), name);
        MapType read = types.map(key.field().getType(), value.field().getType());
        return group(stored, wanted, read, List.of(key, value), (maps, position, into) -> {
            SqlMap map = read.getObject(maps, position);
            ((MapBlockBuilder) into).buildEntry((keys, values) -> {
                for (int i = 0; i < map.getSize(); i++) {
                    key.append(map.getRawKeyBlock(), map.getRawOffset() + i, keys);
                    value.append(map.getRawValueBlock(), map.getRawOffset() + i, values);
                }
            });
        });
    }

    private Decoding struct(Stored stored, List<Field> storedFields, DataType.Struct wanted, String name) {
        List<Decoding> fields = new ArrayList<>();
        int[] sources = new int[wanted.fields().size()];
        for (int i = 0; i < sources.length; i++) {
            Field field = wanted.fields().get(i);
            Optional<Stored> found = fieldNamed(field.physicalName(), stored, storedFields);
            sources[i] = found.isPresent() ? fields.size() : -1;
            found.ifPresent(inner -> fields.add(member(inner, field.type(), name + "." + field.name())));
        }
        if (fields.isEmpty()) {
            // Only the levels of some field tell a null struct from a struct of nulls.
            DataType first = storedFields.getFirst().type();
            fields.add(member(stored.inner(stored.child(0), first, 0), first, name));
        }
        RowType read = RowType.anonymous(
                fields.stream().map(field -> field.field().getType()).toList());
        Decoding.Conversion conversion = (rows, position, into) ->
                appendRow(read.getObject(rows, position), fields, sources, (RowBlockBuilder) into);
        return IntStream.of(sources).allMatch(source -> source >= 0)
                ? group(stored, wanted, read, fields, conversion)
                : new Decoding(groupField(stored, read, fields), types.of(wanted), conversion);
    }

    /** For each of the table's fields, {@code sources} has its place in the row, or -1 if the file lacks it. */
    private static void appendRow(SqlRow row, List<Decoding> fields, int[] sources, RowBlockBuilder into) {
        into.buildEntry(builders -> {
            for (int i = 0; i < sources.length; i++) {
                if (sources[i] < 0) {
                    builders.get(i).appendNull();
                } else {
                    fields.get(sources[i]).append(row.getRawFieldBlock(sources[i]), row.getRawIndex(), builders.get(i));
                }
            }
        });
    }

    private static Optional<Stored> fieldNamed(String name, Stored struct, List<Field> fields) {
        int leavesBefore = 0;
        for (int place = 0; place < fields.size(); place++) {
            Field field = fields.get(place);
            if (field.name().equalsIgnoreCase(name)) {
                return Optional.of(struct.inner(struct.child(place), field.type(), leavesBefore));
            }
            leavesBefore += countLeaves(field.type());
        }
        return Optional.empty();
    }

    private static int countLeaves(DataType type) {
        return switch (type) {
            case DataType.Array array -> countLeaves(array.elementType());
            case DataType.Map map -> countLeaves(map.keyType()) + countLeaves(map.valueType());
            case DataType.Struct struct ->
                struct.fields().stream()
                        .mapToInt(field -> countLeaves(field.type()))
                        .sum();
            default -> 1;
        };
    }

    /** Values are copied only if some member needs it. */
    private Decoding group(
            Stored stored, DataType wanted, Type read, List<Decoding> members, Decoding.Conversion conversion) {
        Type type = types.of(wanted);
        return members.stream().allMatch(Decoding::isDirect)
                ? new Decoding(groupField(stored, type, members), type, null)
                : new Decoding(groupField(stored, read, members), type, conversion);
    }

    private static GroupField groupField(Stored stored, Type type, List<Decoding> members) {
        ColumnIO column = stored.column;
        return new GroupField(
                type,
                column.getRepetitionLevel(),
                column.getDefinitionLevel(),
                !column.getType().isRepetition(Repetition.OPTIONAL),
                members.stream().map(member -> Optional.of(member.field())).toList());
    }
}
