package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement changes the rows for which Spark finds its condition true, when it has nothing to push down. */
class ConditionsAsInSparkTest extends OnSpark {
    private static final AtomicInteger TABLES = new AtomicInteger();

    /** The view {@code plain} has the same rows, and takes no filter. */
    private static String newTable() {
        String name = "ledger.judged" + TABLES.incrementAndGet();
        sql(
                "CREATE OR REPLACE TEMP VIEW plain AS SELECT * FROM VALUES (1, X'41', X'FF'), (5, X'41', X'00'),"
                        + " (3, X'4142', X'41'), (7, X'42', NULL), (2, X'C3A9', X'41'), (9, NULL, X'42') AS v(id, c, raw)",
                "CREATE TABLE " + name + " PARTITIONED BY (c) AS SELECT * FROM plain");
        return name;
    }

    private static List<String> spared(String condition) {
        return rows("SELECT * FROM plain EXCEPT ALL SELECT * FROM plain t WHERE " + condition.replace("$t", "plain"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c = X'41' OR c <=> X'C3A9'",
                "c > X'41' AND c < X'C3'",
                "c NOT IN (X'4142', X'FF', X'')",
                "c >= X'41FF' AND c <= X'FF00'",
                "NOT (c <=> X'42') AND c > X''"
            })
    void binaryPartitionsAreReadAndOverwrittenByTheirBytes(String condition) {
        String table = newTable();

        assertThat(rows("SELECT * FROM " + table + " WHERE " + condition))
                .isEqualTo(rows("SELECT * FROM plain WHERE " + condition));
        sql("INSERT INTO " + table + " REPLACE WHERE " + condition + " SELECT * FROM plain WHERE false");

        assertThat(rows("SELECT * FROM " + table)).isEqualTo(spared(condition));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id > (SELECT max(id) FROM $t o WHERE o.c < t.c)",
                "c = X'41' AND (SELECT count(*) FROM $t o WHERE o.id < t.id) = 0",
                "id = 9 OR (SELECT sum(id) FROM plain o WHERE o.id <> t.id AND o.c = t.c) > 1",
                "(SELECT min(id) FROM plain o WHERE o.id > t.id) - (SELECT max(id) FROM $t o WHERE o.id < t.id) = 4",
                "id > (SELECT max(id) FROM (SELECT id FROM $t ORDER BY id LIMIT 3) o WHERE o.id < t.id) + 1",
                "id IN (SELECT max(id) + 2 FROM $t o WHERE o.id < t.id)",
                "id NOT IN (SELECT max(id) + 2 FROM plain o WHERE o.id < t.id)",
                "EXISTS (SELECT count(*) FROM $t o WHERE o.id < t.id HAVING count(*) > 3)"
            })
    void anAggregateMayReferToTheOuterRowByAnInequality(String condition) {
        String deleted = newTable();
        String updated = newTable();

        sql(
                "DELETE FROM " + deleted + " t WHERE " + condition.replace("$t", deleted),
                "UPDATE " + updated + " t SET id = -id WHERE " + condition.replace("$t", updated));

        assertThat(rows("SELECT * FROM " + deleted)).isEqualTo(spared(condition));
        assertThat(rows("SELECT * FROM " + updated + " WHERE id > 0")).isEqualTo(spared(condition));
        assertThat(rows("SELECT abs(id) id, c, raw FROM " + updated)).isEqualTo(rows("SELECT * FROM plain"));
    }

    @Test
    void soItMayInATableWithACharColumn() throws Exception {
        String definition = """
                {"schema":[{"name":"code","type":"string","metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}}]}""";
        client.create("coded", Json.readRequest(definition.getBytes(UTF_8), TableDefinition.class));
        Path unpadded = Files.writeString(FOLDER.resolve("coded.csv"), "code\na\nb\n");
        product.output("append", "coded", unpadded.toString());

        assertThatCode(() -> sql("DELETE FROM ledger.coded t"
                        + " WHERE (SELECT max(code) FROM ledger.coded o WHERE o.code < t.code) IS NOT NULL"))
                .doesNotThrowAnyException();

        assertThat(rows("SELECT rtrim(code) code FROM ledger.coded")).containsExactly("{\"code\":\"a\"}");

        product.output("append", "coded", unpadded.toString());
        sql(
                "UPDATE ledger.coded t SET code = 'c' WHERE (SELECT count(*) FROM ledger.coded o WHERE o.code < t.code) = 2");

        assertThat(rows("SELECT rtrim(code) c FROM ledger.coded"))
                .containsExactly("{\"c\":\"a\"}", "{\"c\":\"a\"}", "{\"c\":\"c\"}");
    }

    @Test
    void aColumnsNameMayHaveALineBreak() {
        String name = "`Driver's\r\n(kg)`";
        sql("CREATE TABLE ledger.headed AS SELECT id " + name + ", '\"\n' note FROM range(0, 2, 1, 1)");

        sql("DELETE FROM ledger.headed WHERE note = '\"\n' AND " + name + " = 1");

        assertThat(number("SELECT count(*) FROM ledger.headed WHERE " + name + " < 5"))
                .isOne();
    }
}
