package dev.ledgerline.delta.folder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.parquet.StoredScalar;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The narrowest type as which one field of many files can be read. The order of the files does not matter. Not thread-safe. */
final class MergedType {
    private static final String ELEMENT = "element";
    private static final String KEY = "key";
    private static final String VALUE = "value";

    private final String name;
    private final String dottedName;
    private final Map<String, MergedType> parts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** Of a struct, array or map only the kind counts. Null while it has been seen only as the type of nulls. */
    private @Nullable DataType type;

    private boolean wasOfNulls;
    private String decidedBy = "";

    /** The last that any file has, so that a column which was added in the middle comes out there. */
    private int position;

    /** A whole row. */
    MergedType() {
        this("", "");
    }

    private MergedType(String name, String dottedName) {
        this.name = name;
        this.dottedName = dottedName;
    }

    /**
     * Takes in one file's type, or refuses it.
     *
     * @param leaves the file's, depth first from here. None for a type that is no file's
     */
    void add(DataType stored, Iterator<StoredScalar> leaves, String file) {
        if (stored.isScalar() && leaves.hasNext() && leaves.next().form() == StoredScalar.Form.NULLS) {
            wasOfNulls = true;
            decidedBy = type == null ? file : decidedBy;
        } else if (type == null || type.widensTo(stored)) {
            type = stored;
            decidedBy = file;
        } else if (stored.isScalar()
                ? !stored.equals(type) && !stored.widensTo(type)
                : !type.getClass().isInstance(stored)) {
            throw refusal("'%s' is a %s in %s, and a %s in %s.".formatted(dottedName, stored, file, type, decidedBy));
        }
        if (wasOfNulls && type != null && !type.isScalar()) {
            throw refusal("'%s' is a %s in %s, and has Arrow's type null in another file."
                    .formatted(dottedName, type, decidedBy));
        }
        if (stored instanceof DataType.Struct struct) {
            addFields(struct.fields(), leaves, file);
        } else if (stored instanceof DataType.Array array) {
            part(ELEMENT).add(array.elementType(), leaves, file);
        } else if (stored instanceof DataType.Map map) {
            part(KEY).add(map.keyType(), leaves, file);
            part(VALUE).add(map.valueType(), leaves, file);
        }
    }

    private void addFields(List<Field> fields, Iterator<StoredScalar> leaves, String file) {
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Field field : fields) {
            MergedType part = part(field.name());
            if (!seen.add(field.name())) {
                throw refusal("%s has two columns named '%s'.".formatted(file, part.dottedName));
            } else if (!part.name.equals(field.name())) {
                throw refusal(
                        "%s spells '%s' what %s spells '%s'.".formatted(file, field.name(), part.decidedBy, part.name));
            }
            part.position = Math.max(part.position, seen.size());
            part.add(field.type(), leaves, file);
        }
    }

    private MergedType part(String partName) {
        return parts.computeIfAbsent(
                partName,
                unseen -> new MergedType(partName, dottedName.isEmpty() ? partName : dottedName + "." + partName));
    }

    List<Field> fields() {
        return parts.values().stream()
                .sorted(Comparator.comparingInt(part -> part.position))
                .map(part -> Field.of(part.name, part.type()))
                .toList();
    }

    private DataType type() {
        if (type instanceof DataType.Struct) {
            return new DataType.Struct(fields());
        } else if (type instanceof DataType.Array) {
            return new DataType.Array(part(ELEMENT).type(), true);
        } else if (type instanceof DataType.Map) {
            return new DataType.Map(part(KEY).type(), part(VALUE).type(), true);
        }
        return type == null ? DataType.Primitive.STRING : type;
    }

    private static LedgerlineException refusal(String problem) {
        return LedgerlineException.badRequest(
                "The files' columns do not fit one table: " + problem + ParquetFolder.REMEDY);
    }
}
