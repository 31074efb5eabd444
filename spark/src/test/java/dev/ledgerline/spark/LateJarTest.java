package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.core.sort.Change;
import dev.ledgerline.spark.io.CheckedLocalFileSystem;
import dev.ledgerline.spark.io.StoreFileSystem;
import dev.ledgerline.spark.write.Handle;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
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
    void anOverwriteHasItsCondition() {
        assertWorksWithoutTheExtension("late_where", session -> session.range(1, 2)
                .write()
                .mode("overwrite")
                .option("replaceWhere", "id > 0")
                .saveAsTable("ledger.late_where"));

        assertThat(number("SELECT count(*) FROM ledger.late_where")).isEqualTo(2);
    }

    @Test
    void theSessionsCatalogListsTheTables() {
        assertWorksWithoutTheExtension("late_list", session -> session.catalog().listTables("ledger", "late_list"));
        assertWorksWithoutTheExtension("late_use", session -> {
            session.sql("USE ledger");
            session.catalog().listTables();
        });
    }

    /** The driver then reads a task's result with a class loader that has other copies of them, or none. */
    @Test
    void aTasksResultHoldsNoneOfTheConnectorsClasses() {
        byte[] sent = SerializationUtils.serialize(
                new Handle(Change.EMPTY, List.of("note"), List.of(List.of("a"))).toMessage());

        assertThat(new String(sent, StandardCharsets.ISO_8859_1)).doesNotContain("ledgerline");
        WriterCommitMessage received = SerializationUtils.deserialize(sent);
        assertThat(Handle.notes(Handle.among(new WriterCommitMessage[] {received})))
                .containsExactly("note");
    }

    @Test
    void localTasksFindTheConnectorsFileSystems() {
        Configuration hadoop = new Configuration(false);
        hadoop.setClassLoader(ClassLoader.getPlatformClassLoader());

        StoreFileSystem.register(hadoop);

        assertThat(hadoop.getClass("fs.file.impl", null)).isEqualTo(CheckedLocalFileSystem.class);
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
