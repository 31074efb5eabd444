package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.spark.scan.FilePart;
import dev.ledgerline.spark.scan.TaskInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts, minima, maxima and limits read few files, and large files are shared among tasks. */
class NeedlessReadsTest extends OnSpark {
    private static final String ROWS = """
        SELECT id, nullif(id % 20, 3) AS part, if(id = 7, double('NaN'), id / 4) AS kg, repeat('é', 40) || id AS note,
        timestamp_micros(id * 1000 + 7) AS at, CAST(id / 8 AS DECIMAL(30, 3)) AS fee, CAST(NULL AS INT) AS nothing
        FROM range(0, 200, 1, 1)""";

    @BeforeAll
    static void fill() {
        sql(
                "CREATE TEMPORARY VIEW frugal_model AS " + ROWS,
                "CREATE TABLE ledger.frugal PARTITIONED BY (part) AS " + ROWS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT count(*) AS n FROM %s | from the log but for 0",
                "SELECT count(*) AS n FROM %s WHERE part > 17 OR part IS NULL | from the log but for 0",
                "SELECT count(*) AS n, min(id) FROM %s WHERE part = 99 | from the log but for 0",
                "SELECT part, count(*) AS n FROM %s WHERE part <> 4 GROUP BY part | from the log but for 0",
                "SELECT min(part), max(part), max(nothing) FROM %s | from the log but for 0",
                "SELECT min(id), max(id), min(at), max(at), max(fee), count(*) AS n FROM %s | from the log but for 2",
                "SELECT min(kg), max(kg), min(note), max(note), count(*) AS n FROM %s | files",
                "SELECT (SELECT min(id) FROM %1$s) AS a, (SELECT max(id) FROM %1$s) AS b | Subquery",
                "SELECT part, max(id) FROM %s GROUP BY part | 20 files RuntimeFilters",
                "SELECT count(part), count(nothing) FROM %s | 20 files RuntimeFilters",
                "SELECT count(*) AS n, min(id) FROM %s WHERE id > 50 AND part < 9 | Filter",
                "SELECT count(*) AS n FROM %s WHERE part %% 2 = 1 | Filter"
            })
    void theLogGivesTheAnswersThatTheRowsDo(String query, String inPlan) {
        assertThat(rows(query.formatted("ledger.frugal"))).isEqualTo(rows(query.formatted("frugal_model")));
        assertThat(spark.sql(query.formatted("ledger.frugal"))
                        .queryExecution()
                        .executedPlan()
                        .toString())
                .contains(inPlan);
    }

    @Test
    void looseAndMissingStatisticsChangeNoAnswer() {
        sql("CREATE TABLE ledger.loosened PARTITIONED BY (part) AS " + ROWS);
        TableClient table = client.table("loosened");
        List<DataFile> files = table.plan(PlanRequest.where("part IN (8, 9)")).toList();
        table.commit(Actions.of(
                List.of(
                        files.get(0),
                        files.get(1)
                                .withStats("{\"numRecords\":10,\"minValues\":{\"id\":-5},\"maxValues\":{\"id\":999}}")),
                List.of()));

        assertThat(rows("SELECT count(*) AS n, min(id) AS low, max(id) AS high FROM ledger.loosened"))
                .containsExactly("{\"n\":200,\"low\":0,\"high\":199}");
    }

    @ParameterizedTest
    @CsvSource({"guarded_count, count(*)", "guarded_max, max(id)"})
    void anAnswerFromTheLogIsAReadThatGuardsAnOverwrite(String name, String aggregate) {
        sql("CREATE TABLE ledger." + name + " PARTITIONED BY (part) AS SELECT id, id AS part FROM range(4)");
        long seen = number("SELECT " + aggregate + " FROM ledger." + name);
        client.table(name).commit(Actions.of(List.of(), paths(name, "part = 1")));
        Dataset<Row> stale =
                spark.createDataset(List.of(seen), Encoders.LONG()).selectExpr("value AS id", "0L AS part");

        assertThatThrownBy(() -> stale.write().mode("overwrite").insertInto("ledger." + name))
                .hasStackTraceContaining("readVersion");
        assertThat(number("SELECT count(*) FROM ledger." + name)).isEqualTo(3);
    }

    @Test
    void aSmallLimitIsOneTask() {
        Dataset<Row> few = spark.sql("SELECT id FROM ledger.frugal WHERE part > 1 LIMIT 35");

        assertThat(few.collectAsList()).hasSize(35).doesNotHaveDuplicates();
        assertThat(tasksOf(few)).hasSize(1);
        assertThat(rows("FROM ledger.frugal LIMIT 500")).isEqualTo(rows("FROM frugal_model"));
    }

    @Test
    void theTasksOfALargeFileReadEachRowOnce() throws IOException {
        sql("CREATE TABLE ledger.shared (id BIGINT)");
        Path folder = Path.of(client.table("shared").describe().location());
        spark.range(0, 100_000, 1, 1)
                .write()
                .option("parquet.block.size", 20_000)
                .parquet(folder + "/in");
        Path file;
        try (Stream<Path> written = Files.list(folder.resolve("in"))) {
            file = written.filter(path -> path.toString().endsWith(".parquet"))
                    .findFirst()
                    .orElseThrow();
        }
        // The last part must reach the true end.
        DataFile large = DataFile.of(folder.relativize(file).toString(), Files.size(file) / 2);
        client.table("shared").commit(Actions.of(List.of(large), List.of()));
        sql("SET spark.sql.files.maxPartitionBytes = 30000");
        try {
            assertThat(tasksOf(spark.table("ledger.shared"))).hasSizeGreaterThan(3);
            assertThat(rows("SELECT count(id) AS n, count(DISTINCT id) AS ids FROM ledger.shared"))
                    .containsExactly("{\"n\":100000,\"ids\":100000}");

            List<DataFile> small = IntStream.range(0, 10_001)
                    .mapToObj(i -> DataFile.of("f" + i, 100))
                    .toList();
            client.table("shared").alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
            client.table("shared").commit(Actions.of(small, List.of()));
            List<FilePart> parts = tasksOf(spark.table("ledger.shared")).stream()
                    .flatMap(TaskInput::parts)
                    .toList();
            List<FilePart> ofLarge = FilePart.cut(large, 30_000);
            assertThat(parts).hasSize(small.size() + ofLarge.size()).containsAll(ofLarge);
        } finally {
            sql("RESET spark.sql.files.maxPartitionBytes");
        }
    }

    private static List<TaskInput> tasksOf(Dataset<Row> rows) {
        DataSourceV2ScanRelation table = Trees.nodes(
                        rows.queryExecution().optimizedPlan(), DataSourceV2ScanRelation.class)
                .get(0);
        return Stream.of(table.scan().toBatch().planInputPartitions())
                .map(TaskInput.class::cast)
                .toList();
    }
}
