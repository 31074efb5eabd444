package dev.ledgerline.rows.append;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.disk.Syncs;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Registering a file again never gives its rows twice, and never brings back deleted ones. */
class RepeatedRegistrationTest {
    @AutoClose
    private TestCluster cluster;

    private List<String> files;

    @BeforeEach
    void registerTwoFiles(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.client.create("t", table("id long; kg long"));
        files = List.of(
                cluster.putParquet("t", "a.parquet", "SELECT unnest([1, 2])::BIGINT AS id"),
                cluster.putParquet("t", "b.parquet", "SELECT 3::BIGINT AS id"));
        register();
    }

    @ParameterizedTest
    @ValueSource(strings = {"optimize", "merge", "delete"})
    void aRewrittenFileIsRefusedAlsoAfterItsRemovalHasExpired(String rewrite) {
        switch (rewrite) {
            case "optimize" -> cluster.rows.optimize("t", null, 1 << 20, null);
            case "delete" -> cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
            default ->
                cluster.rows.merge(
                        "t",
                        cluster.file("id,kg\n1,5\n"),
                        List.of("id"),
                        TextOptions.DEFAULTS,
                        RewriteOptions.DEFAULTS);
        }
        List<String> rows = cluster.select("FROM t");

        assertThatThrownBy(this::register).hasMessageContainingAll("a.parquet", "leave it out");
        cluster.expireAllButTheNewestVersion("t");
        cluster.client.table("t").checkpoint(true);
        assertThat(cluster.client.table("t").describe().removalRecords()).isZero();
        assertThatThrownBy(this::register).hasMessageContainingAll("a.parquet", "leave it out");
        cluster.client.table("t").vacuum(false, path -> {});
        assertThatThrownBy(this::register).hasMessageContaining(".parquet does not exist");

        assertThat(cluster.select("FROM t")).isEqualTo(rows);
    }

    @Test
    void aLiveFileOnlyHasItsEntryReplacedEvenIfItWasOnceRemoved() {
        cluster.rows.optimize("t", null, 1 << 20, null);
        cluster.client.table("t").restore(1, CommitOptions.NONE);

        register();

        assertThat(cluster.select("SELECT id FROM t")).hasSize(3);
    }

    @Test
    void aRegisteredFileIsSyncedWithItsNewFolders() throws IOException {
        Path table = Path.of(cluster.store("t").location());
        Path inner = Files.createDirectories(table.resolve("new/inner"));
        Path file = Files.copy(table.resolve("b.parquet"), inner.resolve("c.parquet"));
        files = List.of(file.toString());

        assertThat(Syncs.during(this::register))
                .contains(file.toString(), inner.toString(), table + "/new", table.toString());
    }

    private void register() {
        cluster.rows.register("t", files, AppendOptions.DEFAULTS);
    }
}
