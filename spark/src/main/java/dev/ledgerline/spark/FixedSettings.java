package dev.ledgerline.spark;

import dev.ledgerline.spark.io.StoreFileSystem;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** The settings under which Spark's code converts a table's values. A session's own never change a value. */
public final class FixedSettings {
    /** These only choose how fast files are read. */
    private static final List<String> HARMLESS = List.of(
            "spark.sql.codegen.maxFields",
            "spark.sql.codegen.wholeStage",
            "spark.sql.columnVector.offheap.enabled",
            "spark.sql.parquet.columnarReaderBatchSize",
            "spark.sql.parquet.enableNestedColumnVectorizedReader",
            "spark.sql.parquet.enableVectorizedReader",
            "spark.sql.parquet.filterPushdown");

    /** Spark's reader looks for these among Hadoop's settings. */
    private static final List<String> NEEDED_IN_HADOOP = List.of(
            "spark.sql.caseSensitive",
            "spark.sql.legacy.parquet.nanosAsLong",
            "spark.sql.parquet.binaryAsString",
            "spark.sql.parquet.inferTimestampNTZ.enabled",
            "spark.sql.parquet.int96AsTimestamp");

    private static final SQLConf FIXED = create();

    private FixedSettings() {}

    private static SQLConf create() {
        SQLConf settings = new SQLConf();
        // In the legacy calendar, old dates are stored days away from what they mean, which only Spark undoes. A file
        // that Spark has marked as legacy is converted all the same.
        settings.setConfString(SQLConf.PARQUET_REBASE_MODE_IN_WRITE().key(), "CORRECTED");
        settings.setConfString(SQLConf.PARQUET_REBASE_MODE_IN_READ().key(), "CORRECTED");
        settings.setConfString(SQLConf.PARQUET_INT96_REBASE_MODE_IN_READ().key(), "CORRECTED");
        // java.sql.Date lacks ten days of 1582, and depends on the machine's zone.
        settings.setConfString(SQLConf.DATETIME_JAVA8API_ENABLED().key(), "true");
        // Passing over a file would give a wrong answer, and lose its rows for good in a rewrite.
        settings.setConfString(SQLConf.IGNORE_MISSING_FILES().key(), "false");
        settings.setConfString(SQLConf.IGNORE_CORRUPT_FILES().key(), "false");
        return settings;
    }

    public static SQLConf forReading(SQLConf session) {
        SQLConf settings = create();
        HARMLESS.forEach(key -> settings.setConfString(key, session.getConfString(key)));
        return settings;
    }

    /** What it takes to read a table's files. */
    public static Configuration hadoop(SparkSession spark) {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        hadoop.getValByRegex("^spark\\.sql\\.").keySet().forEach(hadoop::unset);
        NEEDED_IN_HADOOP.forEach(key -> hadoop.set(key, FIXED.getConfString(key)));
        StoreFileSystem.register(hadoop);
        return hadoop;
    }

    public static <T> T apply(Supplier<T> work) {
        return SQLConf.withExistingConf(FIXED, work::get);
    }
}
