package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.FixedSettings;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.FileSourceOptions;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.execution.datasources.v2.FilePartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetPartitionReaderFactory;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.util.SerializableConfiguration;
import scala.Option;
import scala.collection.immutable.Map$;

/** Spark's own Parquet reader, under {@link FixedSettings}. With deletion vectors, each row's position follows its stored columns. */
final class ParquetReaders extends FilePartitionReaderFactory {
    private static final long serialVersionUID = 1;

    private static final StructField POSITION =
            DataTypes.createStructField(ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME(), DataTypes.LongType, true);

    private final ParquetPartitionReaderFactory parquet;
    private final StructType returned;

    /** @param stored the columns that are read from the files, under their physical names */
    ParquetReaders(
            Broadcast<SerializableConfiguration> hadoop,
            ReadColumns columns,
            StructType stored,
            Filter[] rowGroupFilters) {
        SQLConf settings =
                FixedSettings.forReading(SparkSession.active().sessionState().conf());
        this.returned = columns.layout().hasVectors()
                ? new StructType(Stream.of(
                                columns.stored().fields(),
                                new StructField[] {POSITION},
                                columns.constant().fields())
                        .flatMap(Stream::of)
                        .toArray(StructField[]::new))
                : columns.all();
        this.parquet = new ParquetPartitionReaderFactory(
                settings,
                hadoop,
                columns.layout().fileSchema(),
                requested(stored, columns.layout()),
                columns.constant().asNullable(),
                rowGroupFilters,
                Option.empty(),
                FixedSettings.apply(() -> new ParquetOptions(Map$.MODULE$.<String, String>empty(), settings)));
    }

    /** Hadoop's settings for reading these columns. */
    static Broadcast<SerializableConfiguration> settings(SparkSession spark, StructType stored, ColumnLayout layout) {
        Configuration hadoop = FixedSettings.hadoop(spark);
        hadoop.set(ParquetInputFormat.READ_SUPPORT_CLASS, ParquetReadSupport.class.getName());
        hadoop.set(
                ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA(),
                requested(stored, layout).json());
        return SerializableConfiguration.broadcast(spark.sparkContext(), hadoop);
    }

    /**
     * All is nullable, so that {@link RequiredValues} sees each null. Spark fills a column of exactly one name with the
     * rows' positions, so that name is asked for in another letter case.
     */
    private static StructType requested(StructType stored, ColumnLayout layout) {
        String reserved = ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME();
        StructType own = new StructType(Stream.of(stored.asNullable().fields())
                .map(column -> column.name().equals(reserved)
                        ? column.copy(
                                reserved.toUpperCase(Locale.ROOT),
                                column.dataType(),
                                column.nullable(),
                                column.metadata())
                        : column)
                .toArray(StructField[]::new));
        return layout.hasVectors() ? own.add(POSITION) : own;
    }

    @Override
    public FileSourceOptions options() {
        return parquet.options();
    }

    @Override
    public boolean supportColumnarReads(InputPartition files) {
        return parquet.supportColumnarReads(files);
    }

    @Override
    public PartitionReader<InternalRow> buildReader(PartitionedFile file) {
        return new RequiredValues(returned, file).inRows(FixedSettings.apply(() -> parquet.buildReader(file)));
    }

    @Override
    public PartitionReader<ColumnarBatch> buildColumnarReader(PartitionedFile file) {
        return new RequiredValues(returned, file)
                .inBatches(FixedSettings.apply(() -> parquet.buildColumnarReader(file)));
    }
}
