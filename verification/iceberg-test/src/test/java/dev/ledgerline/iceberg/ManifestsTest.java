package dev.ledgerline.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.actions.SparkActions;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Spark, Flink and Iceberg's own reader plan from real manifests, and agree with {@code ledgerline query} or fail. */
class ManifestsTest extends StockSpark {
    private static final Map<String, String> WAREHOUSE = Map.of("warehouse", "manifests");

    @BeforeAll
    static void fill() throws IOException {
        for (String name : List.of("plain", "mapped")) {
            String catalog = "spark.sql.catalog." + name;
            spark.conf().set(catalog, "org.apache.iceberg.spark.SparkCatalog");
            spark.conf().set(catalog + ".type", "rest");
            spark.conf().set(catalog + ".uri", coordinator.url() + "/iceberg");
            spark.conf().set(catalog + ".warehouse", "manifests");
            spark.conf().set(catalog + ".cache-enabled", false);
        }
        spark.conf().set("spark.sql.catalog.mapped.header.Ledgerline-Name-Mapping", true);
        spark.sql("USE plain.default");
        for (int first = 0; first < 60; first += 20) {
            Path batch = batch(first, first + 20);
            append("shipments", batch, "day", "region");
            append("unpartitioned", batch);
        }
    }

    @Test
    void everyTypeReadsTheSame() {
        for (String table : List.of("shipments", "unpartitioned")) {
            assertThat(same("SELECT * FROM " + table)).hasSize(60);
            same("SELECT count(*), count(kg), count(box.width) FROM " + table);
            same("SELECT count(day), count(tags), min(whole), max(seen), max(region), min(day) FROM " + table);
        }
    }

    @ParameterizedTest
    @FieldSource("FILTERS")
    void filtersSelectTheSameRows(String where) {
        // Iceberg fails when it tests a null partition value for a prefix.
        String table = where.contains("LIKE") ? "unpartitioned" : "shipments";
        assertThat(same("SELECT id FROM " + table + " WHERE " + where)).isNotEmpty();
    }

    @Test
    void partitionsOfEveryTypeReadTheSame() throws IOException {
        Map<String, String> filters = Map.of(
                "ok", "ok",
                "tiny", "tiny = -128",
                "ratio", "ratio <= CAST(0.1 AS FLOAT)",
                "kg", "kg < 2.5",
                "fee", "fee < 1.5",
                "wide", "wide < 1",
                "seen", "seen < TIMESTAMP '2026-12-01 08:00:00.000001'",
                "clock", "clock = '2026-12-01 08:00:00'");
        Path batch = batch(0, 12);
        filters.forEach((column, where) -> {
            append("by_" + column, batch, column);
            assertThat(same("SELECT id, " + column + " FROM by_" + column + " WHERE " + where))
                    .isNotEmpty();
        });
    }

    @Test
    void deletedRowsStayDeleted() throws IOException {
        create("marked", "id", "a");
        append("marked", parquet("SELECT id, id AS a FROM range(0, 100000)"));
        rows.delete("marked", "id < 30000 OR id IN (50000, 50002, 99999)", RewriteOptions.DEFAULTS);
        assertThat(fromSpark("SELECT record_count FROM plain.default.marked.delete_files"))
                .containsExactly("[30003]");

        assertThat(same("SELECT count(*) FROM marked")).containsExactly("[69997]");
        same("SELECT min(id), max(id), sum(a) FROM marked");
        same("SELECT id FROM marked WHERE id BETWEEN 49999 AND 50003");
        assertThat(fromFlink("marked", "id", Map.of())).hasSize(69997).doesNotContain(50002L);
        assertThat(fromSpark("SELECT count(*) FROM `marked@1`")).containsExactly("[100000]");
    }

    @Test
    void anErasureTakesTheManifestsAndEndsALag() throws Exception {
        create("erased", "id");
        client.table("erased").alter(new TableChange(null, null, Map.of("iceberg.lag", "PT1H")));
        append("erased", parquet("SELECT id FROM range(0, 5)"));
        assertThat(same("SELECT id FROM erased")).hasSize(5);
        List<Path> manifests = filesOf("erased").stream()
                .filter(file -> file.toString().endsWith(".avro"))
                .toList();

        rows.erase("erased", "id = 4", RewriteOptions.DEFAULTS, Duration.ofMinutes(2));

        assertThat(manifests).isNotEmpty().noneMatch(Files::exists);
        assertThat(same("SELECT id FROM erased")).hasSize(4);
    }

    @Test
    void looseBoundsAreNoAnswer() throws IOException {
        create("loose", "id");
        commit("loose", "SELECT * FROM VALUES 5L, 7L AS t(id)", "\"minValues\":{\"id\":0},\"maxValues\":{\"id\":1000}");

        assertThat(fromSpark("SELECT min(id), max(id) FROM loose")).containsExactly("[5, 7]");
    }

    @Test
    void aFileWithoutIdsIsKeptFromReadersThatMayGoByPosition() throws Exception {
        create("shuffled", "a", "b");
        commit("shuffled", "SELECT 20L AS b, 10L AS a", "\"numRecords\":1");

        for (ThrowingCallable read : List.<ThrowingCallable>of(
                () -> fromFlink("shuffled", "a", Map.of()),
                () -> IcebergGenerics.read(load("shuffled")).build().forEach(record -> {}),
                () -> fromSpark("SELECT a FROM shuffled"))) {
            assertThatThrownBy(read).hasStackTraceContaining("need-the-header-Ledgerline-Name-Mapping");
        }
        assertThat(fromSpark("SELECT a, b FROM mapped.default.shuffled")).containsExactly("[10, 20]");
    }

    @Test
    void aReaderOfChangesFailsAndNeverMissesOne() throws Exception {
        create("growing", "id");
        append("growing", parquet("SELECT 1L AS id"));
        Table table = load("growing");
        append("growing", parquet("SELECT 2L AS id"));
        table.refresh();

        assertThatThrownBy(() -> table.newIncrementalAppendScan()
                        .fromSnapshotExclusive(1)
                        .planFiles())
                .hasMessageContaining("ancestor");
        assertThatThrownBy(() -> fromFlink("growing", "id", Map.of("start-snapshot-id", "1")))
                .hasMessageContaining("ancestor");
        assertThatThrownBy(() -> fromSpark("SELECT * FROM plain.default.growing.changes"))
                .hasStackTraceContaining("shows-no-history");
        assertThatThrownBy(() -> fromSpark("SELECT * FROM growing VERSION AS OF 1"))
                .hasStackTraceContaining("Cannot find snapshot");
        StreamingQuery stream = spark.readStream()
                .table("growing")
                .writeStream()
                .format("noop")
                .option("checkpointLocation", folder.resolve("checkpoint").toString())
                .trigger(Trigger.AvailableNow())
                .start();
        assertThatThrownBy(stream::awaitTermination).hasStackTraceContaining("shows-no-history");
    }

    @Test
    void noMaintenanceChangesAnyFile() throws Exception {
        create("kept", "id");
        append("kept", parquet("SELECT id FROM range(0, 5)"));
        append("kept", parquet("SELECT id FROM range(5, 9)"));
        rows.optimize("kept", null, null);
        append("kept", parquet("SELECT 9L AS id"));
        Table table = load("kept");
        List<Path> before = filesOf("kept");
        SparkActions actions = SparkActions.get(spark);
        long later = System.currentTimeMillis() + 60_000;

        for (ThrowingCallable attempt : List.<ThrowingCallable>of(
                () -> actions.deleteOrphanFiles(table).olderThan(later).execute(),
                () -> actions.expireSnapshots(table).expireOlderThan(later).execute(),
                () -> actions.rewriteDataFiles(table)
                        .option("rewrite-all", "true")
                        .execute(),
                () -> table.rewriteManifests().clusterBy(file -> 1).commit(),
                () -> table.expireSnapshots().expireOlderThan(later).commit(),
                () -> table.newDelete()
                        .deleteFromRowFilter(Expressions.alwaysTrue())
                        .commit(),
                () -> spark.sql("ALTER TABLE kept SET TBLPROPERTIES ('gc.enabled' = 'true')"),
                () -> spark.sql("INSERT INTO kept VALUES (99)"),
                () -> spark.sql("DELETE FROM kept WHERE id = 1"),
                () -> spark.sql("DROP TABLE kept PURGE"))) {
            assertThatThrownBy(attempt).satisfies(failure -> assertThat(Throwables.getStackTrace(failure))
                    .containsAnyOf("GC is disabled", "are-read-only", "does not support endpoint"));
        }

        assertThat(filesOf("kept"))
                .containsAll(before)
                .noneMatch(file -> !before.contains(file) && file.toString().endsWith(".parquet"));
        assertThat(query("SELECT id FROM kept", At.version(2))).hasSize(9);
        assertThat(same("SELECT id FROM kept")).hasSize(10);
    }

    private static void create(String table, String... columns) {
        List<Field> schema = Stream.of(columns)
                .map(name -> Field.of(name, DataType.Primitive.LONG))
                .toList();
        client.create(table, TableDefinition.of(schema, List.of()).withProperties(Map.of("deletionVectors", "true")));
    }

    /** Commits a file that Spark wrote, which has no field ids. */
    private static void commit(String table, String select, String statistics) throws IOException {
        Path file = Files.move(parquet(select), folder.resolve("a store/" + table + "/direct.parquet"));
        String add = "{\"add\":{\"path\":\"direct.parquet\",\"size\":%d,\"stats\":{%s}}}"
                .formatted(Files.size(file), statistics);
        client.table(table).commit(Actions.jsonLines(add.getBytes(UTF_8)));
    }

    private static List<Path> filesOf(String table) throws IOException {
        try (Stream<Path> all = Files.walk(folder.resolve("a store/" + table))) {
            return all.filter(file -> file.toString().matches(".*(\\.parquet|\\.avro|\\.json|/log/.*\\d)"))
                    .toList();
        }
    }

    private static Table load(String table) throws Exception {
        return Spark3Util.loadIcebergTable(spark, "plain.default." + table);
    }

    private static List<Long> fromFlink(String table, String column, Map<String, String> options) throws IOException {
        return Flink.longs(coordinator.url() + "/iceberg", WAREHOUSE, table, column, options);
    }
}
