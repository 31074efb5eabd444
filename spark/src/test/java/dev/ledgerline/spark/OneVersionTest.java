package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.classic.MergeIntoWriter;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** A statement whose source has read its target at another version neither loses nor doubles what lies between. */
class OneVersionTest extends OnSpark {
    private static String withCheckpoint(String condition) {
        String table = newTable();
        spark.table(table).filter(condition).localCheckpoint().createOrReplaceTempView("kept");
        return table;
    }

    private static scala.collection.immutable.Map<String, Column> columns(Map<String, Column> values) {
        return scala.collection.immutable.Map.from(CollectionConverters.asScala(values));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewerSourceInsertsNoAppendedRowAgain(boolean onlyInserts) throws Exception {
        String table = newTable();
        var merge = spark.table(table)
                .filter("id <> 7")
                .toDF("k", "p")
                .mergeInto(table, expr("id = k"))
                .whenNotMatched()
                .insert(columns(Map.of("id", expr("k"), "part", expr("p"))));
        if (!onlyInserts) {
            merge = merge.whenMatched().update(columns(Map.of("id", expr("k + 10"))));
        }
        QueryExecution waiting = ((SparkSession) spark)
                .sessionState()
                .executePlan(((MergeIntoWriter<Row>) merge).mergeCommand(), CommandExecutionMode.ALL());
        waiting.assertAnalyzed();
        appendOutside(table, 4, "d");

        waiting.assertCommandExecuted();

        assertThat(ids(table)).isEqualTo(onlyInserts ? List.of(1, 3, 4, 7, 7) : List.of(7, 7, 11, 13, 14));
    }

    @Test
    void aMergeThatAddsAColumnActsOnTheVersionOfItsSource() throws Exception {
        String table = newTable();
        spark.conf().set("spark.sql.catalog.overtaken", Overtaken.class.getName());
        spark.conf()
                .set(
                        "spark.sql.catalog.overtaken.coordinator",
                        spark.conf().get("spark.sql.catalog.ledger.coordinator"));

        sql(("MERGE WITH SCHEMA EVOLUTION INTO %s t USING (SELECT *, 0 added FROM %1$s WHERE id <> 7) s ON t.id = s.id"
                        + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED BY SOURCE THEN DELETE")
                .formatted(table.replace("ledger.", "overtaken.")));

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 1"))
                .containsExactly("{\"part\":\"a\"}", "{\"part\":\"d\"}");
    }

    /** The same tables, where another writer appends just before each change of columns. */
    public static final class Overtaken implements TableCatalog {
        private final LedgerlineCatalog tables = new LedgerlineCatalog();

        @Override
        public Table alterTable(Identifier table, TableChange... changes) throws NoSuchTableException {
            assertThatCode(() -> appendOutside("ledger." + table.name(), 1, "d"))
                    .doesNotThrowAnyException();
            return tables.alterTable(table, changes);
        }

        @Override
        public void initialize(String name, CaseInsensitiveStringMap options) {
            tables.initialize(name, options);
        }

        @Override
        public String name() {
            return tables.name();
        }

        @Override
        public Table loadTable(Identifier table) throws NoSuchTableException {
            return tables.loadTable(table);
        }

        @Override
        public Table loadTable(Identifier table, Set<TableWritePrivilege> privileges) throws NoSuchTableException {
            return tables.loadTable(table, privileges);
        }

        @Override
        public Identifier[] listTables(String[] namespace) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean dropTable(Identifier table) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void renameTable(Identifier from, Identifier to) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void aCachedSourceDeletesNoAppendedRow() throws Exception {
        String table = newTable();
        sql("CACHE TABLE " + table);
        appendOutside(table, 4, "d");

        var merge = spark.table(table)
                .filter("id <> 7")
                .toDF("k", "p")
                .mergeInto(table, expr("id = k"))
                .whenNotMatchedBySource()
                .delete();

        assertRefused(table, merge::merge);

        sql("UNCACHE TABLE " + table);
        merge.merge();
        assertThat(ids(table)).containsExactly(1, 3, 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO %s t USING kept s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
                "DELETE FROM %s WHERE id NOT IN (SELECT id FROM kept)",
                "DELETE FROM %s t WHERE added IS NULL AND NOT EXISTS (SELECT 1 FROM kept s WHERE s.id = t.id)"
            })
    void anOlderSourceDeletesNoAppendedRow(String statement) throws Exception {
        String table = withCheckpoint("id <> 7");
        appendOutside(table, 4, "d");
        sql("ALTER TABLE " + table + " ADD COLUMN added INT");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql(statement.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"TRUE", "id NOT IN (SELECT id FROM %s WHERE part = 'c')", "id NOT IN (SELECT id FROM range(2))"})
    void keptKeysMatchRowsThatWereAppendedSince(String more) throws Exception {
        String table = withCheckpoint("id = 7");
        appendOutside(table, 7, "d");

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql("DELETE FROM " + table + " WHERE id IN (SELECT id FROM kept) AND " + more.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN kept k ON f.id = k.id",
                "ANTI JOIN kept k ON f.id = k.id",
                "WHERE id NOT IN (SELECT id FROM kept)"
            })
    void anUpsertFromAnOlderSourceMatchesAppendedRows(String join) throws Exception {
        String table = withCheckpoint("id <> 7");
        appendOutside(table, 4, "d");

        sql("MERGE INTO " + table + " t USING (SELECT f.* FROM VALUES (4, 'e') f(id, part) " + join
                + ") s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(rows("SELECT part FROM " + table + " WHERE id = 4")).containsExactly("{\"part\":\"e\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO %s t USING (SELECT * FROM kept UNION SELECT 4, 'e') s ON t.id = s.id"
                        + " WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE",
                "DELETE FROM %s WHERE id IN (SELECT id FROM %1$s WHERE id NOT IN (SELECT id FROM kept))",
                "DELETE FROM %s WHERE id IN (SELECT id FROM %1$s EXCEPT SELECT id FROM kept)",
                "MERGE INTO %s t USING (WITH k AS (SELECT id FROM kept) SELECT DISTINCT id FROM %1$s ANTI JOIN k USING (id)) s"
                        + " ON t.id = s.id WHEN MATCHED THEN DELETE"
            })
    void whatWouldDoubleOrDeleteAnAppendedRowIsRefused(String statement) throws Exception {
        String table = withCheckpoint("id <> 7");
        appendOutside(table, 4, "d");

        assertConflict(() -> sql(statement.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3, 4, 7, 7);
    }

    @Test
    void anUnrelatedListHidesNoAppendedRow() throws Exception {
        String table = withCheckpoint("id = 7");
        spark.range(2).localCheckpoint().createOrReplaceTempView("held");
        appendOutside(table, 7, "d");

        runOnceItSaysThatItsRowsArePlainValues(
                table,
                () -> sql("DELETE FROM " + table
                        + " WHERE id IN (SELECT id FROM kept) AND id NOT IN (SELECT id FROM held)"));

        assertThat(ids(table)).containsExactly(1, 3);
    }

    @Test
    void anAppendIsKeptWhateverItsLabel() throws Exception {
        sql("CREATE TABLE ledger.labelled (id INT)", "INSERT INTO ledger.labelled VALUES (1), (2)");
        spark.table("ledger.labelled").filter("id = 1").localCheckpoint().createOrReplaceTempView("kept");
        File written = FOLDER.resolve("labelled-rows").toFile();
        spark.sql("SELECT 4 id").write().parquet(written.toString());
        File file = new File(client.table("labelled").describe().location(), "four.parquet");
        FileUtils.moveFile(
                FileUtils.listFiles(written, new String[] {"parquet"}, false)
                        .iterator()
                        .next(),
                file);
        client.table("labelled")
                .commit(
                        Actions.streamed(sink -> sink.add(DataFile.of(file.getName(), file.length()))),
                        CommitOptions.NONE.withOperation("update"));

        assertRefused(
                "ledger.labelled", () -> sql("DELETE FROM ledger.labelled WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @Test
    void anOuterJoinWithAnOlderSourceDeletesNoAppendedRow() throws Exception {
        String table = withCheckpoint("id <> 7");
        appendOutside(table, 4, "d");

        Throwable refusal = catchThrowable(() -> sql(("DELETE FROM %s WHERE id IN"
                        + " (SELECT x.id FROM %1$s x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NULL)")
                .formatted(table)));

        assertThat(ids(table)).as("refusal: %s", refusal).contains(4);
    }

    @Test
    void aJobSeesItsOwnInsertsOrIsRefused() throws Exception {
        String alone = withCheckpoint("id <> 7");
        sql("INSERT INTO " + alone + " VALUES (5, 'a')");
        runOnceItSaysThatItsRowsArePlainValues(
                alone, () -> sql("DELETE FROM " + alone + " WHERE id NOT IN (SELECT id FROM kept)"));
        assertThat(ids(alone)).containsExactly(1, 3);

        String shared = withCheckpoint("id <> 7");
        sql("INSERT INTO " + shared + " VALUES (5, 'a')");
        appendOutside(shared, 4, "d");
        assertConflict(() -> sql("DELETE FROM " + shared + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %s SELECT * FROM kept ANTI JOIN %1$s USING (id)",
                "MERGE INTO %s t USING kept s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
            })
    void deletedRowsCanBePutBackWithALookAtTheTable(String statement) {
        String table = withCheckpoint("id = 1");

        sql("DELETE FROM " + table + " WHERE id = 1", statement.formatted(table));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void aCopyOfTheTargetIsAnotherTable() throws Exception {
        String table = newTable();
        product.output(
                "recover",
                table.substring("ledger.".length()) + "_old",
                "--from",
                clientOf(table).describe().location());
        appendOutside(table, 4, "d");

        sql("INSERT OVERWRITE " + table + " SELECT * FROM " + table + "_old");

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }
}
