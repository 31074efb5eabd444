package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SQL's ways to list tables and columns show those of the store, and none of the engine's own. */
class CatalogViewsTest {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.append("parcels", "id,city\n1,Oslo\n");
        cluster.client.create("finance.rates", table("eur decimal(8,2)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SHOW TABLES",
                "show tables from main;",
                "SELECT name FROM (SHOW ALL TABLES)",
                "SELECT tables.table_name AS name FROM INFORMATION_SCHEMA.TABLES WHERE table_schema = 'main' ORDER BY 1",
                "SELECT table_name AS name FROM information_schema.tables t, parcels WHERE t.table_type = 'BASE TABLE' ORDER BY 1"
            })
    void everyTableIsListed(String sql) {
        assertThat(print(sql)).isEqualTo("name\nfinance.rates\nparcels\n");
    }

    @Test
    void aNamespaceIsListedByItselfAndDefaultHoldsTheNamesWithoutADot() {
        assertThat(print("SHOW TABLES FROM finance")).isEqualTo("name\nfinance.rates\n");
        assertThat(print("SHOW TABLES FROM \"default\"")).isEqualTo("name\nparcels\n");
        assertThat(print("SELECT city FROM \"default\".parcels")).isEqualTo("city\nOslo\n");

        cluster.append("default.parcels", "id,city\n2,Rome\n");
        try {
            assertThatThrownBy(() -> print("FROM \"default\".parcels")).hasMessageContaining("could mean");
            assertThat(print("SELECT city FROM \"default.parcels\"")).isEqualTo("city\nRome\n");
        } finally {
            cluster.client.table("default.parcels").drop();
        }
    }

    @Test
    void aColumnsCommentIsShown() {
        cluster.client.table("parcels").alter(TableChange.ofComment("city", "Where it goes"));

        assertThat(print("SELECT column_comment AS c FROM information_schema.columns WHERE c IS NOT NULL"))
                .isEqualTo("c\nWhere it goes\n");
    }

    @Test
    void soAreTheirColumns() {
        assertThat(cluster.select(
                        "SELECT table_name, ordinal_position, column_name, data_type FROM information_schema.columns"))
                .containsExactly(
                        "(finance.rates, 1, eur, 'DECIMAL(8,2)')",
                        "(parcels, 1, id, BIGINT)",
                        "(parcels, 2, city, VARCHAR)");
        assertThat(print("DESCRIBE parcels")).contains("city,VARCHAR");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FROM duckdb_tables()", "FROM duckdb_columns()", "FROM pg_catalog.pg_tables"})
    void listsThatWouldBeEmptyAreRefused(String sql) {
        assertThatThrownBy(() -> print(sql)).hasMessageContaining("Use SHOW TABLES");
    }

    private static String print(String sql) {
        StringWriter out = new StringWriter();
        try (Query query = cluster.rows.query(sql, At.newest())) {
            query.print(OutputFormat.CSV, out);
        }
        return out.toString();
    }
}
