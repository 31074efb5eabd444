package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.RowFeed;
import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.backup.Meter;
import dev.ledgerline.core.backup.Recover;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.members.StoreUpgrade;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.rows.command.PrintedFeed;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every later release must open these archives, each of a store and its backup. Their table got the even and then the odd ids below 40, a merge of 4 and 50, a
 * tag, a checkpoint, changed columns, a new name, and a delete of 7. It has keys and deletion vectors.
 */
class StoredRowsTest {
    @ParameterizedTest
    @CsvSource({"format-3,false", "70efe6d1,false", "3f34d537,false", "3f34d537,true"})
    void anEarlierTableOpensWholeAndGoesOn(String archive, boolean isSwitched, @TempDir Path folder)
            throws IOException {
        unzip(archive, folder);
        if (isSwitched) {
            StoreUpgrade.run(Stores.open(folder.resolve("store").toString()), true);
        }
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

    @ParameterizedTest
    @ValueSource(strings = {"format-3", "70efe6d1", "3f34d537"})
    void anEarlierBackupIsRecoveredWhole(String archive, @TempDir Path folder) throws IOException {
        unzip(archive, folder);
        try (TestCluster cluster =
                        new TestCluster(folder, folder.resolve("empty").toString());
                Resources resources = Resources.temporary(256L << 20, 1L << 30)) {
            TableClient table = cluster.client.table("t").withDeletionVectors();
            Copier copier = new Copier(Stores::open, resources, ContentCheck.NONE, Meter.NONE);

            new Recover(copier, new Recover.Options(null, false, false))
                    .run(
                            Stores.open(folder.resolve("backups").toString()),
                            "t",
                            table::beginRecovery,
                            table::publishRecovery);

            assertThat(cluster.select("SELECT count(id), sum(kg) FROM t")).containsExactly("(40, 14)");
            assertThat(cluster.select("FROM t WHERE id BETWEEN 4 AND 7"))
                    .containsExactlyInAnyOrder("(4, 7)", "(5, 0)", "(6, 0)");
            assertThat(table.plan(PlanRequest.where("id = 21")).toList()).hasSize(1);
            assertThat(table.describe().epochs()).containsEntry("loader", 2L);
            assertThat(table.verify().problems()).isEmpty();
        }
    }

    private static void unzip(String name, Path folder) throws IOException {
        try (ZipInputStream archive =
                new ZipInputStream(Files.newInputStream(Path.of("src/test/resources", name + ".zip")))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
            }
        }
    }
}
