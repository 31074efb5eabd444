package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.TableDefinition;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every later release must open these archives, each of a store and its backup. Their table got the even and then the odd ids below 40, a merge of 4 and 50, a
 * tag, a checkpoint, changed columns, a new name, and a delete of 7. It has keys and deletion vectors.
 *
 * <p>The archive of format 5 has two more tables. {@code finance.people} has comments, and the second of its three rows was
 * erased. {@code imported} took the ids 0 to 2 from a folder that is gone. A coordinator was killed on the way, and its tenure ended.
 */
class StoredRowsTest {
    @ParameterizedTest
    @CsvSource({"format-3,false", "70efe6d1,false", "3f34d537,false", "3f34d537,true", "format-5,false"})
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
    @ValueSource(strings = {"format-3", "70efe6d1", "3f34d537", "format-5"})
    void anEarlierBackupIsRecoveredWhole(String archive, @TempDir Path folder) throws IOException {
        unzip(archive, folder);
        try (TestCluster cluster =
                new TestCluster(folder, folder.resolve("empty").toString())) {
            TableClient table = recover(cluster, folder, "t");

            assertThat(cluster.select("SELECT count(id), sum(kg) FROM t")).containsExactly("(40, 14)");
            assertThat(cluster.select("FROM t WHERE id BETWEEN 4 AND 7"))
                    .containsExactlyInAnyOrder("(4, 7)", "(5, 0)", "(6, 0)");
            assertThat(table.plan(PlanRequest.where("id = 21")).toList()).hasSize(1);
            assertThat(table.describe().epochs()).containsEntry("loader", 2L);
            assertThat(table.verify().problems()).isEmpty();
        }
    }

    @Test
    void anErasureCommentsAndSparesOfFormat5StillHold(@TempDir Path folder) throws IOException {
        unzip("format-5", folder);
        try (TestCluster cluster = new TestCluster(folder)) {
            TableClient people = cluster.client.table("finance.people");
            TableClient imported = cluster.client.table("imported");

            assertFurtherTablesOfFormat5(cluster);
            assertThatThrownBy(() -> people.describe(At.version(1)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
            assertThat(cluster.append("finance.people", "id,name\n4,fourth\n").version())
                    .isEqualTo(4);
            assertThat(cluster.append("imported", "id,n\n3,0\n").version()).isEqualTo(2);
            assertThat(people.verify().problems()).isEmpty();
            assertThat(imported.verify().problems()).isEmpty();
        }
    }

    @Test
    void theirBackupsAreRecoveredToo(@TempDir Path folder) throws IOException {
        unzip("format-5", folder);
        try (TestCluster cluster =
                new TestCluster(folder, folder.resolve("empty").toString())) {
            recover(cluster, folder, "finance.people");
            recover(cluster, folder, "imported");

            assertFurtherTablesOfFormat5(cluster);
        }
    }

    private static void assertFurtherTablesOfFormat5(TestCluster cluster) {
        TableDefinition people =
                cluster.client.table("finance.people").describe().definition();

        assertThat(Comments.of(people)).isEqualTo("One row for each person");
        assertThat(Comments.of(people.schema().get(1))).isEqualTo("As given");
        assertThat(cluster.select("FROM finance.people")).containsExactlyInAnyOrder("(1, first)", "(3, third)");
        assertThat(cluster.select("FROM imported")).containsExactlyInAnyOrder("(0, 0)", "(1, 0)", "(2, 0)");
    }

    private static TableClient recover(TestCluster cluster, Path folder, String name) {
        TableClient table = cluster.client.table(name).withDeletionVectors();
        try (Resources resources = Resources.temporary(256L << 20, 1L << 30)) {
            Copier copier = new Copier(Stores::open, resources, ContentCheck.NONE, Meter.NONE);
            new Recover(copier, new Recover.Options(null, false, false))
                    .run(
                            Stores.open(folder.resolve("backups").toString()),
                            name,
                            table::beginRecovery,
                            table::publishRecovery);
        }
        return table;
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
