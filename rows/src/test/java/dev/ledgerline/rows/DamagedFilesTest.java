package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.rows.verify.ParquetCheck;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit of a stored number flips, which leaves the file valid Parquet with true statistics. */
class DamagedFilesTest {
    private static final long AMOUNT = 0x1234_5678_9ABC_DEF1L;
    private static final String ROWS = "id,amount\n1,0\n2," + AMOUNT + "\n3," + Long.MAX_VALUE + "\n";

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noCommandReadsOrRewritesADamagedFile(boolean inS3) throws IOException {
        start(inS3 ? new TestCluster(folder, S3Server.shared().newLocation()) : new TestCluster(folder));
        String path = cluster.livePaths("t").get(0);
        cluster.append("t", "id,amount\n4,4\n");
        Path copy = damage(path);
        String location = cluster.store("t").location() + "/" + path;
        List<String> stored = cluster.storedPaths("t");

        for (ThrowingCallable command : List.<ThrowingCallable>of(
                () -> cluster.select("SELECT amount FROM t"),
                () -> cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS),
                () -> merge("id,amount\n1,5\n"),
                () -> cluster.rows.optimize("t", null, 1 << 20, null),
                () -> cluster.rows.append("t", List.of(Path.of(location)), AppendOptions.DEFAULTS),
                () -> cluster.rows.register("t", List.of(location), AppendOptions.DEFAULTS))) {
            assertThatThrownBy(command).hasMessageContaining(location + " is damaged");
        }
        assertThatThrownBy(() -> cluster.rows.append("t", List.of(copy), AppendOptions.DEFAULTS))
                .hasMessageContaining(copy + " is damaged");

        assertThat(problems()).singleElement().asString().startsWith(location + " is damaged");
        assertThat(cluster.storedPaths("t")).isEqualTo(stored);
        assertThat(cluster.select("SELECT amount FROM t WHERE id = 4")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge", "delete", "optimize"})
    void rewrittenFilesHaveChecksumsToo(String command) throws IOException {
        start(new TestCluster(folder));
        switch (command) {
            case "merge" -> merge("id,amount\n1,5\n");
            case "delete" -> cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
            default -> {
                cluster.append("t", "id,amount\n4,4\n");
                cluster.rows.optimize("t", null, 1 << 20, null);
            }
        }
        assertThat(problems()).isEmpty();
        String path = cluster.livePaths("t").get(0);

        damage(path);

        assertThatThrownBy(() -> cluster.select("SELECT amount FROM t")).hasMessageContaining(path + " is damaged");
    }

    @Test
    void aPathThatIsAddedAgainWithAnotherWritersFileReadsAsThatFile() {
        start(new TestCluster(folder));
        String path = cluster.livePaths("t").get(0);
        cluster.store("t").delete(List.of(path));
        cluster.putParquet("t", path, "SELECT 7::BIGINT AS id, 8::BIGINT AS amount");
        cluster.commit("t", path, null);

        assertThat(cluster.select("SELECT * FROM t WHERE id = 7")).hasSize(1);
        assertThat(problems()).isEmpty();
    }

    private void start(TestCluster started) {
        cluster = started;
        cluster.client.create("t", table("id long; amount long"));
        cluster.append("t", ROWS);
    }

    private void merge(String rows) {
        cluster.rows.merge("t", cluster.file(rows), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    /** Returns a copy of the damaged file. */
    private Path damage(String path) throws IOException {
        Store store = cluster.store("t");
        Path copy = folder.resolve("copy.parquet");
        store.getFile(path, 0, copy);
        byte[] bytes = Files.readAllBytes(copy);
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int at = IntStream.range(0, bytes.length - Long.BYTES)
                .filter(i -> numbers.getLong(i) == AMOUNT)
                .findFirst()
                .orElseThrow();
        bytes[at] ^= 64;
        store.delete(List.of(path));
        store.putFile(path, Files.write(folder.resolve("damaged"), bytes));
        return Files.write(copy, bytes);
    }

    private List<String> problems() {
        TableClient table = cluster.client.table("t");
        return new ParquetCheck()
                .problemsOf(
                        table.describe(),
                        table.plan(PlanRequest.ALL.withStats(true)).toList(),
                        notice -> {});
    }
}
