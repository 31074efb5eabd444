package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.command.Product;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.s3.S3Server;
import io.trino.plugin.iceberg.IcebergPlugin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Trino's own Iceberg connector reads real manifests from S3, with a token, at another coordinator than the writers'. */
@ExtendWith(Cluster.Shared.class)
class IcebergConnectorIT {
    private static final String ADMIN = "a".repeat(64);
    private static final String READER = "r".repeat(64);

    private static Path folder;
    private static Cluster cluster;
    private static Product product;
    private static Store store;

    @BeforeAll
    static void start(Cluster shared, @TempDir Path temporary) throws IOException {
        cluster = shared;
        folder = temporary;
        String location = S3Server.shared().newLocation();
        store = Stores.open(location);
        product = Product.in(folder);
        Map<String, String> s3 = S3Server.shared().environment();
        product.environment().putAll(s3);
        String tokens = "--token-file="
                + Files.writeString(folder.resolve("tokens"), "admin " + ADMIN + "\nread " + READER + "\n");
        String writers = product.coordinator(location, tokens).url();
        product.environment().putAll(Map.of("LEDGERLINE_COORDINATOR", writers, "LEDGERLINE_TOKEN", ADMIN));
        Map<String, String> catalog = new HashMap<>(Map.of(
                "iceberg.catalog.type", "rest",
                "iceberg.rest-catalog.uri",
                        product.coordinator(location, tokens).url() + "/iceberg",
                "iceberg.rest-catalog.warehouse", "manifests",
                "iceberg.rest-catalog.security", "OAUTH2",
                "iceberg.rest-catalog.oauth2.token", READER));
        catalog.putAll(Map.of(
                "fs.s3.enabled", "true",
                "s3.endpoint", s3.get("AWS_ENDPOINT_URL"),
                "s3.region", s3.get("AWS_REGION"),
                "s3.path-style-access", "true",
                "s3.aws-access-key", s3.get("AWS_ACCESS_KEY_ID"),
                "s3.aws-secret-key", s3.get("AWS_SECRET_ACCESS_KEY")));
        cluster.trino.installPlugin(new IcebergPlugin());
        cluster.trino.createCatalog("stock", "iceberg", catalog);
        catalog.put("iceberg.rest-catalog.http-headers", "Ledgerline-Name-Mapping: true");
        cluster.trino.createCatalog("mapped", "iceberg", catalog);
    }

    @AfterAll
    static void stop() {
        product.close();
    }

    @Test
    void queriesAreFreshAndLeaveDeletedRowsOut() throws IOException {
        product.output(
                "create",
                "sales.orders",
                "--schema=id long, region string",
                "--partition-by=region",
                "--deletion-vectors");
        append(
                "sales.orders",
                "id,region\n"
                        + IntStream.range(0, 90)
                                .mapToObj(id ->
                                        id + "," + List.of("a/b", "50%", "").get(id % 3))
                                .collect(Collectors.joining("\n")));
        assertThat(cluster.rows("SELECT count(*), count(region) FROM stock.sales.orders"))
                .containsExactly("[90, 60]");

        product.output("delete", "sales.orders", "--where=id < 6 OR id = 89");

        assertThat(cluster.rows("SELECT count(*), min(id), max(id) FROM stock.sales.orders"))
                .containsExactly("[83, 6, 88]");
        assertThat(cluster.rows("SELECT count(*) FROM stock.sales.orders")).containsExactly("[83]");
        assertThat(cluster.rows("SELECT count(*) FROM stock.sales.orders WHERE region <> 'a/b'"))
                .containsExactly("[28]");
        assertThat(cluster.rows("SELECT count(*) FROM stock.sales.\"orders$files\" WHERE content = 1"))
                .containsExactly("[3]");
        assertThat(cluster.rows("SELECT count(*) FROM stock.sales.\"orders~1\""))
                .containsExactly("[90]");
        assertThat(cluster.rows("SHOW TABLES FROM stock.sales")).containsExactly("[orders]");
        assertThat(cluster.rows("SHOW CREATE TABLE stock.sales.orders")).hasSize(1);
        assertThatThrownBy(() -> cluster.rows("SELECT * FROM stock.sales.orders FOR VERSION AS OF BIGINT '1'"))
                .hasMessageContaining("does not exist");
    }

    @Test
    void aFileThatMayBeMisreadFailsWithTheReason() throws IOException {
        append("source", "b,a\n20,10\n");
        product.output("create", "swapped", "--schema=a long, b long");
        String name = store.list("source/part-", "", 1).get(0);
        byte[] file = store.read(name);
        store.put("swapped/foreign.parquet", ByteBuffer.wrap(file));
        product.runWithInput(
                "{\"add\":{\"path\":\"foreign.parquet\",\"size\":" + file.length + "}}", "commit", "swapped");

        for (String catalog : List.of("stock", "mapped")) {
            assertThatThrownBy(() -> cluster.rows("SELECT a, b FROM " + catalog + ".default.swapped"))
                    .hasStackTraceContaining("field-ids-of-another-table");
        }

        store.put("source/a#b.parquet", ByteBuffer.wrap(file));
        product.runWithInput("{\"add\":{\"path\":\"a#b.parquet\",\"size\":" + file.length + "}}", "commit", "source");
        assertThatThrownBy(() -> cluster.rows("SELECT a FROM stock.default.source"))
                .hasStackTraceContaining("cut-the-name-short");
    }

    /** In a directory, since the tests' S3 server fails Trino's removal of orphans whatever the catalog shows. */
    @Test
    void noMaintenanceChangesAnyFile() throws IOException {
        cluster.trino.createCatalog(
                "local",
                "iceberg",
                Map.of(
                        "iceberg.catalog.type", "rest",
                        "iceberg.rest-catalog.uri", cluster.url + "/iceberg",
                        "iceberg.rest-catalog.warehouse", "manifests",
                        "iceberg.remove-orphan-files.min-retention", "0s",
                        "iceberg.expire-snapshots.min-retention", "0s",
                        "fs.local.enabled", "true",
                        "local.location", "/"));
        Store directory = Stores.open(cluster.product.store());
        cluster.append("tidy", "{\"id\":1}");
        cluster.append("tidy", "{\"id\":2}");
        cluster.product.output("optimize", "tidy");
        cluster.append("tidy", "{\"id\":3}");
        directory.put("tidy/not-yet-committed.parquet", ByteBuffer.allocate(1));
        assertThat(cluster.rows("SELECT sum(id) FROM local.default.tidy")).containsExactly("[6]");
        List<String> before = directory.list("tidy/", "", 1000);
        String execute = "ALTER TABLE local.default.tidy EXECUTE ";

        Throwable orphans =
                catchThrowable(() -> cluster.rows(execute + "remove_orphan_files(retention_threshold => '0s')"));
        assertThat(directory.list("tidy/", "", 1000)).containsAll(before);
        assertThat(orphans).hasStackTraceContaining("allows-no-maintenance");
        for (String sql : List.of(
                execute + "expire_snapshots(retention_threshold => '0s')",
                execute + "optimize",
                execute + "rollback_to_snapshot(999999999999999)",
                "ANALYZE local.default.tidy",
                "INSERT INTO local.default.tidy VALUES 4",
                "DELETE FROM local.default.tidy",
                "TRUNCATE TABLE local.default.tidy",
                "CREATE OR REPLACE TABLE local.default.tidy AS SELECT 1 AS id",
                "DROP TABLE local.default.tidy")) {
            assertThatThrownBy(() -> cluster.rows(sql), sql)
                    .hasStackTraceContaining("iceberg")
                    .hasMessageNotContaining("mismatched input");
            assertThat(directory.list("tidy/", "", 1000))
                    .as(sql)
                    .containsAll(before)
                    .noneMatch(name -> name.endsWith(".parquet") && !before.contains(name));
        }

        assertThat(cluster.rows("SELECT sum(id) FROM local.default.\"tidy~2\"")).containsExactly("[3]");
        cluster.product.output("verify", "tidy");
    }

    private static void append(String table, String csv) throws IOException {
        product.output(
                "append",
                table,
                Files.writeString(folder.resolve("rows.csv"), csv).toString());
    }
}
