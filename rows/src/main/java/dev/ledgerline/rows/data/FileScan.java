package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Writes the query that reads data files as rows of their table. Columns are found by their physical names and are null
 * in files that lack them. Partition columns always come from the files' entries, since imported files lack those.
 */
public final class FileScan {
    /** The column of {@link #withFileNumbers} that holds a row's file, as an index into the list of files. */
    public static final String FILE_NUMBER = "ledgerline$file";

    /** Plans come in any order. This one is repeatable, and keeps rows that arrived together side by side. */
    public static final Comparator<DataFile> ARRIVAL =
            Comparator.comparingLong(DataFile::modificationTime).thenComparing(DataFile::path);

    private FileScan() {}

    public static String of(Engine engine, TableDefinition table, List<LocalFile> files) {
        return "SELECT " + Sql.names(table.schema()) + " FROM (" + withFileNumbers(engine, table, files) + ")";
    }

    /** Like {@link #of}, and quicker, for a caller that filters no row. */
    public static String whole(Engine engine, TableDefinition table, List<LocalFile> files) {
        return "SELECT " + Sql.names(table.schema()) + " FROM (" + scan(engine, table, files, false) + ")";
    }

    public static String withFileNumbers(Engine engine, TableDefinition table, List<LocalFile> files) {
        return scan(
                engine,
                table,
                files,
                !files.stream()
                        .allMatch(file -> PartitionPaths.isOwn(file.entry().path())));
    }

    private static String scan(Engine engine, TableDefinition table, List<LocalFile> files, boolean distrustBounds) {
        if (files.isEmpty()) {
            String nulls = Sql.list(table.schema(), column -> as(Sql.cast("NULL", column.type()), column));
            return "SELECT %s, 0 AS %s WHERE false".formatted(nulls, FILE_NUMBER);
        }
        StringJoiner columns = new StringJoiner(", ");
        for (int i = 0; i < table.schema().size(); i++) {
            Field column = table.schema().get(i);
            DataType type = column.type();
            String stored = distrustBounds && mayHaveUnorderedBounds(type) ? withoutBounds("c" + i) : "c" + i;
            String value = table.partitionBy().contains(column.name())
                    ? partitionValue(engine, column, files)
                    : Reshape.RENAME.value(stored, Types.physical(type), Types.plain(type), column.name());
            columns.add(as(value, column));
        }
        String source = stored(
                engine, table.schema(), files.stream().map(LocalFile::path).toList());
        return "SELECT %s, file_index::INTEGER AS %s FROM %s".formatted(columns, FILE_NUMBER, source);
    }

    /** Reads the columns as stored, named c0, c1 and so on: a column's own name could hide DuckDB's file_index. */
    static String stored(Engine engine, List<Field> columns, List<Path> paths) {
        StringJoiner schema = new StringJoiner(", ", "MAP {", "}");
        for (int i = 0; i < columns.size(); i++) {
            Field column = columns.get(i);
            schema.add("%s: {name: 'c%s', type: %s, default_value: NULL}"
                    .formatted(Sql.text(column.physicalName()), i, Sql.text(Sql.type(Types.physical(column.type())))));
        }
        // Other writers leave NaN out of a row group's maximum, so DuckDB must not skip groups by it.
        return "read_parquet(%s, schema = %s, hive_partitioning = false, can_have_nan = true)"
                .formatted(engine.fileList(paths), schema);
    }

    /**
     * Old writers order text as signed bytes, and any may misorder INT96. DuckDB skips row groups by both all the same.
     */
    private static boolean mayHaveUnorderedBounds(DataType type) {
        if (type instanceof DataType.Struct struct) {
            return struct.fields().stream().anyMatch(field -> mayHaveUnorderedBounds(field.type()));
        }
        return type == Primitive.STRING || type == Primitive.BINARY || type == Primitive.TIMESTAMP;
    }

    /** The same value, of which DuckDB's optimiser knows nothing. */
    private static String withoutBounds(String value) {
        return "list_transform([" + value + "], lambda same: same)[1]";
    }

    private static String partitionValue(Engine engine, Field column, List<LocalFile> files) {
        List<@Nullable String> texts = new ArrayList<>(files.size());
        for (LocalFile file : files) {
            String text = file.entry().partitionValues().get(column.name());
            texts.add(text == null || text.isEmpty() ? null : text);
        }
        return "list_transform(%s, lambda text: %s)[file_index::BIGINT + 1]"
                .formatted(engine.constantList(texts), ValueText.parse("text", column.type()));
    }

    private static String as(String value, Field column) {
        return value + " AS " + Sql.name(column.name());
    }
}
