package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An option is honoured, or refused by its name. */
class OptionsTest extends OnSpark {
    private static final String TABLE = "ledger.optional";

    @BeforeAll
    static void twoVersions() {
        sql(
                "CREATE TABLE ledger.optional (id BIGINT, part INT) PARTITIONED BY (part)",
                "INSERT INTO ledger.optional VALUES (1, 1)",
                "INSERT INTO ledger.optional VALUES (2, 2)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"startingVersion", "snapshot-id", "versionAsOff", "readVersion"})
    void aReadOptionThatWouldBeIgnoredIsRefused(String option) {
        assertThatThrownBy(() -> spark.read().option(option, 1).table(TABLE).count())
                .hasStackTraceContaining("no read option '" + option + "'")
                .hasStackTraceContaining("versionAsOf");
        assertThatThrownBy(() -> rows("SELECT * FROM ledger.optional WITH (`" + option + "` = 1)"))
                .hasStackTraceContaining("no read option '" + option + "'");
    }

    @Test
    void aCachedTableDoesNotAnswerAReadWithSuchAnOption() {
        Dataset<Row> cached = spark.table(TABLE).cache();
        try {
            assertThat(cached.count()).isEqualTo(2);
            assertThatThrownBy(() -> spark.read()
                            .option("startingVersion", 2)
                            .table(TABLE)
                            .count())
                    .hasStackTraceContaining("startingVersion");
        } finally {
            cached.unpersist();
        }
    }

    @Test
    void theKnownOnesAreHonouredInAnyLetterCase() {
        assertThat(spark.read().option("VERSIONASOF", 1).table(TABLE).count()).isOne();
        assertThat(rows("SELECT id FROM ledger.optional WITH (versionAsOf = 1)"))
                .hasSize(1);
        assertThat(spark.read().option("filespertask", 1).table(TABLE).count()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO ledger.optional WITH (branch = 'audit') VALUES (3, 3)",
                "INSERT INTO ledger.optional SELECT * FROM ledger.optional WITH (branch = 'audit')",
                "CREATE TABLE ledger.branched (id INT) OPTIONS (branch = 'audit')",
                "CREATE TABLE ledger.branched USING ledgerline OPTIONS (branch = 'audit') AS SELECT 1 id"
            })
    void aStatementWithSuchAnOptionChangesNothing(String statement) {
        assertThatThrownBy(() -> sql(statement)).hasStackTraceContaining("branch'");

        assertThat(version("optional")).isEqualTo(2);
        assertThat(client.tables()).doesNotContain("branched");
    }
}
