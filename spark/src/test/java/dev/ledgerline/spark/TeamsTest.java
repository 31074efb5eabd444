package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.junit.jupiter.api.Test;

/** Namespaces and comments. */
class TeamsTest extends OnSpark {
    @Test
    void aNamespaceNeedsNoCreatingAndListsOnlyItsOwnTables() throws Exception {
        try {
            sql("USE ledger.finance", "CREATE TABLE invoices AS SELECT 1 AS id");
            sql("CREATE NAMESPACE ledger.finance.eu", "CREATE TABLE ledger.finance.eu.rates AS SELECT 2 AS id");

            assertThat(texts("SHOW TABLES")).containsExactly("finance,invoices,false");
            assertThat(texts("SHOW NAMESPACES IN ledger")).contains("default", "finance");
            assertThat(texts("SHOW NAMESPACES IN ledger.finance")).containsExactly("finance.eu");
            assertThat(texts("SHOW TABLES IN ledger.default LIKE '*invoices'")).isEmpty();
            assertThat(spark.catalog().listTables("ledger.finance.eu").first().name())
                    .isEqualTo("rates");
        } finally {
            sql("USE spark_catalog");
        }
        assertThat(client.tables("finance")).containsExactly("finance.invoices");
        for (String name : List.of("finance.invoices", "`finance.invoices`", "default.`finance.invoices`")) {
            assertThat(number("SELECT count(*) FROM ledger." + name)).isOne();
        }
        assertThatThrownBy(() -> sql("DROP NAMESPACE ledger.finance CASCADE")).hasMessageContaining("drop each");
    }

    @Test
    void aRenameMovesATableBetweenNamespaces() {
        sql("CREATE TABLE ledger.drafts.plan (id INT)", "ALTER TABLE ledger.drafts.plan RENAME TO budget");
        assertThat(client.tables("drafts")).containsExactly("drafts.budget");

        sql("ALTER TABLE ledger.drafts.budget RENAME TO published.budget");
        sql("ALTER TABLE ledger.published.budget RENAME TO ledger.default.teams_budget");
        assertThat(client.tables()).contains("teams_budget").noneMatch(name -> name.matches("(drafts|published)\\..*"));
    }

    @Test
    void aSpellingThatCouldMeanTwoTablesIsRefused() {
        sql("CREATE TABLE ledger.`default.teams_twin` AS SELECT 1L AS id");
        assertThat(number("SELECT id FROM ledger.default.teams_twin")).isOne();

        sql("CREATE TABLE ledger.teams_twin AS SELECT 2L AS id");
        assertThatThrownBy(() -> sql("DROP TABLE ledger.default.teams_twin")).hasMessageContaining("could mean");
        assertThat(number("SELECT id FROM ledger.teams_twin")).isEqualTo(2);
    }

    @Test
    void aCacheUnderOneSpellingFollowsAWriteUnderAnother() {
        sql("CREATE TABLE ledger.cached.twice AS SELECT 1 AS id", "CACHE TABLE ledger.`cached.twice`");
        assertThat(number("SELECT count(*) FROM ledger.`cached.twice`")).isOne();

        sql("INSERT INTO ledger.cached.twice VALUES (2)");

        assertThat(number("SELECT count(*) FROM ledger.`cached.twice`")).isEqualTo(2);
        sql("UNCACHE TABLE ledger.`cached.twice`");
    }

    @Test
    void aStatedVersionOfATableInANamespaceStopsNoWriteToAnother() {
        sql("CREATE TABLE ledger.stated.one (id INT)", "CREATE TABLE ledger.stated.other AS SELECT 1 AS id");
        sql("SET spark.ledgerline.readVersion.stated.one = 0");
        try {
            sql("DELETE FROM ledger.stated.other WHERE id = 1");
        } finally {
            sql("RESET spark.ledgerline.readVersion.stated.one");
        }
        assertThat(number("SELECT count(*) FROM ledger.stated.other")).isZero();
    }

    @Test
    void commentsAreKeptAndStopNoStream() throws Exception {
        sql("CREATE TABLE ledger.noted.t (id INT COMMENT 'first', day INT, box STRUCT<w: INT>) PARTITIONED BY (day)"
                + " COMMENT 'Parcels'");
        StreamingQuery stream = spark.readStream()
                .table("ledger.noted.t")
                .writeStream()
                .format("memory")
                .queryName("teams_noted")
                .start();
        try {
            stream.processAllAvailable();
            sql(
                    "ALTER TABLE ledger.noted.t ALTER COLUMN day COMMENT 'it\\'s a day'",
                    "ALTER TABLE ledger.noted.t ALTER COLUMN box.w COMMENT 'in cm'",
                    "INSERT INTO ledger.noted.t VALUES (1, 2, NULL)");
            stream.processAllAvailable();
            assertThat(number("SELECT count(*) FROM teams_noted")).isOne();
        } finally {
            stream.stop();
        }

        assertThat(texts("DESCRIBE EXTENDED ledger.noted.t"))
                .contains("id,int,first", "day,int,it's a day", "Comment,Parcels,");
        assertThat(texts("SHOW CREATE TABLE ledger.noted.t").get(0)).contains("in cm", "COMMENT 'Parcels'");
        sql("COMMENT ON TABLE ledger.noted.t IS NULL");
        TableDefinition definition = client.table("noted.t").describe().definition();
        assertThat(Comments.of(definition)).isNull();
        assertThat(definition.revision()).isZero();
    }

    private static List<String> texts(String statement) {
        return spark.sql(statement).collectAsList().stream()
                .map((Row row) -> row.mkString(","))
                .toList();
    }
}
