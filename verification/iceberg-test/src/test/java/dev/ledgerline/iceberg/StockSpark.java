package dev.ledgerline.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator, and a Spark session that reaches it through Iceberg's runtime alone. */
abstract class StockSpark {
    /** Each column goes through a few awkward values and null, at a pace of its own. */
    static final String COLUMNS = """
            id,
            array(true, false, null)[id % 3] AS ok,
            array(-128Y, 127Y, 0Y, null)[id % 4] AS tiny,
            array(-32768S, 7S, null)[id % 3] AS small,
            array(-2147483648, 5, 2147483647, 0, null)[id % 5] AS whole,
            array(9007199254740993L, 9007199254740992L, null)[id % 3] AS big,
            array(0.1F, -1.5F, 16777216F, null)[id % 4] AS ratio,
            array(0.1D, 1e300D, double('-inf'), 2.5D, null)[id % 5] AS kg,
            array(double('NaN'), 1D, 2D)[id div 20 % 3] AS odd,
            CAST(array(1.5, -999.99, null)[id % 3] AS decimal(5,2)) AS fee,
            CAST(array('9999999999999999999999999999.9999999999', '-0.0000000001', null)[id % 3] AS decimal(38,10)) AS wide,
            array(DATE '2026-12-01', DATE '1969-12-31', DATE '2026-12-02', null)[id % 4] AS day,
            array(TIMESTAMP '2026-12-01 08:00:00.000001', TIMESTAMP '1969-12-31 23:59:59.5', null)[id % 3] AS seen,
            array(TIMESTAMP_NTZ '2026-12-01 08:00:00', TIMESTAMP_NTZ '9999-12-31 23:59:59.999999', null)[id % 3] AS clock,
            array('a/b', '50%25', 'k=v w', '北京😀', 'x:y#z?', repeat('p', 40) || 'q', null)[id % 7] AS region,
            array(x'00FF', x'', null)[id % 3] AS seal,
            IF(id % 4 = 0, null, named_struct('width', int(id), 'inner', named_struct('label', 'L' || id))) AS box,
            array(array('a', null), array(), null)[id % 3] AS tags,
            IF(id % 5 = 0, null, map('k', array(named_struct('n', id)))) AS extras""";

    /** Each selects some of the first 60 rows, and not all. */
    static final List<String> FILTERS = List.of(
            "id BETWEEN 18 AND 22",
            "id IN (1, 59) OR NOT ok",
            "tiny < 0 AND small IS NOT NULL",
            "whole NOT IN (5, 0)",
            "big = 9007199254740993",
            "ratio = CAST(0.1 AS FLOAT)",
            "kg >= 2.5",
            "kg = CAST('-inf' AS DOUBLE)",
            "odd = CAST('NaN' AS DOUBLE)",
            "kg IN (CAST('-inf' AS DOUBLE), 2.5)",
            "odd <> 1",
            "fee = 1.5",
            "wide < 0",
            "seen > TIMESTAMP '2026-12-01 08:00:00'",
            "clock >= '9999-12-31 23:59:59.999999'",
            "day = DATE '1969-12-31'",
            "day <> DATE '2026-12-01'",
            "day IS DISTINCT FROM DATE '2026-12-01'",
            "NOT (day < DATE '2026-12-02')",
            "day IS NULL OR region = 'a/b'",
            "day < DATE '2026-12-01' OR region = 'a/b'",
            "day <> DATE '2026-12-01' OR region = 'a/b'",
            "region NOT LIKE 'k%' OR day = DATE '2026-12-01'",
            "region LIKE '北京%' OR id = 6",
            "year(day) = 1969",
            "region IN ('50%25', '北京😀')",
            "region NOT IN ('a/b', 'k=v w')",
            "region LIKE 'pppppppppppppppppppppppppppppppppppp%'",
            "region NOT LIKE 'k%'",
            "region LIKE '%v%'",
            "box.width > 50",
            "box.inner.label = 'L7'",
            "box IS NULL",
            "tags IS NULL");

    static Path folder;
    static Coordinator coordinator;
    static LedgerlineClient client;
    static Rows rows;
    static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        coordinator =
                Coordinator.start(CoordinatorConfig.of(folder.resolve("a store").toString(), folder.resolve("local"))
                        .withHeapBytes(256 << 20));
        client = LedgerlineClient.connect(coordinator.url());
        rows = new Rows(client);
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.driver.bindAddress", "127.0.0.1")
                .config("spark.sql.shuffle.partitions", 1)
                .config("spark.sql.warehouse.dir", folder.resolve("warehouse").toString())
                .config("spark.sql.datetime.java8API.enabled", true)
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .config("spark.sql.catalog.ledger", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.ledger.type", "rest")
                .config("spark.sql.catalog.ledger.uri", coordinator.url() + "/iceberg")
                .config("spark.sql.catalog.ledger.cache-enabled", false)
                .getOrCreate();
        spark.sql("USE ledger.default");
    }

    @AfterAll
    static void stop() {
        spark.stop();
        client.close();
        coordinator.close();
    }

    static Path parquet(String select) throws IOException {
        return parquet(spark.sql(select));
    }

    static Path parquet(Dataset<Row> content) throws IOException {
        Path output = Files.createTempDirectory(folder, "batch").resolve("rows");
        content.coalesce(1).write().parquet(output.toString());
        try (Stream<Path> files = Files.list(output)) {
            return files.filter(file -> file.toString().endsWith(".parquet"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    static Path batch(int from, int to) throws IOException {
        return parquet("SELECT " + COLUMNS + " FROM range(" + from + ", " + to + ", 1, 1)");
    }

    static void append(String table, Path file, String... partitionBy) {
        rows.append(table, List.of(file), AppendOptions.DEFAULTS.withPartitionBy(List.of(partitionBy)));
    }

    static List<String> same(String sql) {
        List<String> result = fromSpark(sql);
        assertThat(result).as(sql).isEqualTo(query(sql, At.newest()));
        return result;
    }

    static List<String> fromSpark(String sql) {
        return spark.sql(sql).collectAsList().stream()
                .map(Values::spell)
                .sorted()
                .toList();
    }

    static List<String> query(String sql, At at) {
        List<String> spelled = new ArrayList<>();
        try (Query query = rows.query(sql, at)) {
            query.read(result -> {
                while (result.next()) {
                    List<Object> row = new ArrayList<>();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(result.getObject(column));
                    }
                    spelled.add(Values.spell(row));
                }
            });
        }
        return spelled.stream().sorted().toList();
    }
}
