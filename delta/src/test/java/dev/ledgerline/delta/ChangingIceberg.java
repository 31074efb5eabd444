package dev.ledgerline.delta;

import dev.ledgerline.delta.importer.FileSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;

/** An Iceberg table with position deletes and changes of columns, whose files may come back under their names. */
final class ChangingIceberg implements ChangingSource {
    private final Path folder;
    private final Table table;
    private long nextId = 100;
    private int names;

    ChangingIceberg(Path folder) {
        this.folder = folder;
        Schema schema = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));
        table = new HadoopTables()
                .create(
                        schema,
                        PartitionSpec.unpartitioned(),
                        Map.of("write.parquet.compression-codec", "uncompressed"),
                        folder.toString());
        append(folder.resolve("data/first.parquet"));
    }

    @Override
    public String change(Random random) {
        List<DataFile> files = files();
        DataFile file = files.get(random.nextInt(files.size()));
        Path fresh = folder.resolve("data/" + nextId + "-"
                + (random.nextBoolean() ? new UUID(random.nextLong(), random.nextLong()) : "export") + ".parquet");
        List<Types.NestedField> columns = table.schema().columns();
        String newest = columns.get(columns.size() - 1).name();
        switch (random.nextInt(7)) {
            case 0 -> {
                return "append " + append(fresh).location();
            }
            case 1, 2 -> {
                return "replace " + replace(file).location();
            }
            case 3 -> {
                deleteRow(file, random.nextInt(3));
                return "delete a row of " + file.location();
            }
            case 4, 5 -> {
                addColumn(fresh);
                return "add a column, and " + fresh;
            }
            default -> {
                renameNewest();
                return "rename " + newest;
            }
        }
    }

    /** Only a column that no import has taken over yet can be renamed without ending the imports. */
    void renameNewest() {
        List<Types.NestedField> columns = table.schema().columns();
        table.updateSchema()
                .renameColumn(columns.get(columns.size() - 1).name(), "c" + names++)
                .commit();
    }

    /** With a file that holds it, and has a deleted row. */
    void addColumn(Path file) {
        table.updateSchema().addColumn("c" + names++, Types.LongType.get()).commit();
        deleteRow(append(file), 0);
    }

    DataFile replace(DataFile file) {
        table.newDelete().deleteFile(file).commit();
        table.io().deleteFile(file.location());
        return append(Path.of(file.location()));
    }

    DataFile append(Path path) {
        try {
            DataWriter<Record> writer = Parquet.writeData(outputOf(path))
                    .forTable(table)
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            try (writer) {
                for (int i = 0; i < 3; i++) {
                    Record row = GenericRecord.create(table.schema());
                    for (int column = 0; column < row.size(); column++) {
                        row.set(column, nextId++);
                    }
                    writer.write(row);
                }
            }
            table.newAppend().appendFile(writer.toDataFile()).commit();
            return writer.toDataFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void deleteRow(DataFile file, long position) {
        try {
            PositionDeleteWriter<Record> writer = Parquet.writeDeletes(
                            outputOf(folder.resolve("data/deletes-" + nextId++ + ".parquet")))
                    .withSpec(table.spec())
                    .buildPositionWriter();
            try (writer) {
                writer.write(PositionDelete.<Record>create().set(file.location(), position));
            }
            table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private OutputFile outputOf(Path path) {
        return table.io().newOutputFile(path.toString());
    }

    private List<DataFile> files() {
        List<DataFile> files = new ArrayList<>();
        for (FileScanTask task : table.newScan().planFiles()) {
            files.add(task.file());
        }
        files.sort(Comparator.comparing(DataFile::location));
        return files;
    }

    @Override
    public FileSource open(Workspace workspace) {
        return workspace.iceberg(((BaseTable) table).operations().current().metadataFileLocation());
    }

    @Override
    public List<String> rows() {
        List<String> rows = new ArrayList<>();
        try (var records = IcebergGenerics.read(table).build()) {
            for (Record record : records) {
                Map<String, Object> row = new HashMap<>();
                table.schema().columns().forEach(column -> row.put(column.name(), record.getField(column.name())));
                rows.add(ChangingSource.textOf(row));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows.stream().sorted().toList();
    }

    @Override
    public void retire() {
        files().forEach(file -> table.io().deleteFile(file.location()));
    }
}
