package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.parquet.Int96Pages;
import io.delta.kernel.expressions.AlwaysTrue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader of an export gets a file's true values, or an error. */
class MisleadingFilesTest {
    private static final TableDefinition TABLE = TableDefinition.of(
            List.of(Field.of("day", DataType.Primitive.DATE), Field.of("port", DataType.Primitive.STRING)),
            List.of("port"));

    private static final String LOOSE =
            "{'numRecords':1,'minValues':{'day':'2026-01-01'},'maxValues':{'day':'2026-12-31'},'nullCount':{'day':0}}"
                    .replace('\'', '"');

    @AutoClose
    private Workspace workspace;

    @BeforeEach
    void open(@TempDir Path folder) {
        workspace = new Workspace(folder);
    }

    @ParameterizedTest
    @CsvSource({
        "port=a%3Db, false, true",
        "flat, true, true",
        "flat, false, false",
        "port=a=b, false, false",
        "port=Oslo, true, false",
        "port=__HIVE_DEFAULT_PARTITION__, true, false"
    })
    void polarsReadsThePartitionValueOrRefusesTheLog(String folder, boolean holdsPort, boolean readable)
            throws Exception {
        commit(folder, "DATE '2026-12-01' AS day" + (holdsPort ? ", 'a=b' AS port" : ""), "CORRECTED", null);

        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        assertThat(Delta.rows(exported)).containsExactly("{\"day\":\"2026-12-01\",\"port\":\"a=b\"}");
        assertThat(Delta.countRowsWithKernel(exported)).isOne();
        assertThat(Programs.withDeltaRs("read_ports.py", exported)).contains(readable ? "['a=b']" : "refused");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"P&O!$'()+,;@~é | true", "P and O | false"})
    void deltaRsDeletesARowOrRefusesToWrite(String folder, boolean writable) throws Exception {
        commit(folder, "explode(array(DATE '2026-12-01', DATE '2026-12-02')) AS day, 'a=b' AS port", "CORRECTED", null);

        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        assertThat(Programs.withDeltaRs("delete_row.py", exported)).endsWith(writable ? "[2]\n" : "refused\n[1, 2]\n");
        Delta.sql(exported, "DELETE FROM $T WHERE day = '2026-12-01'");
        assertThat(Delta.rows(exported)).containsExactly("{\"day\":\"2026-12-02\",\"port\":\"a=b\"}");
    }

    @Test
    void polarsIsKeptFromANullPartitionWhichItsFiltersLetThrough() throws Exception {
        commit("port=a%3Db", "DATE '2026-12-02' AS day", "CORRECTED", null);
        add("port=__HIVE_DEFAULT_PARTITION__", null, "DATE '2026-12-01' AS day", "CORRECTED", null);

        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        assertThat(Delta.rows(exported)).hasSize(2).contains("{\"day\":\"2026-12-01\",\"port\":null}");
        assertThat(Programs.withDeltaRs("filter_ports.py", exported)).contains("refused");
    }

    @Test
    void polarsIsKeptFromAFileThatHoldsAnotherPartitionValue() throws Exception {
        commit("flat", "DATE '2026-12-01' AS day, 'Oslo' AS port", "CORRECTED", null);

        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        assertThat(Delta.rows(exported)).containsExactly("{\"day\":\"2026-12-01\",\"port\":\"a=b\"}");
        assertThat(Programs.withDeltaRs("read_ports.py", exported)).contains("refused");
    }

    @ParameterizedTest
    @CsvSource({"a=b, false", "Oslo, true"})
    void aPartitionColumnWithoutStatisticsIsReadForPolars(String port, boolean isRefused) throws Exception {
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, TABLE));
        File written = workspace.tableFolder().resolve("flat").toFile();
        Delta.spark()
                .sql("SELECT DATE '2026-12-01' AS day, '" + port + "' AS port")
                .write()
                .option("parquet.column.statistics.enabled", false)
                .parquet(written.toString());
        add("flat/" + written.list((parent, name) -> name.endsWith(".parquet"))[0], Map.of("port", "a=b"), null);

        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        assertThat(Programs.withDeltaRs("read_ports.py", exported).toString().contains("refused"))
                .isEqualTo(isRefused);
    }

    @Test
    @KnownBug(value = "pyiceberg-unbounded-int96", failsWith = "memory is needed for reading a page")
    void anInt96PageLargerThanTheMemoryCanBeChecked() {
        File written = workspace.tableFolder().resolve("wide").toFile();
        Delta.spark()
                .sql("SELECT timestamp_seconds(id) AS seen FROM range(0, 200000, 1, 1)")
                .write()
                .option("parquet.enable.dictionary", false)
                .option("parquet.page.size", 1 << 24)
                .option("parquet.page.row.count.limit", 1 << 24)
                .parquet(written.toString());
        File file = written.listFiles((parent, name) -> name.endsWith(".parquet"))[0];
        Int96Pages pages = new Int96Pages(new MemoryBudget(4 << 20, Platform.system()), MemoryBudget.Use.PLAN);

        assertThatCode(() ->
                        pages.fitNanoseconds(Stores.open(written.toString()), file.getName(), file.length(), "seen"))
                .doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "delta-readers-own-filters", failsWith = "the rows of a day that Spark's filters move")
    void sparkFindsADayOfOctober1582() {
        commit("port=a%3Db", "DATE '1582-10-10' AS day", "CORRECTED", null);

        assertThat(Delta.read(workspace.export())
                        .where("day = DATE '1582-10-10'")
                        .count())
                .as("the rows of a day that Spark's filters move")
                .isOne();
    }

    @Test
    void sparkDoesNotTakeLooseBoundsForValues() {
        commit("port=a%3Db", "DATE '2026-12-01' AS day", "CORRECTED", LOOSE);

        assertThat(Delta.rows(Delta.read(workspace.export()).selectExpr("min(day) AS a", "max(day) AS b")))
                .containsExactly("{\"a\":\"2026-12-01\",\"b\":\"2026-12-01\"}");
    }

    @Test
    void sparkDoesNotTakeLooseBoundsForValuesAfterItHasRemovedFiles() throws IOException {
        commit("port=a%3Db", "DATE '2026-12-01' AS day", "CORRECTED", null);
        String first = workspace.files().firstKey();
        Path last =
                Files.createDirectory(workspace.tableFolder().resolve("port=z")).resolve("last.parquet");
        long size = Files.size(Files.copy(workspace.tableFolder().resolve(first), last));
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            try (ChangeBuilder change = table.newChange()) {
                change.add(first, size, 0, Map.of("port", "a=b"), LOOSE, true);
                change.add("port=z/last.parquet", size, 0, Map.of("port", "z"), LOOSE, true);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
        Path exported = workspace.export(At.newest(), workspace.tableFolder());

        Delta.sql(exported, "DELETE FROM $T WHERE port = 'z'");

        assertThat(Delta.rows(Delta.read(exported).selectExpr("min(day) AS a")))
                .containsExactly("{\"a\":\"2026-12-01\"}");
    }

    @Test
    void anOldDateInTheLegacyCalendarIsRefused() {
        commit("port=a%3Db", "DATE '0001-01-01' AS day", "LEGACY", "{\"minValues\":{\"day\":\"0001-01-01\"}}");

        assertThatThrownBy(() -> workspace.export(At.newest(), workspace.tableFolder()))
                .hasMessageContainingAll("port=a%3Db/part-", "'day'", "legacy calendar");
        assertThat(workspace.tableFolder().resolve("_delta_log")).doesNotExist();
    }

    @Test
    void aColumnOfAnotherTypeIsRefused() {
        commit("port=a%3Db", "20261201 AS day", "CORRECTED", "{\"minValues\":{\"day\":\"2026-12-01\"}}");

        assertThatThrownBy(workspace::export).hasMessageContainingAll("port=a%3Db/part-", "stores the column 'day' as");
    }

    @Test
    void aColumnInAnotherLetterCaseIsRefused() {
        commit("port=a%3Db", "DATE '2026-12-01' AS Day", "CORRECTED", null);

        assertThatThrownBy(workspace::export).hasMessageContaining("spells the column 'day' as 'Day'");
    }

    @Test
    void theFilesOfALargeTableAreCheckedToo() {
        commit("port=a%3Db", "20261201 AS day", "CORRECTED", "{\"minValues\":{\"day\":\"2026-12-01\"}}");
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            table.alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
            try (ChangeBuilder change = table.newChange()) {
                IntStream.range(0, 20_000)
                        .forEach(i -> change.add("absent-" + i, 1, 0, Map.of("port", "a"), null, true));
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });

        assertThatThrownBy(workspace::export).hasMessageContaining("stores the column 'day' as");
    }

    @ParameterizedTest
    @CsvSource({"2026, true", "9999, false"})
    void int96TimestampsBeyondNanosecondsAreKeptFromDeltaRsAlone(int year, boolean readable) throws Exception {
        Field times = Field.of("times", new DataType.Array(DataType.Primitive.TIMESTAMP, true));
        String columns = "array(TIMESTAMP '" + year + "-12-31') AS times";
        commit(TABLE.withColumns(List.of(times)), "port=a%3Db", columns, "CORRECTED", null);

        if (!readable) {
            assertThatThrownBy(() -> workspace.export(At.newest(), workspace.tableFolder()))
                    .hasMessageContainingAll("'times' as INT96", "another folder");
        }
        Path exported = readable ? workspace.export(At.newest(), workspace.tableFolder()) : workspace.export();

        assertThat(Delta.rows(exported)).singleElement().asString().contains(year + "-12-31");
        assertThat(Delta.readWithKernel(exported, AlwaysTrue.ALWAYS_TRUE))
                .map(row -> row.getArray(2).getElements().getLong(0))
                .containsExactly(
                        TimeUnit.DAYS.toMicros(LocalDate.of(year, 12, 31).toEpochDay()));
        assertThat(Programs.withDeltaRs("read_last_column.py", exported).lines())
                .hasSize(4)
                .allMatch(line -> line.contains(readable ? year + ", 12, 31" : "refused"));
    }

    @ParameterizedTest
    @CsvSource({"3, true", "200000, false"})
    void decimalsFromPolarsAreExportedIfTheirBoundsAreTrue(int rows, boolean areTrue) throws Exception {
        Path file = workspace.tableFolder().resolve(rows + ".parquet");
        Field balance = Field.of("balance", new DataType.Decimal(38, 2));
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, TableDefinition.of(List.of(balance), List.of())));
        Programs.withDeltaRs("write_balances.py", file);
        add(file.getFileName().toString(), Map.of(), null);

        if (areTrue) {
            assertThat(Delta.read(workspace.export()).where("balance < 0").count())
                    .isEqualTo(rows / 2);
        } else {
            assertThatThrownBy(workspace::export).hasMessageContaining("false bounds");
        }
    }

    @Test
    void aFileWhoseNullCountHidesValuesIsRefused() throws Exception {
        assertFalseNullCountIsRefused("notes.parquet");
    }

    @Test
    void soIsOneWithoutBounds() throws Exception {
        assertFalseNullCountIsRefused("unbounded.parquet");
    }

    private void assertFalseNullCountIsRefused(String name) throws Exception {
        Field note = Field.of("note", DataType.Primitive.STRING);
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, TableDefinition.of(List.of(note), List.of())));
        Programs.withDeltaRs("write_notes.py", workspace.tableFolder().resolve(name));
        add(name, Map.of(), null);

        assertThatThrownBy(workspace::export).hasMessageContaining("false count of nulls");
    }

    @Test
    void boundsThatAreValuesOfTheirFilesAreKept() throws IOException {
        commit("port=a%3Db", "DATE '2026-12-01' AS day", "CORRECTED", null);
        String first = workspace.files().firstKey();
        String tight = LOOSE.replace("01-01", "12-01").replace("12-31", "12-01");
        for (String name : List.of("a-tight", "b-loose", "c-last")) {
            Files.copy(
                    workspace.tableFolder().resolve(first),
                    workspace.tableFolder().resolve(first + name));
            add(first + name, Map.of("port", "a=b"), name.equals("a-tight") ? tight : LOOSE);
        }

        Path checkpoint = workspace.export().resolve("_delta_log/%020d.checkpoint.parquet".formatted(4));

        assertThat(Delta.rows(Delta.spark()
                        .read()
                        .parquet(checkpoint.toString())
                        .where("add.stats LIKE '%maxValues%'")
                        .select("add.path")))
                .singleElement()
                .asString()
                .contains("a-tight");
    }

    @Test
    void aRequiredColumnThatAFileLeavesNullIsExportedAsNullable() {
        Field kg = new Field("kg", DataType.Primitive.LONG, false, Map.of());
        commit(TABLE.withColumns(List.of(kg)), "port=a%3Db", "bigint(null) AS kg", "CORRECTED", null);

        assertThat(Delta.rows(Delta.read(workspace.export()).where("kg IS NULL")))
                .hasSize(1);
    }

    @Test
    void modernDatesInTheLegacyCalendarAreExported() {
        commit("port=a%3Db", "DATE '1600-01-01' AS day", "LEGACY", "{\"minValues\":{\"day\":\"1600-01-01\"}}");

        assertThat(Delta.rows(workspace.export())).containsExactly("{\"day\":\"1600-01-01\",\"port\":\"a=b\"}");
    }

    private void add(String path, Map<String, String> partitionValues, String stats) throws IOException {
        long size = Files.size(workspace.tableFolder().resolve(path));
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            try (ChangeBuilder change = table.newChange()) {
                change.add(path, size, 0, partitionValues, stats, true);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
    }

    private void commit(String folder, String columns, String rebaseMode, String stats) {
        commit(TABLE, folder, columns, rebaseMode, stats);
    }

    private void commit(TableDefinition definition, String folder, String columns, String rebaseMode, String stats) {
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, definition));
        add(folder, "a=b", columns, rebaseMode, stats);
    }

    private void add(String folder, String port, String columns, String rebaseMode, String stats) {
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            File written = workspace.tableFolder().resolve(folder).toFile();
            org.apache.spark.sql.SparkSession spark = Delta.spark().newSession();
            spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", rebaseMode);
            spark.sql("SELECT " + columns).write().parquet(written.toString());
            File file = written.listFiles((parent, name) -> name.endsWith(".parquet"))[0];
            try (ChangeBuilder change = table.newChange()) {
                change.add(
                        folder + "/" + file.getName(),
                        file.length(),
                        0,
                        Collections.singletonMap("port", port),
                        stats,
                        true);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
    }
}
