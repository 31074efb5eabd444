package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.RowFeed;
import dev.ledgerline.rows.command.PrintedFeed;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every later release must open this archive. Its table got the even and then the odd ids below 40, a merge of 4 and 50, a
 * tag, a checkpoint, changed columns, a new name, and a delete of 7. It has keys and deletion vectors.
 */
class StoredRowsTest {
    @Test
    void aTableOfFormat3OpensWholeAndGoesOn(@TempDir Path folder) throws IOException {
        unzip(folder);
        try (TestCluster cluster = new TestCluster(folder)) {
            TableClient table = cluster.client.table("t").withDeletionVectors();
            StringWriter merged = new StringWriter();
            new PrintedFeed().print(table, 2, 3L, RowFeed.Format.CSV, merged);

            assertThat(cluster.select("SELECT count(note), sum(n) FROM t", At.tag("merged")))
                    .containsExactly("(40, 14)");
            assertThat(cluster.select("SELECT count(id), sum(kg) FROM t")).containsExactly("(40, 14)");
            assertThat(table.plan(PlanRequest.where("id = 21")).toList()).hasSize(1);
            assertThat(table.describe().epochs()).containsEntry("loader", 2L);
            assertThat(merged.toString()).contains("4,7,x,update_postimage,3", "50,7,,insert,3");

            cluster.rows.delete("t", "id = 5", RewriteOptions.DEFAULTS);
            table.checkpoint(true);
            assertThat(cluster.select("FROM t WHERE id BETWEEN 4 AND 7")).containsExactly("(4, 7)", "(6, 0)");
            assertThat(table.verify().problems()).isEmpty();
        }
    }

    private static void unzip(Path folder) throws IOException {
        try (ZipInputStream archive =
                new ZipInputStream(Files.newInputStream(Path.of("src/test/resources/format-3.zip")))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
            }
        }
    }
}
