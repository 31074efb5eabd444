package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.NewFiles;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppendTest {
    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start() {
        cluster = new TestCluster(folder);
    }

    @Test
    void theFirstFileCreatesAPartitionedTable() {
        AppendReport report = cluster.rows.append(
                "t",
                List.of(cluster.file("id,day\n1,2026-12-01\n2,\n"), cluster.file("{\"id\":3,\"day\":\"2026-12-01\"}")),
                AppendOptions.DEFAULTS.withPartitionBy(List.of("DAY")));

        assertThat(report).isEqualTo(new AppendReport(1, 3, 2, table("id long; day date", "day"), Map.of(), false));
        assertThat(cluster.select("FROM t")).containsExactly("(1, 2026-12-01)", "(2, NULL)", "(3, 2026-12-01)");
    }

    @Test
    void aBadRowInAnyFileLeavesNoTableAndNoRows() {
        List<Path> files = List.of(cluster.file("id\n1\n"), cluster.file("id\n2\nthree\n"));

        assertThatThrownBy(() -> cluster.rows.append("t", files, AppendOptions.DEFAULTS))
                .hasMessageContaining("line 3");
        assertThat(cluster.client.tables()).isEmpty();
    }

    @Test
    void writersThatRaceToCreateATableAllAppend() {
        IntStream.range(0, 4).parallel().forEach(id -> cluster.append("t", "id\n" + id + "\n"));

        assertThat(cluster.select("SELECT count(*), sum(id) FROM t")).containsExactly("(4, 6)");
    }

    @Test
    void aRepeatedEpochAppendsOnceAndLeavesNoFileBehind() {
        cluster.client.create("t", table("id long"));
        AppendOptions batch = AppendOptions.DEFAULTS.withCommit(CommitOptions.NONE.withEpoch("ingest-7", 1));

        List<AppendReport> reports = IntStream.range(0, 5)
                .parallel()
                .mapToObj(attempt -> cluster.rows.append("t", List.of(cluster.file("id\n1\n")), batch))
                .toList();

        assertThat(reports).filteredOn(report -> !report.repeated()).hasSize(1);
        assertThat(cluster.select("FROM t")).containsExactly("(1,)");
        assertThat(cluster.storedPaths("t")).isEqualTo(cluster.livePaths("t"));
    }

    @Test
    void negativeZeroAndNaNAreFoundInFilesLargeEnoughForADictionary() {
        cluster.client.create("t", table("kg double; ratio float"));
        cluster.append("t", "kg,ratio\n" + "-0.0,-0.0\n5,5\n".repeat(5_000));
        cluster.append("t", "kg,ratio\n" + "NaN,NaN\n5,5\n".repeat(5_000));

        for (String where : List.of("kg = 0", "ratio = 0", "kg IN (0, 7)", "kg > 9", "kg = 'NaN'", "ratio = 'NaN'")) {
            assertThat(cluster.select("SELECT count(*) FROM t WHERE " + where))
                    .as(where)
                    .containsExactly("(5000,)");
        }
    }

    @Test
    void anOldWriterKeepsWorkingAfterAColumnIsAdded() {
        cluster.append("t", "id\n1\n");
        cluster.client.table("t").alter(new TableChange(Schemas.fields("note string"), null));

        assertThat(cluster.append("t", "id\n2\n").filesLacking().keySet()).containsExactly("note");
        assertThat(cluster.select("FROM t")).containsExactly("(1, NULL)", "(2, NULL)");
    }

    @Test
    void aColumnThatOnlySomeFilesLackIsReportedWithThem() {
        Path tuesday = cluster.file("id\n2\n");

        AppendReport report =
                cluster.rows.append("t", List.of(cluster.file("id,kg\n1,5\n"), tuesday), AppendOptions.DEFAULTS);

        assertThat(report.filesLacking()).isEqualTo(Map.of("kg", List.of(tuesday.toString())));
        assertThat(cluster.rows
                        .register(
                                "t",
                                List.of(cluster.putParquet("t", "a", "SELECT 3::BIGINT AS id")),
                                AppendOptions.DEFAULTS)
                        .filesLacking()
                        .keySet())
                .containsExactly("kg");
    }

    @Test
    void vacuumDeletesWhatAKilledAppendLeftAndItsLateCommitIsRefused() throws IOException {
        cluster.append("t", "id\n1\n");
        TableInfo table = cluster.client.table("t").describe();
        Path folder = Path.of(table.location());
        LocalFile written = new LocalFile(DataFile.of("day=1/stored", 1), cluster.file("x"));
        NewFiles uncommitted = new NewFiles(new TableFolder(table.location()), table.id(), List.of(written));
        Path halfWritten = Files.createFile(folder.resolve("day=1/.ledgerline-tmp-1"));
        Files.setLastModifiedTime(halfWritten, FileTime.fromMillis(0));
        String note = cluster.store("t").list("_staging/", "", 1).get(0);
        Files.move(folder.resolve(note), folder.resolve(note.replaceFirst("\\d{15}", "0".repeat(15))));

        assertThat(cluster.client.table("t").vacuum(false, path -> {}).files()).isOne();

        assertThat(halfWritten).doesNotExist();
        assertThat(cluster.storedPaths("t")).isEqualTo(cluster.livePaths("t"));
        assertThatThrownBy(() -> cluster.client.table("t").commit(Actions.of(uncommitted.entries(), List.of())))
                .hasMessageContaining("vacuum");
    }

    @Test
    void vacuumDeletesWhatAPausedWriterStoredAfterItsNoteWasTaken() throws IOException {
        cluster.append("t", "id\n1\n");
        TableClient table = cluster.client.table("t");
        TableFolder folder = new TableFolder(table.describe().location());
        List<LocalFile> written = Stream.of("early", "late")
                .map(path -> new LocalFile(DataFile.of(path, 1), cluster.file("x")))
                .toList();
        NewFiles paused = new NewFiles(folder, table.describe().id(), written);
        vacuumADayLater();
        folder.store().putFile("late", cluster.file("x"));

        paused.discardIfRefused(catchThrowableOfType(
                LedgerlineException.class, () -> table.commit(paused.guard(Actions.of(paused.entries(), List.of())))));

        vacuumADayLater();
        assertThat(cluster.store("t").size("late")).isNegative();
    }

    private void vacuumADayLater() throws IOException {
        Path folder = Path.of(cluster.store("t").location());
        for (String note : cluster.store("t").list("_staging/", "", 10)) {
            Files.move(folder.resolve(note), folder.resolve(note.replaceFirst("\\d{15}", "0".repeat(15))));
        }
        cluster.client.table("t").vacuum(false, path -> {});
    }

    @Test
    void vacuumGoesOnPastAFolderThatIsALinkAndDeletesNothingBehindIt(@TempDir Path outside) throws IOException {
        cluster.append("t", "id\n1\n");
        TableClient table = cluster.client.table("t");
        Path folder = Path.of(table.describe().location());
        Files.createSymbolicLink(folder.resolve("linked"), outside);
        Files.createDirectory(outside.resolve("deep"));
        List<String> removed = List.of("linked/a", "linked/deep/b", "plain");
        List<String> orphans = List.of("linked/orphan", "orphan");
        List<String> all = Stream.concat(removed.stream(), orphans.stream()).toList();
        for (String path : all) {
            Files.createFile(folder.resolve(path));
        }
        table.alter(new TableChange(List.of(), Duration.ZERO));
        table.commit(
                Actions.of(removed.stream().map(path -> DataFile.of(path, 1)).toList(), List.of()));
        table.commit(Actions.of(List.of(), removed));
        String note = new WriteNotes(cluster.store("t"), Platform.system())
                .write(table.describe().id(), orphans)
                .get(0);
        Files.move(folder.resolve(note), folder.resolve(note.replaceFirst("\\d{15}", "0".repeat(15))));

        for (boolean dryRun : List.of(true, false)) {
            List<String> deleted = new ArrayList<>();
            table.vacuum(dryRun, deleted::add);
            assertThat(deleted).containsExactly("plain", "orphan");
        }

        assertThat(all.stream().filter(path -> Files.exists(folder.resolve(path))))
                .containsExactly("linked/a", "linked/deep/b", "linked/orphan");
        assertThat(table.vacuum(false, path -> {}).files()).isZero();
    }

    @Test
    void malformedJsonIsRefusedInWordsForUsers() {
        assertThatThrownBy(() -> cluster.append("t", "{\"id\":1}\n// a comment\n"))
                .hasMessageContaining("comment")
                .hasMessageNotContaining("Feature");
    }

    @Test
    void textOptionsSayHowAFileIsSpelled() {
        TextOptions european = new TextOptions(null, "dd/MM/yyyy", true, "-");

        cluster.rows.append(
                "t",
                List.of(cluster.file("day;kg\n01/12/2026;1.500\n02/12/2026;-\n")),
                AppendOptions.DEFAULTS.withText(european));

        assertThat(cluster.select("FROM t")).containsExactly("(2026-12-01, 1500)", "(2026-12-02, NULL)");
    }

    @Test
    void filesUnderTheTableAreRegisteredWhereTheyLie() {
        registersInPlace(cluster);
    }

    @Test
    void filesInS3AreRegisteredWhereTheyLie(@TempDir Path other) {
        try (TestCluster inS3 = new TestCluster(other, S3Server.shared().newLocation())) {
            registersInPlace(inS3);
        }
    }

    @Test
    void aFileWithTheFieldIdsOfAnotherTableIsNotRegistered() {
        cluster.client.create("t", table("paid long; owed long"));
        String select = "SELECT 1::BIGINT AS paid, 2::BIGINT AS owed";

        assertThatThrownBy(() -> register(cluster, "a.parquet", select, ", FIELD_IDS {paid: 2, owed: 1}"))
                .hasMessageContaining("field ids of another table");
        assertThat(cluster.livePaths("t")).isEmpty();
    }

    @Test
    void aFileThatOtherEnginesWouldMisreadIsNotRegistered() {
        cluster.client.create("t", table("id long; city string", "city"));

        assertThatThrownBy(() -> register(cluster, "a.parquet", "SELECT 1::INTEGER AS id, 'Oslo' AS city"))
                .hasMessageContaining("does not store the column 'id' as a long");
        assertThatThrownBy(() -> register(cluster, "b.parquet", "SELECT unnest(['Oslo', 'Bern']) AS city"))
                .hasMessageContaining("more than one partition");
        assertThatThrownBy(() -> register(cluster, "c.parquet", "SELECT 1::BIGINT AS id"))
                .hasMessageContaining("no folder named city=VALUE");
        assertThatThrownBy(() ->
                        cluster.rows.register("t", List.of(cluster.file("").toString()), AppendOptions.DEFAULTS))
                .hasMessageContaining("does not lie under the table's folder");
    }

    private static void registersInPlace(TestCluster cluster) {
        cluster.client.create("t", table("id long; city string", "city"));

        register(cluster, "city=a%2Fb+c/1.parquet", "SELECT 1::BIGINT AS id");
        register(cluster, "2.parquet", "SELECT 2::BIGINT AS id, 'Oslo' AS city");

        assertThat(cluster.livePaths("t")).containsExactly("2.parquet", "city=a%2Fb+c/1.parquet");
        assertThat(cluster.select("FROM t")).containsExactly("(1, a/b+c)", "(2, Oslo)");
    }

    private static void register(TestCluster cluster, String path, String select) {
        register(cluster, path, select, "");
    }

    private static void register(TestCluster cluster, String path, String select, String options) {
        try (Engine engine = Engine.open()) {
            Path file = engine.scratch().newPath();
            engine.execute("COPY (" + select + ") TO '" + file + "' (FORMAT parquet" + options + ")");
            cluster.store("t").putFile(path, file);
        }
        cluster.rows.register("t", List.of(cluster.store("t").location() + "/" + path), AppendOptions.DEFAULTS);
    }
}
