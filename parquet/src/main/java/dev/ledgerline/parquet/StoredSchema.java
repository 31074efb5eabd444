package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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
    private final List<StoredScalar> leaves = new ArrayList<>();
    private final Set<String> withBareLists = new HashSet<>();
    private final Set<SchemaElement> unknown;
    private final IdentityHashMap<SchemaElement, DataType> narrower = new IdentityHashMap<>();
    private List<Meaning> ofColumn = List.of();
    private boolean sawBareList;

    /** By Parquet's own types, as engines read a table's files. */
    public StoredSchema(List<SchemaElement> depthFirst) {
        this(depthFirst, Map.of(), Set.of());
    }

    StoredSchema(List<SchemaElement> depthFirst, Map<Integer, DataType.Primitive> narrowIntegers) {
        this(depthFirst);
        List<SchemaElement> byPlace = depthFirst.stream()
                .filter(element -> element.isSetType() && element.getNum_children() == 0)
                .toList();
        narrowIntegers.forEach((place, type) -> narrower.put(byPlace.get(place), type));
    }

    /**
     * As the writer meant them.
     *
     * @param meanings from {@link Meaning#notedIn}
     * @param unknown the elements that have lost an annotation which is newer than this reader
     */
    public StoredSchema(
            List<SchemaElement> depthFirst, Map<String, List<Meaning>> meanings, Set<SchemaElement> unknown) {
        this.unknown = unknown;
        elements = depthFirst.iterator();
        for (int left = elements.next().getNum_children(); left > 0; left--) {
            leaves.clear();
            sawBareList = false;
            SchemaElement column = elements.next();
            ofColumn = meanings.getOrDefault(column.getName(), List.of());
            Field field = field(column);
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

    /** A type that holds all the values of a leaf. Iceberg has no bytes or shorts, and stores them as integers. */
    DataType narrowestOf(StoredScalar leaf) {
        return leaf.type() == DataType.Primitive.INTEGER
                ? narrower.getOrDefault(leaf.element(), leaf.type())
                : leaf.type();
    }

    /** Whether a field in the column is repeated outside any list or map, as Protocol Buffers have it. */
    boolean hasBareList(StoredColumn column) {
        return withBareLists.contains(column.name());
    }

    public static boolean isList(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    public static boolean isMap(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.MAP
                || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
                || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
    }

    /** Old writers repeat a list's element itself, with no group around it. */
    public static boolean wrapsElement(SchemaElement entry) {
        return entry.getNum_children() == 1
                && !entry.getName().equals("array")
                && !entry.getName().endsWith("_tuple");
    }

    private Field field() {
        return field(elements.next());
    }

    private Field field(SchemaElement element) {
        DataType type = type(element);
        boolean repeated = element.getRepetition_type() == FieldRepetitionType.REPEATED;
        sawBareList |= repeated;
        return Field.of(element.getName(), repeated ? new DataType.Array(type, true) : type);
    }

    private Meaning meaningOf(SchemaElement leaf) {
        if (!leaf.isSetConverted_type() && unknown.contains(leaf)) {
            return Meaning.of(Meaning.Kind.OTHER, "Parquet type newer than this release");
        }
        return leaves.size() < ofColumn.size() ? ofColumn.get(leaves.size()) : Meaning.AS_STORED;
    }

    private DataType type(SchemaElement element) {
        if (element.getNum_children() == 0) {
            StoredScalar leaf = StoredScalar.of(element).meaning(meaningOf(element));
            leaves.add(leaf);
            return leaf.type();
        }
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        if (isList(element)) {
            SchemaElement entry = elements.next();
            return new DataType.Array(wrapsElement(entry) ? field().type() : type(entry), true);
        }
        if (isMap(element)) {
            // A map may have no values, and is then a list of its keys.
            return elements.next().getNum_children() == 1
                    ? new DataType.Array(field().type(), true)
                    : new DataType.Map(field().type(), field().type(), true);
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
