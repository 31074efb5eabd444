package dev.ledgerline.rows.verify;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.RowStatistics;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetCheckTest {
    private static final String ROWS = """
            SELECT unnest([9007199254740993, NULL]) AS id, 0.1::FLOAT AS kg, 'NaN'::DOUBLE AS cm, repeat('é', 40) AS note,
                12345678901234567.89::DECIMAL(20,2) AS price, TIMESTAMPTZ '2026-12-01 08:00:00.001999' AS seen""";

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.client.create(
                "t", table("id long; kg float; cm double; note string; price decimal(20,2); seen timestamp"));
    }

    @Test
    void exactAndCutShortStatisticsAreTrue() {
        cluster.rows.register("t", List.of(cluster.putParquet("t", "exact", ROWS)), AppendOptions.DEFAULTS);
        commit("none", ROWS, null);
        commit(
                "cut",
                ROWS,
                "{'maxValues':{'cm':'NaN','seen':'2026-12-01T08:00:00.001Z','note':'" + "é".repeat(32) + "'}}");

        assertThat(problems(cluster)).isEmpty();
    }

    @Test
    void eachFalseStatisticIsFound() {
        Map<String, String> claims = Map.of(
                "{'numRecords':3}", "the number of rows was committed as 3, but its rows give 2",
                "{'nullCount':{'id':0}}", "the null count of 'id'",
                "{'maxValues':{'id':9007199254740992}}", "the maximum of 'id'",
                "{'minValues':{'kg':0.11}}", "the minimum of 'kg'",
                "{'maxValues':{'cm':1e300}}", "the maximum of 'cm'",
                "{'maxValues':{'note':'éé'}}", "the maximum of 'note'",
                "{'minValues':{'price':12345678901234567.90}}", "the minimum of 'price'",
                "{'maxValues':{'seen':'2026-12-01T08:00:00.001998Z'}}", "the maximum of 'seen'");
        claims.forEach((statistics, problem) -> commit("file" + problem.hashCode(), ROWS, statistics));

        List<String> problems = problems(cluster);

        assertThat(problems).hasSameSizeAs(claims.values());
        claims.values().forEach(problem -> assertThat(problems)
                .anyMatch(found -> found.contains(problem.hashCode() + ": " + problem)));
    }

    @Test
    void aWideTableIsCheckedToItsLastColumnInLittleMemory() {
        List<String> names = IntStream.range(0, 1_000).mapToObj(i -> "c" + i).toList();
        TableDefinition wide = table(String.join(" long; ", names) + " long");
        cluster.client.create("wide", wide);
        Path path =
                Path.of(cluster.putParquet("wide", "file", "SELECT 7::BIGINT " + String.join(", 7::BIGINT ", names)));
        DataFile entry = DataFile.of("file", 0).withStats("{\"minValues\":{\"c0\":7,\"c999\":8}}");
        List<LocalFile> files = List.of(new LocalFile(entry, path));

        try (Engine engine = Engine.open()) {
            engine.execute("SET memory_limit = '400MiB'; SET threads = 2");
            FileScan scan = new FileScan(engine, wide, files);

            assertThat(StatisticsCheck.falsehoods(engine, wide, files, scan.groups()))
                    .singleElement()
                    .asString()
                    .contains("the minimum of 'c999' was committed as 8");
            assertThat(RowStatistics.read(engine, wide, scan).get(0).toJson()).contains("\"c0\":0", "\"c999\":0");
        }
    }

    @Test
    void aSmallTablesLogCountsAsStoredObjects() {
        long before = cluster.client.table("t").verify().objects();
        commit("file", ROWS, null);

        assertThat(before).isPositive();
        assertThat(cluster.client.table("t").verify().objects()).isGreaterThan(before);
    }

    @Test
    void everyFaultyFileAmongSoundOnesIsNamed() throws IOException {
        Path folder = Path.of(cluster.store("t").location());
        List.of("sound", "missing", "longer", "junk", "damaged").forEach(name -> commit(name, ROWS, null));
        commit("mistyped", "SELECT 1::DOUBLE AS id", null);
        Files.delete(folder.resolve("missing"));
        Files.write(folder.resolve("longer"), new byte[1], StandardOpenOption.APPEND);
        byte[] bytes = Files.readAllBytes(folder.resolve("sound"));
        Files.write(folder.resolve("junk"), new byte[bytes.length]);
        Arrays.fill(bytes, 4, 24, (byte) -1);
        Files.write(folder.resolve("damaged"), bytes);

        assertThat(problems(cluster).stream().sorted())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("/damaged cannot be read"),
                        problem -> assertThat(problem).contains("/junk cannot be read as Parquet"),
                        problem -> assertThat(problem).contains("/longer has"),
                        problem -> assertThat(problem).contains("/missing is missing"),
                        problem -> assertThat(problem).contains("/mistyped: the column 'id' is a double"));
    }

    @Test
    void filesInS3AreNamedByTheirUrls(@TempDir Path other) {
        try (TestCluster inS3 = new TestCluster(other, S3Server.shared().newLocation())) {
            inS3.client.create("t", table("id long"));
            String gone = inS3.putParquet("t", "gone", "SELECT 1::BIGINT AS id");
            String wrong = inS3.putParquet("t", "wrong", "SELECT 'one' AS id");
            inS3.commit("t", "gone", null);
            inS3.commit("t", "wrong", null);
            inS3.store("t").delete(List.of("gone"));

            assertThat(problems(inS3))
                    .satisfiesExactly(
                            problem -> assertThat(problem).startsWith(gone + " is missing"),
                            problem -> assertThat(problem).startsWith(wrong + ": the column 'id' is a string"));
        }
    }

    @Test
    void aLetterCaseOrAFormThatOnlyOtherEnginesMisreadIsANotice() {
        cluster.client.create("u", table("id long; seen timestamp_ntz"));
        cluster.putParquet("u", "capital", "SELECT 1::BIGINT AS ID");
        cluster.putParquet("u", "millis", "SELECT '2026-12-01'::TIMESTAMP_MS AS seen");
        List.of("capital", "millis").forEach(path -> cluster.commit("u", path, null));
        List<String> notices = new ArrayList<>();

        assertThat(problems(cluster, "u", notices::add)).isEmpty();
        assertThat(notices)
                .satisfiesExactlyInAnyOrder(
                        notice -> assertThat(notice).contains("/capital spells the column 'id' as 'ID'"),
                        notice -> assertThat(notice).contains("/millis", "milliseconds", "Iceberg for Java"));
    }

    @Test
    void aFalsePartitionValueAndANullInARequiredColumnAreFound() throws IOException {
        Field id = new Field("id", DataType.Primitive.LONG, false, Map.of());
        cluster.client.create(
                "u", TableDefinition.of(List.of(id, Field.of("p", DataType.Primitive.STRING)), List.of("p")));
        Map<String, String> files = Map.of(
                "sound", "SELECT 1::BIGINT AS id, 'a' AS p",
                "bare", "SELECT 1::BIGINT AS id",
                "mixed", "SELECT 1::BIGINT AS id, unnest(['a', 'b']) AS p",
                "null", "SELECT NULL::BIGINT AS id, 'a' AS p");
        for (Map.Entry<String, String> file : files.entrySet()) {
            long size = Files.size(Path.of(cluster.putParquet("u", file.getKey(), file.getValue())));
            DataFile entry = DataFile.of(file.getKey(), size).withPartitionValues(Map.of("p", "a"));
            cluster.client.table("u").commit(Actions.of(List.of(entry), List.of()));
        }

        assertThat(problems(cluster, "u", notice -> fail(notice)).stream().sorted())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("/mixed: its rows have other values of [p]"),
                        problem -> assertThat(problem).contains("/null: it holds a null in 'id'"));
    }

    private void commit(String path, String select, @Nullable String statistics) {
        cluster.putParquet("t", path, select);
        cluster.commit("t", path, statistics == null ? null : statistics.replace('\'', '"'));
    }

    private static List<String> problems(TestCluster cluster) {
        return problems(cluster, "t", notice -> fail(notice));
    }

    private static List<String> problems(TestCluster cluster, String name, Consumer<String> notices) {
        TableClient table = cluster.client.table(name);
        return new ParquetCheck()
                .problemsOf(
                        table.describe(),
                        table.plan(PlanRequest.ALL.withStats(true)).toList(),
                        notices);
    }
}
