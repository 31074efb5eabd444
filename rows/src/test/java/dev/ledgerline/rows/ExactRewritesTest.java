package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewrite changes the rows that it should, and no others. */
class ExactRewritesTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COLUMNS('scan_.*') IS NULL",
                "COLUMNS(* EXCLUDE (id, carrier, kg)) IS NULL",
                "COLUMNS('scan_.*') > 1 AND COLUMNS('id|kg') > 0",
                "concat_ws('|', *COLUMNS(*)) LIKE '%|DHL'",
                "t::VARCHAR ILIKE '%line%'",
                "T::VARCHAR ILIKE '%true%' OR id = 1",
                "t.to_json() LIKE '%-0.0%'",
                "t.id = 7"
            })
    void aDeleteRemovesTheRowsThatAQueryFinds(String where) {
        cluster.client.create("t", Schemas.table("id long; scan_in long; scan_out long; kg double; carrier string"));
        String header = "id,scan_in,scan_out,kg,carrier\n";
        cluster.append("t", header + "9,1,1,1,UPS\n");
        cluster.append("t", header + "1,,,1,Evergreen Line\n2,5,,1,Maersk\n3,,5,1,DHL\n4,5,5,1,DHL\n");
        cluster.append("t", header + "7,1,1,0.0,UPS\n7,1,1,-0.0,UPS\n8,1,1,1,UPS\n");
        List<String> found = cluster.select("FROM t WHERE " + where);
        List<String> others = new ArrayList<>(cluster.select("FROM t"));
        others.removeAll(found);

        RewriteReport report = cluster.rows.delete("t", where, RewriteOptions.DEFAULTS);

        assertThat(report.matchedRows()).isEqualTo(found.size()).isPositive();
        assertThat(cluster.select("FROM t")).isEqualTo(others);
    }

    @Test
    void aRewriteThatLosesARowFails() {
        cluster.append("t", "id\n1\n2\n3\n");
        TableInfo info = cluster.client.table("t").describe();
        TableDefinition table = info.definition();
        try (Engine engine = Engine.open()) {
            List<LocalFile> files = new TableFolder(info.location())
                    .fetch(List.of(DataFile.of(cluster.livePaths("t").get(0), 0)), engine.scratch());

            assertThatThrownBy(() -> new FileWriter(engine, table, 1 << 20)
                            .rewrite(files, 1, rows -> "FROM (" + rows + ") WHERE id = 1"))
                    .hasMessageContaining("hold 1 rows where 2 were expected");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"123456792", "0.1", "3.4e38", "1e-45", "9007199254740992"})
    void aMergeFindsAFloatKeyOfAnySize(String key) {
        cluster.client.create("t", Schemas.table("k float; v string"));
        cluster.append("t", "k,v\n" + key + ",old\n");

        merge("k,v\n" + key + ",new\n");

        assertThat(cluster.select("SELECT v FROM t")).containsExactly("(new,)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{a: 1, b: NULL::INT}", "[1, NULL]", "MAP {1: NULL::INT}", "[{a: [NULL::INT]}]"})
    void aKeyWithANullInsideMatchesNothing(String key) {
        cluster.append("other", "id\n1\n");
        Path one = Path.of(cluster.putParquet("other", "one.parquet", "SELECT " + key + " AS k, 'old' AS v"));
        Path two = Path.of(
                cluster.putParquet("other", "two.parquet", "SELECT " + key + " AS k, 'new' AS v FROM range(2)"));
        cluster.rows.append("t", List.of(one), AppendOptions.DEFAULTS);

        cluster.rows.merge("t", two, List.of("k"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);

        assertThat(cluster.select("SELECT v FROM t")).containsExactly("(new,)", "(new,)", "(old,)");
    }

    @Test
    void aNestedKeyWithoutNullsMatches() {
        cluster.append("t", "{\"k\":{\"a\":[1,2],\"b\":3},\"v\":\"old\"}");

        merge("{\"k\":{\"a\":[1,2],\"b\":3},\"v\":\"new\"}");

        assertThat(cluster.select("SELECT v FROM t")).containsExactly("(new,)");
    }

    private void merge(String source) {
        cluster.rows.merge("t", cluster.file(source), List.of("k"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }
}
