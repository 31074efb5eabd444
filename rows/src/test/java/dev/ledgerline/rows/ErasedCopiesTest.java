package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.Task;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An erasure that succeeds leaves no copy, also where no live row leads to one. If it cannot, it fails and names the copy. */
@Timeout(300)
class ErasedCopiesTest {
    private static final String SECRET = "zzz.gone.4711";
    private static final String WHERE = "email = '" + SECRET + "'";
    private static final String COPIES = "the copies after an erasure that succeeded";
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final List<Assignment> MOVE = List.of(new Assignment(List.of("city"), "'gone'"));

    @TempDir
    Path folder;

    private TestCluster cluster;
    private TableClient table;

    @BeforeEach
    void start() {
        cluster = new TestCluster(folder);
        cluster.client.create("t", Schemas.table("id long; email string; city string"));
        table = cluster.client.table("t").withDeletionVectors();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private List<String> copies() {
        return Traces.in(folder.resolve("store").toString(), SECRET);
    }

    private @Nullable Throwable refusalOfErasure(Rows rows, String where) {
        return catchThrowable(() -> rows.erase("t", where, RewriteOptions.DEFAULTS, PATIENCE));
    }

    private void assertGoneOrNamed(@Nullable Throwable refusal, String holder) {
        if (refusal == null) {
            assertThat(copies()).as(COPIES).isEmpty();
        } else {
            assertThat(refusal).hasMessageContaining(holder);
        }
    }

    private Path inTable(String path) {
        return Path.of(table.describe().location(), path);
    }

    /** An import makes such an entry of a file whose last row Delta has deleted by a vector. */
    @Test
    @KnownBug(value = "imported-bounds-outlive-an-erasure", failsWith = COPIES)
    void boundsThatAreWiderThanTheirFile() {
        cluster.putParquet("t", "copy.parquet", "SELECT 1::BIGINT AS id, 'b' AS email");
        cluster.commit(
                "t",
                "copy.parquet",
                "{\"numRecords\":1,\"minValues\":{\"email\":\"b\"},\"maxValues\":{\"email\":\"" + SECRET + "\"}}");
        assertThat(copies()).isNotEmpty();

        assertGoneOrNamed(refusalOfErasure(cluster.rows, WHERE), "copy.parquet");
        assertThat(cluster.select("SELECT email FROM t")).hasSize(1);
    }

    /** pyarrow wrote it uncompressed, from one row whose categorical column has the value as an unused category. */
    @Test
    @KnownBug(value = "dictionaries-outlive-an-erasure", failsWith = COPIES)
    void theDictionaryOfAFileWithoutSuchARow() {
        cluster.store("t").putFile("other.parquet", Path.of("src/test/resources/unused-category.parquet"));
        cluster.commit(
                "t",
                "other.parquet",
                "{\"numRecords\":1,\"minValues\":{\"email\":\"b\"},\"maxValues\":{\"email\":\"b\"}}");
        cluster.append("t", "id,email\n2," + SECRET + "\n");
        assertThat(copies()).contains("t/other.parquet");

        assertGoneOrNamed(refusalOfErasure(cluster.rows, WHERE), "other.parquet");
        assertThat(cluster.select("SELECT email FROM t")).hasSize(1);
    }

    @Test
    @KnownBug(value = "redated-file-outlives-an-erasure", failsWith = COPIES)
    void aRowsEarlierFormInARemovedFileThatWasDatedAnew() throws IOException {
        cluster.append("t", "id,email,city\n1,b,Rome\n2," + SECRET + ",Oslo\n");
        String removed = cluster.livePaths("t").get(0);
        cluster.rows.update("t", MOVE, WHERE, RewriteOptions.DEFAULTS);
        Files.setLastModifiedTime(inTable(removed), FileTime.from(Instant.now().plusSeconds(60)));
        assertThat(copies()).contains("t/" + removed);

        assertGoneOrNamed(refusalOfErasure(cluster.rows, "city = 'gone'"), removed);
        assertThat(cluster.select("FROM t")).hasSize(1);
    }

    /** What the task stores is held back during the erasure, as if it had still been writing. */
    @Test
    @KnownBug(value = "running-task-outlives-an-erasure", failsWith = COPIES)
    void whatTheTaskOfAnAbandonedMergeStoresAfterwards() throws IOException {
        cluster.append("t", "id,email,city\n1,b,Rome\n2," + SECRET + ",Oslo\n");
        Lease task = taskOfAKilledUpdate();
        List<String> before = cluster.storedPaths("t");
        Store store = cluster.store("t");
        AtomicReference<Throwable> refusal = new AtomicReference<>();
        AtomicBoolean isErased = new AtomicBoolean();

        try (Proxy worker = new Proxy(cluster, PATIENCE, call -> {
            if (call.is("PUT", ".*/result") && !isErased.getAndSet(true)) {
                Map<String, byte[]> late = cluster.storedPaths("t").stream()
                        .filter(path -> !before.contains(path))
                        .collect(Collectors.toMap(path -> path, store::read));
                store.delete(List.copyOf(late.keySet()));
                table.merge(task.id()).abandon();
                refusal.set(refusalOfErasure(cluster.rows, WHERE));
                late.forEach((path, bytes) -> store.create(path, ByteBuffer.wrap(bytes)));
            }
            return call.forward();
        })) {
            Task.carryOut(worker.client, task);
        }

        assertThat(isErased).isTrue();
        assertGoneOrNamed(refusal.get(), task.id());
    }

    private Lease taskOfAKilledUpdate() throws IOException {
        AtomicBoolean isDead = new AtomicBoolean();
        try (Proxy command = new Proxy(
                cluster,
                Duration.ofMillis(1),
                call -> isDead.getAndSet(isDead.get() || call.is("POST", ".*/merges"))
                        ? Proxy.Answer.ofItsOwn(403)
                        : call.forward())) {
            assertThatThrownBy(() -> new Rows(command.client)
                            .update("t", MOVE, "id = 1", new RewriteOptions(false, 1, true, null)))
                    .isNotNull();
        }
        assertThat(table.merges()).hasSize(1);
        for (; ; Platform.system().sleep(Duration.ofMillis(20))) {
            Optional<Lease> lease = cluster.client.lease().filter(Task::isOffered);
            if (lease.isPresent()) {
                return lease.get();
            }
        }
    }

    /** The test does not wait for all of its attempts, and stops it once it has lost three. */
    @Test
    @KnownBug(value = "erase-starves-beside-updates", failsWith = "the commits that lost to updates of other rows")
    void itIsNotStarvedByUpdatesOfOtherRowsInTheFile() throws IOException {
        table.alter(new TableChange(null, null, Map.of("deletionVectors", "true")));
        cluster.append(
                "t",
                IntStream.range(1, 200)
                        .mapToObj(id -> id + ",b,Rome\n")
                        .collect(Collectors.joining("", "id,email,city\n0," + SECRET + ",Oslo\n", "")));
        AtomicInteger updates = new AtomicInteger();
        AtomicInteger lost = new AtomicInteger();
        Throwable refusal;

        try (Proxy proxy = new Proxy(cluster, PATIENCE, call -> {
            if (!call.is("POST", ".*/merges/.*/commit")) {
                return call.forward();
            } else if (lost.get() == 3) {
                return Proxy.Answer.ofItsOwn(403);
            }
            cluster.rows.update("t", MOVE, "id = " + updates.incrementAndGet(), RewriteOptions.DEFAULTS);
            Proxy.Answer answer = call.forward();
            lost.addAndGet(answer.status() == 409 ? 1 : 0);
            return answer;
        })) {
            refusal = refusalOfErasure(new Rows(proxy.client), WHERE);
        }

        assertThat(lost.get())
                .as("the commits that lost to updates of other rows")
                .isLessThan(3);
        assertThat(refusal).isNull();
        assertThat(copies()).isEmpty();
        assertThat(cluster.select("FROM t WHERE city = 'gone'")).hasSize(updates.get());
    }

    @Test
    void aFolderThatHoldsOnlyHadoopsChecksumsOfDeletedFiles() throws IOException {
        String gone = "email=" + SECRET + "/day=1/";
        cluster.putParquet("t", gone + "a.parquet", "SELECT 1::BIGINT AS id, '" + SECRET + "' AS email");
        cluster.commit("t", gone + "a.parquet", null);
        cluster.putParquet("t", "b.parquet", "SELECT 2::BIGINT AS id, 'b' AS email");
        cluster.putParquet("t", ".live.crc", "SELECT 3::BIGINT AS id, 'c' AS email");
        table.commit(Actions.of(
                List.of(
                        DataFile.of("b.parquet", Files.size(inTable("b.parquet"))),
                        DataFile.of(".live.crc", Files.size(inTable(".live.crc")))),
                List.of()));
        Files.writeString(inTable(gone + ".a.parquet.crc"), "crc");
        Files.writeString(inTable(".b.parquet.crc"), "crc");

        cluster.rows.erase("t", WHERE, RewriteOptions.DEFAULTS, PATIENCE);

        assertThat(copies()).as(COPIES).isEmpty();
        assertThat(cluster.storedPaths("t")).contains(".b.parquet.crc", ".live.crc");
        assertThat(cluster.select("FROM t")).hasSize(2);
    }
}
