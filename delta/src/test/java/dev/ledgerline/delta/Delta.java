package dev.ledgerline.delta;

import io.delta.kernel.Scan;
import io.delta.kernel.Table;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.expressions.AlwaysTrue;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.data.ScanStateRow;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;

/** Delta Lake's own writers and readers: the judges of these tests. */
final class Delta {
    private static final SparkSession SPARK = SparkSession.builder()
            .master("local[2]")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config(
                    "spark.sql.warehouse.dir",
                    Path.of("target/warehouse").toAbsolutePath().toString())
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.shuffle.partitions", 1)
            .config("spark.sql.codegen.wholeStage", false)
            .config("spark.databricks.delta.snapshotPartitions", 1)
            // With an unreconciled compaction, as one public table has, Spark would bring removed files back.
            .config("spark.databricks.delta.deltaLog.minorCompaction.useForReads", false)
            .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
            .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
            .getOrCreate();

    private Delta() {}

    static SparkSession spark() {
        return SPARK;
    }

    /** Runs statements in which {@code $T} stands for the table. */
    static void sql(Path table, String... statements) {
        for (String statement : statements) {
            SPARK.sql(statement.replace("$T", "delta.`" + table + "`")).collectAsList();
        }
    }

    static Dataset<org.apache.spark.sql.Row> read(Path table) {
        return SPARK.read().format("delta").load(table.toString());
    }

    static List<String> rows(Path table) {
        return rows(read(table));
    }

    static List<String> rows(Dataset<org.apache.spark.sql.Row> rows) {
        return rows.collectAsList().stream()
                .map(org.apache.spark.sql.Row::json)
                .sorted()
                .toList();
    }

    /** Reads every data file through Delta Kernel. */
    static long countRowsWithKernel(Path table) throws IOException {
        return readWithKernel(table, AlwaysTrue.ALWAYS_TRUE).size();
    }

    /** All rows of the files that Delta Kernel keeps for the filter. */
    static List<Row> readWithKernel(Path table, Predicate filter) throws IOException {
        Engine engine = DefaultEngine.create(new Configuration());
        Scan scan = Table.forPath(engine, table.toString())
                .getLatestSnapshot(engine)
                .getScanBuilder()
                .withFilter(filter)
                .build();
        Row state = scan.getScanState(engine);
        List<Row> rows = new ArrayList<>();
        for (FilteredColumnarBatch files : scan.getScanFiles(engine).toInMemoryList()) {
            for (Row file : files.getRows().toInMemoryList()) {
                CloseableIterator<io.delta.kernel.data.ColumnarBatch> stored = engine.getParquetHandler()
                        .readParquetFiles(
                                Utils.singletonCloseableIterator(InternalScanFileUtils.getAddFileStatus(file)),
                                ScanStateRow.getPhysicalDataReadSchema(state),
                                Optional.empty())
                        .map(read -> read.getData());
                for (FilteredColumnarBatch batch :
                        Scan.transformPhysicalData(engine, state, file, stored).toInMemoryList()) {
                    rows.addAll(batch.getRows().toInMemoryList());
                }
            }
        }
        return rows;
    }
}
