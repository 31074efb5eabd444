package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No worker runs, so all keys come from Spark. */
class WrittenKeysTest extends OnSpark {
    @Test
    void batchesStreamsAndRewritesSupplyKeys() throws Exception {
        sql(
                "CREATE TABLE ledger.written_keys (id INT, code STRING, raw BINARY) TBLPROPERTIES (keyColumns = 'id, code, raw')",
                "INSERT INTO ledger.written_keys SELECT id, 'é' || id, binary('r' || id) FROM range(-3000, 3000, 3, 1)");
        Path source = Files.createTempDirectory(FOLDER, "keys");
        Files.writeString(source.resolve("rows.json"), "{\"id\":-2999}\n{\"id\":1}\n{\"id\":2999}\n");
        spark.readStream()
                .schema("id INT, code STRING, raw BINARY")
                .json(source.toString())
                .writeStream()
                .option("checkpointLocation", source + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .toTable("ledger.written_keys")
                .awaitTermination();
        sql("UPDATE ledger.written_keys SET id = 7 WHERE id = 6");

        assertThat(List.of("id = -3", "id = 1", "id = 7", "code = 'é9'"))
                .allSatisfy(where -> assertThat(paths("written_keys", where)).hasSize(1));
        assertThat(paths("written_keys", "id IN (2, 6) OR code = 'é10'")).isEmpty();
        assertThat(number("SELECT id FROM ledger.written_keys WHERE raw = binary('r9')"))
                .isEqualTo(9);
        assertThat(client.table("written_keys").keyProgress().filesWithoutKeys())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "zstd", "lz4", "lz4_raw"})
    void soDoesEveryCompression(String codec) throws Exception {
        String table = "keys_" + codec;
        sql("CREATE TABLE ledger." + table + " (id BIGINT) TBLPROPERTIES (keyColumns = 'id')");
        spark.range(0, 200_000, 2, 1)
                .writeTo("ledger." + table)
                .option("compression", codec)
                .append();

        assertThat(paths(table, "id = 199998")).hasSize(1);
        assertThat(paths(table, "id = 7")).isEmpty();
    }
}
