package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the queries that read data files as rows of their table. Columns are found by their physical names and are
 * null in files that lack them. Partition columns always come from the files' entries, since imported files lack those.
 * The rows in their deletion vectors are left out.
 */
public final class FileScan {
    /** The column of {@link #numberedRows} that holds a row's file, as an index into the list of files. */
    public static final String FILE_NUMBER = "ledgerline$file";

    /** The column that holds a row's place in its file. */
    public static final String ROW_IN_FILE = "ledgerline$place";

    /** The two columns that tell a row from all others. */
    public static final String ROW_ID = FILE_NUMBER + ", " + ROW_IN_FILE;

    /** Plans come in any order. This one is repeatable, and keeps rows that arrived together side by side. */
    public static final Comparator<DataFile> ARRIVAL =
            Comparator.comparingLong(DataFile::modificationTime).thenComparing(DataFile::path);

    /** What to do about a data file that cannot be read as its table's rows. */
    public static final String REMEDY =
            "Append a corrected copy of the file, with the partition columns and the names that the table shows, and if"
                    + " the table lists this one, remove it with 'ledgerline commit'.";

    private final Engine engine;
    private final TableDefinition table;
    private final List<LocalFile> files;
    private final List<ParquetGroup> groups;
    private final ChangedColumns changed;

    /** Reads the files' footers. */
    public FileScan(Engine engine, TableDefinition table, List<LocalFile> files) {
        this(engine, table, files, ParquetGroup.of(engine, LocalFile.open(files), REMEDY));
    }

    /** @param groups those of {@code files} that are to be read */
    public FileScan(Engine engine, TableDefinition table, List<LocalFile> files, List<ParquetGroup> groups) {
        this.engine = engine;
        this.table = table;
        this.files = files;
        this.groups = groups;
        this.changed = ChangedColumns.of(table);
    }

    public static String of(Engine engine, TableDefinition table, List<LocalFile> files) {
        return "SELECT " + Sql.names(table.schema()) + " FROM (" + withFileNumbers(engine, table, files) + ")";
    }

    /** The columns that are not needed are null, and are not read. */
    public static String of(Engine engine, Needs needs, List<LocalFile> files) {
        TableDefinition table = needs.table();
        if (files.isEmpty()) {
            return of(engine, table, files);
        }
        List<ParquetGroup> groups = ParquetGroup.reading(engine, LocalFile.open(files), REMEDY, needs.storedNames());
        String columns = Sql.list(
                table.schema(),
                column -> needs.has(column) ? Sql.name(column.name()) : as(Sql.cast("NULL", column.type()), column));
        return "SELECT %s FROM (%s)"
                .formatted(columns, new FileScan(engine, table, files, groups).numberedRowsOf(needs::has));
    }

    public static String withFileNumbers(Engine engine, TableDefinition table, List<LocalFile> files) {
        List<String> columns = new ArrayList<>();
        ChangedColumns.of(table).shownNames().values().forEach(columns::addAll);
        table.schema().forEach(column -> columns.add(column.physicalName()));
        return new FileScan(engine, table, files, ParquetGroup.reading(engine, LocalFile.open(files), REMEDY, columns))
                .numberedRows();
    }

    /** A query for those rows of a table whose {@link #FILE_NUMBER} is one of these. */
    public static String ofFiles(String rows, List<Integer> numbers) {
        return "FROM %s WHERE %s IN (SELECT unnest('%s'::INTEGER[]))".formatted(rows, FILE_NUMBER, numbers);
    }

    public List<ParquetGroup> groups() {
        return groups;
    }

    /** The table's columns, and {@link #ROW_ID}. */
    public String numberedRows() {
        if (groups.isEmpty()) {
            String nulls = Sql.list(table.schema(), column -> as(Sql.cast("NULL", column.type()), column));
            return "SELECT %s, 0 AS %s, 0 AS %s WHERE false".formatted(nulls, FILE_NUMBER, ROW_IN_FILE);
        }
        return rowsWith(table.schema(), this::rowId);
    }

    /** Some of the table's columns, and {@link #ROW_ID}. There must be files to read. */
    String numberedRowsOf(Predicate<Field> isWanted) {
        return rowsWith(table.schema().stream().filter(isWanted).toList(), this::rowId);
    }

    /** The table's columns, {@link #ROW_ID}, and one more. */
    String numberedRowsWith(Function<ParquetGroup, String> lastColumn) {
        return rowsWith(table.schema(), group -> rowId(group) + ", " + lastColumn.apply(group));
    }

    private String rowId(ParquetGroup group) {
        return "%s::INTEGER AS %s, file_row_number AS %s".formatted(fileNumber(group), FILE_NUMBER, ROW_IN_FILE);
    }

    private String rowsWith(List<Field> wanted, Function<ParquetGroup, String> lastColumn) {
        StringJoiner selects = new StringJoiner(" UNION ALL ");
        for (ParquetGroup group : groups) {
            StringJoiner columns = new StringJoiner(", ");
            wanted.forEach(column -> columns.add(as(value(group, column), column)));
            selects.add("SELECT %s FROM %s".formatted(columns.add(lastColumn.apply(group)), liveRows(group)));
        }
        return selects.toString();
    }

    private String liveRows(ParquetGroup group) {
        Map<Integer, RoaringBitmap> deleted = new HashMap<>();
        for (int i = 0; i < group.positions().size(); i++) {
            LocalFile file = files.get(group.positions().get(i));
            if (file.entry().deletionVector() != null) {
                deleted.put(i, file.deletedRows());
            }
        }
        deleted.values().removeIf(RoaringBitmap::isEmpty);
        return group.source()
                + (deleted.isEmpty()
                        ? ""
                        : RowSets.of(engine, deleted).keeping(false, "file_index", "file_row_number"));
    }

    /** A column as the files store it, with the table's type and names. */
    static String storedValue(ParquetGroup group, Field column) {
        DataType physical = Types.physical(column.type());
        return group.schema()
                .column(column.physicalName())
                .map(stored -> group.partOfValue(stored, physical, column.name()))
                .map(value -> Reshape.RENAME.value(value, physical, Types.plain(column.type()), column.name()))
                .orElse(Sql.cast("NULL", column.type()));
    }

    private String value(ParquetGroup group, Field column) {
        changed.requireNoMisnaming(group.files().get(0).name(), group.schema(), column.physicalName());
        return table.partitionBy().contains(column.name()) ? partitionValue(group, column) : storedValue(group, column);
    }

    private String fileNumber(ParquetGroup group) {
        return group.positions().size() == files.size()
                ? "file_index"
                : ofEachFile(group.positions().stream().map(String::valueOf).toList(), "text::INTEGER");
    }

    private String partitionValue(ParquetGroup group, Field column) {
        List<@Nullable String> texts = new ArrayList<>(group.positions().size());
        for (int position : group.positions()) {
            String text = files.get(position).entry().partitionValues().get(column.name());
            texts.add(text == null || text.isEmpty() ? null : text);
        }
        return ofEachFile(texts, ValueText.parse("text", column.type()));
    }

    private String ofEachFile(List<? extends @Nullable String> texts, String ofText) {
        return "list_transform(%s, lambda text: %s)[file_index::BIGINT + 1]"
                .formatted(engine.constantList(texts), ofText);
    }

    private static String as(String value, Field column) {
        return value + " AS " + Sql.name(column.name());
    }
}
