package dev.ledgerline.rows.data;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Keys;
import dev.ledgerline.command.TemporaryFolders;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.Conformance;
import dev.ledgerline.parquet.FileIdentity;
import dev.ledgerline.parquet.FileKeys;
import dev.ledgerline.parquet.FooterStatistics;
import dev.ledgerline.parquet.FooterStatistics.Described;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.parquet.PartitionPaths;
import dev.ledgerline.parquet.WrittenFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes rows as Parquet files in scratch space, one partition in each. The files hold their partition columns too, so
 * each makes sense by itself. Each gets field ids and checksums.
 */
public final class FileWriter {
    /** A file is closed with the first row group that takes it past this size, unless the caller names another. */
    public static final long DEFAULT_FILE_BYTES = 256L << 20;

    /** A look-up by the clustering columns decodes one whole group. See journal/reading-what-is-needed.md. */
    private static final int CLUSTERED_GROUP_ROWS = 32_768;

    /** Keeps a file within the limit on keys. A group has about 122,880 rows. */
    private static final int KEYED_ROW_GROUPS = KeyHash.MAX_FILE_KEYS / 200_000;

    private static final String PARTITION_KEY = "ledgerline$partition";

    private final Engine engine;
    private final TableDefinition table;
    private final long fileBytes;

    public FileWriter(Engine engine, TableDefinition table, long fileBytes) {
        this.engine = engine;
        this.table = table;
        this.fileBytes = fileBytes;
    }

    /** Writes the rows of a query that yields the table's columns, and returns the files with their statistics and keys. */
    public List<LocalFile> write(String select) {
        return clustered(write(select, new ExtraFields(table)));
    }

    /** Packing sorts only small files, so those that are born large are sorted here. */
    private List<LocalFile> clustered(List<LocalFile> written) {
        UpkeepSettings upkeep = table.upkeep();
        List<LocalFile> large = written.stream()
                .filter(file -> !upkeep.isSmall(file.entry().size()))
                .toList();
        if (upkeep.clusterBy().isEmpty() || large.isEmpty()) {
            return written;
        }
        List<LocalFile> sorted = new StagedRows(engine, table, large, upkeep.targetFileBytes())
                .write(Set.copyOf(LocalFile.entries(large)), file -> new RoaringBitmap());
        LocalFile.paths(large).forEach(TemporaryFolders::delete);
        return Stream.concat(sorted.stream(), written.stream().filter(file -> !large.contains(file)))
                .toList();
    }

    /**
     * Writes what a rule makes of the rows of some files, and keeps the fields that those have and the table lacks.
     *
     * @param droppedRows how many rows the rule is meant to leave out; if it does otherwise, this fails
     * @param rule given a query with the table's columns, {@link FileScan#ROW_ID} and {@link ExtraFields#COLUMN},
     *     yields one with the table's columns and the last
     */
    public List<LocalFile> rewrite(List<LocalFile> files, long droppedRows, UnaryOperator<String> rule) {
        List<LocalFile> written = new ArrayList<>();
        FileScan all = new FileScan(engine, table, files);
        for (ExtraFields extras : ExtraFields.of(table, all.groups())) {
            String rows = new FileScan(engine, table, files, extras.groups()).numberedRowsWith(extras::read);
            written.addAll(write(rule.apply(rows), extras));
        }
        long readRows = all.groups().stream()
                .mapToLong(group -> engine.number("SELECT count(*) FROM " + group.source()))
                .sum();
        return requireRows(
                written,
                readRows
                        - files.stream()
                                .mapToLong(file -> file.entry().deletedRows())
                                .sum()
                        - droppedRows);
    }

    /** Returns the files, unless they hold another number of rows. */
    public static List<LocalFile> requireRows(List<LocalFile> written, long expectedRows) {
        long rows = LocalFile.rowsOf(LocalFile.entries(written));
        if (rows != expectedRows) {
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "The new files hold %s rows where %s were expected, so they were not committed."
                            .formatted(rows, expectedRows));
        }
        return written;
    }

    List<LocalFile> write(String select, ExtraFields extras) {
        return describe(copy(select, extras));
    }

    /** Writes a file for each query, whose rows must be of one partition. Only then does DuckDB keep their order. */
    List<LocalFile> writeEach(List<String> selects, ExtraFields extras) {
        String columns = extras.write(table.schema().stream().map(this::stored).toList());
        String options = "PRESERVE_ORDER true"
                + (table.upkeep().clusterBy().isEmpty() ? "" : ", ROW_GROUP_SIZE " + CLUSTERED_GROUP_ROWS);
        return describe(withinKeyLimit(selects.stream()
                .flatMap(select -> copy("SELECT %s FROM (%s)".formatted(columns, select), options).stream())
                .toList()));
    }

    private List<LocalFile> describe(List<Path> paths) {
        if (paths.isEmpty()) {
            return List.of();
        }
        ColumnLookup columns = new ColumnLookup(table);
        paths.parallelStream().forEach(path -> WrittenFile.finish(path, columns));
        List<Described> footers = FooterStatistics.of(table)
                .read(paths, paths.stream().map(Path::toString).toList());
        ParquetGroup alike = ParquetGroup.of(
                        engine, footers.stream().map(Described::file).toList(), FileScan.REMEDY)
                .get(0);
        List<Map<String, @Nullable String>> partitions = StoredPartitions.read(engine, table.partitionColumns(), alike);
        List<Map<String, Keys>> keys =
                paths.parallelStream().map(path -> keysOf(path, table, engine)).toList();
        boolean conforms = new Conformance(table).isMetBy(footers.get(0).file());
        long now = System.currentTimeMillis();
        List<LocalFile> files = new ArrayList<>();
        for (int i = 0; i < paths.size(); i++) {
            Path path = paths.get(i);
            Map<String, @Nullable String> partition = partitions.get(i);
            DataFile entry = DataFile.of(
                            PartitionPaths.newPath(partition, FileIdentity.of(path, now)),
                            path.toFile().length())
                    .withModificationTime(now)
                    .withPartitionValues(partition)
                    .withStats(footers.get(i).statistics().conforming(conforms).toJson())
                    .withKeys(keys.get(i));
            files.add(new LocalFile(entry, path));
        }
        return files;
    }

    /** The keys of a file on this machine. They can be sent while the engine is open. */
    public static Map<String, Keys> keysOf(Path path, TableDefinition table, Engine engine) {
        return Keys.spilling(FileKeys.of(path, table), engine.scratch()::newPath);
    }

    /** The column's value, refused if the table cannot keep it: a forbidden null, or an empty partition value. */
    public static String checked(Field column, TableDefinition table) {
        String name = Sql.name(column.name());
        String value = Reshape.RENAME.column(name, Types.plain(column.type()), column);
        boolean canBeEmpty = column.type() == Primitive.STRING || column.type() == Primitive.BINARY;
        if (!canBeEmpty || !table.partitionBy().contains(column.name())) {
            return value;
        }
        String message = "The partition column '%s' has an empty value, which the table would keep as null."
                        .formatted(column.name())
                + " Make it null, or give it a value.";
        return "CASE WHEN %s = '' THEN %s ELSE %s END".formatted(name, Sql.refusal(message), value);
    }

    private List<Path> copy(String select, ExtraFields extras) {
        StringJoiner options = new StringJoiner(", ").add("FILE_SIZE_BYTES " + fileBytes);

        String columns = extras.write(table.schema().stream().map(this::stored).toList());
        if (table.partitionBy().isEmpty()) {
            options.add("WRITE_EMPTY_FILE false");
        } else {
            columns += ", " + partitionKey() + " AS " + PARTITION_KEY;
            options.add("PARTITION_BY (" + PARTITION_KEY + ")");
        }

        return withinKeyLimit(copy("SELECT %s FROM (%s)".formatted(columns, select), options.toString()));
    }

    /** DuckDB cuts files either by size or by rows, so the rare one that has too many rows is cut afterwards. */
    private List<Path> withinKeyLimit(List<Path> paths) {
        if (table.keyColumns().isEmpty()) {
            return paths;
        }
        List<Path> cut = new ArrayList<>();
        for (ParquetFile file :
                ParquetFile.open(paths, paths.stream().map(Path::toString).toList())) {
            if (file.rows() <= KeyHash.MAX_FILE_KEYS) {
                cut.add(file.path());
            } else {
                String rows = "FROM read_parquet(%s, hive_partitioning = false)".formatted(Sql.text(file.name()));
                cut.addAll(copy(rows, "ROW_GROUPS_PER_FILE " + KEYED_ROW_GROUPS));
                TemporaryFolders.delete(file.path());
            }
        }
        return cut;
    }

    private List<Path> copy(String select, String options) {
        String copy = "COPY (%s) TO %s (FORMAT parquet, COMPRESSION snappy, RETURN_FILES, %s)"
                .formatted(select, Sql.text(engine.scratch().newPath().toString()), options);
        List<Path> paths = new ArrayList<>();
        engine.forEachRow(copy, row -> {
            for (Object path : (Object[]) row.getArray(2).getArray()) {
                paths.add(Path.of(path.toString()));
            }
        });
        return paths;
    }

    private String stored(Field column) {
        DataType type = column.type();
        return Reshape.RENAME.value(checked(column, table), Types.plain(type), Types.physical(type), column.name());
    }

    /** DuckDB names folders after the values, which fails for long ones and confuses null with the text 'NULL'. */
    private String partitionKey() {
        List<Field> columns = table.partitionColumns();
        DataType first = columns.get(0).type();
        if (columns.size() == 1 && (first == Primitive.DATE || Types.isWhole(first))) {
            return Sql.name(columns.get(0).name());
        }
        return "sha256(to_json([%s])::VARCHAR)"
                .formatted(Sql.list(columns, column -> ValueText.of(Sql.name(column.name()), column.type())));
    }
}
