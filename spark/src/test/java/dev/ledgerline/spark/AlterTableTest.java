package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.execution.QueryExecution;
import org.junit.jupiter.api.Test;

class AlterTableTest extends OnSpark {
    @Test
    void columnsAreRenamedDroppedWidenedAndGainFields() {
        sql(
                "CREATE TABLE ledger.altered (id INT, kg FLOAT, fee DECIMAL(6,2), note STRING, box STRUCT<w: TINYINT, h: INT>)",
                "INSERT INTO ledger.altered VALUES (1, 0.1, 1.5, 'old', struct(1, 2))",
                "ALTER TABLE ledger.altered ALTER COLUMN id TYPE BIGINT, kg TYPE DOUBLE, fee TYPE DECIMAL(30,2), box.w TYPE BIGINT");
        assertThat(
                        rows(
                                "SELECT id, kg FROM ledger.altered WHERE id < 5000000000 AND kg > 0.1D AND fee = 1.5 AND box.w = 1"))
                .containsExactly("{\"id\":1,\"kg\":0.10000000149011612}");

        sql(
                "ALTER TABLE ledger.altered SET TBLPROPERTIES ('tag.first' = 1)",
                "ALTER TABLE ledger.altered RENAME COLUMN id TO code",
                "ALTER TABLE ledger.altered DROP COLUMNS IF EXISTS (note, box.h, absent)",
                "ALTER TABLE ledger.altered ADD COLUMNS (note INT, box.h STRING)");
        assertThat(number("SELECT count(*) FROM ledger.altered WHERE note IS NULL AND box.h IS NULL"))
                .isOne();
        sql("UPDATE ledger.altered SET code = 5000000000, box.h = 'high' WHERE code = 1");

        assertThat(rows("SELECT code, fee, note, box FROM ledger.altered"))
                .containsExactly("{\"code\":5000000000,\"fee\":1.50,\"box\":{\"w\":1,\"h\":\"high\"}}");
        assertThat(rows("SELECT id, kg, note, box.h FROM ledger.altered VERSION AS OF 'first'"))
                .containsExactly("{\"id\":1,\"kg\":0.1,\"note\":\"old\",\"h\":2}");
    }

    @Test
    void anInsertFromBeforeASwapLandsInItsOwnColumnsAndAnUpdateFails() throws ParseException {
        sql("CREATE TABLE ledger.traded AS SELECT 1 a, 100 b");
        QueryExecution insert = analyzed("INSERT INTO ledger.traded (a, b) VALUES (2, 200)");
        QueryExecution update = analyzed("UPDATE ledger.traded SET b = 0 WHERE a = 1");
        sql(
                "ALTER TABLE ledger.traded RENAME COLUMN a TO c",
                "ALTER TABLE ledger.traded RENAME COLUMN b TO a",
                "ALTER TABLE ledger.traded RENAME COLUMN c TO b");

        insert.assertCommandExecuted();
        assertThatThrownBy(update::assertCommandExecuted)
                .hasStackTraceContaining("columns")
                .hasStackTraceContaining("Nothing was written");

        sql(
                "ALTER TABLE ledger.traded RENAME TO ledger.traded_once",
                "ALTER TABLE ledger.traded_once RENAME TO traded_twice");
        assertThat(client.tables()).doesNotContain("traded", "traded_once");
        assertThat(rows("SELECT a FROM ledger.traded_twice WHERE b <= 2"))
                .containsExactly("{\"a\":100}", "{\"a\":200}");
    }
}
