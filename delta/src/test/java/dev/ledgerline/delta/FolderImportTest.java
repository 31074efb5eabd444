package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.delta.folder.ParquetFolder;
import dev.ledgerline.delta.importer.FileImport;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that real writers have made. Spark's reading of them is the judge. */
class FolderImportTest {
    @TempDir
    Path folder;

    private Path lake;
    private Workspace workspace;

    @BeforeEach
    void open() {
        lake = folder.resolve("lake");
        workspace = new Workspace(folder);
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @Test
    void sparksFolderKeepsItsRowsPartitionsAndBoundsAndIsLeftAsItWas() throws IOException {
        write(
                "",
                "SELECT id, DATE '2026-12-01' + int(id % 2) AS day, struct(id AS w) AS box, array(id) AS ids,"
                        + " decimal(id / 4) AS kg FROM range(0, 6, 1, 1)",
                "day");
        Map<Path, Long> before = Workspace.stamps(lake);

        assertThat(importLake().adds()).isEqualTo(2);

        assertThat(Delta.rows(workspace.export()))
                .isEqualTo(Delta.rows(Delta.spark().read().parquet(lake.toString())));
        assertThat(workspace.describe().definition().partitionColumns().get(0).type())
                .isEqualTo(DataType.Primitive.DATE);
        JsonNode first = workspace.files().values().iterator().next();
        assertThat(first.at("/stats/maxValues/box/w").asInt()).isEqualTo(4);
        assertThat(SpareRoot.original(first.path("root").asText())).isEqualTo(lake.toString());
        assertThat(Workspace.stamps(lake)).isEqualTo(before);
    }

    @Test
    void foldersOfPyArrowDuckDbAndPolarsAreReadOrRefusedByName() throws Exception {
        Programs.with("PACKAGE_PYTHON", "writers/write_folder.py", Files.createDirectory(lake));
        for (String writer : List.of("pyarrow", "duckdb", "polars")) {
            try (Workspace own = new Workspace(folder.resolve(writer))) {
                own.importFrom(source(lake.resolve(writer)));
                assertThat(Delta.rows(Delta.read(own.export()).select("id", "zip", "day")))
                        .as(writer)
                        .containsExactly(
                                "{\"id\":1,\"zip\":\"007\",\"day\":1}",
                                "{\"id\":2,\"zip\":\"7\",\"day\":1}",
                                "{\"id\":3,\"zip\":\"a+b %/ü\",\"day\":2}",
                                "{\"id\":4,\"zip\":null,\"day\":2}");
            }
        }
        assertRefused(lake.resolve("nanoseconds"), "'x' as a timestamp in nanoseconds");
        assertRefused(lake.resolve("duration"), "bare numbers");
        workspace.importFrom(source(lake.resolve("nulls")));
        assertThat(workspace.describe().schema().get(1).type()).isEqualTo(DataType.Primitive.LONG);
    }

    @Test
    void theTableHasEveryColumnInItsWidestType() {
        write("a", "SELECT 1 AS id, float(1.1) AS kg, named_struct('w', 1) AS box");
        write("b", "SELECT 5000000000 AS id, 'x' AS note, 2D AS kg, named_struct('w', 2, 'h', 3) AS box");

        importLake();

        assertThat(new DataType.Struct(workspace.describe().schema()))
                .hasToString("struct<id:long,note:string,kg:double,box:struct<w:integer,h:integer>>");
        assertThat(workspace
                        .files()
                        .values()
                        .iterator()
                        .next()
                        .at("/stats/minValues/kg")
                        .asDouble())
                .isEqualTo((double) 1.1f);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "p=2             | SELECT 'one' AS id       | do not fit one table",
                "p=2             | SELECT 1 AS ID           | spells",
                "p=2/q=3         | SELECT 1 AS id           | name the columns",
                "other           | SELECT 1 AS id           | name the columns",
                "p=              | SELECT 1 AS id           | empty value",
                "p=2             | SELECT 1 AS id, 3 AS p   | other values than its folder's",
                "p=%E9           | SELECT 1 AS id           | not UTF-8",
                "p=1.5 | SELECT double(x) AS p FROM VALUES ('1.5'), ('NaN') t(x) DISTRIBUTE BY 1 | other values than its folder's",
                "_delta_log      | SELECT 1 AS id           | --from-delta",
                "_spark_metadata | SELECT 1 AS id           | stream's output"
            })
    void aFileThatDoesNotFitIsNamedAndCanBeSkipped(String place, String query, String problem) {
        write("p=1", "SELECT 1 AS id");
        write(place, query);

        assertRefused(lake, problem);
        assertThat(workspace.importFrom(source(lake, place + "/**")).liveFiles())
                .isOne();
    }

    @Test
    void aFileThatIsNoParquetIsNeverPassedOver() throws IOException {
        assertRefused(Files.createDirectory(lake), "no data files");
        write("", "SELECT 1 AS id");
        Files.writeString(lake.resolve("more.csv"), "id\n2\n");

        assertRefused(lake, "more.csv cannot be read as Parquet");
    }

    @Test
    void aSecondRunReadsAndCommitsOnlyTheDifferenceUntilTheTableHasCommitsOfItsOwn() throws IOException {
        write("p=1", "SELECT 1 AS id");
        write("p=2", "SELECT 2 AS id");
        importLake();
        assertThat(importLake().version()).isOne();

        Files.move(lake.resolve("p=1"), folder.resolve("gone"));
        write("p=3", "SELECT 3 AS id, 'x' AS note");
        FileImport.Result second = importLake();
        assertThat(List.of(second.adds(), second.removes())).containsExactly(1L, 1L);
        assertThat(Delta.rows(workspace.export()))
                .containsExactly("{\"id\":2,\"p\":2,\"note\":null}", "{\"id\":3,\"p\":3,\"note\":\"x\"}");

        write("p=007", "SELECT 4 AS id");
        assertThatThrownBy(this::importLake).hasMessageContaining("'007' for 'p', which is a long");
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).restore(1, CommitOptions.NONE));
        assertThatThrownBy(this::importLake).hasMessageContaining("commits of its own");
    }

    @ParameterizedTest(name = "on S3: {0}")
    @ValueSource(booleans = {false, true})
    void aWriterThatUsesANameAgainChangesNoVersion(boolean onS3) throws IOException {
        write("a", "SELECT 1 AS id");
        write("b", "SELECT 2000 AS id, 'x' AS note");
        Store all = Stores.open(
                onS3 ? S3Server.shared().newLocation() : folder.resolve("all").toString());
        Store source = all.under("lake");
        source.create("part-0.parquet", bytesIn("a"));
        try (Workspace own = new Workspace(folder, all.under("store"))) {
            own.importWithoutCopies(own.folder(source));
            Store plannedBefore =
                    Stores.open(own.files().get("part-0.parquet").path("root").asText());

            if (onS3) {
                source.delete(List.of("part-0.parquet"));
                source.create("part-0.parquet", bytesIn("b"));
            } else {
                Files.write(
                        Path.of(source.location(), "part-0.parquet"),
                        bytesIn("b").array());
            }
            Store planned =
                    Stores.open(own.files().get("part-0.parquet").path("root").asText());
            assertThat(planned.read("part-0.parquet")).isEqualTo(bytesIn("a").array());
            assertThat(plannedBefore.read("part-0.parquet"))
                    .isEqualTo(bytesIn("a").array());

            assertThat(own.importFrom(own.folder(source)).copies()).isOne();
            assertThat(planned.read("part-0.parquet")).isEqualTo(bytesIn("a").array());
            assertThat(own.files().keySet())
                    .map(all.under("store").under(Workspace.TABLE)::read)
                    .containsExactly(bytesIn("b").array());
            assertThat(own.importFrom(own.folder(source)).adds()).isZero();
        }
    }

    @Test
    @KnownBug(value = "linked-file-is-written-into", failsWith = "the rows after the write")
    void aWriteIntoAFileWithAUuidInItsNameChangesNoVersion() throws IOException {
        write("", "SELECT 1 AS id");
        importLake();
        String linked = workspace.files().keySet().iterator().next();
        write("_other", "SELECT 2 AS id");

        Files.write(lake.resolve(linked), bytesIn("_other").array());

        Path planned = Path.of(workspace.files().get(linked).path("root").asText(), linked);
        assertThat(Delta.rows(Delta.spark()
                        .read()
                        .parquet(Files.copy(planned, folder.resolve("read.parquet"))
                                .toString())))
                .as("the rows after the write")
                .containsExactly("{\"id\":1}");
    }

    @Test
    void aKilledImportGoesOnWithItsCopiesButReplacesThatOfAFileWhichHasChanged() throws IOException {
        write("a", "SELECT 1 AS id");
        write("b", "SELECT 2 AS id");
        Store bucket = Stores.open(S3Server.shared().newLocation());
        Store remote = bucket.under("lake");
        remote.create("kept ü+.parquet", bytesIn("a"));
        remote.create("changed.parquet", bytesIn("a"));
        AtomicInteger copies = new AtomicInteger();
        Store store = new ForwardingStore(bucket.under("store")) {
            @Override
            public Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
                assertThat(super.copyFrom(source, original, name, mayExist)).isEqualTo(Copy.MADE);
                if (copies.incrementAndGet() == 2) {
                    throw new IllegalStateException("killed");
                }
                return Copy.MADE;
            }
        };
        try (Workspace onS3 = new Workspace(folder, store)) {
            assertThatThrownBy(() -> onS3.importFrom(onS3.folder(remote))).hasMessage("killed");
            remote.delete(List.of("changed.parquet"));
            remote.create("changed.parquet", bytesIn("b"));

            assertThat(onS3.importFrom(onS3.folder(remote)).outlastsSource()).isTrue();
        }
        assertThat(copies).hasValue(3);
        Store spares = store.under(Workspace.TABLE).under(SpareRoot.folderFor(remote.location()));
        assertThat(spares.read("changed.parquet")).isEqualTo(bytesIn("b").array());
    }

    @Test
    void theSpareThatAKilledImportMadeOfAFileWhichHasGoneIsVacuumed() throws IOException {
        write("a", "SELECT 1 AS id");
        importLake();
        Path stray = workspace
                .tableFolder()
                .resolve(SpareRoot.folderFor(lake.toString()))
                .resolve("gone.parquet");
        Files.write(stray, bytesIn("a").array());

        assertThat(importLake().liveFiles()).isOne();
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).alter(new TableChange(null, Duration.ZERO)));
        for (long end = System.nanoTime() + Duration.ofMinutes(1).toNanos();
                Files.exists(stray) && System.nanoTime() < end; ) {
            workspace.withLedger(
                    ledger -> ledger.table(Workspace.TABLE).vacuum().run(false, path -> {}));
        }

        assertThat(stray).doesNotExist();
        assertThat(Delta.rows(workspace.export())).containsExactly("{\"id\":1}");
    }

    @Test
    void aFileThatChangesAfterItsFooterWasReadLeavesNoTable() throws IOException {
        write("a", "SELECT 1 AS id");
        write("b", "SELECT 2 AS id");
        Store bucket = Stores.open(S3Server.shared().newLocation());
        Store remote = bucket.under("lake");
        remote.create("one.parquet", bytesIn("a"));
        ByteBuffer later = bytesIn("b");
        try (Workspace onS3 = new Workspace(folder, bucket.under("store"))) {
            assertThatThrownBy(() -> onS3.importFrom(onS3.folder(remote), phase -> {
                        if (phase.startsWith("Securing")) {
                            remote.delete(List.of("one.parquet"));
                            remote.create("one.parquet", later);
                        }
                    }))
                    .hasMessageContaining("one.parquet is missing, cannot be read, or is not as the folder listed it");
            assertThat(onS3.withLedger(Ledger::tables)).isEmpty();
        }
    }

    @Test
    void onlyAnIdentifierWhoseBoundsOverlapIsSuggestedAsAKey() {
        write("", "SELECT id AS row_id, id % 5 AS parcel_id, int(id / 10) AS p FROM range(0, 30, 1, 1)", "p");
        importLake();

        assertThat(workspace.advice()).contains("ledgerline alter t --upkeep auto --key-columns parcel_id\n", "3 of 3");
    }

    private void write(String place, String query, String... partitionBy) {
        Delta.spark()
                .sql(query)
                .write()
                .partitionBy(partitionBy)
                .mode("append")
                .parquet(lake.resolve(place).toString());
    }

    private ByteBuffer bytesIn(String place) throws IOException {
        try (Stream<Path> files = Files.list(lake.resolve(place))) {
            return ByteBuffer.wrap(
                    Files.readAllBytes(files.filter(file -> file.toString().endsWith(".parquet"))
                            .findFirst()
                            .orElseThrow()));
        }
    }

    private FileImport.Result importLake() {
        return workspace.importFrom(source(lake));
    }

    private ParquetFolder source(Path path, String... skipped) {
        return workspace.folder(Stores.open(path.toString()), skipped);
    }

    private void assertRefused(Path path, String problem) {
        assertThatThrownBy(() -> workspace.importFrom(source(path))).hasMessageContaining(problem);
        assertThat(workspace.withLedger(Ledger::tables)).isEmpty();
    }
}
