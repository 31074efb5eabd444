package dev.ledgerline.rows.append;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.disk.ForeignFiles;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.FileChecksum;
import dev.ledgerline.parquet.FileColumn;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.FooterStatistics;
import dev.ledgerline.parquet.FooterStatistics.Described;
import dev.ledgerline.parquet.HiveFolders;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.RowStatistics;
import dev.ledgerline.rows.data.StoredPartitions;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.parquet.Conversions;
import dev.ledgerline.rows.parquet.ParquetGroup;
import dev.ledgerline.rows.source.Absences;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes Parquet files under a table's folder as entries of the table, from their footers or else their rows. */
final class Registration {
    private final Engine engine;
    private final String location;
    private final String prefix;
    private final TableDefinition table;
    private final TableFolder folder;
    private final Absences absences;
    private final boolean heedsMeanings;

    Registration(Engine engine, TableInfo info, Absences absences, boolean heedsMeanings) {
        this.heedsMeanings = heedsMeanings;
        this.absences = absences;
        this.engine = engine;
        location = info.location();
        table = info.definition();
        folder = new TableFolder(location);
        prefix = (TableFolder.isRemote(location) ? location : real(location)) + "/";
    }

    List<DataFile> entriesOf(List<String> locations) {
        List<DataFile> files =
                locations.parallelStream().map(this::locate).distinct().toList();
        List<DataFile> entries = new ArrayList<>();
        for (List<DataFile> some : TableFolder.batches(files)) {
            List<LocalFile> batch = folder.fetch(some, engine.scratch());
            List<Described> footers =
                    FooterStatistics.of(table).read(LocalFile.paths(batch), LocalFile.locations(batch));
            List<ParquetFile> opened = footers.stream().map(Described::file).toList();
            for (ParquetGroup group : ParquetGroup.of(engine, opened, FileScan.REMEDY)) {
                entries.addAll(describe(group, batch, footers));
            }
            folder.release(batch);
        }
        return entries;
    }

    private DataFile locate(String given) {
        boolean remote = TableFolder.isRemote(location);

        String full = remote || TableFolder.isRemote(given) ? given : real(given);
        if (!full.startsWith(prefix)) {
            throw refusal(given, "does not lie under the table's folder, " + location + ".");
        }
        String path = full.substring(prefix.length());
        long size = folder.store().size(path);
        if (size < 0) {
            throw LedgerlineException.badRequest(given + " is not a file.");
        }
        ForeignFiles.makeDurable(folder.store(), path);
        return DataFile.of(path, size)
                .withModificationTime(remote ? 0 : Path.of(full).toFile().lastModified());
    }

    private static String real(String path) {
        try {
            return Path.of(path).toRealPath().toString();
        } catch (IOException e) {
            throw LedgerlineException.badRequest(path + " does not exist.");
        }
    }

    private List<DataFile> describe(ParquetGroup group, List<LocalFile> batch, List<Described> footers) {
        String first = batch.get(group.positions().get(0)).entry().path();
        List<Field> present = columnsOf(group.asInput(heedsMeanings).schema(), first);
        // Iceberg's readers go by a file's ids if it has any, whatever its columns are named.
        if (new ColumnLookup(table)
                .hasForeignIds(FileColumn.of(group.files().get(0).layout().schema()))) {
            throw refusal(first, "carries the Parquet field ids of another table, by which Iceberg would misread it.");
        }
        List<Field> given = new ArrayList<>(present);
        given.addAll(table.partitionColumns());
        group.positions().forEach(file -> absences.see(batch.get(file).entry().path(), given));
        List<Field> storedPartitions =
                table.partitionColumns().stream().filter(present::contains).toList();
        List<Map<String, @Nullable String>> stored = StoredPartitions.read(engine, storedPartitions, group);
        Map<Integer, FileStatistics> measured = group.footersSuffice()
                ? Map.of()
                : RowStatistics.read(engine, table, new FileScan(engine, table, batch, List.of(group)));
        List<Integer> positions = group.positions();
        return IntStream.range(0, positions.size())
                .parallel()
                .filter(i -> footers.get(positions.get(i)).file().rows() > 0)
                .mapToObj(i -> {
                    int file = positions.get(i);
                    FileStatistics statistics =
                            Objects.requireNonNullElseGet(measured.get(file), footers.get(file)::statistics);
                    return describe(batch.get(file).entry(), statistics, stored.get(i))
                            .withCrc32c(FileChecksum.of(
                                    batch.get(file).path(), batch.get(file).location()))
                            .withKeys(FileWriter.keysOf(batch.get(file).path(), table, engine));
                })
                .toList();
    }

    private DataFile describe(DataFile file, FileStatistics statistics, Map<String, @Nullable String> storedPartition) {
        requireValues(statistics, file.path());
        return file.withPartitionValues(partitionOf(file.path(), storedPartition))
                .withStats(statistics.toJson());
    }

    /** Other engines read a file by the table's types and names, and convert nothing. */
    private List<Field> columnsOf(StoredSchema schema, String path) {
        List<Field> present = new ArrayList<>();
        for (StoredColumn stored : schema.columns()) {
            Field column = table.schema().stream()
                    .filter(candidate -> candidate.physicalName().equals(stored.name()))
                    .findFirst()
                    .orElseThrow(() -> refusal(path, unknown(stored.name())));
            if (stored.notedType().isPresent()) {
                throw refusal(
                        path,
                        "has a %s in the column '%s', which other engines would read as bare numbers or bytes.%s"
                                .formatted(stored.notedType().get(), column.name(), Conversions.STORED_TYPES_HINT));
            }
            DataType expected = Types.physical(column.type());
            if (!stored.type().equals(expected) || stored.nonstandardType().isPresent()) {
                throw refusal(path, "does not store the column '%s' as a %s.".formatted(column.name(), expected));
            }
            present.add(column);
        }
        return present;
    }

    private String unknown(String name) {
        String reason = table.column(name)
                .map(column -> "stores under the name '" + column.physicalName() + "'")
                .orElse("lacks");
        return "has a column '%s', which the table %s.".formatted(name, reason);
    }

    private void requireValues(FileStatistics statistics, String path) {
        for (Field column : table.schema()) {
            boolean hasCount = column.type().isScalar() && !table.partitionBy().contains(column.name());
            if (hasCount && !column.nullable() && !statistics.rulesOutNulls(column)) {
                throw refusal(path, "may hold nulls in the column '" + column.name() + "', which allows none.");
            }
        }
    }

    private Map<String, @Nullable String> partitionOf(String path, Map<String, @Nullable String> stored) {
        Map<String, @Nullable String> named = HiveFolders.valuesIn(path);
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (String column : table.partitionBy()) {
            if (!stored.containsKey(column) && !named.containsKey(column)) {
                throw LedgerlineException.badRequest(
                        "%1$s has no column '%2$s' and lies in no folder named %2$s=VALUE.".formatted(path, column));
            }
            String value = stored.containsKey(column) ? stored.get(column) : named.get(column);
            if (Objects.equals(value, "")) {
                throw LedgerlineException.badRequest(
                        "%s has an empty value for '%s', which a partition would keep as null."
                                .formatted(path, column));
            }
            values.put(column, value);
        }
        return values;
    }

    private static LedgerlineException refusal(String file, String problem) {
        return LedgerlineException.badRequest(file + " " + problem + " Append it without --register to copy its rows.");
    }
}
