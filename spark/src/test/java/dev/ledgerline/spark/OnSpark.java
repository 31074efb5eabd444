package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.struct;
import static org.apache.spark.sql.functions.to_json;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.internal.SessionState;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;

/** Gives all test classes one Spark cluster, one Ledgerline cluster on a directory, and one coordinator on S3. */
@Timeout(600)
abstract class OnSpark {
    static final Path FOLDER =
            Path.of("target", "on-spark", UUID.randomUUID().toString()).toAbsolutePath();
    static Product product;
    static SparkSession spark;
    static LedgerlineClient client;

    @BeforeAll
    static void startOnce() throws IOException {
        if (spark == null) {
            product = Product.in(Files.createDirectories(FOLDER));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                product.close();
                FileUtils.deleteQuietly(FOLDER.toFile());
            }));
            String coordinators = product.cluster(2, 0).url();
            S3Server s3 = S3Server.shared();
            product.environment().putAll(s3.environment());
            client = LedgerlineClient.connect(coordinators);

            spark = SparkCluster.start(FOLDER, coordinators, s3.environment());
            spark.conf().set("spark.sql.catalog.bucket", LedgerlineCatalog.class.getName());
            spark.conf()
                    .set(
                            "spark.sql.catalog.bucket.coordinator",
                            product.coordinator(s3.newLocation()).url());
            product.environment().put("LEDGERLINE_COORDINATOR", coordinators);
        }
    }

    static void sql(String... statements) {
        Stream.of(statements).forEach(spark::sql);
    }

    /** A statement that has loaded its tables and has yet to run, so that a test can race it. */
    static QueryExecution analyzed(String statement) throws ParseException {
        SessionState session = ((org.apache.spark.sql.classic.SparkSession) spark).sessionState();
        QueryExecution waiting =
                session.executePlan(session.sqlParser().parsePlan(statement), CommandExecutionMode.ALL());
        waiting.assertAnalyzed();
        return waiting;
    }

    static long version(String table) {
        return client.table(table).describe().version();
    }

    /** The rows as JSON, in an order that does not depend on the plan. */
    static List<String> rows(String query) {
        Map<String, String> exact = Map.of(
                "timestampFormat", "yyyy-MM-dd HH:mm:ss.SSSSSS", "timestampNTZFormat", "yyyy-MM-dd HH:mm:ss.SSSSSS");
        return spark.sql(query).select(to_json(struct(col("*")), exact)).as(Encoders.STRING()).collectAsList().stream()
                .sorted()
                .toList();
    }

    static long number(String query) {
        return ((Number) spark.sql(query).first().get(0)).longValue();
    }

    static List<String> paths(String table, String where) {
        return client.table(table).plan(PlanRequest.where(where)).toList().stream()
                .map(DataFile::path)
                .toList();
    }

    /** The data files in a table's folder, whether or not any version lists them. */
    static long filesOnDisk(String table) throws IOException {
        try (Stream<Path> all =
                Files.walk(Path.of(client.table(table).describe().location()))) {
            return all.filter(path -> path.toString().endsWith(".parquet")).count();
        }
    }
}
