package dev.ledgerline.rows.source;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some files, as a query in one engine.
 *
 * @param select yields every column of the table, with its type and in its order
 * @param columns those that the files have; the others are null
 * @param absences what each file lacks
 * @param parquet the files that are read only when the query runs
 */
public record Source(String select, List<Field> columns, Absences absences, List<Path> parquet) {
    /** Reads new rows. A file that lacks a partition column is refused, so that no row loses its value silently. */
    public static Source read(Engine engine, TableDefinition table, List<Path> files, TextOptions options) {
        return read(engine, table, files, options, null);
    }

    /** Reads the rows of a merge, which must have their keys. The query's last column is their {@link GivenFields}. */
    public static Source readChanges(
            Engine engine, TableDefinition table, Path file, TextOptions options, List<Field> keys) {
        return read(engine, table, List.of(file), options, keys);
    }

    private static Source read(
            Engine engine, TableDefinition table, List<Path> files, TextOptions options, @Nullable List<Field> keys) {
        List<Path> parquet = new ArrayList<>();
        List<TextFile> text = new ArrayList<>();
        for (Path file : files) {
            FileFormat format = FileFormat.of(file);
            if (format == FileFormat.PARQUET) {
                parquet.add(file);
            } else {
                text.add(textFile(file, format, options, name -> find(table, name)));
            }
        }
        Set<Field> found = new HashSet<>();
        Absences absences = new Absences(table);
        BiConsumer<Path, Collection<Field>> columnsSeen = (file, columns) -> {
            require(keys == null ? table.partitionColumns() : keys, file, columns);
            found.addAll(columns);
            absences.see(file.toString(), columns);
        };
        FolderValues folders = new FolderValues(table, files, options, keys);
        List<String> selects = new ArrayList<>();
        if (!text.isEmpty()) {
            selects.add(TextLoader.load(engine, table, text, keys, folders, columnsSeen));
        }
        if (!parquet.isEmpty()) {
            for (ParquetGroup group : ParquetLoader.open(engine, parquet, options)) {
                String select = ParquetLoader.load(engine, table, group, folders, columnsSeen);
                // A merge has one file.
                selects.add(
                        keys == null
                                ? select
                                : withMask(select, table, found, group.schema().fields()));
            }
        }
        return new Source(
                String.join(" UNION ALL ", selects),
                table.schema().stream().filter(found::contains).toList(),
                absences,
                parquet);
    }

    /** Gives {@link #select} to what runs it. If that fails on a file's bytes, the refusal names the file and column. */
    public <T> T run(Function<String, T> statement) {
        try {
            return statement.apply(select);
        } catch (LedgerlineException e) {
            boolean isExplained = parquet.isEmpty()
                    || e.code() == ErrorCode.TOO_LARGE
                    || parquet.stream().anyMatch(file -> e.detail().startsWith(file + ":"));
            throw isExplained ? e : ParquetLoader.findUnreadable(parquet).orElse(e);
        }
    }

    private static String withMask(String select, TableDefinition table, Set<Field> given, List<Field> stored) {
        Object[] cells = new Object[table.schema().size()];
        given.forEach(column -> cells[table.schema().indexOf(column)] = GivenFields.cellOf(column.type()));
        for (Field column : stored) {
            cells[table.schema().indexOf(find(table, column.name()).orElseThrow())] = GivenFields.cellOf(column.type());
        }
        return "SELECT *, %s AS %s FROM (%s)"
                .formatted(Sql.text(GivenFields.mask(table.schema(), cells)), GivenFields.MASK, select);
    }

    /** The columns of a new table: the first file's, and the folders'. {@code types} overrides what the rows suggest. */
    public static List<Field> schemaOf(
            Engine engine, List<Path> files, TextOptions options, Map<String, DataType> types) {
        return schemaOf(engine, files, options, types, List.of());
    }

    /** The same for a partitioned one. */
    public static List<Field> schemaOf(
            Engine engine,
            List<Path> files,
            TextOptions options,
            Map<String, DataType> types,
            List<String> partitionBy) {
        Map<String, DataType> chosen = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        chosen.putAll(types);
        Path file = files.get(0);
        List<Field> columns = FileFormat.of(file) == FileFormat.PARQUET
                ? ParquetLoader.columnsOf(engine, file, options, chosen)
                : SchemaGuess.of(
                        files.stream()
                                .filter(text -> FileFormat.of(text) != FileFormat.PARQUET)
                                .map(text -> textFile(text, FileFormat.of(text), options, name -> Optional.empty()))
                                .toList(),
                        chosen);
        if (columns.isEmpty()) {
            throw LedgerlineException.badRequest(file + " is empty, so no table can be created from it.");
        }
        return new StatedFolders(files, options)
                .extend(columns, chosen, name -> partitionBy.stream().anyMatch(name::equalsIgnoreCase));
    }

    /** The table with those of the named columns that only the file has, such as the kind of a change. */
    public static TableDefinition withColumnsOf(
            Engine engine, TableDefinition table, Path file, TextOptions options, List<String> names) {
        Predicate<String> isWanted = name -> names.stream().anyMatch(name::equalsIgnoreCase)
                && find(table, name)
                        .filter(column -> hasSameEnds(column.name(), name))
                        .isEmpty();
        if (names.stream().noneMatch(isWanted)) {
            return table;
        }
        FileFormat format = FileFormat.of(file);
        List<Field> own = new ArrayList<>(
                format == FileFormat.PARQUET
                        ? storedColumns(engine, file).stream()
                                .filter(column -> isWanted.test(column.name()))
                                .toList()
                        : SchemaGuess.ofSome(textFile(file, format, options, name -> find(table, name)), isWanted));
        for (StatedFolders.Column folder : new StatedFolders(List.of(file), options).columns()) {
            if (isWanted.test(folder.name())
                    && own.stream().noneMatch(column -> column.name().equalsIgnoreCase(folder.name()))) {
                own.add(folder.asField());
            }
        }
        return table.withColumns(own);
    }

    /** Feeds mark their own fields by underscores before or after a name. */
    private static boolean hasSameEnds(String name, String other) {
        String inside = "(?s)[^_](.*[^_])?";
        return name.replaceFirst(inside, "x").equals(other.replaceFirst(inside, "x"));
    }

    /** The columns of a Parquet file. A text file has none. */
    public static List<Field> storedColumns(Engine engine, Path file) {
        return FileFormat.of(file) == FileFormat.PARQUET
                ? ParquetLoader.open(engine, List.of(file), TextOptions.DEFAULTS)
                        .get(0)
                        .schema()
                        .fields()
                : List.of();
    }

    /** The column that a user named, in any letter case. */
    public static Field column(TableDefinition table, String name) {
        return find(table, name)
                .orElseThrow(() ->
                        LedgerlineException.badRequest("An option names a column, but " + unknownColumn(name, table)));
    }

    /** The column that a file means: {@code Shipment ID} is {@code shipment_id}, unless that could be another too. */
    public static Optional<Field> find(TableDefinition table, String name) {
        return table.column(name).or(() -> {
            String wanted = withoutGaps(name);
            List<Field> similar = table.schema().stream()
                    .filter(column -> withoutGaps(column.name()).equalsIgnoreCase(wanted))
                    .toList();
            return similar.size() == 1 ? Optional.of(similar.get(0)) : Optional.empty();
        });
    }

    static String withoutGaps(String name) {
        return name.replace(" ", "").replace("_", "");
    }

    static String unknownColumn(String name, TableDefinition table) {
        return "the table has no column '%s'. Its columns are %s. Correct the name or add the column."
                .formatted(name, Sql.list(table.schema(), Field::name));
    }

    private static void require(List<Field> required, Path file, Collection<Field> columns) {
        for (Field column : required) {
            if (!columns.isEmpty() && !columns.contains(column)) {
                throw LedgerlineException.badRequest(
                        "%s lacks the column '%s', which places its rows in the table.".formatted(file, column.name()));
            }
        }
    }

    private static TextFile textFile(
            Path file, FileFormat format, TextOptions options, Function<String, Optional<Field>> find) {
        return format == FileFormat.JSON ? new JsonFile(file, options) : new CsvFile(file, options, find);
    }
}
