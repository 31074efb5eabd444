package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import scala.Option;
import scala.collection.immutable.Map;
import scala.collection.immutable.Map$;

/** A session that gets the connector by {@code ADD JAR} lacks its extension until it uses its catalog. */
class LateJarTest extends OnSpark {
    @Test
    void anAggregateMayReferToTheOuterRowByAnInequality() {
        assertWorksWithoutTheExtension(
                "late_delete",
                session -> session.sql("DELETE FROM ledger.late_delete t"
                        + " WHERE id > (SELECT max(id) FROM ledger.late_delete o WHERE o.id < t.id)"));
    }

    @Test
    void aFrameOfTheTableItselfAddsAColumn() {
        assertWorksWithoutTheExtension("late_merge", session -> session.table("ledger.late_merge")
                .selectExpr("id + 1 id", "'x' note")
                .as("s")
                .mergeInto("ledger.late_merge", expr("s.id = late_merge.id"))
                .whenMatched()
                .updateAll()
                .withSchemaEvolution()
                .merge());
    }

    @Test
    void theSessionsCatalogListsTheTables() {
        assertWorksWithoutTheExtension("late_list", session -> session.catalog().listTables("ledger", "late_list"));
        assertWorksWithoutTheExtension("late_use", session -> {
            session.sql("USE ledger");
            session.catalog().listTables();
        });
    }

    private static void assertWorksWithoutTheExtension(String table, ThrowingConsumer<SparkSession> statement) {
        Map<String, String> none = Map$.MODULE$.empty();
        SparkSession late = new org.apache.spark.sql.classic.SparkSession(
                spark.sparkContext(),
                Option.apply(spark.sharedState()),
                Option.empty(),
                new SparkSessionExtensions(),
                none,
                none);
        // The default catalog of these tests is Delta Lake's, which needs its own extension.
        late.conf().unset("spark.sql.catalog.spark_catalog");
        late.sql("CREATE TABLE ledger." + table + " AS SELECT id FROM range(2)");

        assertThatCode(() -> statement.accept(late)).doesNotThrowAnyException();
    }
}
