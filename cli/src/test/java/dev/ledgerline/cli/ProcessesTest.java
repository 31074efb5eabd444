package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client and the long-running commands, with real processes that are frozen and killed. */
@Timeout(300)
class ProcessesTest {
    private static final TableDefinition SHIPMENTS = TableDefinition.of(Columns.parse("id long"), List.of());

    @TempDir
    Path folder;

    private Product product;

    @BeforeEach
    void prepare() {
        product = Product.in(folder);
    }

    @AfterEach
    void stopAll() {
        product.close();
    }

    private static Actions add(String path) {
        return Actions.of(List.of(DataFile.of(path, 1)), List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP", "TERM"})
    void everyCommitCountsOnceWhenTheSequencerIsLost(String signal) throws Exception {
        List<Service> coordinators =
                List.of(product.coordinator(product.store()), product.coordinator(product.store()));
        ExecutorService writers = Executors.newFixedThreadPool(8);
        try (LedgerlineClient client = LedgerlineClient.connect(
                coordinators.get(0).url() + "," + coordinators.get(1).url())) {
            TableClient table = client.create("t", SHIPMENTS);
            String sequencerUrl = table.describe().sequencer();
            Service sequencer = coordinators.stream()
                    .filter(each -> each.url().equals(sequencerUrl))
                    .findFirst()
                    .orElseThrow();
            List<Callable<Long>> commits = IntStream.range(0, 400)
                    .<Callable<Long>>mapToObj(i -> () -> {
                        if (i == 100) {
                            sequencer.signal(signal);
                        }
                        return table.commit(add("file-" + i));
                    })
                    .toList();

            List<Long> versions = new ArrayList<>();
            for (Future<Long> commit : writers.invokeAll(commits)) {
                versions.add(commit.get());
            }

            assertThat(versions)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.rangeClosed(1, 400).boxed().toList());
            assertThat(table.plan(PlanRequest.ALL).toList()).hasSize(400);
            sequencer.process().destroyForcibly();
        } finally {
            writers.shutdownNow();
        }
    }

    @Test
    void theSmallestCoordinatorTakesAMillionFilesWithinItsMemory() throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/self/status")), "Peak RSS is read from /proc");
        Service coordinator = product.coordinator(product.store(), "--memory", "256MiB");
        try (LedgerlineClient client = LedgerlineClient.connect(coordinator.url())) {
            TableClient table = client.create("t", SHIPMENTS);
            table.commit(Actions.streamed(sink -> IntStream.range(0, 1_000_000)
                    .forEach(i -> sink.add(DataFile.of(new UUID(i * 0x9E3779B97F4A7C15L, i) + ".parquet", i)
                            .withStats("{\"minValues\":{\"id\":" + i + "},\"maxValues\":{\"id\":" + i + "}}")))));
            table.checkpoint(true);

            PlanRequest request = PlanRequest.where("id >= 250000");
            SplitPlan splits = table.splits(request, 100_000);
            long files = splits.splits().parallelStream()
                    .mapToLong(split -> table.plan(request, splits.version(), split)
                            .toList()
                            .size())
                    .sum();

            assertThat(files).isEqualTo(750_000);
            assertThat(coordinator.peakRssBytes()).isLessThan(256L << 20);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void aClusterServesAndLeavesNoProcessBehind(String signal) throws Exception {
        product.environment().put("LEDGERLINE_JAVA_OPTS", "-Djava.io.tmpdir=" + folder);
        Service cluster = product.cluster(2, 1);
        try (LedgerlineClient client = LedgerlineClient.connect(cluster.url())) {
            assertThat(client.create("t", SHIPMENTS).commit(add("a"))).isEqualTo(1);
        }
        // Asked for while they live: afterwards, their ids may belong to other processes.
        List<CompletableFuture<ProcessHandle>> exits =
                cluster.process().children().map(ProcessHandle::onExit).toList();

        cluster.signal(signal);

        assertThat(exits).hasSize(3).allSatisfy(exit -> assertThat(exit).succeedsWithin(Duration.ofMinutes(1)));
    }

    @Test
    void aCoordinatorIsTrustedOnlyWithItsCertificateAndUnderItsName() throws Exception {
        Path certificate = folder.resolve("certificate.pem");
        Path key = folder.resolve("key.pem");
        SelfSigned.write("127.0.0.1", certificate, key);
        String url = product.coordinator(
                        product.store(), "--tls-cert", certificate.toString(), "--tls-key", key.toString())
                .url();

        assertThat(product.run("tables", "--coordinator", url).err()).contains("not trusted", "LEDGERLINE_CA_CERT");
        product.environment().put("LEDGERLINE_CA_CERT", certificate.toString());
        assertThat(product.run("tables", "--coordinator", url.replace("127.0.0.1", "localhost"))
                        .err())
                .contains("not trusted");
        assertThat(product.output("create", "t", "--schema", "id long", "--coordinator", url))
                .contains("Created t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Host: a\r\nHost: FORGED", "Host: FORGED[:x", "Host: a:FORGED"})
    void malformedRequestsCannotFillTheLog(String headers) throws IOException {
        URI url = URI.create(product.coordinator(product.store()).url());
        for (int i = 0; i < 50; i++) {
            try (Socket socket = new Socket(url.getHost(), url.getPort())) {
                socket.getOutputStream().write(("GET /health HTTP/1.1\r\n" + headers + "\r\n\r\n").getBytes(UTF_8));
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 400");
            }
        }

        try (Stream<Path> files = Files.list(folder)) {
            Path log = files.filter(file -> file.getFileName().toString().startsWith("log-"))
                    .findFirst()
                    .orElseThrow();
            assertThat(Files.readAllLines(log)).hasSizeLessThan(20);
        }
    }

    @Test
    void aTokenFromTheEnvironmentDecidesWhatACommandMayDo() throws IOException {
        String reader = "r".repeat(32);
        String admin = "a".repeat(32);
        Path tokens = Files.writeString(folder.resolve("tokens"), "read " + reader + "\nadmin " + admin + "\n");
        product.environment()
                .put(
                        "LEDGERLINE_COORDINATOR",
                        product.coordinator(product.store(), "--token-file", tokens.toString())
                                .url());

        assertThat(product.run("tables").status()).isEqualTo(7);
        product.environment().put("LEDGERLINE_TOKEN", reader);
        assertThat(product.run("create", "t", "--schema", "id long").status()).isEqualTo(7);
        product.environment().put("LEDGERLINE_TOKEN", admin);
        assertThat(product.output("create", "t", "--schema", "id long")).contains("Created t");
    }
}
