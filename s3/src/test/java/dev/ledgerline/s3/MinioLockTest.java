package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreCheck;
import dev.ledgerline.core.table.HeldUpVacuum;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.TableFixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs a real MinIO, if one is on the PATH. */
class MinioLockTest {
    private static final int LARGE = 100_000;
    private static final ExecutorService THREADS = Executors.newCachedThreadPool();
    private static Process minio;
    private static int port;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        port = S3Server.freePort();
        ProcessBuilder command = new ProcessBuilder(
                        "minio",
                        "server",
                        home.resolve("data").toString(),
                        "--address",
                        "127.0.0.1:" + port,
                        "--certs-dir",
                        home.resolve("certificates").toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        S3Server.ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        S3Server.SECRET_KEY,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        try {
            minio = command.start();
        } catch (IOException notInstalled) {
            abort("MinIO is not on the PATH.");
        }
        S3Client client = clientAt(port);
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (true) {
            try {
                client.createBucket(create -> create.bucket("bucket"));
                break;
            } catch (SdkException notYet) {
                if (!minio.isAlive() || System.nanoTime() > deadline) {
                    throw notYet;
                }
                Thread.sleep(100);
            }
        }
        store = checked(client);
    }

    @AfterAll
    static void stop() throws InterruptedException {
        THREADS.shutdownNow();
        if (minio != null) {
            minio.destroyForcibly().waitFor();
        }
    }

    @Test
    void aVacuumThatIsHeldUpWhileAVersionedBucketIsEmptiedSparesTheNextTable() {
        try (S3Client client = clientAt(port)) {
            client.createBucket(create -> create.bucket("versioned"));
            client.putBucketVersioning(
                    put -> put.bucket("versioned").versioningConfiguration(config -> config.status("Enabled")));

            HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(S3StoreProvider.open("s3://versioned/store", client));
        }
    }

    @Test
    void withoutVersioningItDoesIfItIsHeldUpBeforeItsCheck() {
        HeldUpVacuum.BEFORE_ITS_CHECK.assertSparesTheNextTable(store.under("emptied-before"));
    }

    @Test
    void andIfItIsHeldUpAfterItsCheck() {
        Store emptied = store.under("emptied-after");
        HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(emptied, () -> {
            emptied.delete(emptied.list("", "", 10_000));
            try (TestResources resources = TestResources.create(96 << 20);
                    Ledger next = Ledger.embedded(emptied, resources.resources())) {
                assertThat(next.create("t", TableFixture.DEFINITION).folder().location())
                        .endsWith("/t");
            }
        });
    }

    /** On a slow machine the delete may expire before the files are there. */
    @Test
    @KnownBug(value = "vacuum-went-on-in-the-next-folder", failsWith = "the next table's files")
    void evenIfTheFilesAreStoredBeforeTheirTableExists() {
        for (int attempt = 0; attempt < 5; attempt++) {
            HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(store.under("emptied-early-" + attempt));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"late/a b+ü", "late/alone\t"})
    void aDeleteThatHasExpiredIsCheckedAndSentAgain(String name) {
        store.create(name, ByteBuffer.wrap(filled(10, 1)));
        List<Long> sizesAtChecks = new ArrayList<>();

        boolean settled = CheckedDelete.run(store, List.of(store.find(name)), () -> {
            sizesAtChecks.add(store.size(name));
            long expiredMillis = store.clockMillis("").orElseThrow() + ExpiringSignature.LASTS.toMillis();
            while (sizesAtChecks.size() == 1 && store.clockMillis("").orElseThrow() <= expiredMillis) {
                LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            }
            return true;
        });

        assertThat(sizesAtChecks).startsWith(10L, 10L);
        assertThat(store.size(name)).isNegative();
        assertThat(settled).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFFFD/z", "a/under-a-file", "b/d__XLDIR__", "a__XLDIR__/b"})
    void inAVersionedBucketAnOddNameIsDeletedToo(String name) {
        try (S3Client client = clientAt(port)) {
            String bucket = "odd-" + Integer.toHexString(name.hashCode());
            client.createBucket(create -> create.bucket(bucket));
            client.putBucketVersioning(
                    put -> put.bucket(bucket).versioningConfiguration(config -> config.status("Enabled")));
            Store versioned = S3StoreProvider.open("s3://" + bucket + "/store", client);
            versioned.create(name, ByteBuffer.wrap(filled(10, 1)));
            String id = client.headObject(head -> head.bucket(bucket).key("store/" + name))
                    .versionId();
            List<String> names = List.of("a", "b/c", "\uFFFD", name);
            client.putObject(put -> put.bucket(bucket).key("store/" + name), RequestBody.fromString("again"));
            names.forEach(versioned::create);

            CheckedDelete.run(versioned, names.stream().map(versioned::find).toList(), () -> true);

            assertThat(names).allMatch(gone -> versioned.size(gone) < 0);
            assertThatThrownBy(() -> client.headObject(
                            head -> head.bucket(bucket).key("store/" + name).versionId(id)))
                    .isInstanceOfSatisfying(S3Exception.class, gone -> assertThat(gone.statusCode())
                            .isEqualTo(404));
        }
    }

    @Test
    void aDeleteTakesEveryVersionOfAKeyAmidWhichAPageEnds() {
        try (S3Client client = clientAt(port)) {
            client.createBucket(create -> create.bucket("paged"));
            client.putBucketVersioning(
                    put -> put.bucket("paged").versioningConfiguration(config -> config.status("Enabled")));
            Store versioned = S3StoreProvider.open("s3://paged/store", client);
            for (List<String> names : List.of(List.of("alone.x"), List.of("d/a.x", "d/b.x", "d/c.x", "d/d.x"))) {
                for (int i = 0; i < 120; i++) {
                    String key = "store/" + names.get(i % names.size());
                    client.putObject(put -> put.bucket("paged").key(key), RequestBody.fromString("upload " + i));
                }

                versioned.delete(names);

                assertThat(client.listObjectVersions(list -> list.bucket("paged"))
                                .versions())
                        .isEmpty();
            }
        }
    }

    @Test
    void aWriterThatStopsAmidALargeObjectKeepsNobodyFromItsName() throws Exception {
        besideHalfSent("large", frozen -> frozen.create("large", ByteBuffer.wrap(filled(LARGE, 1))));
    }

    /** No process can stop between the packets of one write, but a network can. */
    @ParameterizedTest
    @ValueSource(ints = {300, LARGE})
    void aCutAmidASlotKeepsNobodyFromItsName(int length) throws Exception {
        String name = "slot-" + length;
        besideHalfSent(name, frozen -> frozen.put(name, ByteBuffer.wrap(filled(length, 1))));
    }

    @Test
    void norDoesACutAmidAFence() throws Exception {
        besideHalfSent(
                "fence", frozen -> IoClass.LOG.run(() -> frozen.create("fence", ByteBuffer.wrap(filled(300, 1)))));
    }

    @Test
    void ofLargeAndSmallCreatesThatRaceExactlyOneWins() {
        for (int race = 0; race < 10; race++) {
            String name = "race-" + race;
            int small = race % 2;
            List<byte[]> contents = IntStream.range(0, 6)
                    .mapToObj(racer -> filled(racer < small ? 10 : LARGE, racer))
                    .toList();
            List<CompletableFuture<Boolean>> won = contents.stream()
                    .map(content ->
                            CompletableFuture.supplyAsync(() -> store.create(name, ByteBuffer.wrap(content)), THREADS))
                    .toList();

            List<byte[]> winners = IntStream.range(0, 6)
                    .filter(racer -> won.get(racer).join())
                    .mapToObj(contents::get)
                    .toList();
            assertThat(winners).hasSize(1);
            assertThat(store.read(name)).isEqualTo(winners.get(0));
        }
    }

    @Test
    void aRefusedUploadIsNotLeftBehind() {
        store.create("taken", ByteBuffer.wrap(filled(10, 1)));

        for (int i = 0; i < 10; i++) {
            assertThat(store.create("taken", ByteBuffer.wrap(filled(LARGE, 2)))).isFalse();
        }

        try (S3Client client = clientAt(port)) {
            assertThat(client.listMultipartUploads(list -> list.bucket("bucket").prefix("store/taken"))
                            .uploads())
                    .isEmpty();
        }
    }

    private static void besideHalfSent(String name, Consumer<Store> write) throws Exception {
        try (ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                S3Client relayed = clientAt(relay.getLocalPort());
                Socket stuck = new Socket(InetAddress.getLoopbackAddress(), port)) {
            CompletableFuture<Void> halved = new CompletableFuture<>();
            THREADS.execute(() -> {
                try {
                    while (true) {
                        Socket from = relay.accept();
                        THREADS.execute(() -> pass(from, name, stuck, halved));
                    }
                } catch (IOException closed) {
                    // The test is over.
                }
            });
            Store frozen = checked(relayed);
            var unused = THREADS.submit(() -> write.accept(frozen));
            assertThat(halved).succeedsWithin(Duration.ofMinutes(1));

            assertThatCode(() -> assertThat(store.create(name, ByteBuffer.wrap(filled(10, 2))))
                            .isTrue())
                    .doesNotThrowAnyException();
        }
    }

    /** Passes one request on. Of the PUT to {@code name} only half arrives, and after it nothing. */
    private static void pass(Socket from, String name, Socket stuck, CompletableFuture<Void> halved) {
        try (from) {
            String head = FaultyRelay.readHead(from.getInputStream());
            byte[] body = FaultyRelay.readBody(head, from.getInputStream());
            if (halved.isDone()) {
                from.getInputStream().readAllBytes();
            } else if (head.startsWith("PUT /bucket/store/" + name)) {
                // The interim reply shows that MinIO has begun to wait for the body.
                stuck.getOutputStream().write((head.strip() + "\r\nExpect: 100-continue\r\n\r\n").getBytes(ISO_8859_1));
                FaultyRelay.readHead(stuck.getInputStream());
                stuck.getOutputStream().write(body, 0, body.length / 2);
                halved.complete(null);
                from.getInputStream().readAllBytes();
            } else {
                from.getOutputStream().write(FaultyRelay.forward(port, head, body));
            }
        } catch (IOException clientGaveUp) {
            // As it should.
        }
    }

    private static Store checked(S3Client through) {
        Store opened = S3StoreProvider.open("s3://bucket/store", through);
        new StoreCheck(opened, Platform.system()).require();
        return opened;
    }

    private static S3Client clientAt(int serverPort) {
        return S3Server.clientFor(URI.create("http://127.0.0.1:" + serverPort));
    }

    private static byte[] filled(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }
}
