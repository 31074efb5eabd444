package dev.ledgerline.spark;

import static dev.ledgerline.spark.OnSpark.client;
import static dev.ledgerline.spark.OnSpark.spark;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.TableClient;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** Steps that the tests of the transaction rule share. Tables are named with their catalog. */
final class Jobs {
    private Jobs() {}

    static TableClient clientOf(String table) {
        return client.table(table.substring("ledger.".length()));
    }

    /** The table has 1, 3, 7 and 7. The view {@code kept} is a checkpoint of some of them. Then another appends. */
    static String overtaken(String kept, int appended) throws Exception {
        String table = newTable();
        spark.table(table).filter(kept).localCheckpoint().createOrReplaceTempView("kept");
        appendOutside(table, appended, "d");
        return table;
    }

    static Dataset<Row> absentKey(int id, String table) {
        return spark.range(id, id + 1)
                .selectExpr("CAST(id AS INT) id", "'z' part")
                .join(spark.table(table).select("id").hint("broadcast"), "id", "anti");
    }

    static void withSetting(String name, Object value, Runnable job) {
        spark.conf().set(name, value.toString());
        try {
            job.run();
        } finally {
            spark.conf().unset(name);
        }
    }

    static void withReadVersion(String table, Object version, Runnable job) {
        withSetting("spark.ledgerline.readVersion." + table.substring("ledger.".length()), version, job);
    }

    /** It commits nothing, and names the way on. */
    static void assertRefused(String table, Runnable job) {
        long before = clientOf(table).describe().version();
        assertThatThrownBy(job::run)
                .hasMessageContaining("readVersion")
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
        assertThat(clientOf(table).describe().version()).isEqualTo(before);
    }

    static void runOnceItSaysThatItsRowsArePlainValues(String table, Runnable job) {
        assertRefused(table, job);
        withReadVersion(table, "none", job);
    }
}
