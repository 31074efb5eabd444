package dev.ledgerline.rows.append;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.data.Footer;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.PartitionPaths;
import dev.ledgerline.rows.data.StoredPartitions;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.source.ParquetSchemas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes Parquet files under a table's folder as entries of the table, from their footers. */
final class Registration {
    /** Bounds the scratch space that copies from S3 take, and DuckDB's memory. */
    private static final int BATCH_FILES = 5_000;

    private final Engine engine;
    private final String location;
    private final String prefix;
    private final TableDefinition table;
    private final TableFolder folder;

    private record Read(LocalFile file, Footer footer) {}

    Registration(Engine engine, TableInfo info) {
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
        for (int from = 0; from < files.size(); from += BATCH_FILES) {
            List<LocalFile> batch =
                    folder.fetch(files.subList(from, Math.min(files.size(), from + BATCH_FILES)), engine.scratch());
            List<Footer> footers =
                    Footer.read(table, batch.stream().map(LocalFile::path).toList());
            Map<Object, List<Read>> bySchema = new LinkedHashMap<>();
            for (int i = 0; i < batch.size(); i++) {
                bySchema.computeIfAbsent(footers.get(i).schema(), unseen -> new ArrayList<>())
                        .add(new Read(batch.get(i), footers.get(i)));
            }
            bySchema.values().forEach(alike -> entries.addAll(describe(alike)));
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

    private List<DataFile> describe(List<Read> alike) {
        List<Path> paths = alike.stream().map(read -> read.file.path()).toList();
        ParquetSchemas.Schema schema =
                ParquetSchemas.of(engine, paths.subList(0, 1)).get(0);
        List<Field> present = columnsOf(schema, alike.get(0).file.entry().path());
        List<Field> storedPartitions =
                table.partitionColumns().stream().filter(present::contains).toList();
        List<Map<String, @Nullable String>> stored = StoredPartitions.read(engine, storedPartitions, paths);
        return IntStream.range(0, alike.size())
                .parallel()
                .filter(i -> alike.get(i).footer.rows() > 0)
                .mapToObj(i -> describe(alike.get(i).file.entry(), alike.get(i).footer, stored.get(i)))
                .toList();
    }

    private DataFile describe(DataFile file, Footer footer, Map<String, @Nullable String> storedPartition) {
        requireValues(footer, file.path());
        return file.withPartitionValues(partitionOf(file.path(), storedPartition))
                .withStats(footer.statistics());
    }

    /** Other engines read a file by the table's types and names, and convert nothing. */
    private List<Field> columnsOf(ParquetSchemas.Schema schema, String path) {
        List<Field> present = new ArrayList<>();
        for (Field stored : schema.columns()) {
            Field column = table.schema().stream()
                    .filter(candidate -> candidate.physicalName().equals(stored.name()))
                    .findFirst()
                    .orElseThrow(() -> refusal(path, "has a column '" + stored.name() + "', which the table lacks."));
            DataType expected = Types.physical(column.type());
            if (!stored.type().equals(expected) || schema.converted().contains(stored.name())) {
                throw refusal(path, "does not store the column '%s' as a %s.".formatted(column.name(), expected));
            }
            present.add(column);
        }
        // Iceberg's readers go by a file's ids if it has any, whatever its columns are named.
        List<Integer> ownIds =
                Fields.all(present).stream().map(Field::mappingId).toList();
        if (!schema.fieldIds().isEmpty() && !schema.fieldIds().equals(ownIds)) {
            throw refusal(path, "carries the Parquet field ids of another table, by which Iceberg would misread it.");
        }
        return present;
    }

    private void requireValues(Footer footer, String path) {
        for (Field column : table.schema()) {
            boolean hasCount = column.type().isScalar() && !table.partitionBy().contains(column.name());
            if (hasCount && !column.nullable() && !footer.rulesOutNulls(column)) {
                throw refusal(path, "may hold nulls in the column '" + column.name() + "', which allows none.");
            }
        }
    }

    private Map<String, @Nullable String> partitionOf(String path, Map<String, @Nullable String> stored) {
        Map<String, @Nullable String> named = PartitionPaths.valuesIn(path);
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
