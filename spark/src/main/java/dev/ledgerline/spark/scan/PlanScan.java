package dev.ledgerline.spark.scan;

import dev.ledgerline.client.DataFile;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a plan. */
public class PlanScan implements SupportsReportStatistics, Batch {
    /** The driver lists no larger plan. It is too large to broadcast anyway, which is all that its size decides. */
    private static final int MOST_FILES_TO_LIST = 10_000;

    record Size(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    private final ReadColumns columns;
    private final Pushed pushed;
    private volatile FileSelection files;
    private @Nullable List<DataFile> listed;
    private @Nullable List<TaskInput> tasks;

    public PlanScan(FileSelection files, ReadColumns columns, Pushed pushed) {
        this.files = files;
        this.columns = columns;
        this.pushed = pushed;
    }

    public final FileSelection files() {
        return files;
    }

    public final synchronized void narrowTo(IntStream groups) {
        files = files.narrowedTo(groups);
        tasks = null;
    }

    /** Those that its rows are made from, or chosen by. */
    public final Set<String> columnsUsed() {
        return Stream.of(columns.all(), pushed.partitions().columns())
                .flatMap(some -> Stream.of(some.fieldNames()))
                .collect(Collectors.toSet());
    }

    @Override
    public StructType readSchema() {
        return columns.all();
    }

    @Override
    public String description() {
        String where = files.where() == null ? "" : " where " + files.where();
        return "Ledgerline version " + files.table().version() + ", " + files.files() + " files" + where;
    }

    @Override
    public Statistics estimateStatistics() {
        if (files.files() > MOST_FILES_TO_LIST) {
            return new Size(OptionalLong.empty(), OptionalLong.empty());
        }
        return new Size(
                OptionalLong.of(listed().stream().mapToLong(DataFile::size).sum()), OptionalLong.empty());
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public synchronized InputPartition[] planInputPartitions() {
        if (tasks == null) {
            tasks = divide();
        }
        return tasks.toArray(InputPartition[]::new);
    }

    List<TaskInput> divide() {
        if (pushed.hasFixedTasks() || files.files() == 0) {
            return SlicedFiles.each(files, Long.MAX_VALUE);
        } else if (pushed.needsFewRows()) {
            // One task opens files until Spark has enough. Each further task would open one in vain.
            return List.of(new SlicedFiles(files.slices(), Long.MAX_VALUE));
        }
        return files.files() <= MOST_FILES_TO_LIST
                ? ListedFiles.divide(files.table(), listed())
                : SlicedFiles.divide(files);
    }

    private synchronized List<DataFile> listed() {
        if (listed == null) {
            listed = files.list(file -> true);
        }
        return listed;
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        PartitionReaderFactory stored = SliceReaders.of(columns, pushed, rewritesFiles());
        boolean pads = Stream.of(columns.all().fieldNames()).anyMatch(columns.layout()::isPadded);
        return pads ? new PaddedRows(stored, columns) : stored;
    }

    public boolean rewritesFiles() {
        return false;
    }

    /** Lets Spark run a subquery once that a query uses twice. A rewrite's scan narrows, and so is like no other. */
    @Override
    public final boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof PlanScan scan
                        && !rewritesFiles()
                        && !scan.rewritesFiles()
                        && files.equals(scan.files)
                        && columns.equals(scan.columns)
                        && pushed.equals(scan.pushed)
                        && readSchema().equals(scan.readSchema()));
    }

    @Override
    public final int hashCode() {
        return Objects.hash(files.table(), files.where(), columns);
    }
}
