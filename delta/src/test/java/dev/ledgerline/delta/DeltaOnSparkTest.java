package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.exporter.DeltaExport;
import dev.ledgerline.delta.importer.DeltaImport;
import dev.ledgerline.delta.log.LogFile;
import dev.ledgerline.delta.log.LogListing;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.delta.DeltaLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delta on Spark writes the tables, and it and Delta Kernel read the exports. */
class DeltaOnSparkTest {
    private static final String ROWS = """
            SELECT id, element_at(array('a b+c%20é', NULL), int(id % 2) + 1) AS port, id / 4 AS kg,
              decimal(id) / 7 AS price, date_add(DATE '2026-12-01', int(id)) AS day,
              named_struct('at', timestamp_micros(id * 1001), 'tags', array(id)) AS box,
              TIMESTAMP_NTZ '2026-12-01 08:00:00' AS local, map('k', binary('v')) AS labels, repeat('z', 40 + int(id)) AS note
            """;

    @TempDir
    Path folder;

    private Path source;
    private Workspace workspace;

    @BeforeEach
    void open() {
        source = folder.resolve("delta");
        workspace = new Workspace(folder);
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'delta.checkpoint.writeStatsAsJson' = 'false', 'delta.checkpoint.writeStatsAsStruct' = 'true'",
                "'delta.checkpointPolicy' = 'v2', 'delta.columnMapping.mode' = 'name', 'delta.enableDeletionVectors' = 'true'",
                "'delta.columnMapping.mode' = 'id', 'delta.enableDeletionVectors' = 'true'"
            })
    void aTableKeepsItsRowsOnTheWayInAndOut(String properties) throws IOException {
        Delta.spark().conf().set("spark.databricks.delta.checkpoint.partSize", 2);
        Delta.sql(
                source,
                "CREATE TABLE $T USING delta PARTITIONED BY (port, local) TBLPROPERTIES (" + properties + ") AS " + ROWS
                        + "FROM range(0, 40, 1, 2)",
                "DELETE FROM $T WHERE id IN (3, 22)");
        checkpoint();
        Delta.sql(source, "DELETE FROM $T WHERE id = 5");
        Map<Path, Long> untouched = Workspace.stamps(source);

        workspace.importFrom(source);
        Path exported = workspace.export();

        assertThat(Workspace.stamps(source)).isEqualTo(untouched);
        assertThat(Delta.rows(exported)).hasSize(37).isEqualTo(Delta.rows(source));
        assertThat(Delta.countRowsWithKernel(exported)).isEqualTo(37);
        assertThat(workspace.files().values().stream()
                        .mapToLong(file -> file.at("/stats/numRecords").asLong())
                        .sum())
                .isEqualTo(37);
        JsonNode first = workspace.files().values().stream()
                .filter(file -> file.at("/stats/minValues/id").asLong(-1) == 0)
                .findFirst()
                .orElseThrow();
        assertThat(first.at("/partitionValues/port").asText()).isEqualTo("a b+c%20é");
        assertThat(first.at("/stats/maxValues/day").asText()).isEqualTo("2026-12-19");
        assertThat(first.at("/stats/maxValues/box/at").asText()).isEqualTo("1970-01-01T00:01:00.018Z");
        assertThat(first.at("/stats/maxValues").has("kg")).isFalse();
    }

    @Test
    void theCopyOfAFileWithADeletionVectorIsCountedByItsOwnRows(@TempDir Path other) throws IOException {
        Path delta = other.resolve("delta");
        Delta.sql(
                delta,
                "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.enableDeletionVectors' = true) AS SELECT id FROM range(0, 10, 1, 1)",
                "DELETE FROM $T WHERE id IN (0, 9)");
        edit(delta, 1, "numRecords\\\":10", "numRecords\\\":8");

        try (Workspace imported = new Workspace(other)) {
            imported.importFrom(delta);

            assertThat(imported.files().values())
                    .map(file -> file.at("/stats/numRecords").asInt())
                    .containsExactly(8);
        }
    }

    @Test
    void underMappingByIdADroppedColumnWithACurrentPhysicalNameIsRefused(@TempDir Path other) throws IOException {
        Path delta = other.resolve("delta");
        Delta.sql(
                delta,
                "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'id') AS SELECT array(named_struct('x', 1)) AS boxes");
        edit(delta, 0, "columnMapping.id\\\":2", "columnMapping.id\\\":9");

        try (Workspace imported = new Workspace(other)) {
            assertThatThrownBy(() -> imported.importFrom(delta)).hasMessageContaining("a dropped column");
        }
    }

    private static void edit(Path delta, int version, String from, String to) throws IOException {
        Path commit = delta.resolve("_delta_log/%020d.json".formatted(version));
        assertThat(commit).content().contains(from);
        Files.writeString(commit, Files.readString(commit).replace(from, to));
    }

    @Test
    void runningAgainCatchesUpEvenAfterTheLogWasCleaned() throws IOException {
        Delta.sql(
                source,
                "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.enableDeletionVectors' = 'true') AS FROM range(0, 30, 1, 3)");
        assertThat(workspace.importFrom(source).adds()).isEqualTo(3);
        assertThat(workspace.importFrom(source).version()).isOne();

        Delta.sql(
                source,
                "DELETE FROM $T WHERE id = 1",
                "ALTER TABLE $T ADD COLUMN note STRING",
                "INSERT INTO $T VALUES (99, 'x')");
        assertThat(workspace.importFrom(source).adds()).isEqualTo(2);
        assertThat(Delta.rows(workspace.export())).isEqualTo(Delta.rows(source));

        Delta.sql(source, "DELETE FROM $T WHERE id IN (2, 99)", "INSERT INTO $T VALUES (100, 'y')");
        checkpoint();
        try (Stream<Path> log = Files.list(source.resolve("_delta_log"))) {
            log.filter(file -> file.toString().matches(".*0[0-4]\\.json"))
                    .forEach(file -> file.toFile().delete());
        }
        workspace.importFrom(source);
        assertThat(Delta.rows(workspace.export())).hasSize(29).isEqualTo(Delta.rows(source));
    }

    @Test
    void aTableMovesInAndOutOnS3() throws IOException {
        Delta.sql(
                source,
                "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.enableDeletionVectors' = 'true') AS FROM range(0, 9, 1, 2)",
                "DELETE FROM $T WHERE id = 1");
        checkpoint();
        Store bucket = Stores.open(S3Server.shared().newLocation());
        try (Stream<Path> files = Files.walk(source)) {
            files.filter(Files::isRegularFile)
                    .forEach(file -> bucket.putFile("delta/" + source.relativize(file), file));
        }
        try (TestResources test = TestResources.create(100 << 20)) {
            Store store = bucket.under("store");
            DeltaImport.run(bucket.under("delta"), null, true, store, "first", test.resources(), count -> {});
            DeltaExport.run(store, "first", At.newest(), bucket.under("out"), test.resources(), count -> {});
        }

        List<String> listed = new ArrayList<>();
        Store out = bucket.under("out");
        for (LogFile file : LogFile.ofCheckpoint(out, new LogListing(out).checkpoint())) {
            file.read(
                    LogFile.Detail.FILES,
                    (kind, add) -> listed.add(add.get("path").asText()));
        }
        for (String uri : listed) {
            String name = uri.substring(bucket.location().length() + 1);
            bucket.getFile(
                    name, 0, Files.createDirectories(folder.resolve("copies")).resolve(name.replace('/', '-')));
        }
        assertThat(Delta.rows(
                        Delta.spark().read().parquet(folder.resolve("copies").toString())))
                .isEqualTo(Delta.rows(source));
    }

    @Test
    void aFeatureThatWouldChangeTheRowsIsRefusedByName() {
        Delta.sql(source, "CREATE TABLE $T (n INT) USING delta TBLPROPERTIES ('delta.enableTypeWidening' = 'true')");

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("typeWidening");
        assertThat(workspace.tableFolder()).doesNotExist();
    }

    @Test
    void aPartitionInTheWritersLocalTimeNeedsThatZone() {
        Delta.spark().conf().set("spark.sql.session.timeZone", "Europe/Oslo");
        Delta.spark().conf().set("spark.databricks.delta.write.utcTimestampPartitionValues", false);
        try {
            Delta.sql(
                    source,
                    "CREATE TABLE $T (n INT, at TIMESTAMP) USING delta PARTITIONED BY (at)",
                    "INSERT INTO $T VALUES (1, '2026-07-01 06:00:00.000001Z'), (2, '2026-12-01 06:00:00Z'), (3, NULL)");
        } finally {
            Delta.spark().conf().set("spark.sql.session.timeZone", "UTC");
            Delta.spark().conf().unset("spark.databricks.delta.write.utcTimestampPartitionValues");
        }
        Delta.sql(source, "INSERT INTO $T VALUES (4, '2027-01-01 06:00:00Z')");

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContainingAll("'at'", "--writer-time-zone");
        assertThat(workspace.withLedger(Ledger::tables)).isEmpty();
        workspace.importFrom(source, ZoneId.of("Europe/Oslo"));

        assertThat(Delta.rows(Delta.read(workspace.export()).selectExpr("concat_ws(' ', n, string(at)) AS row")))
                .map(row -> Workspace.json(row).get("row").asText())
                .containsExactly("1 2026-07-01 06:00:00.000001", "2 2026-12-01 06:00:00", "3", "4 2027-01-01 06:00:00");
    }

    @Test
    void aPaddedColumnIsRefusedAndRulesForWritersAreNamed() {
        Path padded = folder.resolve("padded");
        Delta.sql(padded, "CREATE TABLE $T (code CHAR(5)) USING delta");
        Delta.sql(
                source,
                "CREATE TABLE $T (code VARCHAR(5), n INT DEFAULT 7) USING delta TBLPROPERTIES"
                        + " ('delta.appendOnly' = 'true', 'delta.feature.allowColumnDefaults' = 'supported')",
                "ALTER TABLE $T SET TBLPROPERTIES ('delta.logRetentionDuration' = 'interval 90 days')",
                "ALTER TABLE $T ADD CONSTRAINT positive CHECK (n > 0)");

        assertThatThrownBy(() -> workspace.importFrom(padded)).hasMessageContainingAll("'code'", "char(5)", "RTRIM");
        assertThat(String.join(", ", workspace.importFrom(source).unenforcedRules()))
                .contains("length limit of 'code'", "default of 'n'", "constraint 'positive'", "appendOnly")
                .contains("the setting delta.logRetentionDuration");
    }

    @Test
    void filesThatOnlyTheirColumnIdsMakeReadableAreRefused() throws IOException {
        Delta.sql(
                source,
                "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'id') AS SELECT 1 AS n");
        Path commit = source.resolve("_delta_log/00000000000000000000.json");
        Files.writeString(commit, Files.readString(commit).replace("col-", "renamed-"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("columnMapping by id");
    }

    @Test
    void deltaReadsANativeTableRightAndCanWriteToIt() throws IOException {
        Delta.spark()
                .sql("SELECT repeat('a', 50) AS `long note`")
                .write()
                .parquet(folder.resolve("rows").toString());
        Path file = workspace.tableFolder().resolve("a b/100%+#?.parquet");
        Files.createDirectories(file.getParent());
        try (Stream<Path> written = Files.list(folder.resolve("rows"))) {
            Files.copy(
                    written.filter(path -> path.toString().endsWith(".parquet"))
                            .findFirst()
                            .orElseThrow(),
                    file);
        }
        commit("a b/100%+#?.parquet", Files.size(file));
        Path empty = workspace.export(At.version(0), folder.resolve("empty"));

        for (Path exported : List.of(workspace.export(), workspace.export(At.newest(), workspace.tableFolder()))) {
            assertThat(Delta.rows(
                            Delta.read(exported).where("`long note` > repeat('a', 45) AND at = '2026-12-01 06:00:00'")))
                    .hasSize(1);
            assertThat(Delta.countRowsWithKernel(exported)).isOne();
        }
        Delta.sql(workspace.tableFolder(), "INSERT INTO $T VALUES ('b', NULL)");
        assertThat(Delta.rows(workspace.tableFolder())).hasSize(2);
        assertThat(Delta.rows(empty)).isEmpty();
        assertThatThrownBy(() -> workspace.export(At.newest(), empty))
                .hasMessageContaining("already holds a Delta log");
    }

    private void commit(String path, long size) {
        List<Field> columns =
                List.of(Field.of("long note", DataType.Primitive.STRING), Field.of("at", DataType.Primitive.TIMESTAMP));
        String cut = "{\"long note\":\"" + "a".repeat(32) + "\"}";
        String stats = "{\"numRecords\":1,\"nullCount\":{\"long note\":0},\"minValues\":" + cut + ",\"maxValues\":"
                + cut + "}";
        workspace.withLedger(ledger -> {
            Table table = ledger.create(Workspace.TABLE, TableDefinition.of(columns, List.of("at")));
            try (ChangeBuilder change = table.newChange()) {
                change.add(path, size, 0, Map.of("at", "2026-12-01T08:00:00+02:00"), stats, true);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
    }

    private void checkpoint() {
        DeltaLog.forTable(Delta.spark(), source.toString()).checkpoint();
    }
}
