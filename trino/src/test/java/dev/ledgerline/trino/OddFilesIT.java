package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is read rightly, or refused by name. */
@ExtendWith(Cluster.Shared.class)
record OddFilesIT(Cluster cluster) {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            old-date    | date         | a date before 1582
            old-time    | timestamp    | a time before 1900
            nanos       | timestamp    | timestamp in nanoseconds
            nanos-int96 | timestamp    | finer than a microsecond
            unsigned    | long         | number without a sign
            scale       | decimal(9,2) | as a decimal(4,3)
            twins       | long         | in two letter cases
            brotli      | long         | BROTLI
            lz4         | long         | LZ4_RAW
            """)
    void whatTrinoWouldMisreadIsRefused(String fixture, String type, String cause) throws IOException {
        String table = cluster.tableOf(fixture, "x " + type);
        assertThatThrownBy(() -> cluster.rows("TABLE " + table))
                .hasMessageContainingAll(fixture + ".parquet", cause, "append");
    }

    @ParameterizedTest
    @ValueSource(strings = {"times-millis", "times-int96", "times-legacy"})
    void timesAreReadFromOlderFormsAtAnyDepth(String fixture) throws IOException {
        String table = cluster.tableOf(
                fixture,
                "at timestamp, stops {'type':'map','keyType':'string','valueType':{'type':'array','elementType':%s}}"
                        .formatted(Cluster.struct("at", "timestamp")));
        assertThat(cluster.rows("TABLE " + table))
                .containsExactlyInAnyOrder(
                        "[2026-12-01 12:00:00.001000 UTC, {a=[[2026-12-01 12:00:00.001000 UTC], [null], null]}]",
                        "[null, null]");
    }

    @Test
    void narrowerTypesAreWidenedAndMissingFieldsAreNull() throws IOException {
        cluster.tableOf(
                "narrow",
                "absent string, n long, real double, fee decimal(30,2), void string, "
                        + "voids {'type':'array','elementType':'date'}, box " + Cluster.struct("depth", "long"));
        assertThat(cluster.rows("TABLE narrow"))
                .containsExactlyInAnyOrder(
                        "[null, -7, 0.5, -1.25, null, [null], [null]]", "[null, null, null, null, null, null, null]");
        assertThat(cluster.rows("SELECT n FROM narrow WHERE n = -7 AND real = 0.5 AND fee < 0 AND absent IS NULL"))
                .containsExactly("[-7]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "zstd"})
    void rowGroupsAreSkipped(String codec) throws IOException {
        String sql = "SELECT sum(x) FROM " + cluster.tableOf(codec, "x long") + " WHERE x IN (5, 995)";
        assertThat(cluster.rows(sql)).containsExactly("[1000]");
        assertThat(cluster.statsOf(sql).getPhysicalInputPositions()).isEqualTo(200);
    }

    /** The row groups have wide deltas, a dictionary, narrow deltas, and just one wide delta. */
    @ParameterizedTest
    @CsvSource({
        "INTEGER, integer, 2147483647",
        "INTEGER, long, 2147483647",
        "SMALLINT, short, 32767",
        "TINYINT, byte, 127"
    })
    void deltasThatAreWiderThanTheirColumnAreRead(String stored, String type, long most) throws Exception {
        String table = "deltas_" + type;
        Path file = cluster.folder.resolve(table + ".parquet");
        List<String> written = new ArrayList<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                Statement sql = duckDb.createStatement()) {
            sql.execute("""
                    CREATE TABLE t AS SELECT id, (CASE
                        WHEN id >= 6144 THEN $M * (id % 2 * 2 - 1)
                        WHEN id % 100 = 0 THEN NULL
                        WHEN id < 2048 THEN (hash(id) % (2 * $M + 2))::BIGINT - $M - 1
                        WHEN id < 4096 THEN id % 2
                        ELSE id % $M END)::$T x, [x] xs
                    FROM range(6146) r(id)""".replace("$M", most + "::BIGINT").replace("$T", stored));
            sql.execute("COPY t TO '" + file + "' (PARQUET_VERSION V2, ROW_GROUP_SIZE 2048)");
            try (ResultSet rows = sql.executeQuery("FROM t")) {
                while (rows.next()) {
                    written.add("[%d, %s, [%2$s]]".formatted(rows.getLong(1), rows.getObject(2)));
                }
            }
        }
        Cluster.commit(
                cluster.create(table, "id long, x %s, xs {'type':'array','elementType':'%1$s'}".formatted(type)),
                file,
                "deltas.parquet",
                Map.of());

        assertThat(cluster.rows("TABLE " + table + " ORDER BY id")).isEqualTo(written);
        assertThat(cluster.rows("SELECT max(id) FROM " + table + " WHERE x = " + most))
                .containsExactly("[6145]");
    }

    @Test
    void falseBoundsHideNoRows() throws IOException {
        cluster.tableOf("polars", "x decimal(38,2)");
        assertThat(cluster.rows("SELECT count(*) FROM polars WHERE x < -99990")).containsExactly("[10]");
        assertThat(cluster.rows("SELECT count(*) FROM polars WHERE x >= 99990")).containsExactly("[10]");
    }

    @Test
    void aSoundFileOfTheSameSizeInAnothersPlaceFailsTheQuery() throws IOException {
        cluster.append("swapped", "{\"id\":1}");
        cluster.append("swapped", "{\"id\":2}");
        Files.write(
                cluster.filesOf("swapped", "id = 1").getFirst(),
                Files.readAllBytes(cluster.filesOf("swapped", "id = 2").getFirst()));
        assertThatThrownBy(() -> cluster.rows("TABLE swapped"))
                .hasMessageContaining("is not the file that was committed");
    }

    @Test
    void aDamagedOrMissingFileFailsTheQuery() throws IOException {
        cluster.append("damaged", "{\"id\":1}");
        Path file = cluster.filesOf("damaged", "TRUE").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[25] ^= 1;
        Files.delete(file);
        assertThatThrownBy(() -> cluster.rows("TABLE damaged"))
                .hasMessageContainingAll(file + " is missing", "ledgerline commit");
        Files.write(file, bytes);
        assertThatThrownBy(() -> cluster.rows("TABLE damaged")).hasMessageContainingAll(file.toString(), "checksum");
    }
}
