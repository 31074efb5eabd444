package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Engines take a file's numbers for the table's type, so a decimal of another scale, for one, changes its value. */
public final class StoredTypes {
    /** Within each list, engines read a type rightly as any later one, or else fail. */
    private static final List<List<DataType>> WIDENINGS = List.of(
            List.of(Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG),
            List.of(Primitive.FLOAT, Primitive.DOUBLE),
            List.of(Primitive.STRING, Primitive.BINARY, Primitive.STRING),
            List.of(Primitive.TIMESTAMP, Primitive.TIMESTAMP_NTZ, Primitive.TIMESTAMP));

    private StoredTypes() {}

    /** Says what is wrong with a stored leaf for the table's type, or gives null. */
    private interface LeafRule {
        @Nullable
        String problem(StoredScalar leaf, DataType wanted, String name);
    }

    /** How a file stores the column otherwise than as its type, as the rest of a sentence that starts with the file. */
    public static Optional<String> misfit(StoredSchema file, Field column) {
        return find(
                file,
                column,
                (leaf, wanted, name) ->
                        fits(leaf, file.narrowestOf(leaf), wanted) ? null : describe(name, leaf.name(), wanted));
    }

    /** Likewise, for the first leaf that some reader is not known to read rightly as the table's type. */
    public static Optional<String> firstOutside(
            StoredSchema file, Field column, BiPredicate<StoredScalar, DataType> isRight) {
        return find(
                file,
                column,
                (leaf, wanted, name) -> isRight.test(leaf, wanted)
                        ? null
                        : describe(name, leaf.name() + (leaf.isInMilliseconds() ? " in milliseconds" : ""), wanted));
    }

    /** Whether all that a file has of the column is of its very type, and not of one that is only read as it. */
    public static boolean isExact(StoredSchema file, Field column) {
        return find(
                        file,
                        column,
                        (leaf, wanted, name) -> leaf.isStandard() && leaf.type().equals(wanted) ? null : name)
                .isEmpty();
    }

    /**
     * Likewise, for a form that Iceberg's format lacks. Its Java readers decode a column as if they had written it, so
     * they take milliseconds for microseconds, and 16 bytes of text for a UUID.
     */
    static Optional<String> formOutsideIceberg(StoredSchema file, Field column) {
        return find(file, column, (leaf, wanted, name) -> {
            if (leaf.isInMilliseconds()) {
                return describe(name, "timestamp in milliseconds", wanted);
            } else if (wanted != Primitive.STRING && wanted != Primitive.BINARY) {
                return null;
            }
            boolean isFixed = leaf.element().getType() == Type.FIXED_LEN_BYTE_ARRAY;
            return leaf.type() == wanted && !isFixed
                    ? null
                    : describe(name, leaf.name() + (isFixed ? " of a fixed length" : ""), wanted);
        });
    }

    /** Likewise, for a name at any depth that differs from the table's in letter case. */
    static Optional<String> misspelling(StoredSchema file, Field column) {
        List<Field> candidates = file.columns().stream()
                .filter(stored -> stored.name().equalsIgnoreCase(column.physicalName()))
                .map(stored -> Field.of(stored.name(), stored.type()))
                .toList();
        return misspelling(new DataType.Struct(candidates), new DataType.Struct(List.of(column)));
    }

    private static Optional<String> misspelling(DataType stored, DataType wanted) {
        if (stored instanceof DataType.Array array && wanted instanceof DataType.Array other) {
            return misspelling(array.elementType(), other.elementType());
        } else if (stored instanceof DataType.Map map && wanted instanceof DataType.Map other) {
            return misspelling(map.keyType(), other.keyType())
                    .or(() -> misspelling(map.valueType(), other.valueType()));
        } else if (stored instanceof DataType.Struct struct && wanted instanceof DataType.Struct other) {
            for (Field field : struct.fields()) {
                Optional<String> found = counterpart(field, other.fields())
                        .flatMap(known -> known.physicalName().equals(field.name())
                                ? misspelling(field.type(), known.type())
                                : Optional.of("spells the column '%s' as '%s'"
                                        .formatted(known.physicalName(), field.name())));
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    /** The dotted name of the first of a file's fields, at any depth, that the table's columns lack. */
    public static Optional<String> unknownField(List<Field> stored, List<Field> columns) {
        return unknownField(new DataType.Struct(stored), new DataType.Struct(columns));
    }

    private static Optional<String> unknownField(DataType stored, DataType wanted) {
        if (stored instanceof DataType.Array array && wanted instanceof DataType.Array other) {
            return unknownField(array.elementType(), other.elementType());
        } else if (stored instanceof DataType.Map map && wanted instanceof DataType.Map other) {
            return unknownField(map.keyType(), other.keyType())
                    .or(() -> unknownField(map.valueType(), other.valueType()));
        } else if (stored instanceof DataType.Struct struct && wanted instanceof DataType.Struct other) {
            return struct.fields().stream()
                    .flatMap(field -> unknownField(field, other.fields()).stream())
                    .findFirst();
        }
        return Optional.empty();
    }

    private static Optional<String> unknownField(Field stored, List<Field> known) {
        for (Field field : known) {
            if (field.physicalName().equals(stored.name())) {
                return unknownField(stored.type(), field.type()).map(inner -> stored.name() + "." + inner);
            }
        }
        return Optional.of(stored.name());
    }

    private static Optional<String> find(StoredSchema file, Field column, LeafRule rule) {
        return file.column(column.physicalName())
                .map(stored -> find(stored.type(), stored.leaves().iterator(), column.type(), column.name(), rule));
    }

    /** @param wanted null for a field that the table lacks, whose leaves are only passed over */
    private static @Nullable String find(
            DataType stored, Iterator<StoredScalar> leaves, @Nullable DataType wanted, String name, LeafRule rule) {
        if (stored.isScalar()) {
            StoredScalar leaf = leaves.next();
            return wanted == null ? null : rule.problem(leaf, wanted, name);
        } else if (wanted != null && !stored.getClass().isInstance(wanted)) {
            return describe(name, stored.toString(), wanted);
        } else if (stored instanceof DataType.Array array) {
            DataType element = wanted instanceof DataType.Array other ? other.elementType() : null;
            return find(array.elementType(), leaves, element, name, rule);
        } else if (stored instanceof DataType.Map map) {
            DataType.Map other = (DataType.Map) wanted;
            String key = find(map.keyType(), leaves, other == null ? null : other.keyType(), name, rule);
            return key != null
                    ? key
                    : find(map.valueType(), leaves, other == null ? null : other.valueType(), name, rule);
        }
        List<Field> known = wanted instanceof DataType.Struct struct ? struct.fields() : List.of();
        for (Field field : ((DataType.Struct) stored).fields()) {
            DataType type = counterpart(field, known).map(Field::type).orElse(null);
            String problem = find(field.type(), leaves, type, name + "." + field.name(), rule);
            if (problem != null) {
                return problem;
            }
        }
        return null;
    }

    private static Optional<Field> counterpart(Field stored, List<Field> known) {
        return known.stream()
                .filter(each -> each.physicalName().equalsIgnoreCase(stored.name()))
                .findFirst();
    }

    private static boolean fits(StoredScalar leaf, DataType stored, DataType wanted) {
        if (!leaf.isStandard() && !leaf.isJson()) {
            return leaf.form() == StoredScalar.Form.NULLS;
        } else if (stored instanceof DataType.Decimal from && wanted instanceof DataType.Decimal to) {
            return from.scale() == to.scale() && from.precision() <= to.precision();
        }
        return stored.equals(wanted)
                || WIDENINGS.stream()
                        .anyMatch(types -> types.contains(stored) && types.indexOf(stored) < types.lastIndexOf(wanted));
    }

    private static String describe(String name, String stored, DataType wanted) {
        return "stores the column '%s' as a %s, where the table's is a %s".formatted(name, stored, wanted);
    }
}
