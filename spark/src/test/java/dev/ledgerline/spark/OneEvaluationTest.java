package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A MERGE, UPDATE or DELETE acts on one evaluation of its source, however often Spark plans it. */
class OneEvaluationTest extends OnSpark {
    private static final AtomicInteger TABLES = new AtomicInteger();

    /** Five ids below 100, which lie in another file of the target in each stage that computes them. */
    @BeforeAll
    static void createSourceThatVaries() {
        spark.range(0, 5, 1, 1)
                .map((MapFunction<Long, Long>) id -> TaskContext.get().stageId() % 10 * 10L + id, Encoders.LONG())
                .toDF("id")
                .createOrReplaceTempView("shifting");
        spark.udf()
                .register(
                        "shifted",
                        (UDF1<Long, Long>) id -> TaskContext.get().stageId() % 10 * 10L + id,
                        DataTypes.LongType);
    }

    /** Spark's own reuse of equal plans is only an optimisation, and would hide some copies. */
    private static void withoutReuse(String statement) {
        spark.conf().set("spark.sql.exchange.reuse", false);
        try {
            sql(statement);
        } finally {
            spark.conf().unset("spark.sql.exchange.reuse");
        }
    }

    /** Ten files of ten ids each. */
    private static String newTable() {
        String name = "once" + TABLES.incrementAndGet();
        sql("CREATE TABLE ledger." + name + " AS SELECT id, 0L done FROM range(0, 100, 1, 10)");
        return name;
    }

    private static void assertCounts(String table, int rows, int done) {
        assertThat(rows("SELECT count(*) n, count(DISTINCT id) ids, count_if(done = 1) done FROM ledger." + table))
                .containsExactly("{\"n\":%d,\"ids\":%1$d,\"done\":%d}".formatted(rows, done));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s t SET done = 1 WHERE id IN (SELECT id FROM shifting)",
                "UPDATE %s t SET done = 1 WHERE EXISTS (SELECT 1 FROM shifting s WHERE s.id = t.id LIMIT 1)",
                "UPDATE %s t SET done = 1 WHERE id - (SELECT min(id) FROM shifting) BETWEEN 0 AND 4",
                "UPDATE %s t SET done = 1 WHERE (SELECT count(*) FROM shifting s WHERE s.id = t.id) = 1",
                "UPDATE %s t SET done = 1 WHERE EXISTS (SELECT 1 FROM range(100) r WHERE r.id = t.id AND r.id IN (SELECT id FROM shifting))",
                "UPDATE %s t SET done = 1 WHERE id IN (SELECT shifted(id) FROM range(5))",
                "WITH s AS (SELECT * FROM shifting) UPDATE %s t SET done = 1 WHERE id IN (SELECT id FROM s)",
                "UPDATE %s t SET done = 1 WHERE EXISTS (WITH s AS (SELECT * FROM shifting) SELECT 1 FROM s WHERE s.id = t.id)",
                "MERGE INTO %s t USING shifting s ON t.id = s.id WHEN MATCHED THEN UPDATE SET done = 1",
                "MERGE INTO %s t USING (SELECT id, 1L done FROM shifting) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
                "WITH s AS (SELECT id, 1L done FROM shifting) MERGE INTO %s t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            })
    void aSourceThatVariesChangesItsRowsOnceAndOnlyTheirFile(String statement) {
        String table = newTable();
        List<String> before = paths(table, null);

        withoutReuse(statement.formatted("ledger." + table));

        assertCounts(table, 100, 5);
        assertThat(paths(table, null)).filteredOn(before::contains).hasSize(9);
    }

    @Test
    void aDeleteTakesAllRowsOfASubqueryThatVaries() {
        String table = newTable();

        withoutReuse("DELETE FROM ledger." + table + " WHERE id IN (SELECT id FROM shifting)");

        assertCounts(table, 95, 0);
    }

    @Test
    void anUpdateOfSomeOfItsOwnRowsKeepsAllOthers() {
        String table = newTable();

        for (int round = 1; round <= 4; round++) {
            sql("UPDATE ledger.%s SET done = 1 WHERE id IN (SELECT id FROM ledger.%1$s WHERE done = 0 LIMIT 10)"
                    .formatted(table));
            assertCounts(table, 100, 10 * round);
        }
    }

    @Test
    void aCorrelatedSubqueryThatVariesRunsOnceOrIsRefused() {
        String table = newTable();
        String where = " WHERE (SELECT first(s.id) FROM range(100) s WHERE s.id = t.id AND s.id < 50) >= 0";

        assertThatThrownBy(() -> sql("UPDATE ledger." + table + " t SET done = 1" + where))
                .hasMessageContaining("Use MERGE");
        assertThat(version(table)).isOne();

        sql("DELETE FROM ledger." + table + " t" + where);
        assertCounts(table, 50, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "shifted(id) % 20 < 10 AND id IN (SELECT id FROM range(100))",
                "shifted(id) IN (SELECT id FROM range(100))",
                "EXISTS (SELECT 1 FROM range(100) r WHERE r.id = t.id AND shifted(r.id) < 100)"
            })
    void anUpdateThatWouldAskAUdfTwiceIsRefused(String where) {
        String table = newTable();

        assertThatThrownBy(() -> sql("UPDATE ledger." + table + " t SET done = 1 WHERE " + where))
                .hasMessageContaining("Use MERGE");
        assertThat(version(table)).isOne();

        sql("UPDATE ledger." + table + " SET done = 1 WHERE shifted(id) >= 0");
        assertCounts(table, 100, 100);
    }

    @Test
    void aSourceThatRunsFirstSeesTheStatementsOwnTime() {
        String table = newTable();

        sql("MERGE INTO ledger." + table + " t USING (SELECT id, now() at FROM shifting) s ON t.id = s.id"
                + " WHEN MATCHED AND s.at = now() THEN UPDATE SET done = 1");

        assertCounts(table, 100, 5);
    }

    @Test
    void aMergeTakesAViewOfAFrameAndAFrameWithoutDuplicates() {
        String table = newTable();
        sql("CREATE TABLE ledger.few AS SELECT id, 1L done FROM range(5)");
        spark.table("ledger.few").createOrReplaceTempView("few");

        spark.table("ledger.few")
                .dropDuplicates("done")
                .alias("s")
                .mergeInto("ledger." + table, expr("s.id = " + table + ".id"))
                .whenMatched()
                .updateAll()
                .merge();
        assertCounts(table, 100, 1);

        sql("MERGE INTO ledger." + table + " t USING few s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *");
        assertCounts(table, 100, 5);
    }

    @Test
    void aQueryRunsASubqueryOnceThatItUsesTwiceAndUsesAFrameThatIsCached() {
        String table = "ledger." + newTable();
        var twice = spark.sql(
                "WITH some AS (SELECT id FROM " + table + " LIMIT 10) SELECT * FROM some UNION ALL SELECT * FROM some");
        assertThat(twice.collectAsList()).hasSize(20);
        assertThat(twice.queryExecution().executedPlan().toString()).contains("ReusedExchange");

        var cached = spark.table(table).limit(10).cache();
        assertThat(cached.filter("id > 1").queryExecution().executedPlan().toString())
                .contains("InMemory");
        cached.unpersist();
    }
}
