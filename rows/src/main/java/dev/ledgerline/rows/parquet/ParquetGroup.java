package dev.ledgerline.rows.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.parquet.Origin;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parquet files of one layout, and the SQL that reads their values exactly. It belongs to one engine. */
public final class ParquetGroup {
    private final Engine engine;
    private final List<ParquetFile> files;
    private final List<Integer> positions;
    private final Predicate<String> isRead;
    private final String remedy;
    private final Origin origin;
    private final StoredSchema schema;
    private final Conversions conversions;
    private @Nullable String names;
    private @Nullable String paths;

    private ParquetGroup(
            Engine engine,
            List<ParquetFile> files,
            List<Integer> positions,
            String remedy,
            Predicate<String> isRead,
            boolean heedsMeanings) {
        this.isRead = isRead;
        this.engine = engine;
        this.positions = positions;
        this.files = files;
        this.remedy = remedy;
        ParquetFile.Layout layout = files.get(0).layout();
        origin = layout.origin();
        try {
            schema = heedsMeanings
                    ? new StoredSchema(layout.schema(), layout.meanings(), layout.unknownAnnotations())
                    : new StoredSchema(layout.schema());
        } catch (RuntimeException e) {
            throw ParquetFile.unreadable(files.get(0).name(), e);
        }
        conversions = new Conversions(engine, origin, this::fileName, remedy);
    }

    /**
     * Groups the files, and keeps their order within each group.
     *
     * @param remedy what the user can do about a value that is refused
     */
    public static List<ParquetGroup> of(Engine engine, List<ParquetFile> files, String remedy) {
        return of(engine, files, remedy, layout -> layout, name -> true);
    }

    /**
     * Like {@link #of}, for reading only some columns. Files that differ in nothing but their other columns, or in the
     * order of these, share a group, since each group takes DuckDB some milliseconds to plan.
     */
    public static List<ParquetGroup> reading(
            Engine engine, List<ParquetFile> files, String remedy, List<String> columns) {
        Set<String> wanted = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        wanted.addAll(columns);
        return of(engine, files, remedy, layout -> layout.likeness(wanted::contains), wanted::contains);
    }

    private static List<ParquetGroup> of(
            Engine engine,
            List<ParquetFile> files,
            String remedy,
            Function<ParquetFile.Layout, Object> likeness,
            Predicate<String> isRead) {
        Map<Object, List<Integer>> alike = new LinkedHashMap<>();
        IdentityHashMap<ParquetFile.Layout, List<Integer>> byLayout = new IdentityHashMap<>();
        for (int i = 0; i < files.size(); i++) {
            byLayout.computeIfAbsent(
                            files.get(i).layout(),
                            layout -> alike.computeIfAbsent(likeness.apply(layout), unseen -> new ArrayList<>()))
                    .add(i);
        }
        return alike.values().stream()
                .map(positions -> new ParquetGroup(
                        engine, positions.stream().map(files::get).toList(), positions, remedy, isRead, false))
                .toList();
    }

    /**
     * The same files on their way into a table, which are refused if they cannot be decoded.
     *
     * @param heedsMeanings whether values are read as their writer meant them. In a table's files they never are, since
     *     other engines go by the table's types
     */
    public ParquetGroup asInput(boolean heedsMeanings) {
        ParquetFile first = files.get(0);
        if (first.layout().obstacle() != null) {
            throw LedgerlineException.badRequest(
                    first.name() + ": " + first.layout().obstacle() + " Save it with the writer's default encodings.");
        }
        return new ParquetGroup(engine, files, positions, remedy, isRead, heedsMeanings);
    }

    public List<ParquetFile> files() {
        return files;
    }

    /** Where its files stand among all that were grouped. */
    public List<Integer> positions() {
        return positions;
    }

    public StoredSchema schema() {
        return schema;
    }

    /** Whether the footers' statistics hold for the values as they are read, and no value is to be refused. */
    public boolean footersSuffice() {
        return schema.columns().stream().allMatch(this::hasTrueStatistics);
    }

    /**
     * What follows {@code FROM} in a query with {@link #value}. Its {@code file_index} counts within this group, and its
     * {@code file_row_number} within each file.
     */
    public String source() {
        if (paths == null) {
            paths = engine.fileList(ParquetFile.readablePaths(files, engine.scratch()::newPath));
        }
        String columns = schema.columns().stream()
                .filter(column -> isRead.test(column.name()))
                .map(column -> ", " + read(column))
                .collect(Collectors.joining());
        // Writers leave NaN out of a row group's maximum, so DuckDB must not skip groups by it.
        return ("(SELECT file_index, file_row_number%s FROM read_parquet(%s, hive_partitioning = false,"
                        + " can_have_nan = true, int96_as = 'struct') AS stored(%s))")
                .formatted(columns, paths, Sql.list(schema.columns(), StoredColumn::alias));
    }

    /** The column's value as the type {@code to}. A field that {@code to} lacks is refused. */
    public String value(StoredColumn column, DataType to, String name) {
        return value(Reshape.byName(conversions::convert), column, to, name);
    }

    /** Like {@link #value}, but a field that {@code to} lacks is left out. */
    public String partOfValue(StoredColumn column, DataType to, String name) {
        return value(Reshape.selecting(conversions::convert), column, to, name);
    }

    private String value(Reshape reshape, StoredColumn column, DataType to, String name) {
        String standard = Sql.cast(column.alias(), column.type());
        if (!isPlain(column)) {
            Iterator<StoredScalar> leaves = column.leaves().iterator();
            standard = Reshape.eachScalar(
                            (value, from, same, path) -> conversions.standardise(value, leaves.next(), path))
                    .value(column.alias(), column.type(), column.type(), name);
        }
        return Sql.cast(reshape.value(standard, column.type(), to, name), to);
    }

    /** DuckDB skips row groups and simplifies expressions by any statistics, unless it cannot see a value's source. */
    private String read(StoredColumn column) {
        return hasTrueStatistics(column)
                ? column.alias()
                : "list_transform([%1$s], lambda same: same)[1] AS %1$s".formatted(column.alias());
    }

    private boolean hasTrueStatistics(StoredColumn column) {
        return origin.hasReliableStatistics() && isPlain(column);
    }

    private boolean isPlain(StoredColumn column) {
        return column.leaves().stream()
                .allMatch(leaf -> leaf.form() == StoredScalar.Form.PLAIN && !leaf.isInLegacyCalendar(origin));
    }

    private String fileName() {
        if (names == null) {
            names = engine.constantList(files.stream().map(ParquetFile::name).toList());
        }
        return names + "[file_index::BIGINT + 1]";
    }
}
