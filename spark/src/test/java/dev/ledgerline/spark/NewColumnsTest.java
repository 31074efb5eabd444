package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose columns are not quite the table's are stored whole, or refused. */
class NewColumnsTest extends OnSpark {
    private static final String UPSERT = "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";

    private static String evolving(String table, String source, String clauses) {
        return "MERGE WITH SCHEMA EVOLUTION INTO ledger.%s t USING (%s) s ON t.id = s.id %s"
                .formatted(table, source, clauses);
    }

    @Test
    void aMergeWithSchemaEvolutionAddsItsNewColumns() {
        sql("CREATE TABLE ledger.evolved AS SELECT id FROM range(2)");

        sql(evolving("evolved", "SELECT id, 'x' note, named_struct('w', id) box FROM range(1, 3)", UPSERT));

        assertThat(rows("SELECT * FROM ledger.evolved"))
                .containsExactly(
                        "{\"id\":0}",
                        "{\"id\":1,\"note\":\"x\",\"box\":{\"w\":1}}",
                        "{\"id\":2,\"note\":\"x\",\"box\":{\"w\":2}}");
        assertThat(paths("evolved", "box.w = 3 AND id > 0")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aFrameOfTheTableItselfAddsAColumn(boolean onlyInserts, boolean isCached) {
        String name = "own_" + onlyInserts + "_" + isCached;
        sql("CREATE TABLE ledger." + name + " AS SELECT id FROM range(2)");
        if (isCached) {
            sql("CACHE TABLE ledger." + name);
        }
        var merge = spark.table("ledger." + name)
                .selectExpr("id + 1 id", "'x' note")
                .as("s")
                .mergeInto("ledger." + name, expr("s.id = " + name + ".id"))
                .whenNotMatched()
                .insertAll();

        (onlyInserts ? merge : merge.whenMatched().updateAll())
                .withSchemaEvolution()
                .merge();

        sql("UNCACHE TABLE ledger." + name);
        assertThat(rows("SELECT * FROM ledger." + name))
                .containsExactly(
                        "{\"id\":0}",
                        onlyInserts ? "{\"id\":1}" : "{\"id\":1,\"note\":\"x\"}",
                        "{\"id\":2,\"note\":\"x\"}");
    }

    @Test
    void aStreamEvolvesItsTableFromForeachBatch() throws Exception {
        sql("CREATE TABLE ledger.batches AS SELECT 1 id");
        VoidFunction2<Dataset<Row>, Long> insertNew = (batch, epoch) -> batch.as("s")
                .mergeInto("ledger.batches", expr("s.id = batches.id"))
                .whenNotMatched()
                .insertAll()
                .withSchemaEvolution()
                .merge();

        oneRow("2 id", "'x' note").foreachBatch(insertNew).start().awaitTermination();

        assertThat(rows("SELECT * FROM ledger.batches")).containsExactly("{\"id\":1}", "{\"id\":2,\"note\":\"x\"}");
        assertThat(client.table("batches").history(null, 1).get(0).operation()).isEqualTo("merge");
    }

    @Test
    void aMergeThatNeedsANewFieldOrTypeChangesNothing() {
        sql("CREATE TABLE ledger.nested AS SELECT 1 id, named_struct('w', 1) box");

        assertThatThrownBy(() ->
                        sql(evolving("nested", "SELECT 1 id, named_struct('w', 1, 'h', 2) box, 'x' note", UPSERT)))
                .hasMessageContaining("box.h");
        assertThatThrownBy(() -> sql(evolving("nested", "SELECT 1L id, named_struct('w', 1) box, 'x' note", UPSERT)))
                .hasMessageContaining("Cast");

        assertThat(version("nested")).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHEN NOT MATCHED THEN INSERT *", UPSERT})
    void anEvolvingMergeThatAnotherOvertakesLeavesEachKeyOnce(String clauses) throws Exception {
        String table = "overtaken" + clauses.length();
        sql("CREATE TABLE ledger." + table + " AS SELECT 1 id");
        String merge = evolving(table, "SELECT 2 id, 'x' note", clauses);
        QueryExecution second = analyzed(merge);

        sql(merge);
        if (clauses.equals(UPSERT)) {
            assertThatThrownBy(second::assertCommandExecuted).hasMessageContaining("out of date");
        } else {
            second.assertCommandExecuted();
        }

        assertThat(rows("SELECT * FROM ledger." + table)).containsExactly("{\"id\":1}", "{\"id\":2,\"note\":\"x\"}");
        assertThat(client.table(table).history(null, 1).get(0).operation()).isEqualTo("merge");
    }

    @Test
    void anEvolvingMergeThatRacesACompactionNeverLeavesAKeyTwice() throws Exception {
        sql("CREATE TABLE ledger.moved AS SELECT id FROM range(0, 4, 1, 4)");
        QueryExecution merge = analyzed(evolving("moved", "SELECT 2L id, 'x' note", UPSERT));

        product.output("optimize", "moved");

        assertThatThrownBy(merge::assertCommandExecuted).hasMessageContaining("rearranged");
        assertThat(number("SELECT count(*) FROM ledger.moved")).isEqualTo(4);
    }

    @Test
    void aRewriteThatMovesToANewerVersionErasesNoColumnOfIt() throws Exception {
        sql(
                "CREATE TABLE ledger.regained (id INT, note STRING) TBLPROPERTIES (upkeep = 'auto')",
                "ALTER TABLE ledger.regained DROP COLUMN note");
        var update = analyzed("UPDATE ledger.regained SET id = 2");
        sql("ALTER TABLE ledger.regained ADD COLUMN note STRING", "INSERT INTO ledger.regained VALUES (1, 'fragile')");

        assertThatThrownBy(update::assertCommandExecuted).hasStackTraceContaining("has gained a column");

        assertThat(number("SELECT count(note) FROM ledger.regained")).isOne();
    }

    @Test
    void anAppendWithAnUnknownColumnOrFieldIsRefusedDespiteMergeSchema() {
        sql("CREATE TABLE ledger.closed (id INT, box STRUCT<w: INT>)");

        for (String query : new String[] {
            "SELECT 1 id, named_struct('w', 1) box, 2 more", "SELECT 1 id, named_struct('w', 1, 'more', 2) box"
        }) {
            assertThatThrownBy(() -> spark.sql(query)
                            .write()
                            .option("mergeSchema", true)
                            .mode("append")
                            .saveAsTable("ledger.closed"))
                    .hasMessageContaining("more");
        }

        assertThat(version("closed")).isZero();
    }

    @Test
    void aRewriteIsRefusedIfItWouldLoseAColumnThatTheTableHasYetToGain() throws Exception {
        sql("CREATE TABLE ledger.early (id INT, boxes ARRAY<STRUCT<w: INT>>, tags MAP<STRING, STRUCT<n: INT>>)");
        commitFile("early", "1 id, 'x' note");
        commitFile("early", "2 id, array(named_struct('w', 1, 'h', 2)) boxes");
        commitFile(
                "early",
                "3 ID, array(named_struct('w', 1)) boxes, map('a', named_struct('n', 1)) tags, string(NULL) _change_type,"
                        + " 5 `col-5f422f40-de70-45b2-88ab-1d5c90e94db1`");

        assertThatThrownBy(() -> sql("UPDATE ledger.early SET id = 10 WHERE id = 1"))
                .hasMessageContaining("'note' that the table lacks");
        assertThatThrownBy(() -> sql("DELETE FROM ledger.early WHERE id = 2"))
                .hasMessageContaining("element.h' that the table lacks");
        sql(
                "UPDATE ledger.early SET id = 30 WHERE id = 3",
                "ALTER TABLE ledger.early ADD COLUMN note STRING",
                "UPDATE ledger.early SET id = 10 WHERE id = 1");

        assertThat(rows("SELECT id, note FROM ledger.early"))
                .containsExactly("{\"id\":10,\"note\":\"x\"}", "{\"id\":2}", "{\"id\":30}");
    }

    @Test
    void aFileWithAnotherTypeIsRefusedWhereSparkWouldChangeItsValues() throws Exception {
        sql("CREATE TABLE ledger.mistyped (id BIGINT, small TINYINT, box STRUCT<price: DECIMAL(9,2)>)");
        commitFile("mistyped", "1 id, 300 small, named_struct('price', 1.234) box");

        assertThatThrownBy(() -> rows("SELECT small FROM ledger.mistyped"))
                .hasStackTraceContaining("stores the column 'small' as");
        assertThatThrownBy(() -> rows("SELECT box FROM ledger.mistyped"))
                .hasStackTraceContaining("'box.price' as a decimal(4,3)");
        assertThat(rows("SELECT id FROM ledger.mistyped")).containsExactly("{\"id\":1}");
    }

    @Test
    void falseBoundsInAnUnreliableFooterHideNoRow() throws Exception {
        sql("CREATE TABLE ledger.unreliable (id INT)");
        commitFile("unreliable", "5 id");
        Path file = Path.of(
                client.table("unreliable").describe().location(),
                paths("unreliable", null).get(0));
        byte[] bytes = Files.readAllBytes(file);
        int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        int start = bytes.length - 8 - length;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
        byte[] nine = {9, 0, 0, 0};
        footer.getRow_groups()
                .get(0)
                .getColumns()
                .get(0)
                .getMeta_data()
                .getStatistics()
                .setMin(nine)
                .setMax(nine)
                .setMin_value(nine)
                .setMax_value(nine);
        footer.setCreated_by(footer.getCreated_by().replace("parquet-mr", "parquet-xy"));
        ByteArrayOutputStream changed = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, changed);
        assertThat(changed.size()).isEqualTo(length);
        System.arraycopy(changed.toByteArray(), 0, bytes, start, length);
        Files.write(file, bytes);

        assertThat(rows("SELECT id FROM ledger.unreliable WHERE id = 5")).containsExactly("{\"id\":5}");
    }

    /** Commits a file of one row as it is. */
    private static void commitFile(String table, String columns) throws IOException {
        Path folder = Path.of(client.table(table).describe().location());
        Path written = folder.resolve(UUID.randomUUID().toString());
        spark.sql("SELECT " + columns).write().parquet(written.toString());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(written, "part-*.parquet")) {
            Path file = files.iterator().next();
            DataFile added = DataFile.of(folder.relativize(file).toString(), Files.size(file));
            client.table(table).commit(Actions.streamed(sink -> sink.add(added)));
        }
    }

    @Test
    void aStreamsColumnsAreMatchedByName() throws Exception {
        sql(
                "CREATE TABLE ledger.named (id BIGINT, kg BIGINT, box STRUCT<w: INT, h: INT>, part INT) PARTITIONED BY (part)");

        stream("named", "4 part", "named_struct('h', 1, 'w', 2) box", "7L kg", "-1 id");

        assertThat(rows("SELECT * FROM ledger.named"))
                .containsExactly("{\"id\":-1,\"kg\":7,\"box\":{\"w\":2,\"h\":1},\"part\":4}");
    }

    @Test
    void aStreamThatDoesNotFitItsTableWritesNothing() {
        sql("CREATE TABLE ledger.unfit (id BIGINT NOT NULL, kg BIGINT)");

        assertThatThrownBy(() -> stream("unfit", "1L id", "2L kg", "3L more")).hasStackTraceContaining("`more`");
        assertThatThrownBy(() -> stream("unfit", "1L id", "'heavy' kg")).hasStackTraceContaining("`kg`");
        assertThatThrownBy(() -> stream("unfit", "try_cast(value AS BIGINT) id", "2L kg"))
                .hasStackTraceContaining("NOT_NULL_ASSERT_VIOLATION");

        assertThat(version("unfit")).isZero();
    }

    private static void stream(String table, String... columns) throws Exception {
        oneRow(columns).queryName(table).toTable("ledger." + table).awaitTermination();
    }

    private static DataStreamWriter<Row> oneRow(String... columns) throws IOException {
        Path source = Files.createTempDirectory(FOLDER, "source");
        Files.writeString(source.resolve("0.txt"), "a line\n");
        return spark.readStream()
                .text(source.toString())
                .selectExpr(columns)
                .writeStream()
                .option("checkpointLocation", source + "-checkpoint")
                .trigger(Trigger.AvailableNow());
    }
}
