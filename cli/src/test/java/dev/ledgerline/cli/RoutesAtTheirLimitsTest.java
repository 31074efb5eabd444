package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ledgerline.api.Json;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import dev.ledgerline.server.http.Route;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends every route to one real coordinator that has many tables, of which one has the widest schema and the longest
 * comments. Each comes from a crowd that reads no reply, and of which half arrives during a pause. {@code -DmemoryMiB=1024}
 * tries a larger coordinator, with more of both.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RoutesAtTheirLimitsTest {
    private static final int MEMORY_MIB = Integer.getInteger("memoryMiB", 256);
    private static final int CROWD = MEMORY_MIB / 2;
    private static final int TABLES = MEMORY_MIB * 2;
    private static final int COLUMNS = 1_999;

    /** A route's work has mostly been done by then. One that stalls its clients in turn would go on for minutes. */
    private static final Duration LONGEST_CROWDING = Duration.ofSeconds(2);

    private static final String TABLE = "/v1/tables/wide";
    private static final String SCHEMA = "\"schema\":["
            + join(COLUMNS, i -> "{\"name\":\"c%d\",\"type\":\"string\",\"metadata\":{\"comment\":\"%s\"}}"
                    .formatted(i, "x".repeat(900)))
            + "]";
    private static final String WHERE =
            "\"where\":\"c0 NOT IN (" + join(26_000, i -> "'" + "v".repeat(30) + i + "'") + ")\"";
    private static final String TREE = "{\"unknown\":[" + join(600_000, i -> "{}") + "]}";
    private static final String ADDS = IntStream.range(0, 8)
            .mapToObj(file ->
                    "{\"add\":{\"path\":\"f%d\",\"size\":1,\"stats\":{\"numRecords\":1,\"minValues\":%s,\"maxValues\":%s}}}\n"
                            .formatted(file, bounds("a"), bounds("z")))
            .collect(Collectors.joining());

    /** The longest bodies that make sense. */
    private static final Map<String, String> BODIES = Map.ofEntries(
            entry("createTable", "{" + SCHEMA + "}"),
            entry(
                    "alterTable",
                    "{\"comments\":{" + join(COLUMNS, i -> "\"c" + i + "\":\"" + "y".repeat(900) + "\"") + "}}"),
            entry("commit", ADDS),
            entry("putResult", ADDS),
            entry(
                    "createKeySet",
                    IntStream.range(0, 200_000).mapToObj(i -> "\"" + i + "\"\n").collect(Collectors.joining())),
            entry("planByPost", "{\"stats\":true," + WHERE + "}"),
            entry("split", "{\"filesPerSplit\":1," + WHERE + "}"),
            entry("explain", "{" + WHERE + "}"),
            entry("summary", "{" + WHERE + "}"),
            entry("openMerge", "{\"tasks\":1024," + WHERE + "}"),
            entry("prepareStatement", "{\"operation\":\"delete\"," + WHERE + "}"),
            entry("icebergPlan", "{\"stats-fields\":[" + join(COLUMNS, i -> "\"c" + i + "\"") + "]}"),
            entry("checkpoint", ""),
            entry("verify", ""),
            entry("vacuum", ""),
            entry("restore", "{\"version\":1}"),
            entry("lease", ""));

    /** Their bodies and replies are short by nature, so they get the JSON that takes the most heap for its length. */
    private static final Set<String> SHORT = Set.of(
            "renameTable",
            "abandonMerge",
            "commitMerge",
            "renewLease",
            "takeStatement",
            "renewStatement",
            "finishStatement",
            "pinVersion",
            "renewPin",
            "releasePin",
            "beginRecovery",
            "publishRecovery",
            "holdFiles",
            "renewHold",
            "releaseHold",
            "takePackingTurn",
            "endPackingTurn",
            "prepareErasure",
            "giveUpEarlierVersions",
            "deleteErasedFiles",
            "siftUncommittedFiles",
            "completeErasure",
            "icebergFetchTasks",
            "icebergUpdateTable",
            "icebergCreateNamespace",
            "icebergDropNamespace",
            "icebergCreateTable",
            "icebergDropTable",
            "icebergRenameTable",
            "dropTable",
            "peerCall",
            "peerRanges",
            "peerCaches");

    private static final Map<String, String> QUERIES = Map.of(
            "plan", "?stats=true",
            "readTask", "?stats=true",
            "changes", "?from=0",
            "peerSlots", "?term=0&after=0&proof=0",
            "peerProof", "?term=0&after=0&proof=0",
            "peerGreeting", "?asked=0&asker=0",
            "createKeySet", "?column=c0",
            "takeStatement", "?worker=w",
            "renewStatement", "?worker=w");

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static Product product;
    private static Service coordinator;
    private static List<Route> routes;
    private static String merge;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/self/status")), "Peak RSS is read from /proc");
        try (Coordinator local =
                Coordinator.start(CoordinatorConfig.of(folder.resolve("other").toString(), folder.resolve("local")))) {
            routes = local.routes();
        }
        product = Product.in(folder);
        coordinator = product.coordinator(product.store(), "--memory", MEMORY_MIB + "MiB");
        for (int i = 0; i < TABLES; i++) {
            send("PUT", "/v1/tables/" + "t".repeat(100) + i, "{\"schema\":[{\"name\":\"id\",\"type\":\"long\"}]}");
        }
        send("PUT", TABLE, "{\"properties\":{\"iceberg.lag\":\"PT1H\",\"requireFiles\":\"false\"}," + SCHEMA + "}");
        send("POST", TABLE + "/commits", ADDS);
        merge = Json.mapper()
                .readTree(send("POST", TABLE + "/merges", "{\"tasks\":1}"))
                .get("id")
                .asText();
    }

    @AfterAll
    static void stop() {
        if (product != null) {
            product.close();
        }
    }

    @Test
    void everyRouteThatTakesABodyHasOneHere() {
        assertThat(routes.stream().filter(route -> !reads(route)).map(Route::name))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(BODIES.keySet().stream(), SHORT.stream()).toList());
    }

    /** Reads come first, and what ends the merge or the table last. */
    static Stream<String> routeNames() {
        return routes.stream()
                .sorted(Comparator.comparing(route -> reads(route)
                        ? 0
                        : route.name().equals("dropTable") ? 3 : route.method().equals("DELETE") ? 2 : 1))
                .map(Route::name);
    }

    @ParameterizedTest
    @MethodSource("routeNames")
    void theCoordinatorStaysWithinItsMemory(String name) throws Exception {
        Route route =
                routes.stream().filter(one -> one.name().equals(name)).findAny().orElseThrow();
        byte[] body = (reads(route) ? "" : BODIES.getOrDefault(name, TREE)).getBytes(UTF_8);
        assumeTrue(coordinator.process().isAlive(), "An earlier route has ended the coordinator");

        try (SlowCrowd crowd = new SlowCrowd(coordinator.url())) {
            coordinator.signal("STOP");
            for (int client = 0; client < CROWD; client++) {
                if (client == CROWD / 2) {
                    coordinator.signal("CONT");
                } else if (client > CROWD / 2) {
                    // So that they cannot all share one look at the table.
                    Platform.system().sleep(Duration.ofMillis(5));
                }
                crowd.join(route.method(), pathOf(route, client), body);
            }
            awaitRest();
        }
        awaitRest();

        assertThat(coordinator.process().isAlive()).as("it is alive").isTrue();
        assertThat(coordinator.peakRssBytes()).isLessThan((long) MEMORY_MIB << 20);
    }

    private static String pathOf(Route route, int client) {
        return route.path()
                        .replace("{namespace}", "default")
                        .replace("{table}", route.name().equals("createTable") ? "new" + client : "wide")
                        .replace("{id}", route.path().contains("/merges/") ? merge : "0".repeat(32))
                        .replace("{version}", "1")
                        .replace("{name}", "status.js")
                        .replaceAll("\\{\\w+}", "0")
                + QUERIES.getOrDefault(route.name(), "");
    }

    /** Until the process has stopped computing. */
    private static void awaitRest() {
        long endNanos = System.nanoTime() + LONGEST_CROWDING.toNanos();
        Duration before;
        do {
            before = processorTime();
            Platform.system().sleep(Duration.ofMillis(100));
        } while (processorTime().minus(before).toMillis() > 20 && System.nanoTime() - endNanos < 0);
    }

    private static Duration processorTime() {
        return coordinator.process().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private static boolean reads(Route route) {
        return route.method().equals("GET") || route.method().equals("HEAD");
    }

    private static String send(String method, String path, String body) throws IOException, InterruptedException {
        HttpResponse<String> reply = HTTP.send(
                HttpRequest.newBuilder(URI.create(coordinator.url() + path))
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).as(reply.body()).isLessThan(300);
        return reply.body();
    }

    private static String bounds(String letter) {
        return "{" + join(COLUMNS, i -> "\"c" + i + "\":\"" + letter.repeat(50) + "\"") + "}";
    }

    private static String join(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }
}
