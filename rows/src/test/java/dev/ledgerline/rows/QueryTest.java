package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void aRowOfOnlyNullsComesBackFromCsv() {
        cluster.client.create("nulls", table("a long; b long"));

        assertThat(cluster.append("nulls", print("SELECT NULL AS a, NULL AS b", OutputFormat.CSV))
                        .rows())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | a long              | (1), (NULL), (2), (NULL)
            2 | a string; b date    | (NULL, NULL), ('x', DATE '2026-12-01'), (NULL, NULL)
            3 | a string; b string  | ('', ''), (' ', NULL), (NULL, ''), (chr(10), chr(9)), (chr(8195), NULL)
            4 | a string; b string  | (concat('x', chr(13), chr(10)), chr(13)), ('a', 'b'), ('A', 'B_'), ('b', 'a'), ('a', 'a')
            5 | a boolean           | (NULL), (true)
            6 | a string; b boolean | ('a', NULL), (NULL, NULL), ('b', true)
            """)
    void rowsThatLookEmptyOrLikeTheHeaderComeBackFromCsv(int number, String columns, String values) {
        String name = "alike" + number;
        TableDefinition table = table(columns);
        cluster.client.create(name, table);
        String rows = "FROM (VALUES %s) v(%s)".formatted(values, Sql.names(table.schema()));

        cluster.append(name, print(rows, OutputFormat.CSV));

        assertThat(cluster.select("FROM " + name)).isEqualTo(Schemas.rows(model, rows));
    }

    @Test
    void oneColumnWithOtherSeparatorsMakesTheSameTable() {
        cluster.append("emails", print("FROM (VALUES ('a@x;b@x'), ('c@x;d@x')) v(email)", OutputFormat.CSV));

        assertThat(cluster.select("SELECT email FROM emails")).containsExactly("(a@x;b@x,)", "(c@x;d@x,)");
    }

    @Test
    void aRowOfOnlyNullTextsComesBackFromCsv() {
        cluster.client.create("no_texts", table("a string; b string"));

        assertThat(cluster.append("no_texts", print("SELECT NULL::VARCHAR a, NULL::VARCHAR b", OutputFormat.CSV))
                        .rows())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a, b             | ('x', ''), (NULL, NULL), ('', ''), ('a', 'b'), (NULL, ''), (NULL, NULL) |
            a, b             | (concat('x', chr(13), chr(10), chr(10)), chr(13)), (' y ', '"'), (NULL, NULL) |
            "a,1", b, c      | ('a,1', 'b', 'c'), ('', '', ''), (NULL, NULL, NULL) |
            a, "b""1", c     | ('a', 'b"1', 'c'), ('', NULL, ' ') |
            "a""1", "b,2"    | ('', ''), ('x', '') |
            "a;b"            | (''), ('x') |
            "a""b"           | (''), ('x') |
            a                | ('x'), (''), ('y,z'), (NULL) | query --format json
            a                | ('1'), (NULL), ('2') | query --format json
            "a,1", b         | ('a,1', 'b'), (NULL, NULL) | query --format json
            "a,b"            | (NULL)           | query --format json
            "a,1", b         | (NULL, NULL)     | query --format json
            "a,1", b         | ('a,1', 'b')     | give it as JSON
            "a,1", "b,2"     | ('a,1', 'b,2')   | give it as JSON
            """)
    void textsComeBackFromCsvOrAreRefused(String names, String values, String refusal) {
        String name = "texts" + Integer.toHexString((names + values).hashCode());
        String rows = "SELECT COLUMNS(*)::VARCHAR FROM (VALUES %s) v(%s)".formatted(values, names);
        cluster.rows.append(name, List.of(AwkwardRows.saveParquet(model, rows + " LIMIT 0")), AppendOptions.DEFAULTS);
        String printed = print(rows, OutputFormat.CSV);

        if (refusal == null) {
            cluster.append(name, printed);
            assertThat(cluster.select("FROM " + name)).isEqualTo(Schemas.rows(model, rows));
        } else {
            assertThatThrownBy(() -> cluster.append(name, printed)).hasMessageContaining(refusal);
        }
    }

    @Test
    void onlyAHeaderAboveNullTextsIsMarkedAlsoAmongJoinedFiles() {
        String plain = print("SELECT 'x' AS a, NULL::VARCHAR AS b", OutputFormat.CSV);
        String marked = print("SELECT NULL::VARCHAR AS a, NULL::VARCHAR AS b", OutputFormat.CSV);
        assertThat(plain + marked).isEqualTo("a,b\nx,\na,\"b\"\n,\n");
        cluster.client.create("joined", table("a string; b string"));

        cluster.append("joined", plain + ",\n" + marked + plain + ",\n");

        assertThat(cluster.select("FROM joined")).containsExactlyInAnyOrder("(x, NULL)", "(x, NULL)", "(NULL, NULL)");
    }

    @Test
    void aWriterThatQuotesEverythingMayStillLeaveEmptyLines() {
        assertThat(cluster.append("quoted", "\"a\"\n\"x\"\n\n\"y\"\n\n").rows()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "id"/1/2//
            "id"//-1.5/2e3/
            "day"/2026-12-01//2026-12-02/
            "ok"/TRUE//FALSE/
            "name"//"x"/"y"/
            "id","Weight, kg"/1,5/"id","Weight, kg"/2,6/
            "a,1","b,2"/1,5/"a,1","b,2"/2,6/
            """)
    void soMayAWriterThatQuotesOnlyNamesAndTextsAndItsFilesMayBeJoined(String lines) {
        String name = "bare" + Integer.toHexString(lines.hashCode());
        for (int i = 0; i < 2; i++) {
            assertThat(cluster.append(name, lines.replace('/', '\n')).rows()).isEqualTo(2);
        }
    }

    @Test
    void aMarkedHeaderKeepsRowsOfBlankTextsForColumnsOfOtherTypesToo() {
        cluster.client.create("noted", table("note string; day date"));
        String rows = "FROM (VALUES ('a', '2026-01-01'), ('', NULL), (NULL, NULL)) v(note, day)";

        cluster.append("noted", print(rows, OutputFormat.CSV));

        assertThat(cluster.select("FROM noted WHERE note = ''")).hasSize(1);
    }

    @Test
    void aNullAmongTextsIsNotSkippedForANewTable() {
        String printed = print("FROM (VALUES ('1'), (NULL), ('007')) v(a)", OutputFormat.CSV);

        assertThatThrownBy(() -> cluster.append("codes", printed)).hasMessageContainingAll("line 3", "--format json");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a        | ('1'), (NULL), ('2')
            a        | (NULL), (NULL), ('2026-12-01'), ('2026-12-02')
            a        | ('true'), (NULL)
            "a,1", b | (NULL, '1'), ('2', '3'), (NULL, NULL)
            """)
    void norIsOneAmongTextsThatLookLikeOtherValues(String names, String values) {
        String name = "lookalike" + Integer.toHexString(values.hashCode());
        String printed = print("FROM (VALUES %s) v(%s)".formatted(values, names), OutputFormat.CSV);

        assertThatThrownBy(() -> cluster.append(name, printed)).hasMessageContaining("--format json");
    }

    @Test
    void norIsOneForColumnsOfNumbers() {
        cluster.client.create("numbers", table("a long; b long"));
        String rows = "FROM (VALUES ('1', '2'), (NULL, NULL)) v(a, b)";

        assertThatThrownBy(() -> cluster.append("numbers", print("SELECT a " + rows, OutputFormat.CSV)))
                .hasMessageContaining("--format json");
    }

    @Test
    @KnownBug("csv-row-of-nulls-is-skipped")
    void aRowOfNullTextsReachesColumnsOfNumbers() {
        cluster.client.create("pairs", table("a long; b long"));
        String printed = print("FROM (VALUES ('1', '2'), (NULL, NULL)) v(a, b)", OutputFormat.CSV);

        assertThat(cluster.append("pairs", printed).rows()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            kg double             | "kg"~"1,250.5"~~
            kg double             | "kg"~.5~~
            day date              | "day"~2026/01/05~~
            port string; day date | port,"day"~Hull,2026-01-05~,~
            """)
    void anotherWritersEmptyRowsAreSkippedForColumnsOfOtherTypes(String columns, String lines) {
        String name = "typed" + Integer.toHexString(lines.hashCode());
        cluster.client.create(name, table(columns));

        assertThat(cluster.append(name, lines.replace('~', '\n')).rows()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"id\"/1//2//", "\"id\"/\"1\"//\"2\"//"})
    void anotherWritersNumbersMayHaveBlankLinesForAnyColumn(String lines) {
        for (String type : List.of("string", "long")) {
            String name = type + lines.length();
            cluster.client.create(name, table("id " + type));

            assertThat(cluster.append(name, lines.replace('/', '\n')).rows()).isEqualTo(2);
        }
    }

    @Test
    @KnownBug("quoted-header-above-bare-numbers")
    void soMayASingleQuotedNumber() {
        cluster.client.create("single", table("id long"));

        assertThatCode(() -> cluster.append("single", "\"id\"\n\"1\"\n\n")).doesNotThrowAnyException();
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
