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
    void aStatedVersionNamesItsTableAsAStatementDoes() {
        sql("CREATE TABLE ledger.stock AS SELECT 1 id", "CREATE TABLE ledger.depot.stock AS SELECT 1 id");
        sql("INSERT INTO ledger.stock VALUES (2)", "INSERT INTO ledger.depot.stock VALUES (2)");
        try {
            sql("USE ledger.depot");
            for (String name : List.of("stock", "depot.stock", "ledger.depot.stock")) {
                withVersionOne(name, () -> assertThatThrownBy(() -> sql("DELETE FROM stock WHERE id > 1"))
                        .hasMessageContaining("state that version"));
            }
            for (String name : List.of("default.stock", "ledger.stock", "ledger.default.stock")) {
                withVersionOne(name, () -> {
                    assertThatThrownBy(() -> sql("DELETE FROM ledger.stock WHERE id > 1"))
                            .hasMessageContaining("state that version");
                    sql("INSERT INTO stock VALUES (3)");
                });
            }
        } finally {
            sql("USE spark_catalog");
        }
        assertThat(number("SELECT count(*) FROM ledger.stock")).isEqualTo(2);
        assertThat(number("SELECT count(*) FROM ledger.depot.stock")).isEqualTo(5);
    }

    @Test
    void aSettingThatMayBeMeantForTheTargetIsNeverPassedOver() {
        sql("CREATE TABLE ledger.crates AS SELECT 1 id", "CREATE TABLE ledger.yard.crates AS SELECT 1 id");
        sql("CREATE TABLE ledger.bins AS SELECT 1 id");
        spark.table("ledger.yard.crates").createOrReplaceTempView("bins");
        try {
            withVersionOne("crates", () -> {
                assertThatThrownBy(() -> sql("DELETE FROM ledger.yard.crates")).hasMessageContaining("could be meant");
                sql("USE ledger.yard");
                assertThatThrownBy(() -> sql("DELETE FROM ledger.crates")).hasMessageContaining("could be meant");
                Jobs.withSetting("spark.ledgerline.readVersion.yard.crates", "none", () -> assertThatThrownBy(
                                () -> sql("DELETE FROM crates"))
                        .hasMessageContaining("Two settings"));
            });
            withVersionOne("bins", () -> assertThatThrownBy(() -> sql("INSERT OVERWRITE bins VALUES (2)"))
                    .hasMessageContaining("could be meant"));
        } finally {
            sql("USE spark_catalog", "DROP VIEW bins");
        }
        assertThat(List.of(version("crates"), version("yard.crates"))).containsOnly(1L);
    }

    private static void withVersionOne(String name, Runnable job) {
        Jobs.withSetting("spark.ledgerline.readVersion." + name, 1, job);
    }

    @Test
    void aBareNewNameStaysInItsNamespaceHoweverThatIsSpelled() {
        sql("CREATE TABLE ledger.ledger.entries (id INT)", "ALTER TABLE ledger.ledger.entries RENAME TO postings");
        sql("CREATE TABLE ledger.quoted.one (id INT)", "ALTER TABLE ledger.`quoted.one` RENAME TO two");
        assertThat(client.tables()).contains("ledger.postings", "quoted.two");

        assertThatThrownBy(() -> sql("ALTER TABLE ledger.ledger.postings RENAME TO ledger.lines"))
                .hasMessageContaining("could mean 'lines' or 'ledger.lines'");
        sql("ALTER TABLE ledger.ledger.postings RENAME TO ledger.ledger.lines");
        assertThat(client.tables("ledger")).containsExactly("ledger.lines");
        sql("DROP TABLE ledger.ledger.lines");
    }

    @Test
    void aCachedTableIsRenamedByItsFullName() {
        sql("CREATE TABLE ledger.warm.one AS SELECT 1 id", "CACHE TABLE ledger.warm.one");

        sql("ALTER TABLE ledger.warm.one RENAME TO ledger.warm.two");

        assertThat(spark.catalog().isCached("ledger.warm.two")).isTrue();
        assertThat(number("SELECT id FROM ledger.warm.two")).isOne();
        sql("UNCACHE TABLE ledger.warm.two");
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
