package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueryTest {
    private static final List<String> SHAPES = List.of(
            "FROM t WHERE %s",
            "FROM t WHERE NOT (%s)",
            "SELECT a.id, b.id FROM (FROM t WHERE %s) a FULL JOIN (FROM t WHERE %s) b ON a.id = b.id + 1",
            "SELECT id FROM (SELECT id FROM t WHERE %s) a LEFT JOIN t USING (id) WHERE %s",
            "SELECT other, id FROM (SELECT id AS other FROM t) RIGHT JOIN t ON other = id AND %s",
            "SELECT id FROM t WHERE id NOT IN (SELECT id + 1 FROM t WHERE %s) AND %s",
            "SELECT id FROM t a WHERE EXISTS (FROM t WHERE t.id = a.id - 7 AND %s)",
            "WITH w AS MATERIALIZED (FROM t) SELECT id FROM w WHERE %s UNION ALL SELECT -id FROM w WHERE %s",
            "SELECT id, place FROM (SELECT *, row_number() OVER (PARTITION BY region ORDER BY id) AS place FROM t) WHERE %s",
            "SELECT id FROM (FROM t ORDER BY id DESC LIMIT 9) WHERE %s",
            "SELECT id FROM (FROM t EXCEPT FROM t WHERE %s) WHERE %s");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Engine model;

    /** Files of a few rows, so that statistics rule many out. */
    @BeforeAll
    static void fill(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        model = Engine.open();
        cluster.client.create("t", AwkwardRows.TABLE);
        model.execute("CREATE TABLE t (" + AwkwardRows.DECLARATIONS + ")");
        AwkwardRows awkward = new AwkwardRows(new Random(1));
        for (int file = 0; file < 12; file++) {
            String rows = awkward.select(List.of(4 * file, 4 * file + 1, 4 * file + 2, 4 * file + 3));
            model.execute("INSERT INTO t " + rows);
            cluster.rows.append("t", List.of(AwkwardRows.saveParquet(model, rows)), AppendOptions.DEFAULTS);
        }
    }

    @Test
    void pushdownNeverChangesAnAnswer() {
        Random random = new Random(Long.getLong("seed", 2));
        AwkwardRows awkward = new AwkwardRows(random);
        for (int i = 0; i < Integer.getInteger("queries", 150); i++) {
            String sql = SHAPES.get(Math.max(0, random.nextInt(2 * SHAPES.size()) - SHAPES.size()))
                    .formatted(awkward.condition(2), awkward.condition(1));

            assertThat(cluster.select(sql)).as(sql).isEqualTo(Schemas.rows(model, sql));
        }
    }

    @Test
    void onlyPlannedFilesAreRead() {
        try (Query query = cluster.rows.query("SELECT id FROM T WHERE id = 20", At.newest())) {
            assertThat(query.print(OutputFormat.CSV, Writer.nullWriter()))
                    .extracting(Query.FilesRead::files)
                    .containsExactly(1L);
        }
    }

    @Test
    void oneQueryCanCompareVersions() {
        Instant second = cluster.client.table("t").describe(At.version(2)).time();

        assertThat(cluster.select("SELECT count(*) FROM t", At.version(1))).containsExactly("(4,)");
        assertThat(cluster.select("SELECT t.id FROM t AT (TIMESTAMP => '" + second + "')"
                        + " ANTI JOIN t early AT (VERSION => 3 - 2) USING (id)"))
                .containsExactly("(4,)", "(5,)", "(6,)", "(7,)");
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "JSON"})
    void appendReadsBackWhatAQueryPrints(OutputFormat format) {
        String copy = "copy_" + format;
        cluster.client.create(copy, AwkwardRows.TABLE);

        cluster.append(copy, print("FROM t; -- all of it", format));

        assertThat(cluster.select("FROM " + copy)).isEqualTo(Schemas.rows(model, "FROM t"));
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "JSON"})
    void appendReadsBackNestedValuesToo(OutputFormat format) {
        String leaves = "{seal: seal, kg: kg, ratio: ratio, fee: fee, \"a \"\"b\"\", (c)\": note, seen: seen,"
                + " share: 0.5::DECIMAL(18,18), 'order': ok}";
        String rows = ("SELECT id, %1$s AS box, [[%1$s, NULL], [], NULL] AS lists,"
                        + " MAP {coalesce(seal, ''::BLOB): %1$s} AS by_seal, MAP {coalesce(kg, 1): [seal]} AS by_kg FROM t")
                .formatted(leaves);
        String copy = "nested_" + format;
        cluster.rows.append(copy, List.of(AwkwardRows.saveParquet(model, rows + " LIMIT 0")), AppendOptions.DEFAULTS);

        cluster.append(copy, print(rows, format));

        assertThat(cluster.select("FROM " + copy)).isEqualTo(Schemas.rows(model, rows));
    }

    @Test
    void nestedValuesAreStrictJson() {
        assertThat(print(
                        "SELECT {seal: 'SEAL'::BLOB, kg: ['NaN'::FLOAT, 0.1::FLOAT], share: .5::DECIMAL(2,2)} AS box,"
                                + " [1, 2]::INT[2] AS pair, [(1, 'a')] AS rows, ['a,)'::ENUM('a,)')] AS kinds",
                        OutputFormat.JSON))
                .startsWith("{\"box\":{\"seal\":\"U0VBTA==\",\"kg\":[\"NaN\",0.1],\"share\":0.50},\"pair\":[1,2],")
                .endsWith("\"kinds\":[\"a,)\"]}\n");
    }

    @Test
    void aPartitionsYearMayHaveAPlus() {
        cluster.client.create(
                "far", TableDefinition.of(table("id long; due date").schema(), List.of("due")));
        String path = "a.parquet";
        cluster.putParquet("far", path, "SELECT 1::BIGINT AS id");
        DataFile file =
                new DataFile(path, cluster.store("far").size(path), 0, Map.of("due", "+12026-12-01"), null, true, null);
        cluster.client.table("far").commit(Actions.of(List.of(file), List.of()));

        assertThat(cluster.select("SELECT year(due) FROM far")).containsExactly("(12026,)");
    }

    @Test
    void aNameWithDotsIsNeverTakenForItsLastPart() {
        cluster.append("archive.t", "id\n-1\n");

        assertThat(cluster.select("SELECT t.id FROM archive.t AT (VERSION => 1)"))
                .containsExactly("(-1,)");
        assertThat(cluster.select("FROM archive.t")).containsExactly("(-1,)");
        assertThat(cluster.select("SELECT count(*) FROM main.t AT (VERSION => 1)"))
                .containsExactly("(4,)");
        assertThatThrownBy(() -> cluster.select("FROM other.t AT (VERSION => 1)"))
                .hasMessageContaining("other");
    }

    @Test
    void aColumnWithALineBreakInItsNameCanBeFilteredAndBeAKey() {
        String heading = "\"Weight\n(kg)\"";
        cluster.append("headings", "id," + heading + "\n1,5\n2,6\n");
        cluster.rows.merge(
                "headings",
                cluster.file("id," + heading + "\n3,5\n"),
                List.of("Weight\n(kg)"),
                TextOptions.DEFAULTS,
                RewriteOptions.DEFAULTS);

        assertThat(cluster.select("SELECT id FROM headings WHERE " + heading + " = 5"))
                .containsExactly("(3,)");
    }

    @Test
    void aLateFailureNamesItsCause() {
        String sql = "SELECT (CASE range WHEN 2900000 THEN 'x' ELSE '1' END)::INTEGER FROM range(3000000)";

        assertThatThrownBy(() -> print(sql, OutputFormat.CSV)).hasMessageContaining("Could not convert");
    }

    @Test
    void aTableIsAlignedAndShowsControlCharacters() {
        assertThat(print(
                        "SELECT id, e'a\\nb' AS id, NULL AS none FROM t WHERE id IN (9, 10) ORDER BY 1",
                        OutputFormat.TABLE))
                .isEqualTo("""
                        id  id    none
                        --  ----  ----
                         9  a\\nb  NULL
                        10  a\\nb  NULL
                        """);
    }

    @Test
    void aTableWithoutFilesHasColumnsAndNoRows() {
        cluster.client.create("empty", table("id long; day date", "day"));

        assertThat(print("FROM empty", OutputFormat.CSV)).isEqualTo("id,day\n");
    }

    @Test
    void aFailedQueryNamesItsCause() {
        assertThatThrownBy(() -> print("FROM nowhere", OutputFormat.CSV)).hasMessageContaining("no table 'nowhere'");
        assertThatThrownBy(() -> print("SELECT nothing_ FROM t", OutputFormat.CSV))
                .hasMessageContaining("nothing_");
        assertThatThrownBy(() -> print("DELETE FROM t", OutputFormat.CSV)).hasMessageContaining("one SELECT");
        assertThatThrownBy(() -> print("SELECT ('x' || id)::INTEGER FROM t", OutputFormat.CSV))
                .hasMessageContaining("Could not convert");
    }

    private static String print(String sql, OutputFormat format) {
        StringWriter out = new StringWriter();
        try (Query query = cluster.rows.query(sql, At.newest())) {
            query.print(format, out);
        }
        return out.toString();
    }
}
