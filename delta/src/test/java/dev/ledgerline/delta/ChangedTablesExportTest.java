package dev.ledgerline.delta;

import static dev.ledgerline.api.schema.DataType.Primitive.INTEGER;
import static dev.ledgerline.api.schema.DataType.Primitive.LONG;
import static dev.ledgerline.api.schema.DataType.Primitive.TIMESTAMP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Table;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** After deletes and changes of columns, each reader of an export gets the table's rows, or an error. */
class ChangedTablesExportTest {
    private static final Field ID = Field.of("id", LONG);
    private static final Field KG = Field.of("kg", LONG);
    private static final String FOUR_ROWS = "id, if(id < 2, 10L, 500L) AS kg FROM range(0, 4, 1, 1)";

    @AutoClose
    private Workspace workspace;

    @BeforeEach
    void open(@TempDir Path folder) {
        workspace = new Workspace(folder);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9000})
    void deltaRsNeitherReadsNorCompactsAFileWithAVector(int rows) throws Exception {
        create(ID, KG);
        add("a", "id, id AS kg FROM range(0, " + rows + ", 1, 1)", Map.of(), 0);
        add("b", FOUR_ROWS, Map.of(), 3);

        Path exported = export();

        assertThat(query(exported)).contains("delta-rs refused", "limited refused", "compacted refused");
        assertThat(Delta.rows(Delta.read(exported).where("id IN (0, 3)").select("id")))
                .containsExactlyInAnyOrder("{\"id\":0}", "{\"id\":3}");
    }

    @Test
    void polarsIsKeptFromAVectorWhosePathHasAnEscape() throws Exception {
        create(ID, KG);
        add("New%20York", FOUR_ROWS, Map.of(), 2);

        assertThat(query(export())).contains("delta-rs refused", "Polars refused");
        assertThat(workspace.notices()).anyMatch(notice -> notice.contains("column mapping"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet.block.size", "parquet.page.row.count.limit"})
    void deltaRsIsKeptFromAVectorInAFileOfWhichItCouldSkipAPart(String limit) throws Exception {
        create(ID, KG);
        add("a", "id, id AS kg FROM range(0, 600, 1, 1)", Map.of(limit, "100"), 500);

        Path exported = export();

        assertThat(query(exported)).contains("delta-rs refused");
        assertThat(Delta.countRowsWithKernel(exported)).isEqualTo(599);
    }

    @Test
    void deltaRsIsKeptFromAColumnThatShowsAnothersStoredName(@TempDir Path elsewhere) throws Exception {
        create(ID, KG, Field.of("checked", LONG));
        add("a", "1L AS id, 10L AS kg, 500L AS checked", Map.of());
        alter(ColumnChanges.renaming("kg", "old"));
        alter(ColumnChanges.renaming("checked", "kg"));

        Path exported = export();

        assertThat(query(exported)).contains("delta-rs refused", "Polars refused");
        Delta.sql(exported, "INSERT INTO $T VALUES (2, 500, 10)");
        assertThat(Delta.rows(Delta.read(exported).where("kg = 500")))
                .containsExactly("{\"id\":1,\"old\":10,\"kg\":500}");
        try (Workspace second = new Workspace(elsewhere)) {
            assertThat(second.importFrom(exported).liveFiles()).isEqualTo(2);
        }
    }

    @Test
    void deltaRsIsKeptFromTimestampsInMilliseconds() throws Exception {
        create(ID, KG, Field.of("at", TIMESTAMP));
        add("a", "1L AS id, 500L AS kg, TIMESTAMP '2026-12-01' AS at", Map.of());

        assertThat(query(export())).contains("delta-rs refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kg", "box.kg"})
    void aDroppedFieldStaysGoneWhenDeltaAddsItsName(String field) {
        create(ID, KG, Field.of("box", new DataType.Struct(List.of(ID, KG))));
        add("a", "1L AS id, 500L AS kg, named_struct('id', 1L, 'kg', 500L) AS box", Map.of());
        alter(ColumnChanges.dropping(field));
        Path exported = export();

        Delta.sql(exported, "ALTER TABLE $T ADD COLUMN " + field + " BIGINT");

        assertThat(Delta.rows(Delta.read(exported).select(field))).containsExactly("{\"kg\":null}");
    }

    @Test
    void changesThatNoReaderMindsCostNoReader() throws Exception {
        create(ID, Field.of("kg", INTEGER), Field.of("note", LONG));
        add("a", "1L AS id, 500 AS kg", Map.of());
        alter(ColumnChanges.dropping("note"));
        alter(ColumnChanges.widening("kg", LONG));

        assertThat(query(export())).contains("delta-rs [1]", "Polars [1]", "compacted [1]");
        assertThat(workspace.notices()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 18})
    void aDecimalThatHasOutgrownItsStoredIntegerIsRefused(int digits) {
        addWidenedDecimal(digits);

        assertThatThrownBy(this::export).hasMessageContainingAll("a/part-", "'kg' as a decimal(" + digits);
    }

    @Test
    void anotherWidenedDecimalIsExportedAndNamedForPolars() throws Exception {
        addWidenedDecimal(8);

        Path exported = export();

        assertThat(Delta.read(exported).where("kg < 25000000").count()).isOne();
        assertThat(query(exported)).contains("delta-rs [1]", "Polars failed");
        assertThat(workspace.notices()).singleElement().asString().contains("a/part-", "'kg'", "Polars");
    }

    @Test
    @KnownBug(value = "export-narrower-types", failsWith = "Polars failed")
    void polarsReadsAWidenedDecimal() throws Exception {
        addWidenedDecimal(8);

        assertThat(query(export())).contains("Polars [1]");
    }

    @Test
    @KnownBug(value = "export-narrower-types", failsWith = "fromIndex(0) > toIndex(-")
    void deltaOnSparkFiltersByANumberThatAnOlderFilesDecimalCannotHold() {
        addWidenedDecimal(21);
        alter(ColumnChanges.widening("kg", new DataType.Decimal(38, 2)));
        Path exported = export();

        assertThatCode(() -> assertThat(Delta.read(exported)
                                .where("kg < " + "9".repeat(30))
                                .count())
                        .isOne())
                .doesNotThrowAnyException();
    }

    @Test
    void aFolderThatPolarsCannotOpenIsNamed(@TempDir Path elsewhere) throws Exception {
        workspace.close();
        workspace = new Workspace(elsewhere.resolve("my data"));
        create(ID, KG);
        add("a", FOUR_ROWS, Map.of());

        assertThat(query(export())).contains("delta-rs [2, 3]", "Polars failed");
        assertThat(workspace.notices()).singleElement().asString().contains("my data", "use_pyarrow");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kg", "box.kg"})
    void aNanThatAFooterLeavesOutIsRefused(String field) throws Exception {
        addArrowFileWithNanIn(field);

        assertThatThrownBy(this::export).hasMessageContainingAll(field + ".parquet", "NaN in '" + field + "'");
    }

    @Test
    void aFileWithoutNanIsExported() throws Exception {
        addArrowFileWithNanIn("nothing");

        assertThat(Delta.read(export()).where("kg > 1").count()).isOne();
    }

    private void addArrowFileWithNanIn(String field) throws Exception {
        Field kg = Field.of("kg", DataType.Primitive.DOUBLE);
        create(ID, kg, Field.of("box", new DataType.Struct(List.of(kg))));
        Path file = workspace.tableFolder().resolve(field + ".parquet");
        Programs.withDeltaRs("write_nan.py", file);
        commit(Map.of("path", field + ".parquet", "size", file.toFile().length()));
    }

    private void addWidenedDecimal(int digits) {
        create(ID, Field.of("kg", new DataType.Decimal(digits, 2)));
        add("a", "1L AS id, CAST(500 AS DECIMAL(" + digits + ", 2)) AS kg", Map.of());
        alter(ColumnChanges.widening("kg", new DataType.Decimal(digits + 1, 2)));
    }

    private Path export() {
        return workspace.export(At.newest(), workspace.tableFolder());
    }

    private static List<String> query(Path exported) throws Exception {
        return Programs.withDeltaRs("query_export.py", exported).lines().toList();
    }

    private void create(Field... columns) {
        TableDefinition table = TableDefinition.of(List.of(columns), List.of())
                .withProperties(Map.of(TableProperties.DELETION_VECTORS, "true"));
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, table));
    }

    private void alter(ColumnChanges changes) {
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).alter(TableChange.of(changes)));
    }

    private void add(String folder, String select, Map<String, String> options, int... deletedRows) {
        File written = workspace.tableFolder().resolve(folder).toFile();
        SparkSession spark = Delta.spark().newSession();
        spark.conf().set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MILLIS");
        spark.sql("SELECT " + select).write().options(options).parquet(written.toString());
        File file = written.listFiles((parent, name) -> name.endsWith(".parquet"))[0];
        long rows = spark.sql("SELECT " + select).collectAsList().size();
        Map<String, Object> add = new HashMap<>(Map.of(
                "path", folder + "/" + file.getName(), "size", file.length(), "stats", Map.of("numRecords", rows)));
        if (deletedRows.length > 0) {
            add.put("deletionVector", DeletedRows.toVector(RoaringBitmap.bitmapOf(deletedRows)));
        }
        commit(add);
    }

    private void commit(Map<String, Object> add) {
        byte[] line = (new String(Json.toBytes(Map.of("add", add)), UTF_8) + "\n").getBytes(UTF_8);
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            try (ChangeBuilder change = table.newChange()) {
                change.feed(line, 0, line.length);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
    }
}
