package dev.ledgerline.spark.write;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Keys;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.Conformance;
import dev.ledgerline.parquet.FileIdentity;
import dev.ledgerline.parquet.FileKeys;
import dev.ledgerline.parquet.FooterStatistics;
import dev.ledgerline.parquet.PartitionPaths;
import dev.ledgerline.parquet.WrittenFile;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.PaddedRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.ProjectingInternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.OutputWriter;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Writes one task's rows, which come sorted by partition. Each file is written on local disk, where its footer is cheap
 * to read, and then copied into the store. Small files wait there for more, so that they share one note for vacuum.
 */
public final class TaskWriter implements DataWriter<InternalRow> {
    private static final long MOST_WAITING_BYTES = 64 << 20;

    private final TaskWriters settings;
    private final TableStore store;
    private final TableDefinition table;
    private final ColumnLookup columns;
    private final FooterStatistics footers;
    private final Conformance conformance;
    private final List<ValueCheck> checks;
    private final Consumer<InternalRow> rowCheck;
    private final boolean reportsPartitions;
    private final StructType partitionSchema;
    private final UnsafeProjection partitionOf;
    /** Null if the table has no CHAR column. */
    private final @Nullable UnsafeProjection unpadded;
    /** Spark leaves the hidden columns that a rewrite has named at the end of its rows. */
    private final ProjectingInternalRow withoutHidden;

    private final String localPrefix =
            Utils.getLocalDir(SparkEnv.get().conf()) + "/ledgerline-" + UUID.randomUUID() + "-";
    private final List<DataFile> written = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final List<Path> spills = new ArrayList<>();

    /** How many of the written files are in the store. The others wait on local disk. */
    private int stored;

    private long waitingBytes;
    private @Nullable OutputWriter file;
    private @Nullable UnsafeRow partition;
    private Map<String, @Nullable String> partitionValues = Map.of();
    private long rows;

    public TaskWriter(TaskWriters settings) {
        this(settings, row -> {}, false);
    }

    TaskWriter(TaskWriters settings, Consumer<InternalRow> rowCheck, boolean reportsPartitions) {
        this.rowCheck = rowCheck;
        this.reportsPartitions = reportsPartitions;
        StructType schema = settings.layout().schema();
        this.settings = settings;
        this.table = settings.parsedDefinition();
        this.columns = new ColumnLookup(table);
        this.footers = FooterStatistics.ofSparksFiles(table);
        this.conformance = new Conformance(table);
        this.checks = ValueCheck.of(schema);
        this.store = new TableStore(settings.table());
        this.partitionSchema = settings.layout().partitionSchema();
        List<Expression> keys = Stream.of(partitionSchema.fields())
                .<Expression>map(key -> new BoundReference(schema.fieldIndex(key.name()), key.dataType(), true))
                .toList();
        this.withoutHidden = new ProjectingInternalRow(
                schema,
                Trees.seq(IntStream.range(0, schema.size())
                                .<Object>mapToObj(i -> i)
                                .toList())
                        .toIndexedSeq());
        this.unpadded = Stream.of(schema.fields()).anyMatch(Schemas::isPadded)
                ? UnsafeProjection.create(Trees.seq(PaddedRows.unpadded(settings.layout())))
                : null;
        this.partitionOf =
                UnsafeProjection.create(CollectionConverters.asScala(keys).toSeq());
    }

    @Override
    public void write(InternalRow given) throws IOException {
        rowCheck.accept(given);
        InternalRow row = unpadded == null ? given : unpadded.apply(given);
        UnsafeRow key = partitionOf.apply(row);
        OutputWriter out = file;
        if (out == null || !key.equals(partition) || rows == settings.rowsPerFile()) {
            finishFile();
            out = startFile(key);
        }
        for (ValueCheck check : checks) {
            check.require(row);
        }
        withoutHidden.project(row);
        out.write(row.numFields() > withoutHidden.numFields() ? withoutHidden : row);
        rows++;
    }

    private OutputWriter startFile(UnsafeRow key) {
        partition = key.copy();
        partitionValues = new LinkedHashMap<>();
        for (int i = 0; i < partitionSchema.size(); i++) {
            StructField column = partitionSchema.fields()[i];
            partitionValues.put(column.name(), PartitionText.format(key.get(i, column.dataType()), column));
        }
        rows = 0;
        file = settings.open(local(written.size()));
        return file;
    }

    /** The next row begins another. */
    void finishFile() throws IOException {
        if (!closeFile()) {
            return;
        }
        Path local = local(written.size());
        WrittenFile.finish(local, columns);
        long size = Files.size(local);
        long now = System.currentTimeMillis();
        String path = PartitionPaths.newPath(partitionValues, FileIdentity.of(local, now));
        FooterStatistics.Described footer = footers.read(local, path);
        String stats = footer.statistics()
                .conforming(conformance.isMetBy(footer.file()))
                .toJson();
        written.add(new DataFile(
                path,
                size,
                now,
                partitionValues,
                stats,
                true,
                null,
                Keys.spilling(FileKeys.of(local, table), this::newSpill)));
        waitingBytes += size;
        if (waitingBytes >= MOST_WAITING_BYTES || written.size() - stored == WriteNotes.PATHS_PER_NOTE) {
            storeWaiting();
        }
    }

    private void storeWaiting() throws IOException {
        notes.addAll(store.note(pathsFrom(stored)));
        for (; stored < written.size(); stored++) {
            store.put(written.get(stored).path(), local(stored));
            Files.delete(local(stored));
        }
        waitingBytes = 0;
    }

    private List<String> pathsFrom(int first) {
        return written.stream().skip(first).map(DataFile::path).toList();
    }

    private Path newSpill() {
        Path spill = Path.of(localPrefix + "keys-" + spills.size());
        spills.add(spill);
        return spill;
    }

    private Path local(int number) {
        return Path.of(localPrefix + number);
    }

    private boolean closeFile() {
        OutputWriter open = file;
        file = null;
        if (open != null) {
            open.close();
        }
        return open != null;
    }

    @Override
    public WriterCommitMessage commit() throws IOException {
        finishFile();
        if (written.isEmpty()) {
            return new Handle(Change.EMPTY).toMessage();
        }
        storeWaiting();
        Handle runs = store.recordBy(
                table,
                change -> written.forEach(add -> change.add(
                        add.path(),
                        add.size(),
                        add.modificationTime(),
                        add.partitionValues(),
                        add.stats(),
                        add.keys(),
                        true)));
        return new Handle(runs.change(), notes, reportsPartitions ? partitions() : List.of()).toMessage();
    }

    private List<List<@Nullable String>> partitions() {
        return written.stream()
                .map(add -> settings.layout().partitionBy().stream()
                        .<@Nullable String>map(add.partitionValues()::get)
                        .toList())
                .distinct()
                .toList();
    }

    @Override
    public void abort() {
        store.delete(pathsFrom(0));
        store.withdraw(notes);
    }

    @Override
    public void close() throws IOException {
        try {
            closeFile();
        } finally {
            for (int number = stored; number <= written.size(); number++) {
                Files.deleteIfExists(local(number));
            }
            for (Path spill : spills) {
                Files.deleteIfExists(spill);
            }
        }
    }
}
