package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.Erase;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.s3.S3Server;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** Plants a value, erases it, and searches every byte of the store and of the coordinators' disks. */
@Timeout(300)
class EraseTest {
    /** The least of its column, so that it is a bound too. */
    private static final String SECRET = "aaa.gone.4711";

    private static final String WHERE = "email = '" + SECRET + "'";
    private static final String OTHERS = "FROM t WHERE email <> '" + SECRET + "' ORDER BY id";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    private String store;
    private TestCluster cluster;
    private TableClient table;

    private void start(boolean isOnS3, List<String> partitionBy, boolean hasVectors) {
        store = isOnS3
                ? S3Server.shared().newLocation()
                : folder.resolve("store").toString();
        cluster = new TestCluster(folder, store);
        TableDefinition definition = TableDefinition.of(
                        List.of(
                                Field.of("id", DataType.Primitive.LONG),
                                Field.of("email", DataType.Primitive.STRING),
                                Field.of("city", DataType.Primitive.STRING)),
                        partitionBy)
                .withCheckpointInterval(3)
                .withProperties(Map.of("deletionVectors", String.valueOf(hasVectors)));
        cluster.client.create(
                "t",
                partitionBy.isEmpty()
                        ? definition.withKeyColumns(List.of("email")).withIndexColumns(List.of("email"))
                        : definition);
        table = cluster.client.table("t").withDeletionVectors();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** One row of the customer's, and three of others. */
    private void append(int first) {
        cluster.append(
                "t",
                "id,email,city\n%d,%s,Oslo\n%d,b,Rome\n%d,b,Bern\n%d,c,Riga\n"
                        .formatted(first, SECRET, first + 1, first + 2, first + 3));
    }

    private Erase.Report erase() {
        return cluster.rows.erase("t", WHERE, RewriteOptions.DEFAULTS, PATIENCE);
    }

    private void assertNoTrace() {
        assertThat(Traces.in(store, SECRET)).isEmpty();
        assertThat(Traces.in(folder.resolve("local").toString(), SECRET)).isEmpty();
        assertThat(table.verify().problems()).isEmpty();
    }

    @ParameterizedTest(name = "on S3: {0}, in folder names: {1}, with vectors: {2}")
    @CsvSource({"false,false,true", "false,true,false", "true,false,false", "true,true,true"})
    void noByteIsLeft(boolean isOnS3, boolean isInFolderNames, boolean hasVectors) throws IOException {
        start(isOnS3, isInFolderNames ? List.of("email") : List.of(), hasVectors);
        Path second = Files.createDirectory(folder.resolve("second"));
        try (TestCluster follower = new TestCluster(second, store)) {
            IntStream.range(0, 5).forEach(batch -> append(10 * batch));
            cluster.rows.optimize("t", "id < 20", null);
            cluster.rows.update(
                    "t",
                    List.of(new Assignment(List.of("city"), "'Graz'")),
                    WHERE + " AND id = 20",
                    RewriteOptions.DEFAULTS);
            cluster.rows.delete("t", WHERE + " AND id = 30", RewriteOptions.DEFAULTS);
            cluster.rows.merge(
                    "t",
                    cluster.file("id,email,city\n40," + SECRET + ",Linz\n"),
                    List.of("id", "email"),
                    TextOptions.DEFAULTS,
                    RewriteOptions.DEFAULTS);
            cluster.putParquet(
                    "t", "_staging/source-" + UUID.randomUUID() + ".parquet", "SELECT '" + SECRET + "' AS email");
            String prefix = isInFolderNames ? "email=" + SECRET + "/" : "";
            new WriteNotes(cluster.store("t"), Platform.system())
                    .write(table.describe().id(), List.of(prefix + "killed.parquet", "pending.parquet"));
            cluster.putParquet("t", prefix + "killed.parquet", "SELECT 90::BIGINT AS id, '" + SECRET + "' AS email");
            cluster.putParquet("t", "pending.parquet", "SELECT 91::BIGINT AS id, 'b' AS email");
            if (!isOnS3) {
                Path half = Path.of(store, "t", "email=" + SECRET + "2", Names.TEMPORARY + "1");
                Files.createDirectories(half.getParent());
                Files.writeString(half, SECRET);
            }
            List<String> others = follower.select(OTHERS);
            assertThat(follower.select("FROM t WHERE " + WHERE)).hasSize(4);
            assertThat(String.join(" ", Traces.in(store, SECRET)))
                    .contains("part-", "/log/", "/runs/", ".plan", "source-", "killed");
            List<Path> cached = cachedFiles(folder.resolve("local"), second.resolve("local"));
            assertThat(cached.isEmpty()).isEqualTo(!isOnS3);

            Erase.Report report = cluster.rows.erase("t", WHERE, RewriteOptions.DEFAULTS, Duration.ofSeconds(1));

            assertThat(report.deletedRows()).isEqualTo(4);
            assertThat(report.discardedFiles()).isOne();
            assertNoTrace();
            assertThat(Traces.in(second.toString(), SECRET)).isEmpty();
            assertThat(cached)
                    .as("ranges of runs, which no search could decode")
                    .noneMatch(Files::exists);
            assertThat(follower.select("FROM t ORDER BY id")).isEqualTo(others);
            assertThat(cluster.storedPaths("t")).contains("pending.parquet");
        }
    }

    private static List<Path> cachedFiles(Path... directories) {
        return Stream.of(directories)
                .flatMap(directory -> Stream.of(directory.toFile().listFiles(File::isDirectory)))
                .flatMap(kind -> Stream.of(kind.listFiles()))
                .map(File::toPath)
                .toList();
    }

    @Test
    void rowsThatWereDeletedBeforeGoFromBehindTheirVector() {
        start(false, List.of(), true);
        append(0);
        append(10);
        cluster.rows.delete("t", WHERE + " OR id = 1", RewriteOptions.DEFAULTS);
        List<String> others = cluster.select(OTHERS);

        Erase.Report report = erase();

        assertThat(List.of(report.deletedRows(), report.rewrittenFiles())).containsExactly(0L, 2L);
        assertNoTrace();
        assertThat(cluster.select("FROM t ORDER BY id")).isEqualTo(others);
    }

    /** Its vector is too short for {@code optimize}, and the condition rules its file out. Returns the version. */
    private long markAsGone() {
        start(false, List.of(), true);
        cluster.append("t", "id,email,city\n0," + SECRET + ",Oslo\n" + "1,b,Rome\n".repeat(99));
        return cluster.rows
                .update("t", List.of(new Assignment(List.of("city"), "'gone'")), WHERE, RewriteOptions.DEFAULTS)
                .version();
    }

    @Test
    void aRowsEarlierFormGoesThoughItDoesNotMeetTheCondition() {
        markAsGone();

        cluster.rows.erase("t", "city = 'gone'", RewriteOptions.DEFAULTS, PATIENCE);

        assertNoTrace();
        assertThat(cluster.select("FROM t")).hasSize(99);
    }

    @Test
    void alsoFromAFileThatIsTooLargeToBePacked() {
        markAsGone();
        table.alter(new TableChange(null, null, Map.of("targetFileSize", "1KiB")));
        try (Plan plan = table.plan(PlanRequest.where(null))) {
            assertThat(plan).anyMatch(file -> file.deletedRows() > 0 && file.size() > 512);
        }

        cluster.rows.erase("t", "city = 'gone'", RewriteOptions.DEFAULTS, PATIENCE);

        assertNoTrace();
    }

    @Test
    void aRestoreCannotBringThatFormBack() throws IOException {
        long deleted = markAsGone() + 1;
        AtomicBoolean isRestored = new AtomicBoolean();
        try (Proxy proxy = new Proxy(cluster, PATIENCE, call -> {
            if (call.is("POST", ".*/erasure/version")
                    && table.describe().version() > deleted
                    && !isRestored.getAndSet(true)) {
                table.restore(deleted, CommitOptions.NONE);
            }
            return call.forward();
        })) {
            new Rows(proxy.client).erase("t", "city = 'gone'", RewriteOptions.DEFAULTS, PATIENCE);
        }

        assertThat(isRestored).isTrue();
        assertNoTrace();
    }

    @Test
    void aMergeThatKeepsThatFormFromBeingDroppedFailsTheErasure() {
        markAsGone();
        cluster.rows.delete("t", "city = 'gone'", RewriteOptions.DEFAULTS);
        table.openMerge(MergeRequest.of(null, 1));

        assertThatThrownBy(() -> cluster.rows.erase("t", "city = 'gone'", RewriteOptions.DEFAULTS, Duration.ZERO))
                .hasMessageContaining("which has a deletion vector");
    }

    @Test
    void aFileWithoutRowsLeavesNoFolder() {
        start(false, List.of("email"), false);
        append(0);
        String path = "email=" + SECRET + "/empty.parquet";
        cluster.putParquet("t", path, "SELECT 1::BIGINT AS id WHERE false");
        table.commit(Actions.of(
                List.of(DataFile.of(path, cluster.store("t").size(path))
                        .withPartitionValues(Map.of("email", SECRET))
                        .withStats("{\"numRecords\":0}")),
                List.of()));

        erase();

        assertNoTrace();
    }

    @Test
    void aTagOrABadConditionRefusesItBeforeAnyRowGoes() {
        start(false, List.of(), false);
        append(0);
        assertThatThrownBy(() -> cluster.rows.erase("t", "emial = 1", RewriteOptions.DEFAULTS, PATIENCE))
                .hasMessageContaining("emial");
        table.alter(TableChange.ofTag("year-end", 1L));

        assertThatThrownBy(this::erase).hasMessageContaining("year-end");

        assertThat(cluster.select("FROM t")).hasSize(4);
        assertThat(cluster.select("FROM t", At.version(0))).isEmpty();
    }

    @Test
    void aRestoreThatComesAfterTheDeleteIsErasedToo() throws IOException {
        start(false, List.of(), false);
        append(0);
        AtomicBoolean isRestored = new AtomicBoolean();
        try (Proxy proxy = new Proxy(cluster, PATIENCE, call -> {
            if (call.is("POST", ".*/erasure/version") && !isRestored.getAndSet(true)) {
                table.restore(1, CommitOptions.NONE);
            }
            return call.forward();
        })) {
            new Rows(proxy.client).erase("t", WHERE, RewriteOptions.DEFAULTS, PATIENCE);
        }

        assertThat(isRestored).isTrue();
        assertNoTrace();
        assertThat(cluster.select("FROM t")).hasSize(3);
    }

    @Test
    void packingThatHadReadTheRowsCannotBringThemBackBehindAVector() {
        start(false, List.of(), true);
        append(0);
        long read = table.describe().version();
        erase();
        cluster.putParquet("t", "packed.parquet", "SELECT range AS id, 'b' AS email FROM range(4)");
        DataFile packed = DataFile.of("packed.parquet", cluster.store("t").size("packed.parquet"))
                .withStats("{\"numRecords\":4}")
                .withDeletionVector(DeletedRows.toVectorIfWorthwhile(RoaringBitmap.bitmapOf(0), 4))
                .withDataChange(false);
        CommitOptions options = CommitOptions.NONE
                .withReadVersion(table.describe().version())
                .withWhere("FALSE")
                .withSchemaVersion(read);

        assertThatThrownBy(() -> table.commit(
                        Actions.streamed(actions -> {
                            actions.add(packed);
                            actions.remove(cluster.livePaths("t").get(0), false);
                        }),
                        options))
                .hasMessageContaining("An erasure has given up");
    }

    @Test
    void itRunsBesideIngestPackingAndUpdatesAndChangesNoOtherRow() throws Exception {
        start(true, List.of(), true);
        IntStream.range(0, 4).forEach(batch -> append(10 * batch));
        AtomicBoolean isErased = new AtomicBoolean();
        AtomicInteger appended = new AtomicInteger();
        AtomicInteger updates = new AtomicInteger();
        List<Runnable> others = List.of(
                () -> cluster.append("t", "id,email,city\n%d,d,Oslo\n".formatted(1000 + appended.getAndIncrement())),
                this::packUnlessOvertaken,
                () -> cluster.rows.update(
                        "t",
                        List.of(new Assignment(List.of("city"), "'" + updates.incrementAndGet() + "'")),
                        "id = 1",
                        RewriteOptions.DEFAULTS));
        ExecutorService pool = Executors.newCachedThreadPool();
        List<Future<?>> running = others.stream()
                .<Future<?>>map(work -> pool.submit(() -> {
                    do {
                        work.run();
                    } while (!isErased.get());
                }))
                .toList();
        try {
            erase();
            assertThat(Traces.in(store, SECRET)).isEmpty();
        } finally {
            isErased.set(true);
            pool.shutdown();
        }
        for (Future<?> work : running) {
            work.get();
        }

        assertNoTrace();
        assertThat(cluster.select("FROM t")).hasSize(12 + appended.get());
        assertThat(cluster.select("SELECT city FROM t WHERE id = 1"))
                .singleElement()
                .asString()
                .contains(String.valueOf(updates.get()));
    }

    private void packUnlessOvertaken() {
        try {
            cluster.rows.optimize("t", null, null);
        } catch (LedgerlineException e) {
            // The last is for a file that went with its version.
            assertThat(e.code()).isIn(ErrorCode.CONFLICT, ErrorCode.VERSION_EXPIRED, ErrorCode.CORRUPT);
        }
    }

    @Test
    void aCommandThatDiesAfterAnyRequestIsMadeUpForByTheNext() throws IOException {
        start(false, List.of(), true);
        for (int requests = 1, first = 0; ; requests++, first += 10) {
            append(first);
            AtomicInteger left = new AtomicInteger(requests);
            try (Proxy proxy = new Proxy(cluster, Duration.ofMillis(1), call -> {
                boolean isWrite = !call.is("GET", ".*") && !call.is("POST", ".*/files");
                return left.addAndGet(isWrite ? -1 : 0) < 0 ? Proxy.Answer.ofItsOwn(403) : call.forward();
            })) {
                Throwable death = catchThrowable(
                        () -> new Rows(proxy.client).erase("t", WHERE, RewriteOptions.DEFAULTS, PATIENCE));
                assertThat(death != null).isEqualTo(left.get() < 0);
            }
            if (left.get() < 0) {
                erase();
            }
            assertNoTrace();
            assertThat(cluster.select("FROM t")).hasSize(3 * requests);
            if (left.get() >= 0) {
                assertThat(requests).isGreaterThan(8);
                return;
            }
        }
    }

    @Test
    void aRemovedFileThatWasStoredAnewGoesToo() throws IOException {
        start(false, List.of("email"), false);
        append(0);
        String path = cluster.livePaths("t").get(0);
        cluster.rows.delete("t", WHERE, RewriteOptions.DEFAULTS);
        Files.setLastModifiedTime(
                Path.of(store, "t", path), FileTime.from(Instant.now().plusSeconds(3)));

        assertThat(cluster.rows
                        .erase("t", WHERE, RewriteOptions.DEFAULTS, Duration.ofSeconds(1))
                        .discardedFiles())
                .isOne();

        assertNoTrace();
    }

    @Test
    void aFileBehindALinkOrAnExportIsNamed() throws IOException {
        start(false, List.of("email"), false);
        append(0);
        Path export = Files.createDirectory(Path.of(store, "t", "_delta_log")).resolve("0.json");
        Files.writeString(export, SECRET);
        assertThatThrownBy(this::erase).hasMessageContaining("_delta_log");
        Files.delete(export);
        Path linked = Path.of(store, "t", "email=" + SECRET);
        Files.createSymbolicLink(linked, Files.move(linked, folder.resolve("elsewhere")));

        assertThatThrownBy(this::erase).hasMessageContaining("symbolic link");
        assertThatThrownBy(this::erase).hasMessageContaining("symbolic link");
    }
}
