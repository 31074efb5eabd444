package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs each statement on a Ledgerline table and on a Delta Lake table, and compares their rows. */
class SameAsDeltaTest extends OnSpark {
    private static final String EVERY_TYPE = """
            (id BIGINT, place STRING, day DATE, flag BOOLEAN, tiny TINYINT, small SMALLINT, whole INT, ratio FLOAT, kg DOUBLE,
             price DECIMAL(9,2), wide DECIMAL(38,10), seen TIMESTAMP, wall TIMESTAMP_NTZ, note STRING, raw BINARY,
             box STRUCT<w: INT, `odd.name`: STRING>, tags ARRAY<STRING>, extra MAP<STRING, INT>)""";

    private static String awkwardRows(int from, int to) {
        return """
                SELECT id, element_at(array('a/b', '100%%', 'x=y z', 'Köln', NULL), CAST(id %% 5 + 1 AS INT)) AS place,
                  date_add(DATE '2026-12-01', CAST(id DIV 40 AS INT)) AS day, id %% 2 = 0 AS flag, CAST(id %% 100 AS TINYINT) AS tiny,
                  CAST(-id AS SMALLINT) AS small, CAST(nullif(id, 7) AS INT) AS whole, CAST(id / 10 AS FLOAT) AS ratio,
                  CASE id WHEN 3 THEN double('NaN') WHEN 44 THEN -0.0D WHEN 45 THEN double('Infinity') ELSE id / 10 END AS kg,
                  CAST(id / 4 AS DECIMAL(9,2)) AS price, CAST(concat("123456789012345678901234", id, ".0000000001") AS DECIMAL(38,10)) AS wide,
                  timestamp_micros(1796112000000001 + id * 1001) AS seen, CAST(timestamp_micros(1796112000000001 + id) AS TIMESTAMP_NTZ) AS wall,
                  concat(repeat('貨', CAST(id %% 3 * 150 AS INT)), "it's\\\\", id) AS note, unhex('FF00') AS raw,
                  IF(id %% 9 = 0, NULL, named_struct('w', CAST(id AS INT), 'odd.name', 'n')) AS box, array('t', NULL) AS tags, map('k', 1) AS extra
                FROM range(%d, %d, 1, 2)""".formatted(from, to);
    }

    private static void create(String name, String shape) {
        sql(
                "CREATE TABLE ledger." + name + " " + shape,
                "CREATE TABLE " + name + " " + shape.replaceFirst("( PARTITIONED BY.*)?$", " USING delta$0"));
    }

    private static void onBoth(String name, String statement) {
        sql(statement.replace("$t", "ledger." + name), statement.replace("$t", name));
    }

    private static void assertSame(String name, String query) {
        assertThat(rows(query.replace("$t", "ledger." + name))).as(query).isEqualTo(rows(query.replace("$t", name)));
    }

    @Test
    void statementsLeaveTheSameRowsWhileWritersAppend() throws Exception {
        create("busy", EVERY_TYPE + " PARTITIONED BY (place, day)");
        onBoth("busy", "INSERT INTO $t " + awkwardRows(0, 120));
        sql("INSERT INTO ledger.busy " + awkwardRows(9000, 9001));
        long filled = client.table("busy").describe().version();
        List<String> statements = List.of(
                "UPDATE $t SET kg = kg + 1, place = 'moved' WHERE id BETWEEN 10 AND 14",
                "DELETE FROM $t WHERE whole IS NULL OR (kg > 11 AND id < 1000)",
                "MERGE INTO $t t USING (" + awkwardRows(100, 150)
                        + ") s ON t.id = s.id WHEN MATCHED AND s.flag THEN DELETE WHEN MATCHED THEN UPDATE SET note = 'met' WHEN NOT MATCHED THEN INSERT *",
                "MERGE INTO $t t USING (" + awkwardRows(140, 160) + ") s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
                "MERGE INTO $t t USING (SELECT * FROM range(20, 1000)) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE AND t.id < 5 THEN DELETE",
                "DELETE FROM $t WHERE place = '100%' AND day = DATE '2026-12-02'",
                "UPDATE $t SET tiny = 0 WHERE id = -1");

        Appenders appenders = new Appenders(client.table("busy"), "id = 9000");
        for (String statement : statements) {
            if (statement.contains("BY SOURCE")) {
                // The comparisons have collected rows, which its source does not rest on.
                Jobs.withReadVersion("ledger.busy", "none", () -> onBoth("busy", statement));
            } else {
                onBoth("busy", statement);
            }
            assertSame("busy", "SELECT * FROM $t WHERE id < 9000");
        }
        int appended = appenders.stop();

        assertThat(appended).isGreaterThan(statements.size());
        assertThat(number("SELECT count(*) FROM ledger.busy WHERE id = 9000")).isEqualTo(1 + appended);
        assertThat(rows("SELECT * FROM ledger.busy VERSION AS OF " + filled + " WHERE id < 9000"))
                .isEqualTo(rows("SELECT * FROM busy VERSION AS OF 1"));
    }

    /** The rows themselves are the judge here, since Delta Lake's own statistics overlook a NaN. */
    @Test
    void noFilterLosesARowToPruning() {
        sql(
                "CREATE TABLE ledger.sifted " + EVERY_TYPE + " PARTITIONED BY (place, day)",
                "INSERT INTO ledger.sifted " + awkwardRows(0, 120));
        spark.sql(awkwardRows(0, 120)).localCheckpoint().createOrReplaceTempView("sifted");

        Stream.of(
                        "true",
                        "id = 77",
                        "id IN (1, 119, 500)",
                        "NOT (id < 100 OR flag)",
                        "whole <=> 8",
                        "NOT (whole <=> 8)",
                        "whole IS NULL",
                        "kg > 1000",
                        "kg = 0",
                        "kg = 0.1D",
                        "kg <> 0.2D",
                        "ratio = float(0.1)",
                        "ratio <= float(0.3)",
                        "price = 1.25",
                        "tiny >= 99",
                        "small < -118",
                        "wide = 12345678901234567890123480.0000000001",
                        "seen = timestamp_micros(1796112000119120)",
                        "seen > timestamp_micros(1796112000119119)",
                        "wall <= TIMESTAMP_NTZ '2026-12-01 13:30:00.000002'",
                        "day = DATE '2026-12-03'",
                        "place IS NULL",
                        "place = 'Köln'",
                        "place LIKE 'x=%'",
                        "note = \"it's\\\\3\"",
                        "note > repeat('貨', 299)",
                        "note LIKE '貨貨%'",
                        "raw = X'FF00'",
                        "box.w = 50",
                        "box.`odd.name` IS NULL",
                        "box IS NULL",
                        "tags IS NOT NULL")
                .forEach(filter -> assertThat(rows("SELECT * FROM ledger.sifted WHERE " + filter))
                        .as(filter)
                        .isNotEmpty()
                        .isEqualTo(rows("SELECT * FROM sifted WHERE " + filter)));
    }

    @Test
    void conditionsThatTheOptimizerFoldsAwayLoseNothing() {
        create("folded", "(id BIGINT NOT NULL, part INT) PARTITIONED BY (part)");
        onBoth("folded", "INSERT INTO $t SELECT id, CAST(id % 3 AS INT) FROM range(30)");

        for (String statement : List.of(
                "DELETE FROM $t WHERE false",
                "UPDATE $t SET id = 0 WHERE 1 = 2",
                "DELETE FROM $t WHERE id = NULL",
                "MERGE INTO $t t USING (SELECT * FROM range(0)) s ON t.id = s.id WHEN MATCHED THEN DELETE",
                "MERGE INTO $t t USING (SELECT 1L AS id WHERE false) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, part) VALUES (s.id, 0)",
                "MERGE INTO $t t USING (SELECT * FROM range(50, 52)) s ON false WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, part) VALUES (s.id, 0)",
                "UPDATE $t SET id = id + 100",
                "INSERT OVERWRITE $t PARTITION (part = 1) VALUES (7)",
                "INSERT OVERWRITE $t SELECT id + 1, part FROM $t",
                "DELETE FROM $t WHERE id IS NOT NULL")) {
            onBoth("folded", statement);
            assertThat(rows("SELECT * FROM ledger.folded")).as(statement).isEqualTo(rows("SELECT * FROM folded"));
        }
    }
}
