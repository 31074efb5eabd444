package dev.ledgerline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Product;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compact plans and chosen statistics, from a real coordinator to the Java client. */
@Timeout(300)
class PlanEncodingsTest {
    private static final List<String> LETTERS =
            List.of("a", "f", "g", "0", "9", ":", "A", "`", "\"", "é", "è", "©", "😀", "😁");
    private static final String SCHEMA = """
            {"partitionBy":["depot"],"schema":[{"name":"depot","type":"string"},{"name":"a,b","type":"long"},
            {"name":"box","type":{"type":"struct","fields":[{"name":"w","type":"long"},{"name":"h","type":"long"}]}}]}""";
    private static final String STATS = """
            {"numRecords":9,"minValues":{"a,b":1,"box":{"w":2,"h":3}}}""";

    private static Product product;
    private static LedgerlineClient client;
    private final String name = "t" + UUID.randomUUID();
    private TableClient table;

    @BeforeAll
    static void startCoordinator(@TempDir Path folder) throws IOException {
        product = Product.in(folder);
        String url = product.coordinator(product.store()).url();
        product.environment().put("LEDGERLINE_COORDINATOR", url);
        client = LedgerlineClient.connect(url);
    }

    @AfterAll
    static void stopAll() {
        client.close();
        product.close();
    }

    @BeforeEach
    void createTable() throws IOException {
        table = client.create(name, Json.mapper().readValue(SCHEMA, TableDefinition.class));
    }

    @Test
    void filesWithPathsAndTimesOfAnyShapeArriveAsTheyWereCommitted() {
        List<DataFile> committed = commitRandomFiles(12_000);

        List<DataFile> planned = table.plan(PlanRequest.ALL.withStats(true)).toList();

        assertThat(planned).hasSameSizeAs(committed);
        assertThat(committed).allMatch(new HashSet<>(planned)::contains);
    }

    @Test
    void aCompactPlanThatIsCutAnywhereResumesWithNoFileRepeatedOrDropped() throws IOException {
        List<DataFile> committed = commitRandomFiles(1500).stream()
                .map(file -> file.withStats(null))
                .toList();
        byte[] whole =
                table.planBytes(PlanRequest.ALL, PlanFormat.COMPACT_ARROW).readAllBytes();
        AtomicInteger missing = new AtomicInteger();
        HttpServer cutting = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        cutting.createContext("/", exchange -> {
            exchange.getResponseHeaders().add("Content-Type", PlanFormat.COMPACT_ARROW.mediaType());
            exchange.getResponseHeaders().add("Ledgerline-Version", "1");
            exchange.getResponseHeaders().add("Ledgerline-Table-Id", "one");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(whole, 0, whole.length - missing.getAndSet(0));
            exchange.close();
        });
        cutting.start();
        try (LedgerlineClient behind = LedgerlineClient.connect(
                "http://127.0.0.1:" + cutting.getAddress().getPort())) {
            for (int cut = 1; cut <= whole.length; cut += 1 + cut / 3) {
                missing.set(cut);

                List<DataFile> planned =
                        behind.table(name).plan(PlanRequest.ALL).toList();

                assertThat(planned).hasSameSizeAs(committed);
                assertThat(committed).allMatch(new HashSet<>(planned)::contains);
            }
        } finally {
            cutting.stop(0);
        }
    }

    @Test
    void plansTasksAndTheCommandGiveOnlyTheStatisticsThatAreNamed() throws IOException {
        table.commit(Actions.of(
                List.of(DataFile.of("a", 1)
                        .withPartitionValues(Map.of("depot", "x"))
                        .withStats(STATS)),
                List.of()));

        assertThat(statsOf()).isEqualTo("{\"numRecords\":9}");
        assertThat(statsOf("BOX")).isEqualTo("{\"numRecords\":9,\"minValues\":{\"box\":{\"w\":2,\"h\":3}}}");
        assertThat(statsOf("box.h", "a,b")).isEqualTo("{\"numRecords\":9,\"minValues\":{\"a,b\":1,\"box\":{\"h\":3}}}");
        assertThatThrownBy(() -> statsOf("h")).hasMessageContaining("statsColumns names 'h'");
        assertThat(product.output("files", name, "--stats-columns", "box.w")).contains("{\"box\":{\"w\":2}}");
        String merge = table.openMerge(Json.mapper().readValue("{\"tasks\":1}", MergeRequest.class))
                .id();
        assertThat(table.merge(merge).task(0, List.of("a,b")).toList().get(0).stats())
                .isEqualTo("{\"numRecords\":9,\"minValues\":{\"a,b\":1}}");
    }

    private String statsOf(String... columns) {
        return table.plan(PlanRequest.ALL.withStatsColumns(List.of(columns)))
                .toList()
                .get(0)
                .stats();
    }

    private List<DataFile> commitRandomFiles(int count) {
        Random random = new Random(count);
        Map<String, DataFile> files = new HashMap<>();
        while (files.size() < count) {
            String path = randomPath(random);
            files.put(
                    path,
                    DataFile.of(path, random.nextLong() >>> (1 + random.nextInt(63)))
                            .withModificationTime(
                                    random.nextInt(8) == 0 ? random.nextLong() >>> 20 : random.nextLong(3L << 31))
                            .withPartitionValues(Collections.singletonMap(
                                    "depot", random.nextBoolean() ? null : "é\"" + random.nextInt(2)))
                            .withStats(random.nextBoolean() ? STATS : null));
        }
        table.commit(Actions.of(files.values(), List.of()));
        return List.copyOf(files.values());
    }

    private static String randomPath(Random random) {
        String word = random.ints(1 + random.nextInt(6), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
        return switch (random.nextInt(6)) {
            case 0 -> "part-" + new UUID(random.nextLong(), random.nextLong()) + ".parquet";
            case 1 -> Long.toHexString(random.nextLong()).repeat(1 + random.nextInt(3) * 31);
            case 2 -> "ü/" + Long.toString(random.nextLong() >>> 1, 36) + "é";
            case 3 -> "f" + random.nextInt(100_000);
            case 4 -> "x/" + "xx".repeat(1 + random.nextInt(200));
            default -> word;
        };
    }
}
