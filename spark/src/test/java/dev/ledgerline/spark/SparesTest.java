package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SparesTest extends OnSpark {
    @Test
    void anImportedFileThatGoesAfterThePlanIsReadFromItsSpare() throws IOException {
        sql("CREATE TABLE ledger.before_import AS SELECT 7L AS id");
        TableInfo source = client.table("before_import").describe();
        Path root = Files.createDirectories(FOLDER.resolve("vacuumed")).toRealPath();
        Path original = Files.copy(
                Path.of(source.location(), paths("before_import", "true").get(0)), root.resolve("a"));
        client.create("spared", source.definition().withRoot(root.toString()));
        Path spares = Path.of(client.table("spared").describe().location(), SpareRoot.folderFor(root.toString()));
        Files.copy(original, Files.createDirectories(spares).resolve("a"));
        client.table("spared")
                .commit(Actions.of(
                        List.of(new DataFile("a", Files.size(original), 0, Map.of(), null, true, root.toString())),
                        List.of()));
        var planned = spark.sql("SELECT id FROM ledger.spared").javaRDD();
        assertThat(planned.getNumPartitions()).isEqualTo(1);

        Files.delete(original);

        assertThat(planned.collect()).extracting(row -> row.getLong(0)).containsExactly(7L);
    }
}
