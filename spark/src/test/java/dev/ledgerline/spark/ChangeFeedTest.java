package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest extends OnSpark {
    @ParameterizedTest(name = "deletion vectors: {0}")
    @ValueSource(booleans = {false, true})
    void aRangeShowsWhatEachStatementChanged(boolean vectors) {
        String table = "ledger.feed_" + vectors;
        sql("CREATE TABLE " + table + " (p INT, id BIGINT, m MAP<STRING, ARRAY<INT>>) PARTITIONED BY (p)"
                + (vectors ? " TBLPROPERTIES (deletionVectors = true)" : ""));
        sql("INSERT INTO " + table + " SELECT 0, id, map('a', array(1, NULL)) FROM range(0, 20, 1, 1)");
        sql("MERGE INTO " + table
                + " t USING (SELECT * FROM VALUES (1), (2), (30) v(id)) s ON t.id = s.id WHEN MATCHED AND s.id = 1 THEN DELETE"
                + " WHEN MATCHED THEN UPDATE SET p = 1 WHEN NOT MATCHED THEN INSERT (p, id, m) VALUES (0, s.id, NULL)");
        sql("UPDATE " + table + " SET m = map('a', array(1)) WHERE id = 3");
        sql("DELETE FROM " + table + " WHERE p = 1");

        assertThat(read(table, Map.of("startingVersion", "2")))
                .containsExactlyInAnyOrder(
                        "1 delete 2",
                        "2 update_preimage 2",
                        "2 update_postimage 2",
                        "30 insert 2",
                        "3 update_preimage 3",
                        "3 update_postimage 3",
                        "2 delete 4");
        assertThat(read(table, Map.of("startingVersion", "0", "endingVersion", "1")))
                .hasSize(20)
                .contains("19 insert 1");
        assertThat(spark.sql("SELECT p, to_json(m) FROM " + table
                                + " WITH (readChangeFeed = 'true', startingVersion = '2') WHERE _change_type = 'update_postimage'"
                                + " AND _commit_timestamp > now() - INTERVAL 1 HOUR")
                        .collectAsList())
                .map(row -> row.mkString(" "))
                .containsExactlyInAnyOrder("1 {\"a\":[1,null]}", "0 {\"a\":[1]}");
        assertThatThrownBy(() -> read(table, Map.of())).hasMessageContaining("startingVersion");
        assertThatThrownBy(() -> read(table, Map.of("startingVersion", "4", "endingVersion", "2")))
                .hasMessageContaining("before it starts");
    }

    @Test
    void aMergesKeyMayBeAFieldOfAStruct() throws Exception {
        sql(
                "CREATE TABLE ledger.boxes AS SELECT id, struct(id, 10 kg) box FROM range(1, 3, 1, 1)",
                "MERGE INTO ledger.boxes t USING (SELECT id FROM range(1, 4)) s ON t.box.id = s.id WHEN MATCHED AND s.id = 2 THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET box = struct(s.id, 20 kg) WHEN NOT MATCHED THEN INSERT (id, box) VALUES (s.id, struct(s.id, 30 kg))",
                "ALTER TABLE ledger.boxes RENAME COLUMN box.id TO number");

        String[] changes = {"1 update_preimage 2", "1 update_postimage 2", "2 delete 2", "3 insert 2"};
        assertThat(read("ledger.boxes", Map.of("startingVersion", "2"))).containsExactlyInAnyOrder(changes);
        assertThat(product.output("changes", "boxes", "--from", "1", "--rows", "--format", "csv")
                        .lines()
                        .skip(1))
                .map(line -> line.replaceFirst(",.*,(\\w+),2,.*", " $1 2"))
                .containsExactlyInAnyOrder(changes);
    }

    @Test
    void aStreamGivesItsSnapshotAndThenEachChangeOnceAcrossACrash() throws Exception {
        sql("CREATE TABLE ledger.fed (id BIGINT, n INT)");
        sql("INSERT INTO ledger.fed SELECT id % 2, 0 FROM range(0, 3, 1, 1)");
        assertThat(follow(-1)).containsExactlyInAnyOrder("0 insert 1", "0 insert 1", "1 insert 1");

        sql("DELETE FROM ledger.fed WHERE id = 0");
        sql("INSERT INTO ledger.fed VALUES (5, 0)");
        sql("UPDATE ledger.fed SET n = 1 WHERE id = 5");
        assertThatThrownBy(() -> follow(1)).hasStackTraceContaining("crashed");

        assertThat(follow(-1))
                .containsExactlyInAnyOrder(
                        "0 delete 2", "0 delete 2", "5 insert 3", "5 update_preimage 4", "5 update_postimage 4");
        assertThat(follow(-1)).isEmpty();
    }

    private static List<String> read(String table, Map<String, String> options) {
        return lines(
                spark.read().option("readChangeFeed", true).options(options).table(table));
    }

    private static List<String> follow(long crashingBatch) throws Exception {
        List<String> seen = new CopyOnWriteArrayList<>();
        StreamingQuery query = spark.readStream()
                .option("readChangeFeed", true)
                .option("maxFilesPerTrigger", 3)
                .table("ledger.fed")
                .writeStream()
                .option("checkpointLocation", FOLDER.resolve("fed-checkpoint").toString())
                .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (rows, number) -> {
                    if (number == crashingBatch) {
                        throw new IllegalStateException("crashed");
                    }
                    seen.addAll(lines(rows));
                })
                .trigger(Trigger.AvailableNow())
                .start();
        try {
            assertThat(query.awaitTermination(180_000)).isTrue();
        } finally {
            query.stop();
        }
        return seen;
    }

    private static List<String> lines(Dataset<Row> rows) {
        return rows.select("id", "_change_type", "_commit_version").collectAsList().stream()
                .map(row -> row.mkString(" "))
                .toList();
    }
}
