package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ids of eight files interleave. The copy {@code holed} has lost all files but the two with 13 and 26. */
class JoinKeysTest extends OnSpark {
    private static final String ROWS = "SELECT id, 'c' || id AS code, md5(string(id)) AS noise FROM range(4000)";

    @BeforeAll
    static void fill() throws IOException {
        for (String table : List.of("joined", "holed")) {
            sql("CREATE TABLE ledger." + table
                    + " (id BIGINT, code STRING, noise STRING) TBLPROPERTIES (keyColumns = 'id, code')");
            sql("INSERT INTO ledger." + table + " SELECT /*+ REPARTITION(8) */ * FROM (" + ROWS + ")");
        }
        sql(
                "CREATE TEMPORARY VIEW joined_model AS " + ROWS,
                "CREATE TABLE ledger.wanted (id INT, code STRING) TBLPROPERTIES (keyColumns = 'id')",
                "INSERT INTO ledger.wanted SELECT /*+ COALESCE(1) */ * FROM VALUES (13, 'c13'), (26, 'c26'), (NULL, NULL)");
        Path file = Files.writeString(FOLDER.resolve("wanted.csv"), "13\n26\n");
        spark.read().schema("id BIGINT").csv(file.toString()).createOrReplaceTempView("wanted_file");
        Path events = Files.writeString(FOLDER.resolve("wanted.json"), "{\"id\":13}\n{\"id\":26}\n");
        spark.read()
                .option("singleVariantColumn", "event")
                .json(events.toString())
                .createOrReplaceTempView("wanted_events");
        List<String> needed = paths("holed", "id IN (13, 26)");
        for (String path : paths("holed", "TRUE")) {
            if (!needed.contains(path)) {
                Files.delete(Path.of(client.table("holed").describe().location(), path));
            }
        }
    }

    @Test
    void theWholeTableCannotBeRead() {
        assertThatThrownBy(() -> rows("SELECT max(noise), sum(id) FROM ledger.holed"))
                .hasStackTraceContaining(".parquet");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT noise FROM %s JOIN ledger.wanted USING (id)",
                "SELECT noise FROM ledger.wanted w JOIN %s e ON w.code = e.code",
                "SELECT noise FROM %s JOIN wanted_file USING (id)",
                "SELECT noise FROM %s WHERE id IN (SELECT id FROM ledger.wanted)",
                "SELECT noise FROM %s WHERE id IN (SELECT id FROM VALUES (13), (26) AS v(id))",
                "SELECT noise FROM %s JOIN VALUES (13), (26), (NULL) AS v(id) USING (id)",
                "SELECT noise FROM VALUES ('c13'), ('none') AS v(k) LEFT JOIN (SELECT code AS k, noise FROM %s) USING (k)"
            })
    void aJoinReadsOnlyTheFilesWithItsKeys(String query) {
        assertThat(rows(query.formatted("ledger.holed"))).isNotEmpty().isEqualTo(rows(query.formatted("joined_model")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(noise) FROM %s LEFT JOIN VALUES (13) AS v(id) USING (id)",
                "SELECT count(noise) FROM %s LEFT JOIN ledger.wanted USING (id)",
                "SELECT count(noise) FROM %s WHERE id NOT IN (SELECT id FROM wanted_file)",
                "SELECT count(noise) FROM %s WHERE id IN (SELECT id FROM VALUES (13) AS v(id)) OR code = 'c7'",
                "SELECT count(noise) FROM %s JOIN (SELECT id FROM ledger.wanted WHERE code > 'x' OR id %% 50 = 7) USING (id)",
                "SELECT n FROM (SELECT id, rank() OVER (ORDER BY id) AS n FROM %s) JOIN VALUES (13) AS v(id) USING (id)",
                "WITH e AS (SELECT * FROM %s) SELECT count(noise) FROM (SELECT noise FROM e JOIN wanted_file USING (id) UNION ALL SELECT noise FROM e)",
                "SELECT noise FROM %s JOIN wanted_events ON id = variant_get(event, '$.id', 'bigint')",
                "SELECT noise FROM %s JOIN VALUES ('C13') AS v(k) ON code = k COLLATE UTF8_LCASE",
                "SELECT count(noise) FROM %s e LEFT JOIN wanted_file w ON e.id = w.id AND w.id > 20 JOIN range(30) r ON r.id = e.id",
                "SELECT count(noise) FROM (SELECT * FROM %s ORDER BY id DESC LIMIT 3980) JOIN wanted_file USING (id)",
                "SELECT count(noise) FROM %s JOIN range(70000) USING (id)",
                "SELECT a.noise FROM %1$s a JOIN %1$s b USING (id) WHERE b.code = 'c9'"
            })
    void noOtherJoinLosesARow(String query) {
        assertThat(rows(query.formatted("ledger.joined"))).isEqualTo(rows(query.formatted("joined_model")));
    }
}
