package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import java.util.List;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on tables with deletion vectors, beside the same ones on tables without. */
class DeletionVectorsTest extends OnSpark {
    private static final String ON = " TBLPROPERTIES ('deletionVectors' = 'true')";
    private static final String SOURCE =
            "MERGE INTO %1$s t USING (SELECT id * 700 + 3 AS id FROM range(20)) s ON t.id = s.id ";
    private static final List<String> STATEMENTS = List.of(
            "DELETE FROM %s WHERE id IN (0, 4096, 9999)",
            "UPDATE %s SET box.n = -1, part = 2 WHERE id %% 1000 = 1",
            SOURCE
                    + "WHEN MATCHED AND t.id < 2000 THEN DELETE WHEN MATCHED THEN UPDATE SET tags = array('m') WHEN NOT MATCHED THEN INSERT (id, part) VALUES (s.id, 0)",
            SOURCE + "WHEN NOT MATCHED BY SOURCE AND t.id BETWEEN 50 AND 60 THEN DELETE",
            "DELETE FROM %1$s t WHERE id < 20 AND id < (SELECT max(id) FROM range(9) r WHERE r.id > t.id)",
            "UPDATE %1$s SET tags = null WHERE id IN (SELECT max(id) - 5000 FROM %1$s)",
            "DELETE FROM %s WHERE id > 3000 AND id %% 2 = 1");

    @ParameterizedTest
    @ValueSource(strings = {"", "PARTITIONED BY (part)"})
    void statementsLeaveTheSameRowsAsRewrites(String partitioning) {
        String name = "marked" + partitioning.length();
        String marked = "ledger." + name;
        String rewritten = "ledger.un" + name;
        String rows =
                " AS SELECT id, id % 2 AS part, if(id % 7 = 0, null, named_struct('n', id)) AS box, array(string(id)) AS tags FROM range(0, 10000, 1, 1)";
        sql("CREATE TABLE " + marked + " " + partitioning + ON + rows, "CREATE TABLE " + rewritten + rows);
        for (String statement : STATEMENTS) {
            sql(statement.formatted(marked), statement.formatted(rewritten));
            assertThat(rows("TABLE " + marked)).as(statement).isEqualTo(rows("TABLE " + rewritten));
        }
        assertThat(client.table(name).history(version(name), STATEMENTS.size() - 1))
                .allMatch(commit -> commit.deletionVectors() > 0);
        String totals = "SELECT count(*), min(id), max(id) FROM ";
        assertThat(rows(totals + marked)).isEqualTo(rows(totals + rewritten));
    }

    @Test
    void statementsConflictOnlyInTheRowsThatTheyDependOn() throws Exception {
        sql("CREATE TABLE ledger.raced" + ON + " AS SELECT id, 0 AS n FROM range(0, 100, 1, 1)");
        String merge =
                "MERGE INTO ledger.raced t USING (SELECT %sL AS id, 7 AS n) s ON t.id = s.id WHEN MATCHED %s THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
        overtaken("UPDATE ledger.raced SET n = 1 WHERE id = 2", 50);
        overtaken(merge.formatted(3, ""), 51);
        assertThatThrownBy(() -> overtaken("UPDATE ledger.raced SET n = 1 WHERE id = 1", 1))
                .hasStackTraceContaining("a later commit has deleted");
        String reliesOnIt = merge.formatted("52L AS id, 7 AS n UNION ALL SELECT 0", "AND t.id = 0");
        assertThatThrownBy(() -> overtaken(reliesOnIt, 52)).hasStackTraceContaining("out of date");

        assertThat(rows("SELECT * FROM ledger.raced WHERE id < 4"))
                .containsExactly("{\"id\":0,\"n\":0}", "{\"id\":2,\"n\":1}", "{\"id\":3,\"n\":7}");
    }

    @Test
    void aStreamStartsWithoutDeletedRowsAndStopsAtALaterVector() throws Exception {
        sql(
                "CREATE TABLE ledger.thinned AS SELECT id FROM range(0, 10, 1, 1)",
                "ALTER TABLE ledger.thinned SET" + ON,
                "DELETE FROM ledger.thinned WHERE id = 4");
        String copy = FOLDER.resolve("thinned").toString();
        copy(copy);
        assertThat(number("SELECT sum(id) FROM parquet.`" + copy + "`")).isEqualTo(41);

        sql("DELETE FROM ledger.thinned WHERE id = 5");
        assertThatThrownBy(() -> copy(copy)).hasMessageContaining("is not an append");
    }

    @Test
    void deltaAppliesTheVectorsOfAnExport() throws Exception {
        sql(
                "CREATE TABLE ledger.exported_marks" + ON + " AS SELECT id FROM range(0, 10, 1, 1)",
                "DELETE FROM ledger.exported_marks WHERE id IN (0, 9)");
        String location = client.table("exported_marks").describe().location();
        product.output(
                "export",
                "exported_marks",
                "--store",
                location.substring(0, location.lastIndexOf('/')),
                "--to-delta",
                location);

        assertThat(number("SELECT sum(id) FROM delta.`" + location + "`")).isEqualTo(36);
        assertThat(rows("SELECT count(*) a, min(id) b, max(id) c FROM delta.`" + location + "`"))
                .containsExactly("{\"a\":8,\"b\":1,\"c\":8}");
    }

    private static void overtaken(String statement, int deletedId) throws Exception {
        QueryExecution waiting = analyzed(statement);
        product.output("delete", "raced", "--where", "id = " + deletedId);
        waiting.assertCommandExecuted();
    }

    private static void copy(String folder) throws Exception {
        StreamingQuery stream = spark.readStream()
                .table("ledger.thinned")
                .writeStream()
                .option("checkpointLocation", folder + "-checkpoint")
                .trigger(Trigger.AvailableNow())
                .start(folder);
        assertThat(stream.awaitTermination(120_000)).isTrue();
    }

    @Test
    void aFileWhoseEntryMiscountsItsRowsIsWrittenAnew() {
        sql("CREATE TABLE ledger.miscounted" + ON + " AS SELECT id FROM range(0, 10, 1, 1)");
        var table = client.table("miscounted").withDeletionVectors();
        var file = table.plan(PlanRequest.ALL).toList().get(0);
        table.commit(Actions.of(List.of(file.withStats("{\"numRecords\":5}")), List.of()));

        sql("DELETE FROM ledger.miscounted WHERE id = 1");

        assertThat(rows("SELECT id FROM ledger.miscounted WITH (readChangeFeed = true, startingVersion = 3)"))
                .containsExactly("{\"id\":1}");
        assertThat(number("SELECT count(*) FROM ledger.miscounted")).isEqualTo(9);
    }
}
