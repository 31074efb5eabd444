package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.TableChange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Spark keeps a cached table at the version that it was cached at. */
class CachedTablesTest extends OnSpark {
    @AfterEach
    void uncache() {
        spark.catalog().clearCache();
    }

    @Test
    void aKeyThatTheCacheLacksIsNotInsertedAgain() throws Exception {
        String table = newTable();
        String insert = "INSERT INTO " + table + " SELECT * FROM VALUES (4, 'd'), (5, 'e') s(id, part) ANTI JOIN "
                + table + " USING (id)";
        sql("CACHE TABLE " + table);
        appendOutside(table, 4, "d");

        assertRefused(table, () -> sql(insert));

        sql("REFRESH TABLE " + table, insert);
        assertThat(spark.table(table).where("id IN (4, 5)").count()).isEqualTo(2);
    }

    @Test
    void noCacheOrOldFrameMixesUpColumnsThatAnotherClientHasSwapped() {
        sql("CREATE TABLE ledger.recast AS SELECT 1 a, 100 b", "CACHE TABLE ledger.recast");
        var old = spark.table("ledger.recast");

        for (String rename : new String[] {"\"a\":\"c\"", "\"b\":\"a\"", "\"c\":\"b\""}) {
            String change = "{\"changeColumns\":{\"rename\":{" + rename + "}}}";
            client.table("recast").alter(Json.readRequest(change.getBytes(UTF_8), TableChange.class));
        }

        assertThat(rows("SELECT a, b FROM ledger.recast")).containsExactly("{\"a\":100,\"b\":1}");
        assertThat(old.select("a").first().getInt(0)).isOne();
        uncache();
        assertThatThrownBy(() -> old.select("a").collectAsList()).hasMessageContaining("column change");
    }

    @Test
    void theSessionsOwnAlterationRenewsTheCache() {
        sql(
                "CREATE TABLE ledger.recached AS SELECT 1 a, 100 b",
                "CACHE TABLE ledger.recached",
                "ALTER TABLE ledger.recached ADD COLUMN c INT");
        assertThat(spark.table("ledger.recached").columns()).containsExactly("a", "b", "c");

        sql("ALTER TABLE ledger.recached DROP COLUMN b", "ALTER TABLE ledger.recached ADD COLUMN b INT");
        assertThat(rows("SELECT a, b FROM ledger.recached")).containsExactly("{\"a\":1}");
    }
}
