package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    void soDoesAFileThatFailsItsEntrysChecksum() throws IOException {
        cluster.append("summed", "{\"id\":1}");
        TableClient table = cluster.client.table("summed");
        DataFile entry = table.plan(PlanRequest.ALL).toList().getFirst().withCrc32c(7L);
        table.commit(Actions.of(List.of(entry), List.of()));
        assertThatThrownBy(() -> cluster.rows("TABLE summed")).hasMessageContaining("it was committed with 7");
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
