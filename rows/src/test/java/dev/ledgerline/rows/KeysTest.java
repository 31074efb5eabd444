package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Keys;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way of writing rows gives the new files their keys. No worker runs, and the files' bounds overlap. */
class KeysTest {
    @AutoClose
    private TestCluster cluster;

    private TableClient table;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        table = cluster.client.create(
                "t", Schemas.table("id short; code string").withKeyColumns(List.of("id", "code")));
    }

    @Test
    void appendsRewritesAndPackingSupplyThem() {
        cluster.append("t", "id,code\n-9,a\n1,it's 😀\n,b\n9,😀z\n");
        cluster.append("t", "id,code\n-8,a\n2,m\n8,😀z\n");
        assertThat(planned("id = 1", "id = -8", "id = 3", "code = 'it''s 😀'", "code = 'a'"))
                .containsExactly(1, 1, 0, 1, 2);

        cluster.rows.merge(
                "t",
                cluster.file("id,code\n2,n\n-7,b\n7,y\n"),
                List.of("id"),
                TextOptions.DEFAULTS,
                RewriteOptions.DEFAULTS);
        cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
        assertThat(planned("id = 1", "id = 2", "id = 7", "code = 'm'", "code = 'n'"))
                .containsExactly(0, 1, 1, 0, 1);

        cluster.rows.optimize("t", null, 1 << 20, null);
        assertThat(planned("TRUE", "id = 1", "id = 2")).containsExactly(1, 0, 1);
    }

    @Test
    void aRegisteredFileThatLacksAColumnHasNoValueInIt() {
        String file = cluster.putParquet("t", "old.parquet", "SELECT (2 * range)::SMALLINT AS id FROM range(5000)");
        cluster.rows.register("t", List.of(file), AppendOptions.DEFAULTS);

        assertThat(planned("id = 9998", "id = 7", "code = 'a'", "code IS NULL")).containsExactly(1, 0, 0, 1);
    }

    @Test
    void theJavaClientTakesValues() {
        Map<String, Keys> keys =
                Map.of("id", Keys.ofNumbers(3, -1, 3), "code", Keys.ofStrings(Arrays.asList("", null, "é")));
        table.commit(Actions.of(List.of(DataFile.of("a", 1).withKeys(keys).withDataChange(false)), List.of()));

        assertThat(planned("id = -1", "id = 1", "code = ''", "code = 'é'", "code = 'e'"))
                .containsExactly(1, 0, 1, 1, 0);
    }

    @ParameterizedTest(name = "partitioned: {0}")
    @ValueSource(booleans = {false, true})
    void noNewFilePassesTheLimit(boolean isPartitioned) {
        TableDefinition wide = TableDefinition.of(
                        Schemas.fields("id long; day integer"), isPartitioned ? List.of("day") : List.of())
                .withKeyColumns(List.of("id"));
        int rows = KeyHash.MAX_FILE_KEYS + 1;
        try (Engine engine = Engine.open()) {
            List<LocalFile> files = new FileWriter(engine, wide, FileWriter.DEFAULT_FILE_BYTES)
                    .write("SELECT range AS id, 1 AS day FROM range(" + rows + ")");

            assertThat(files).hasSizeGreaterThan(1);
            // A few values share a hash.
            assertThat(files.stream()
                            .mapToInt(file -> file.entry().keys().get("id").count())
                            .sum())
                    .isBetween(rows - 100, rows);
        }
    }

    private List<Integer> planned(String... conditions) {
        return Stream.of(conditions)
                .map(where -> table.plan(PlanRequest.where(where)).toList().size())
                .toList();
    }
}
