package dev.ledgerline.rows.data;

import static dev.ledgerline.rows.Schemas.fields;
import static dev.ledgerline.rows.Schemas.struct;
import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a file has before its table does outlives every rewrite. */
class ExtraFieldsTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"optimize", "merge", "delete"})
    void aColumnThatIsAddedAfterARewriteHasItsValues(String rewrite) {
        cluster.client.create("t", table("id long; kg long"));
        commit("a", "SELECT unnest([1, 2]) AS id, unnest(['x', 'y']) AS note");
        commit("b", "SELECT 7 AS bay, unnest([3, 4]) AS id");
        commit("c", "SELECT 5 AS id");

        switch (rewrite) {
            case "optimize" -> assertThat(optimize().newFiles()).isOne();
            case "delete" -> cluster.rows.delete("t", "id IN (2, 4)", RewriteOptions.DEFAULTS);
            default -> merge("id,kg\n1,9\n3,9\n");
        }
        cluster.client.table("t").alter(new TableChange(fields("note string; bay integer"), null));

        assertThat(cluster.livePaths("t")).doesNotContain("a", "b");
        assertThat(cluster.select("SELECT id, note, bay FROM t WHERE id % 2 = 1"))
                .containsExactly("(1, x, NULL)", "(3, NULL, 7)", "(5, NULL, NULL)");
        assertThat(cluster.select("SELECT id FROM t WHERE note = 'x'")).containsExactly("(1,)");
    }

    @Test
    void filesWithManyDifferentColumnsArePackedIntoAFew() {
        cluster.client.create("t", table("id long; kg long"));
        for (int i = 0; i < 40; i++) {
            commit(
                    "f" + i,
                    (i % 2 == 0
                                    ? "SELECT %1$d AS x%1$d, %1$d AS id, 1 AS kg"
                                    : "SELECT 1 AS kg, %1$d AS id, %1$d AS x%1$d")
                            .formatted(i));
        }
        assertThat(cluster.select("SELECT sum(id), sum(kg) FROM t")).containsExactly("(780, 40)");

        assertThat(optimize().newFiles()).isEqualTo(2);
        assertThat(optimize().newFiles()).isOne();

        cluster.client.table("t").alter(new TableChange(fields("x1 integer; x39 integer"), null));
        assertThat(cluster.select("SELECT sum(id), sum(x1), sum(x39) FROM t")).containsExactly("(780, 1, 39)");
    }

    @Test
    void filesThatDisagreeOnItsTypeArePackedApart() {
        cluster.client.create("t", table("id long"));
        commit("a", "SELECT 1 AS id, '007' AS note");
        commit("b", "SELECT 2 AS id, 1.5 AS note");
        commit("c", "SELECT 3 AS id");

        assertThat(optimize().newFiles()).isEqualTo(2);
        assertThat(stored()).containsExactly("(1, 007)", "(2, 1.5)", "(3, NULL)");
    }

    @Test
    void nestedFieldsAreKeptAndDroppedColumnsOfDeltaLakeAreNot() {
        List<Field> columns = List.of(
                Field.of("id", Primitive.LONG),
                Field.of("box", struct("kg long")),
                Field.of("legs", new DataType.Array(struct("km long"), true)));
        cluster.client.create("t", TableDefinition.of(columns, List.of()));
        commit(
                "a",
                "SELECT unnest([1, 2]) AS id, {cm: 4, kg: 5} AS box, [{km: 6, toll: 7}] AS legs, 8 AS \"col-"
                        + UUID.randomUUID() + "\"");

        merge("{\"id\":1,\"box\":{\"kg\":9}}");

        assertThat(stored())
                .containsExactly(
                        "(1, {'kg': 9, 'cm': 4}, [{'km': 6, 'toll': 7}])",
                        "(2, {'kg': 5, 'cm': 4}, [{'km': 6, 'toll': 7}])");
    }

    @Test
    void aMergeThatWouldLoseThemInsideAnArrayIsRefused() {
        Field legs = Field.of("legs", new DataType.Array(struct("km long"), true));
        cluster.client.create("t", TableDefinition.of(List.of(Field.of("id", Primitive.LONG), legs), List.of()));
        commit("a", "SELECT id, [{km: 6, toll: nullif(id, 2)}] AS legs FROM range(1, 3) AS r(id)");

        assertThatThrownBy(() -> merge("{\"id\":1,\"legs\":[{\"km\":7}]}"))
                .hasMessageContaining("'legs' whose elements hold fields that the table lacks");
        merge("{\"id\":2,\"legs\":[{\"km\":7}]}");
        assertThat(stored()).containsExactly("(1, [{'km': 6, 'toll': 1}])", "(2, [{'km': 7, 'toll': NULL}])");

        merge("{\"id\":1,\"legs\":null}");
        assertThat(stored()).startsWith("(1, NULL)");
    }

    private List<String> stored() {
        try (Engine engine = Engine.open()) {
            return cluster.livePaths("t").stream()
                    .map(path -> "FROM '" + cluster.store("t").location() + "/" + path + "'")
                    .flatMap(select -> Schemas.rows(engine, select).stream())
                    .sorted()
                    .toList();
        }
    }

    private void commit(String path, String select) {
        cluster.putParquet("t", path, select);
        cluster.commit("t", path, null);
    }

    private OptimizeReport optimize() {
        return cluster.rows.optimize("t", null, 1 << 20, null);
    }

    private void merge(String source) {
        cluster.rows.merge("t", cluster.file(source), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }
}
