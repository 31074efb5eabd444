package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Reads the columns of Parquet files from their footers. */
public final class ParquetSchemas {
    private static final Map<String, DataType> SAME = Map.ofEntries(
            Map.entry("BOOLEAN", Primitive.BOOLEAN),
            Map.entry("TINYINT", Primitive.BYTE),
            Map.entry("SMALLINT", Primitive.SHORT),
            Map.entry("INTEGER", Primitive.INTEGER),
            Map.entry("BIGINT", Primitive.LONG),
            Map.entry("FLOAT", Primitive.FLOAT),
            Map.entry("DOUBLE", Primitive.DOUBLE),
            Map.entry("DATE", Primitive.DATE),
            Map.entry("TIMESTAMP", Primitive.TIMESTAMP_NTZ),
            Map.entry("TIMESTAMP WITH TIME ZONE", Primitive.TIMESTAMP),
            Map.entry("VARCHAR", Primitive.STRING),
            Map.entry("BLOB", Primitive.BINARY));

    /** Types that no table has, with the one that their values are converted to. */
    private static final Map<String, DataType> CONVERTED = Map.ofEntries(
            Map.entry("UTINYINT", Primitive.SHORT),
            Map.entry("USMALLINT", Primitive.INTEGER),
            Map.entry("UINTEGER", Primitive.LONG),
            Map.entry("UBIGINT", new DataType.Decimal(20, 0)),
            Map.entry("TIMESTAMP_NS", Primitive.TIMESTAMP_NTZ),
            Map.entry("TIMESTAMPTZ_NS", Primitive.TIMESTAMP),
            Map.entry("UUID", Primitive.STRING),
            Map.entry("JSON", Primitive.STRING),
            Map.entry("TIME", Primitive.STRING),
            Map.entry("\"NULL\"", Primitive.STRING));

    /**
     * The columns of some files.
     *
     * @param converted the names of the columns that hold a type which other engines would not read as theirs
     * @param fieldIds the ids that the files give their fields, each after those of the fields inside it
     */
    public record Schema(List<Field> columns, Set<String> converted, List<Integer> fieldIds, List<Path> files) {}

    /** One node of a footer's schema tree, which is stored depth first. */
    private record Element(
            String name,
            int id,
            int children,
            boolean repeated,
            String annotation,
            boolean legacy,
            String physicalType,
            String duckType) {}

    private final Iterator<Element> elements;
    private final Path file;
    private final List<Integer> fieldIds = new ArrayList<>();
    private boolean converted;

    private ParquetSchemas(List<Element> elements, Path file) {
        this.elements = elements.iterator();
        this.file = file;
    }

    /** The files, grouped by their columns. */
    public static List<Schema> of(Engine engine, List<Path> files) {
        // One row for each distinct schema: DuckDB reads the footers on all cores, and little crosses into Java.
        String distinct =
                """
                SELECT to_json(tree), to_json(list(file_name)) FROM (
                    SELECT file_name, list({
                        name: name, id: coalesce(field_id, -1), children: coalesce(num_children, 0), repeated: coalesce(repetition_type = 'REPEATED', false),
                        annotation: coalesce(converted_type, ''), legacy: logical_type IS NULL, physicalType: coalesce(type, ''), duckType: coalesce(duckdb_type, '')
                    } ORDER BY column_id) AS tree
                    FROM parquet_schema(%s) GROUP BY file_name)
                GROUP BY tree""".formatted(engine.fileList(files.stream().distinct().toList()));
        Map<String, Schema> byFile = new HashMap<>();
        engine.forEachRow(distinct, row -> {
            String[] names = Engine.json(row.getString(2), String[].class);
            Schema schema = new ParquetSchemas(
                            List.of(Engine.json(row.getString(1), Element[].class)), Path.of(names[0]))
                    .schema();
            Arrays.stream(names).forEach(name -> byFile.put(name, schema));
        });
        List<Schema> schemas = new ArrayList<>();
        for (Path file : files) {
            Schema schema =
                    Objects.requireNonNull(byFile.get(file.toAbsolutePath().toString()));
            if (schema.files().isEmpty()) {
                schemas.add(schema);
            }
            schema.files().add(file);
        }
        return schemas;
    }

    private Schema schema() {
        List<Field> columns = new ArrayList<>();
        Set<String> convertedColumns = new TreeSet<>();
        for (int left = elements.next().children(); left > 0; left--) {
            converted = false;
            Field column = field();
            columns.add(column);
            if (converted) {
                convertedColumns.add(column.name());
            }
        }
        return new Schema(columns, convertedColumns, fieldIds, new ArrayList<>());
    }

    private Field field() {
        Element element = elements.next();
        DataType type = type(element);
        if (element.id() >= 0) {
            fieldIds.add(element.id());
        }
        return Field.of(element.name(), element.repeated() ? new DataType.Array(type, true) : type);
    }

    private DataType type(Element element) {
        if (element.children() == 0) {
            return scalar(element);
        }
        if (element.annotation().equals("LIST")) {
            Element entry = elements.next();
            // Old writers repeat the element itself, with no group around it.
            boolean wraps = entry.children() == 1
                    && !entry.name().equals("array")
                    && !entry.name().endsWith("_tuple");
            return new DataType.Array(wraps ? field().type() : type(entry), true);
        }
        if (element.annotation().startsWith("MAP")) {
            elements.next();
            return new DataType.Map(field().type(), field().type(), true);
        }
        List<Field> fields = new ArrayList<>();
        for (int left = element.children(); left > 0; left--) {
            fields.add(field());
        }
        return new DataType.Struct(fields);
    }

    private DataType scalar(Element element) {
        String name = element.duckType();
        // Parquet defines its older kinds of timestamp as UTC, where DuckDB takes them for local times.
        if (element.physicalType().equals("INT96")
                || (element.legacy() && element.annotation().startsWith("TIMESTAMP_"))) {
            return Primitive.TIMESTAMP;
        }
        if (name.startsWith("DECIMAL")) {
            return DataType.parse(name);
        }
        boolean isHalf = name.equals("FLOAT") && !element.physicalType().equals("FLOAT");
        converted |= isHalf || CONVERTED.containsKey(name);
        DataType type = SAME.getOrDefault(name, CONVERTED.get(name));
        if (type == null) {
            throw LedgerlineException.badRequest(
                    "%s: the column '%s' is a %s, which no table can hold. Save it as text."
                            .formatted(file, element.name(), name));
        }
        return type;
    }
}
