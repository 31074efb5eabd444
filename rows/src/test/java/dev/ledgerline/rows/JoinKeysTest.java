package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids of the 12 files of {@code events} interleave, so only keys tell that 13 and 26 lie in two of them. */
@Timeout(300)
class JoinKeysTest {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Engine model;

    private static Path files;

    @BeforeAll
    static void fill(@TempDir Path folder) throws IOException {
        files = folder;
        cluster = new TestCluster(folder);
        model = Engine.open();
        cluster.client.create(
                "events",
                Schemas.table("id long; code string; user string; n long").withKeyColumns(List.of("id", "code")));
        cluster.client.create("ids", Schemas.table("id integer; rank long"));
        model.execute(
                "CREATE TABLE events (id BIGINT, code TEXT, user TEXT, n BIGINT); CREATE TABLE ids (id INT, rank BIGINT)");
        for (int file = 0; file < 12; file++) {
            append(
                    "events",
                    "SELECT nullif(range, 40) AS id, 'c' || range AS code, 'u' || range % 2 AS user, " + file
                            + " AS n FROM range(" + file + ", 60, 12)");
        }
        append("ids", "FROM (VALUES (13, 1), (26, 2), (26, 2), (NULL, 1), (27, 9)) v(id, rank)");
        Files.writeString(folder.resolve("two.csv"), "id,code\n13,c13\n26,c26\n");
        model.execute("COPY (FROM '%1$s/two.csv') TO '%1$s/two.parquet'".formatted(folder));
    }

    private static void append(String table, String rows) {
        model.execute("INSERT INTO " + table + " " + rows);
        cluster.rows.append(table, List.of(AwkwardRows.saveParquet(model, rows)), AppendOptions.DEFAULTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM events WHERE id IN (13, 26)",
                "FROM events JOIN (VALUES (13), (26)) v(id) USING (id)",
                "FROM events e JOIN ids i ON e.id = i.id WHERE i.rank < 3",
                "FROM ids i, events e WHERE i.id = e.id AND rank < 3",
                "SELECT n FROM events SEMI JOIN ids ON events.id = ids.id AND rank < 3",
                "FROM events WHERE id IN (SELECT id FROM ids WHERE rank < 3)",
                "FROM events WHERE id IN (SELECT id FROM ids ORDER BY id LIMIT 3)",
                "FROM events WHERE id IN (SELECT unnest([13, 26]))",
                "FROM events WHERE code IN (SELECT code FROM '$/two.csv')",
                "FROM events JOIN '$/two.csv' USING (id)",
                "FROM events JOIN '$/two.csv' ON two.code = events.code",
                "FROM '$/two.parquet' LEFT JOIN events USING (id)",
                "FROM read_csv('$/two.csv') w LEFT JOIN events e ON w.id = e.id",
                "SELECT count(*) FROM events JOIN ids ON n = rank JOIN '$/two.csv' t ON t.id = events.id",
                "WITH w AS (FROM ids WHERE rank < 3), e AS (SELECT id AS k, n FROM events) FROM e JOIN w ON k = id",
                "WITH w AS (FROM ids WHERE rank < 3) FROM events WHERE id IN (SELECT id FROM w) AND n < (SELECT count(*) FROM w)",
                "FROM events WHERE n IN (SELECT n FROM events WHERE id = 13) AND id IN (13, 26)",
                "FROM events JOIN '$/two.csv' t ON t.id = 13 WHERE events.id IN (13, 26)"
            })
    void aJoinReadsTheFilesThatALiteralListWould(String sql) {
        assertThat(filesReadForRightAnswer(sql)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM events LEFT JOIN ids USING (id)",
                "FROM events FULL JOIN ids USING (id)",
                "FROM ids RIGHT JOIN events e ON e.id = ids.id",
                "FROM events ANTI JOIN ids USING (id)",
                "FROM events WHERE id NOT IN (SELECT id FROM ids WHERE id > 0)",
                "FROM events WHERE id IN (SELECT id FROM ids) OR n = 7",
                "FROM events WHERE id IN (SELECT id + n FROM ids)",
                "FROM events e JOIN ids i ON e.id IS NOT DISTINCT FROM i.id",
                "FROM events e ASOF JOIN ids i ON e.id >= i.id",
                "FROM events JOIN (SELECT 'C13' COLLATE nocase AS code) USING (code)",
                "FROM events JOIN (SELECT 13.0::DOUBLE AS id) USING (id)",
                "FROM events WHERE id IN (FROM range(200000))"
            })
    void whatKeysCannotNarrowIsReadWhole(String sql) {
        assertThat(filesReadForRightAnswer(sql)).isEqualTo(12);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM events JOIN ids USING (id) WHERE user = 'u1'",
                "FROM events WHERE id IN (SELECT 13 WHERE user = 'u1')",
                "FROM events JOIN ids USING (id) WHERE rank > 99",
                "FROM ids i LEFT JOIN events e ON e.id = i.id AND rank = 9 WHERE e.n IS NULL",
                "FROM events WHERE id IN (SELECT n + 20 FROM events WHERE id = 13)",
                "SELECT a.id, b.id FROM events a JOIN events b ON a.id = b.n WHERE b.id = 13",
                "SELECT events.id FROM events JOIN (VALUES ('13'), ('x')) v(t) ON id = t::BIGINT AND t <> 'x'",
                "SELECT count(*) FROM events JOIN (FROM range(40) ORDER BY random() LIMIT 5) ON id = range",
                "WITH w AS (FROM range(40) ORDER BY random() LIMIT 5)"
                        + " SELECT count(*) FROM events WHERE id IN (FROM w) AND id + 0 IN (FROM w)",
                "SELECT (SELECT count(*) FROM events JOIN ids USING (id))"
            })
    void readingASideEarlyChangesNoAnswer(String sql) {
        filesReadForRightAnswer(sql);
    }

    @Test
    void joinsOfAnyShapeGiveTheRowsThatPlainTablesDo() {
        Random random = new Random(Long.getLong("seed", 1));
        List<String> tables = List.of("events", "events", "ids", "(FROM ids WHERE rank > 1)", "'$/two.csv'");
        List<String> kinds = List.of("", "", "LEFT", "RIGHT", "FULL");
        List<String> filters = List.of(
                "true", "a.id > 20", "b.id IS NULL", "c.id < 20", "b.id = c.id", "a.id IN (SELECT id FROM ids)");
        for (int i = 0; i < Integer.getInteger("queries", 20); i++) {
            boolean using = random.nextBoolean();
            filesReadForRightAnswer(
                    "SELECT a.id, b.id, c.id FROM %s a %s JOIN %s b %s %s JOIN %s c %s WHERE %s AND (FROM events SELECT true WHERE id = 1)"
                            .formatted(
                                    pick(random, tables),
                                    pick(random, kinds),
                                    pick(random, tables),
                                    using ? "USING (id)" : "ON a.id = b.id",
                                    pick(random, kinds),
                                    pick(random, tables),
                                    using ? "USING (id)" : "ON c.id = b.id AND " + pick(random, filters.subList(0, 5)),
                                    pick(random, filters)));
        }
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static long filesReadForRightAnswer(String template) {
        String sql = template.replace("$", files.toString());
        return cluster.readsFor(sql, Schemas.rows(model, sql)).stream()
                .filter(read -> read.plan().table().equals("events"))
                .mapToLong(Query.FilesRead::files)
                .sum();
    }
}
