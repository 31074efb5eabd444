package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/** The columns that a footer's schema declares. */
public final class StoredSchema {
    private final Iterator<SchemaElement> elements;
    private final List<StoredColumn> columns = new ArrayList<>();
    private final List<Integer> fieldIds = new ArrayList<>();
    private final List<StoredScalar> leaves = new ArrayList<>();
    private final Set<String> withBareLists = new HashSet<>();
    private boolean sawBareList;

    public StoredSchema(List<SchemaElement> depthFirst) {
        elements = depthFirst.iterator();
        for (int left = elements.next().getNum_children(); left > 0; left--) {
            leaves.clear();
            sawBareList = false;
            Field field = field();
            if (sawBareList) {
                withBareLists.add(field.name());
            }
            columns.add(new StoredColumn(columns.size(), field, leaves));
        }
    }

    public List<StoredColumn> columns() {
        return columns;
    }

    /** The columns with their nearest types. */
    public List<Field> fields() {
        return columns.stream()
                .map(column -> Field.of(column.name(), column.type()))
                .toList();
    }

    /** The column with this name, or else one whose name differs only in letter case. */
    public Optional<StoredColumn> column(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(column -> column.name().equalsIgnoreCase(name))
                        .findFirst());
    }

    /** The ids that the file gives its fields, each after those of the fields inside it. */
    public List<Integer> fieldIds() {
        return fieldIds;
    }

    /** Whether a field in the column is repeated outside any list or map, as Protocol Buffers have it. */
    boolean hasBareList(StoredColumn column) {
        return withBareLists.contains(column.name());
    }

    public static boolean isList(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    /** Old writers repeat a list's element itself, with no group around it. */
    public static boolean wrapsElement(SchemaElement entry) {
        return entry.getNum_children() == 1
                && !entry.getName().equals("array")
                && !entry.getName().endsWith("_tuple");
    }

    private Field field() {
        SchemaElement element = elements.next();
        DataType type = type(element);
        if (element.isSetField_id() && element.getField_id() >= 0) {
            fieldIds.add(element.getField_id());
        }
        boolean repeated = element.getRepetition_type() == FieldRepetitionType.REPEATED;
        sawBareList |= repeated;
        return Field.of(element.getName(), repeated ? new DataType.Array(type, true) : type);
    }

    private DataType type(SchemaElement element) {
        if (element.getNum_children() == 0) {
            StoredScalar leaf = StoredScalar.of(element);
            leaves.add(leaf);
            return leaf.type();
        }
        ConvertedType annotation = element.getConverted_type();
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        if (isList(element)) {
            SchemaElement entry = elements.next();
            return new DataType.Array(wrapsElement(entry) ? field().type() : type(entry), true);
        }
        if (annotation == ConvertedType.MAP || annotation == ConvertedType.MAP_KEY_VALUE || logical.isSetMAP()) {
            elements.next();
            return new DataType.Map(field().type(), field().type(), true);
        }
        int firstLeaf = leaves.size();
        List<Field> fields = new ArrayList<>();
        for (int left = element.getNum_children(); left > 0; left--) {
            fields.add(field());
        }
        if (logical.isSetVARIANT()) {
            // DuckDB reads the whole group as one value.
            leaves.subList(firstLeaf, leaves.size()).clear();
            leaves.add(StoredScalar.of(element));
            return leaves.get(firstLeaf).type();
        }
        return new DataType.Struct(fields);
    }
}
