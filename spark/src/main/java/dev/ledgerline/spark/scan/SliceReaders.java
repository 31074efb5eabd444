package dev.ledgerline.spark.scan;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.io.FooterCheck;
import dev.ledgerline.spark.io.StoreFileSystem;
import dev.ledgerline.spark.io.UnknownColumns;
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
import org.roaringbitmap.RoaringBitmap;

/**
 * On an executor, hands a task's files, one after another, to Spark's own Parquet reader.
 *
 * @param unfiltered skips no row groups, for files whose footers may be wrong
 * @param stored the columns that are read from the files, under their physical names
 * @param tested those by which row groups are skipped
 * @param live null if the table had no deletion vectors when it was loaded
 */
public record SliceReaders(
        PartitionReaderFactory parquet,
        PartitionReaderFactory unfiltered,
        StructType stored,
        StructType tested,
        ChangedColumns changed,
        StructType constants,
        FileColumns hidden,
        PartitionFilter partitions,
        Broadcast<SerializableConfiguration> hadoop,
        @Nullable UnknownColumns unknown,
        @Nullable LiveRows live)
        implements PartitionReaderFactory {

    public static SliceReaders of(ReadColumns columns, Pushed pushed, boolean forRewrite) {
        Filter[] rowGroupFilters = pushed.rowGroupFilters().toArray(Filter[]::new);
        SparkSession spark = SparkSession.active();
        ColumnLayout layout = columns.layout();
        StructType stored = Schemas.physical(columns.stored(), layout.schema());
        Broadcast<SerializableConfiguration> hadoop = ParquetReaders.settings(spark, stored, layout);
        PartitionReaderFactory filtered = new ParquetReaders(hadoop, columns, stored, rowGroupFilters);
        PartitionReaderFactory unfiltered =
                rowGroupFilters.length == 0 ? filtered : new ParquetReaders(hadoop, columns, stored, new Filter[0]);
        UnknownColumns unknown =
                forRewrite ? new UnknownColumns(layout.writtenSchema(), layout.changed(), hadoop.value()) : null;
        List<String> tested = Stream.of(rowGroupFilters)
                .flatMap(filter -> Stream.of(filter.v2references()))
                .map(path -> path[0])
                .distinct()
                .toList();
        return new SliceReaders(
                filtered,
                unfiltered,
                stored,
                Schemas.select(layout.schema(), tested),
                layout.changed(),
                columns.constant(),
                FileColumns.of(layout),
                pushed.partitions(),
                hadoop,
                unknown,
                layout.hasVectors() ? LiveRows.of(columns) : null);
    }

    @Override
    public boolean supportColumnarReads(InputPartition slice) {
        return parquet.supportColumnarReads(slice);
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition slice) {
        return read((TaskInput) slice, PartitionReaderFactory::createReader, LiveRows::inRows);
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition slice) {
        return read((TaskInput) slice, PartitionReaderFactory::createColumnarReader, LiveRows::inBatches);
    }

    private interface Skipping<T> {
        PartitionReader<T> apply(LiveRows live, PartitionReader<T> all, RoaringBitmap deleted);
    }

    private <T> PartitionReader<T> read(
            TaskInput input,
            BiFunction<PartitionReaderFactory, FilePartition, PartitionReader<T>> open,
            Skipping<T> skipping) {
        String folder = input.table().location();
        FooterCheck footers =
                new FooterCheck(folder, stored, tested, changed, hadoop.value().value());
        return new ChainedReader<>(
                input.parts()
                        .filter(part -> partitions.holdsIn(part.partitionValues()))
                        .iterator(),
                planned -> {
                    FilePart part = planned.lasting(folder, footers::storeAt);
                    if (unknown != null) {
                        unknown.requireNoneIn(part.file().location(folder));
                    }
                    if (live == null && part.vector() != null) {
                        throw LedgerlineException.conflict(
                                "The table has gained deletion vectors since this query began. Start it again.",
                                input.table().version());
                    }
                    PartitionReader<T> all = open.apply(
                            footers.requireReadable(part) ? parquet : unfiltered,
                            new FilePartition(0, new PartitionedFile[] {partitioned(part, folder)}));
                    return live == null ? all : skipping.apply(live, all, DeletedRows.of(part.vector()));
                });
    }

    private PartitionedFile partitioned(FilePart part, String folder) {
        DataFile file = part.file();
        Object[] values = Stream.of(constants.fields())
                .map(column -> constant(column, file))
                .toArray();
        return new PartitionedFile(
                new GenericInternalRow(values),
                SparkPath.fromPath(StoreFileSystem.pathOf(file.location(folder))),
                part.start(),
                part.length(),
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
