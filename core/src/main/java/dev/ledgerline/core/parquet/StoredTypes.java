package dev.ledgerline.core.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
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

    /** How a file stores the column otherwise than as its type, as the rest of a sentence that starts with the file. */
    public static Optional<String> misfit(StoredSchema file, Field column) {
        return file.column(column.physicalName())
                .map(stored -> misfit(stored.type(), stored.leaves().iterator(), column.type(), column.name()));
    }

    /** @param wanted null for a field that the table lacks, whose leaves are only passed over */
    private static @Nullable String misfit(
            DataType stored, Iterator<StoredScalar> leaves, @Nullable DataType wanted, String name) {
        if (stored.isScalar()) {
            StoredScalar leaf = leaves.next();
            return wanted == null || fits(leaf, wanted) ? null : describe(name, leaf.name(), wanted);
        } else if (wanted != null && !stored.getClass().isInstance(wanted)) {
            return describe(name, stored.toString(), wanted);
        } else if (stored instanceof DataType.Array array) {
            DataType element = wanted instanceof DataType.Array other ? other.elementType() : null;
            return misfit(array.elementType(), leaves, element, name);
        } else if (stored instanceof DataType.Map map) {
            DataType.Map other = (DataType.Map) wanted;
            String key = misfit(map.keyType(), leaves, other == null ? null : other.keyType(), name);
            return key != null ? key : misfit(map.valueType(), leaves, other == null ? null : other.valueType(), name);
        }
        List<Field> known = wanted instanceof DataType.Struct struct ? struct.fields() : List.of();
        for (Field field : ((DataType.Struct) stored).fields()) {
            DataType type = known.stream()
                    .filter(each -> each.physicalName().equalsIgnoreCase(field.name()))
                    .map(Field::type)
                    .findFirst()
                    .orElse(null);
            String misfit = misfit(field.type(), leaves, type, name + "." + field.name());
            if (misfit != null) {
                return misfit;
            }
        }
        return null;
    }

    private static boolean fits(StoredScalar leaf, DataType wanted) {
        DataType stored = leaf.type();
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
