package dev.ledgerline.spark;

import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.FileSourceOptions;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.execution.datasources.v2.FilePartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetPartitionReaderFactory;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.util.SerializableConfiguration;
import scala.Option;
import scala.collection.immutable.Map$;

/** Spark's own Parquet reader, under {@link FixedSettings}. */
final class ParquetReaders extends FilePartitionReaderFactory {
    private static final long serialVersionUID = 1;

    private final ParquetPartitionReaderFactory parquet;

    /** @param stored the columns that are read from the files, under their physical names */
    ParquetReaders(
            Broadcast<SerializableConfiguration> hadoop,
            ReadColumns columns,
            StructType stored,
            Filter[] rowGroupFilters) {
        SQLConf settings =
                FixedSettings.forReading(SparkSession.active().sessionState().conf());
        this.parquet = new ParquetPartitionReaderFactory(
                settings,
                hadoop,
                columns.layout().fileSchema(),
                stored,
                columns.constant(),
                rowGroupFilters,
                Option.empty(),
                FixedSettings.apply(() -> new ParquetOptions(Map$.MODULE$.<String, String>empty(), settings)));
    }

    /** Hadoop's settings for reading these columns. */
    static Broadcast<SerializableConfiguration> settings(SparkSession spark, StructType stored) {
        Configuration hadoop = FixedSettings.hadoop(spark);
        hadoop.set(ParquetInputFormat.READ_SUPPORT_CLASS, ParquetReadSupport.class.getName());
        hadoop.set(ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA(), stored.json());
        return SerializableConfiguration.broadcast(spark.sparkContext(), hadoop);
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
        return FixedSettings.apply(() -> parquet.buildReader(file));
    }

    @Override
    public PartitionReader<ColumnarBatch> buildColumnarReader(PartitionedFile file) {
        return FixedSettings.apply(() -> parquet.buildColumnarReader(file));
    }
}
