package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.command.Product;
import dev.ledgerline.s3.S3Server;
import io.trino.testing.TransactionBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A catalog's settings and listings, and what it refuses. */
@ExtendWith(Cluster.Shared.class)
record CatalogIT(Cluster cluster) {
    @Test
    void tablesAndColumnsAreListed() throws IOException {
        cluster.create("Listed", "Id long, seen timestamp, box " + Cluster.struct("Width", "float"));
        assertThat(cluster.rows("SHOW TABLES")).contains("[listed]");
        assertThat(cluster.rows("SELECT table_name, column_name, data_type FROM information_schema.columns"))
                .contains(
                        "[listed, id, bigint]",
                        "[listed, seen, timestamp(6) with time zone]",
                        "[listed, box, row(\"Width\" real)]");
        for (String absent : List.of("absent", "other.listed", "\"no/name?\"")) {
            assertThatThrownBy(() -> cluster.rows("TABLE " + absent)).hasMessageContaining("does not exist");
        }
    }

    @Test
    void aNamespaceIsASchemaAndCommentsAreShown() throws IOException {
        cluster.append("Finance.invoices", "{\"id\":1}");
        cluster.append("finance.eu.rates", "{\"id\":2}");
        cluster.client.table("Finance.invoices").alter(TableChange.ofComment("id", "The number"));
        cluster.client.table("Finance.invoices").alter(new TableChange(null, null, Map.of("comment", "Sent")));

        assertThat(cluster.rows("SHOW SCHEMAS")).contains("[default]", "[finance]", "[finance.eu]");
        assertThat(cluster.rows("SHOW TABLES FROM finance")).containsExactly("[invoices]");
        assertThat(cluster.rows("SHOW TABLES")).noneMatch(row -> row.contains("invoices"));
        assertThat(cluster.rows("TABLE finance.invoices UNION ALL TABLE \"finance.invoices\""))
                .containsExactly("[1]", "[1]");
        assertThat(cluster.rows("TABLE \"finance.eu\".rates")).containsExactly("[2]");
        assertThat(cluster.rows("DESCRIBE finance.invoices")).containsExactly("[id, bigint, , The number]");
        assertThat(cluster.rows("SHOW CREATE TABLE finance.invoices").toString())
                .contains("COMMENT 'Sent'");
    }

    @Test
    void nothingCanBeWritten() throws IOException {
        cluster.append("kept", "{\"id\":1}");
        for (String write : List.of(
                "INSERT INTO kept VALUES 2",
                "DELETE FROM kept",
                "UPDATE kept SET id = 2",
                "DROP TABLE kept",
                "CREATE TABLE more (id bigint)")) {
            assertThatThrownBy(() -> cluster.rows(write)).hasMessageContaining("does not support");
        }
        assertThat(cluster.rows("TABLE kept")).containsExactly("[1]");
    }

    @Test
    void aTransactionKeepsItsTableThroughRenames() throws IOException {
        cluster.append("moving", "{\"id\":1}");
        cluster.append("moving_in", "{\"id\":5}");
        var trino = cluster.trino;

        TransactionBuilder.transaction(
                        trino.getTransactionManager(),
                        trino.getPlannerContext().getMetadata(),
                        trino.getAccessControl())
                .execute(trino.getDefaultSession(), session -> {
                    assertThat(trino.execute(session, "TABLE moving").getOnlyValue())
                            .isEqualTo(1L);
                    cluster.client.table("moving").renameTo("moved");
                    assertThat(trino.execute(session, "SELECT count(*) FROM moving")
                                    .getOnlyValue())
                            .isEqualTo(1L);
                    cluster.client.table("moved").renameTo("moved_on");
                    cluster.client.table("moving_in").renameTo("moved");
                    assertThat(trino.execute(session, "TABLE moving").getOnlyValue())
                            .isEqualTo(1L);
                });
    }

    @Test
    void aMissingOrMisspelledPropertyIsNamed() {
        assertThatThrownBy(() -> cluster.trino.createCatalog("bare", "ledgerline", Map.of()))
                .hasMessageContaining("ledgerline.coordinator");
        assertThatThrownBy(() -> cluster.trino.createCatalog("typo", "ledgerline", Map.of("ledgerline.tokn", "a")))
                .hasMessageContaining("ledgerline.tokn");
    }

    @Test
    void aTableOnS3IsReadWithATokenWhicheverCoordinatorDies(@TempDir Path folder) throws IOException {
        String admin = "a".repeat(64);
        String reader = "r".repeat(64);
        String tokens = "--token-file="
                + Files.writeString(folder.resolve("tokens"), "admin " + admin + "\nread " + reader + "\n");
        String store = S3Server.shared().newLocation();
        try (Product product = Product.in(folder)) {
            product.environment().putAll(S3Server.shared().environment());
            Product.Service first = product.coordinator(store, tokens);
            Product.Service second = product.coordinator(store, tokens);
            product.environment().putAll(Map.of("LEDGERLINE_COORDINATOR", first.url(), "LEDGERLINE_TOKEN", admin));
            product.output(
                    "append",
                    "remote",
                    Files.writeString(folder.resolve("rows.csv"), "id\n1\n2\n").toString());
            String urls = first.url() + "," + second.url();
            cluster.trino.createCatalog("anonymous", "ledgerline", Map.of("ledgerline.coordinator", urls));
            assertThatThrownBy(() -> cluster.rows("TABLE anonymous.default.remote"))
                    .hasMessageContaining("token");

            // Each catalog's client draws its coordinator at random.
            List<String> catalogs =
                    IntStream.range(0, 8).mapToObj(n -> "s3_" + n).toList();
            for (String catalog : catalogs) {
                cluster.trino.createCatalog(
                        catalog, "ledgerline", Map.of("ledgerline.coordinator", urls, "ledgerline.token", reader));
                assertThat(cluster.rows("SELECT sum(id) FROM " + catalog + ".default.remote"))
                        .containsExactly("[3]");
            }
            Launcher.awaitExit(first.process().destroyForcibly(), Duration.ofSeconds(20));
            for (String catalog : catalogs) {
                assertThat(cluster.rows("SELECT sum(id) FROM " + catalog + ".default.remote"))
                        .containsExactly("[3]");
            }
        }
    }
}
