package dev.ledgerline.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** Starts Spark with two executor processes on loopback, from the jars that these tests run on. */
final class SparkCluster {
    private SparkCluster() {}

    static SparkSession start(Path folder, String coordinators, Map<String, String> executorEnvironment) {
        SparkConf settings = settings(folder, coordinators)
                .setMaster("local-cluster[2,2,1024]")
                .set("spark.executor.extraClassPath", System.getProperty("java.class.path"))
                .set("spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1");
        executorEnvironment.forEach(settings::setExecutorEnv);
        makeSparkHome();
        return SparkSession.builder().config(settings).getOrCreate();
    }

    /** The catalog {@code ledger} is Ledgerline's, and the default one is Delta Lake's. */
    static SparkConf settings(Path folder, String coordinators) {
        return new SparkConf()
                .setAppName("ledgerline-test")
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.driver.bindAddress", "127.0.0.1")
                .set("spark.ui.enabled", "false")
                .set("spark.local.dir", folder.resolve("spark").toString())
                .set("spark.sql.warehouse.dir", folder.resolve("warehouse").toString())
                .set("spark.sql.shuffle.partitions", "4")
                .set("spark.sql.session.timeZone", "Asia/Kolkata")
                .set("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
                .set("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
                .set("spark.databricks.delta.snapshotPartitions", "1")
                .set("spark.sql.catalog.ledger", LedgerlineCatalog.class.getName())
                .set("spark.sql.catalog.ledger.coordinator", coordinators);
    }

    /** Spark's workers insist on an installation to start executors from, though it may be empty. */
    private static void makeSparkHome() {
        Path home = Path.of(System.getenv("SPARK_HOME"));
        try {
            Files.createDirectories(home.resolve("jars"));
            Files.writeString(home.resolve("RELEASE"), "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
