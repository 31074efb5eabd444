package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Actions;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.execution.QueryExecution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No worker runs. The test commits as a packer would, between a statement's analysis and its execution. */
class HoldsTest extends OnSpark {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            held_delete    | 2 | DELETE FROM %s WHERE id = 1
            held_update    | 3 | UPDATE %s SET id = 7 WHERE id = 1
            held_merge     | 1 | MERGE INTO %s t USING (SELECT * FROM range(2)) s ON t.id = s.id WHEN MATCHED THEN DELETE
            held_overwrite | 1 | INSERT OVERWRITE %s VALUES (9)
            """)
    void packingYieldsToAStatementUntilItHasCommitted(String name, long rowsLeft, String statement) throws Exception {
        create(name);
        QueryExecution waiting = analyzed(statement.formatted("ledger." + name));

        assertThat(mayPack(name)).isFalse();
        waiting.assertCommandExecuted();

        assertThat(mayPack(name)).isTrue();
        assertThat(number("SELECT count(*) FROM ledger." + name)).isEqualTo(rowsLeft);
    }

    @Test
    void aStatementThatFailsLetsGo() throws InterruptedException {
        create("held_failure");

        assertThatThrownBy(() -> sql("UPDATE ledger.held_failure SET id = 1 DIV id"))
                .hasMessageContaining("DIVIDE_BY_ZERO");

        for (int polls = 0; !mayPack("held_failure"); polls++) {
            assertThat(polls).isLessThan(600);
            Thread.sleep(100);
        }
    }

    @Test
    void theSettingsAreTableProperties() {
        sql(
                "CREATE TABLE ledger.held_settings (id BIGINT, code STRING) CLUSTER BY (code, id)",
                "ALTER TABLE ledger.held_settings SET TBLPROPERTIES (upkeep = 'auto', targetFileSize = '64MiB')");
        assertThat(client.table("held_settings").describe().properties())
                .isEqualTo(Map.of("upkeep", "auto", "clusterBy", "code,id", "targetFileSize", "64MiB"));

        sql("ALTER TABLE ledger.held_settings UNSET TBLPROPERTIES (upkeep)");
        client.table("held_settings")
                .alter(Definitions.changeOf(
                        ColumnLayout.of(client.table("held_settings").describe()),
                        TableChange.clusterBy(new NamedReference[0])));
        assertThat(client.table("held_settings").describe().properties()).containsOnlyKeys("targetFileSize");
    }

    private static void create(String name) {
        sql(
                "CREATE TABLE ledger." + name + " (id BIGINT) TBLPROPERTIES (upkeep = 'auto')",
                "INSERT INTO ledger." + name + " SELECT id FROM range(0, 3, 1, 1)");
    }

    private static boolean mayPack(String name) {
        try {
            client.table(name).commit(Actions.of(List.of(), List.of()), CommitOptions.NONE.withBesideMerges(List.of()));
            return true;
        } catch (LedgerlineException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT);
            return false;
        }
    }
}
