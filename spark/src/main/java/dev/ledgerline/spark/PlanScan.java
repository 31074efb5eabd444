package dev.ledgerline.spark;

import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a plan, with one task for each slice. */
class PlanScan implements SupportsReportStatistics, Batch {
    /** Above this, a table is too large to broadcast anyway, which is all that its size decides. */
    private static final int MOST_FILES_TO_MEASURE = 10_000;

    private record Size(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    private final ReadColumns columns;
    private final Filter[] rowGroupFilters;
    private volatile FileSelection files;
    private @Nullable Size size;

    PlanScan(FileSelection files, ReadColumns columns, Filter[] rowGroupFilters) {
        this.files = files;
        this.columns = columns;
        this.rowGroupFilters = rowGroupFilters;
    }

    final FileSelection files() {
        return files;
    }

    final synchronized void narrowTo(IntStream groups) {
        files = files.narrowedTo(groups);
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
    public synchronized Statistics estimateStatistics() {
        if (size == null) {
            boolean few = files.files() <= MOST_FILES_TO_MEASURE;
            size = new Size(few ? OptionalLong.of(files.sizeInBytes()) : OptionalLong.empty(), OptionalLong.empty());
        }
        return size;
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        return files.slices().toArray(InputPartition[]::new);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        PartitionReaderFactory stored = SliceReaders.of(columns, rowGroupFilters, rewritesFiles());
        boolean pads = rewritesFiles() && Stream.of(columns.all().fieldNames()).anyMatch(columns.layout()::isPadded);
        return pads ? new PaddedRows(stored, columns) : stored;
    }

    boolean rewritesFiles() {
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
                        && Arrays.equals(rowGroupFilters, scan.rowGroupFilters));
    }

    @Override
    public final int hashCode() {
        return Objects.hash(files.table(), files.where(), columns);
    }
}
