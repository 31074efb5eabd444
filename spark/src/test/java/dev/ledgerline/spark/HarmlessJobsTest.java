package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.api.KnownBug;
import org.junit.jupiter.api.Test;

/** Jobs that can undo no write, since there is no other writer. */
class HarmlessJobsTest extends OnSpark {
    @Test
    @KnownBug(value = "spark-harmless-jobs-are-refused", failsWith = "could be meant")
    void aStatedVersionStopsNoAppendToANamesake() {
        sql("CREATE TABLE ledger.pallets AS SELECT 1 id", "CREATE TABLE ledger.attic.pallets (id INT)");

        Jobs.withSetting("spark.ledgerline.readVersion.pallets", 1, () -> assertThatCode(
                        () -> sql("INSERT INTO ledger.attic.pallets SELECT * FROM ledger.pallets"))
                .doesNotThrowAnyException());
    }

    @Test
    @KnownBug(value = "spark-harmless-jobs-are-refused", failsWith = "must state the version")
    void theFirstLoadOfASerializableTableNeedsNoVersion() {
        assertThatCode(() -> spark.sql("SELECT 1 id, 1 day")
                        .writeTo("ledger.first_strict_load")
                        .tableProperty("isolation", "serializable")
                        .option("replaceWhere", "day = 1")
                        .createOrReplace())
                .doesNotThrowAnyException();
    }
}
