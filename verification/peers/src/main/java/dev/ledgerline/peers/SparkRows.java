package dev.ledgerline.peers;

import dev.ledgerline.api.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;

/** Delta on Spark as a {@link RowsEngine.Remote}. */
public final class SparkRows {
    private static final String MERGE = """
            MERGE INTO shipments t USING parquet.`%s` s ON t.shipment_id = s.shipment_id AND t.event_time = s.event_time
            WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""";

    private SparkRows() {}

    /** Takes the table's location, the number of tasks, and optionally the coordinators of the catalog {@code ledger}. */
    public static void main(String[] arguments) throws IOException {
        int tasks = Integer.parseInt(arguments[1]);
        SparkSession.Builder session = SparkTable.session(Path.of(System.getProperty("java.io.tmpdir")))
                .master("local[" + tasks + "]")
                .config("spark.sql.shuffle.partitions", tasks);
        if (arguments[0].startsWith("s3://")) {
            session.config("spark.hadoop.fs.s3a.endpoint", System.getenv("AWS_ENDPOINT_URL_S3"))
                    .config("spark.hadoop.fs.s3a.endpoint.region", System.getenv("AWS_REGION"))
                    .config("spark.hadoop.fs.s3a.path.style.access", true)
                    .config(
                            "spark.hadoop.fs.s3a.aws.credentials.provider",
                            "software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider");
        }
        SparkSession spark = session.getOrCreate();
        if (arguments.length > 2) {
            spark.conf().set("spark.sql.catalog.ledger", "dev.ledgerline.spark.LedgerlineCatalog");
            spark.conf().set("spark.sql.catalog.ledger.coordinator", arguments[2]);
        }
        spark.sql("CREATE TABLE shipments USING delta LOCATION '" + arguments[0].replace("s3://", "s3a://") + "'");
        BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = requests.readLine(); line != null; line = requests.readLine()) {
            String[] request = Json.mapper().readValue(line, String[].class);
            Object answer = request[0].equals("query")
                    ? spark.sql(request[1]).collectAsList().stream()
                            .map(row -> row.get(0))
                            .findFirst()
                            .orElse("")
                    : spark.sql(MERGE.formatted(request[1])).first().getAs("num_updated_rows");
            System.out.println(RowsEngine.Remote.ANSWER + answer);
        }
        System.exit(0);
    }
}
