package dev.ledgerline.rows.source;

import static dev.ledgerline.rows.Schemas.rows;
import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code query} prints as CSV loads back as the same rows, and other writers' files are not taken for it. */
class CsvRoundTripTest {
    private static final List<String> NAMES = List.of("a", "b_c", "d,1", "e\"", "f;g", "h\ni", " j", "7");
    private static final List<String> TEXTS =
            List.of("", " ", "\t", "\r\n", "\r", "x", "1", " y ", "\"", "\\\"", ",", ";", "\uFEFFz", "\u2003", "A");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Engine engine;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        engine = Engine.open();
    }

    @Test
    void anyTextsComeBackUnderAnyNames() {
        Random random = new Random(Long.getLong("seed", 1));
        for (int i = 0; i < Integer.getInteger("results", 120); i++) {
            List<String> names = new ArrayList<>(NAMES);
            Collections.shuffle(names, random);
            List<Field> columns = names.subList(0, 1 + random.nextInt(3)).stream()
                    .map(name -> Field.of(name, Primitive.STRING))
                    .toList();
            StringJoiner values = new StringJoiner(", ");
            for (int rows = 1 + random.nextInt(4); rows > 0; rows--) {
                values.add("(" + randomRow(random, columns) + ")");
            }
            assertComesBack(TableDefinition.of(columns, List.of()), values.toString());
        }
    }

    private static String randomRow(Random random, List<Field> columns) {
        List<Field> shuffled = new ArrayList<>(columns);
        Collections.shuffle(shuffled, random);
        return switch (random.nextInt(5)) {
            case 0 -> Sql.list(columns, column -> "NULL");
            case 1 -> Sql.list(shuffled, column -> Sql.text(column.name()));
            default ->
                Sql.list(
                        columns,
                        column -> random.nextInt(3) == 0 ? "NULL" : Sql.text(TEXTS.get(random.nextInt(TEXTS.size()))));
        };
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a long              | (1), (NULL), (2), (NULL)
            a string; b date    | (NULL, NULL), ('x', DATE '2026-12-01'), (NULL, NULL), ('', NULL)
            a string; b boolean | ('a', NULL), (NULL, NULL), ('b', true)
            a string; b long    | ('x', 1), ('y', 2), ('Total', 3)
            a string; b long    | (concat(chr(65279), 'x'), 1), (chr(65279), 2)
            a string; b long; c long | ('x', 1, 2), ('y', 2, 2), ('z', 4, 1), ('All', 7, 5)
            a string; b long; c long | ('x', 1, 2), ('y', 2, 2), ('z', 4, 1), (NULL, 7, 5)
            a string; b string  | ('1,5', '2'), ('2,5', '2'), ('4', '1'), ('8', '5')
            a string; b long; c long | ('x', 1, 2), ('y', 2, 2), ('z', 4, 1), ('All, "net"', 7, 5)
            a string; b double  | ('x', 840.17), ('y', 3.25), ('z', 1211.04), ('All, March', 2054.46)
            a long              | (10001), (20002), (30003), (60006)
            1 long              | (1), (2)
            a string; 2026 long | ('a', 2026)
            """)
    void soDoOtherTypes(String columns, String values) {
        assertComesBack(table(columns), values);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a, b | ('1', '2'), (NULL, NULL)   | a long; b long     | (1, 2) (NULL, NULL)
            a    | ('1'), (NULL)              | a long             | (1,) (NULL,)
            a, b | (NULL, NULL)               | a string; b string | (NULL, NULL)
            a    | (NULL::TIME)               | a string           | (NULL,)
            """)
    void aRowOfNullsReachesColumnsOfOtherTypes(String names, String values, String columns, String rows) {
        String printed = print("FROM (VALUES %s) v(%s)".formatted(values, names));

        assertThat(String.join(" ", read(table(columns), printed))).isEqualTo(rows);
    }

    @Test
    void oneColumnWithOtherSeparatorsMakesTheSameTable() {
        Path file = cluster.file(print("FROM (VALUES ('a@x;b@x'), (NULL), ('c@x;d@x')) v(email)"));

        assertThat(Source.schemaOf(engine, List.of(file), TextOptions.DEFAULTS, Map.of()))
                .containsExactly(Field.of("email", Primitive.STRING));
    }

    @Test
    void aLastRowOfSumsIsPrintedOnce() throws IOException {
        StringWriter out = new StringWriter();
        PrintedLines lines = new PrintedLines();
        for (String line : List.of("1,2", "2,2", "4,1", "7,5")) {
            lines.write(line, out);
        }
        lines.finish(out);
        lines.write("1,1", out);
        lines.finish(out);

        assertThat(out).hasToString("1,2\n2,2\n4,1\n\"7\",5\n1,1\n");
    }

    @Test
    void onlyAHeaderAboveNullTextsIsMarked() {
        assertThat(print("SELECT 'x' AS a, NULL::VARCHAR AS b")).isEqualTo("a,b\nx,\n");
        assertThat(print("SELECT NULL::VARCHAR AS a, NULL::VARCHAR AS b")).isEqualTo("a,\"b\"\n,\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id long             | "id"~"1"~               | (1,)
            id string           | "id"~"1"~               | (1,)
            id long             | id~1~                   | (1,)
            id long             | "id"~1~~2~              | (1,) (2,) (NULL,)
            id long             | "id"~1~"id"~2~          | (1,) (2,)
            id string           | "id"~""~"x"~            | (NULL,) (x,)
            id long; kg double  | "id","kg"~1,5~~2,6~~    | (1, 5.0) (2, 6.0)
            """)
    void otherWritersQuoteTheirHeadersToo(String columns, String lines, String rows) {
        assertThat(String.join(" ", read(table(columns), lines.replace('~', '\n'))))
                .isEqualTo(rows);
    }

    private static void assertComesBack(TableDefinition table, String values) {
        String select = "SELECT %s FROM (VALUES %s) v(%s)"
                .formatted(
                        Sql.list(
                                table.schema(),
                                column -> Sql.cast(Sql.name(column.name()), column.type()) + " AS "
                                        + Sql.name(column.name())),
                        values,
                        Sql.names(table.schema()));
        String printed = print(select);

        assertThat(read(table, printed)).as(printed).isEqualTo(rows(engine, select));
    }

    private static List<String> read(TableDefinition table, String text) {
        return rows(
                engine,
                Source.read(engine, table, List.of(cluster.file(text)), TextOptions.DEFAULTS)
                        .select());
    }

    private static String print(String sql) {
        StringWriter out = new StringWriter();
        try (Query query = cluster.rows.query(sql, At.newest())) {
            query.print(OutputFormat.CSV, out);
        }
        return out.toString();
    }
}
