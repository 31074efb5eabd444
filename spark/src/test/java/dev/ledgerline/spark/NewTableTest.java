package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.write.Filler;
import dev.ledgerline.spark.write.Staged;
import java.nio.file.Files;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.StagingTableCatalog;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.PhysicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.Test;

/** CREATE TABLE AS, taken step by step so that other writers can come between. */
class NewTableTest extends OnSpark {
    private static Staged stage(String name) throws Exception {
        StagingTableCatalog catalog =
                (StagingTableCatalog) spark.sessionState().catalogManager().catalog("ledger");
        TableInfo columns = new TableInfo.Builder()
                .withColumns(new Column[] {Column.create("id", DataTypes.IntegerType)})
                .build();
        return (Staged) catalog.stageCreate(Identifier.of(new String[0], name), columns);
    }

    private static void writeOne(Staged staged) throws Exception {
        LogicalWriteInfoImpl info = new LogicalWriteInfoImpl(
                "query",
                staged.table.layout().schema(),
                CaseInsensitiveStringMap.empty(),
                Optional.empty(),
                Optional.empty());
        BatchWrite job = staged.newWriteBuilder(info).build().toBatch();
        try (var task =
                job.createBatchWriterFactory(new PhysicalWriteInfoImpl(1)).createWriter(0, 0)) {
            task.write(new GenericInternalRow(new Object[] {1}));
            job.commit(new WriterCommitMessage[] {task.commit()});
        }
    }

    private static String ten() throws Exception {
        return Files.writeString(FOLDER.resolve("ten.csv"), "id\n10\n").toString();
    }

    @Test
    void aTableWithoutItsRowsGivesWayToAnyOther() throws Exception {
        stage("unfinished");
        assertThat(spark.catalog().tableExists("ledger.unfinished")).isFalse();
        sql("CREATE TABLE ledger.unfinished AS SELECT 'a' name");
        assertThat(rows("SELECT * FROM ledger.unfinished")).containsExactly("{\"name\":\"a\"}");

        Staged late = stage("outrun");
        sql("CREATE TABLE ledger.outrun (id INT)");
        assertThatThrownBy(() -> writeOne(late)).hasMessageContaining("dropped");
        late.abortStagedChanges();
        assertThat(number("SELECT count(*) FROM ledger.outrun")).isZero();
    }

    @Test
    void aQueryWithoutRowsStillMakesItsTable() {
        sql("CREATE TABLE ledger.rowless AS SELECT 1 id WHERE false", "CREATE OR REPLACE TABLE ledger.bare (id INT)");

        sql("CREATE TABLE IF NOT EXISTS ledger.rowless AS SELECT 1 id");

        assertThat(number("SELECT count(*) FROM ledger.rowless")).isZero();
        assertThat(number("SELECT count(*) FROM ledger.bare")).isZero();
    }

    @Test
    void itsRowsJoinAnAppendButNotAReplacement() throws Exception {
        Staged appendedTo = stage("appended_to");
        product.output("append", "appended_to", ten());
        writeOne(appendedTo);
        assertThat(number("SELECT sum(id) FROM ledger.appended_to")).isEqualTo(11);

        Staged overtaken = stage("overtaken");
        sql("CREATE OR REPLACE TABLE ledger.overtaken AS SELECT 10 id");
        assertThatThrownBy(() -> writeOne(overtaken))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
        overtaken.abortStagedChanges();
        assertThat(number("SELECT sum(id) FROM ledger.overtaken")).isEqualTo(10);
    }

    @Test
    void itIsDroppedAfterAFailureOnlyIfTheLogHasNoCommitForIt() throws Exception {
        Staged failed = stage("outlived");
        product.output("append", "outlived", ten());

        // The drop itself holds the condition, so no commit can come between a look and the drop.
        assertThatThrownBy(() -> client.table("outlived").dropAt(0)).hasMessageContaining("is at version 1");
        failed.abortStagedChanges();
        assertThat(number("SELECT sum(id) FROM ledger.outlived")).isEqualTo(10);

        stage("unused").abortStagedChanges();
        assertThat(client.tables()).doesNotContain("unused");
    }

    @Test
    void aQueryWithoutRowsFailsIfAnotherHasFilledItsTable() throws Exception {
        Staged rowless = stage("filled_first");
        sql("CREATE TABLE ledger.filled_first AS SELECT 10 id");

        ReadsOfTheTargetTest.assertConflict(rowless::commitStagedChanges);
        rowless.abortStagedChanges();

        assertThat(number("SELECT sum(id) FROM ledger.filled_first")).isEqualTo(10);
    }

    @Test
    void aTableWithoutItsRowsCanBeDropped() throws Exception {
        stage("given_up");

        sql("DROP TABLE ledger.given_up");

        assertThat(client.tables()).doesNotContain("given_up");
    }

    @Test
    void ofTwoThatShareATableOneThatFailsSparesTheOther() throws Exception {
        Staged healthy = stage("shared_by_two");

        stage("shared_by_two").abortStagedChanges();

        assertThatCode(() -> writeOne(healthy)).doesNotThrowAnyException();
    }

    @Test
    void theLastToFailDropsASharedTable() throws Exception {
        Staged first = stage("failed_twice");
        Staged second = stage("failed_twice");

        first.abortStagedChanges();
        assertThat(client.tables()).contains("failed_twice");
        second.abortStagedChanges();

        assertThat(client.tables()).doesNotContain("failed_twice");
    }

    @Test
    void aRerunFillsATableWhoseDriverWasKilled() throws Exception {
        stage("abandoned");

        sql("CREATE TABLE IF NOT EXISTS ledger.abandoned AS SELECT 1 id");

        assertThat(number("SELECT count(*) FROM ledger.abandoned")).isOne();
    }

    @Test
    void oneThatComesWhileAFailedOneDropsTheTableMakesItsOwn() throws Exception {
        client.createToFill("doomed", stage("doomeds_model").table.definition());
        TableRef table = new LedgerlineTable(
                        new Cluster(spark.conf().get("spark.sql.catalog.ledger.coordinator"), null),
                        "doomed",
                        client.table("doomed").describe(),
                        LedgerlineTable.Purpose.WRITE)
                .ref();
        assertThat(Filler.join(table).leaveAsLast()).isTrue();

        Staged late = stage("doomed");
        Staged.dropIfUnused(table.client());
        writeOne(late);

        assertThat(number("SELECT count(*) FROM ledger.doomed")).isOne();
    }
}
