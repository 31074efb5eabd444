package dev.ledgerline.spark;

import dev.ledgerline.client.DataFile;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * On an executor, fetches a slice's files and hands them to Spark's own Parquet reader.
 *
 * @param unfiltered skips no row groups, for files whose footers may be wrong
 * @param stored the columns that are read from the files, under their physical names
 */
record SliceReaders(
        PartitionReaderFactory parquet,
        PartitionReaderFactory unfiltered,
        StructType stored,
        StructType constants,
        FileColumns hidden,
        Broadcast<SerializableConfiguration> hadoop,
        @Nullable UnknownColumns unknown)
        implements PartitionReaderFactory {
    /** Covers every row group, whatever size was committed. */
    private static final long WHOLE_FILE = 1L << 60;

    static SliceReaders of(ReadColumns columns, Filter[] rowGroupFilters, boolean forRewrite) {
        SparkSession spark = SparkSession.active();
        Layout layout = columns.layout();
        StructType stored = Schemas.physical(columns.stored(), layout.schema());
        Broadcast<SerializableConfiguration> hadoop = ParquetReaders.settings(spark, stored);
        PartitionReaderFactory filtered = new ParquetReaders(hadoop, columns, stored, rowGroupFilters);
        PartitionReaderFactory unfiltered =
                rowGroupFilters.length == 0 ? filtered : new ParquetReaders(hadoop, columns, stored, new Filter[0]);
        UnknownColumns unknown = forRewrite ? new UnknownColumns(layout.writtenSchema(), hadoop.value()) : null;
        return new SliceReaders(
                filtered, unfiltered, stored, columns.constant(), FileColumns.of(layout), hadoop, unknown);
    }

    @Override
    public boolean supportColumnarReads(InputPartition slice) {
        return parquet.supportColumnarReads(slice);
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition slice) {
        return read((Slice) slice, PartitionReaderFactory::createReader);
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition slice) {
        return read((Slice) slice, PartitionReaderFactory::createColumnarReader);
    }

    private <T> T read(Slice slice, BiFunction<PartitionReaderFactory, FilePartition, T> open) {
        String folder = slice.table().location();
        List<DataFile> files = slice.fetch();
        if (unknown != null) {
            files.forEach(file -> unknown.requireNoneIn(file.location(folder)));
        }
        boolean reliable = FooterCheck.requireReadable(
                folder, files, stored, hadoop.value().value());
        return open.apply(
                reliable ? parquet : unfiltered,
                new FilePartition(
                        0, files.stream().map(file -> partitioned(file, folder)).toArray(PartitionedFile[]::new)));
    }

    private PartitionedFile partitioned(DataFile file, String folder) {
        Object[] values = Stream.of(constants.fields())
                .map(column -> constant(column, file))
                .toArray();
        return new PartitionedFile(
                new GenericInternalRow(values),
                SparkPath.fromPath(StoreFileSystem.pathOf(file.location(folder))),
                0,
                WHOLE_FILE,
                new String[0],
                file.modificationTime(),
                file.size(),
                scala.collection.immutable.Map$.MODULE$.empty());
    }

    private @Nullable Object constant(StructField column, DataFile file) {
        if (column.name().equals(hidden.file())) {
            return UTF8String.fromString(file.path());
        }
        if (column.name().equals(hidden.group())) {
            return FileGroups.groupOf(file.path());
        }
        return PartitionText.parse(file.partitionValues().get(column.name()), column.dataType());
    }
}
