package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.server.http.MediaTypes;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What stays on the heap under a load is what the coordinator says that it holds. Each load would fill the smallest
 * heap if it went uncounted, and is measured while it stands still.
 */
class HeapAccountTest {
    /** For classes that are loaded meanwhile, connections, and the buffers of threads. */
    private static final long UNCOUNTED_BYTES = 20 << 20;

    /** The buffer of a {@link Wire}, which is on the same heap. */
    private static final long CLIENT_BYTES = 8 << 10;

    private static final String TABLE = "/v1/tables/t";
    private static final List<String> USES = List.of("cache", "state", "commit", "maintenance", "plan", "network");

    private final List<Wire> stalled = new ArrayList<>();
    private final Path folder;
    private Served served;
    private final long baselineBytes;

    HeapAccountTest(@TempDir Path folder) {
        this.folder = folder;
        served = new Served(folder);
        baselineBytes = liveBytes();
    }

    @AfterEach
    void stop() {
        stalled.forEach(Wire::close);
        served.close();
    }

    @Test
    void mergesWithLongConditionsAreListedAndCommittedAfterARestart() {
        create(TABLE, 1, "long");
        List<String> merges = IntStream.range(0, 20)
                .mapToObj(merge -> served.send(
                                "POST " + TABLE + "/merges",
                                "{\"tasks\":1,\"where\":\"c0 IN ("
                                        + join(49_000, i -> Long.toString(merge * 1_000_000_000_000L + 3L * i))
                                        + ")\"}")
                        .expect(201)
                        .json()
                        .get("id")
                        .asText())
                .toList();
        served.close();
        served = new Served(folder);

        String last = TABLE + "/merges/" + merges.get(merges.size() - 1);
        served.send("PUT " + last + "/tasks/0/result", "").expect(200);
        assertThat(served.send("POST " + last + "/commit", "").version()).isEqualTo(1);
        assertThat(served.get(TABLE + "/merges").expect(200).json().get("merges"))
                .hasSize(merges.size() - 1);
        stallReaders(TABLE + "/merges");
        assertAccounted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/commits/1", "/changes?from=0", "/files?stats=true"})
    void readersOfLongBoundsHoldWhatTheyReserved(String route) {
        create(TABLE, 500, "string");
        served.commit(
                TABLE,
                IntStream.range(0, 60).mapToObj(file -> wideAdd(file, 500)).collect(Collectors.joining()));

        assertThat(inParallel(8, reader -> served.get(TABLE + route)
                        .expect(200)
                        .body()
                        .lines()
                        .filter(line -> line.startsWith("{\"add\""))
                        .count()))
                .containsOnly(60L);
        stallReaders(TABLE + route);
        assertAccounted();
    }

    @ParameterizedTest
    @ValueSource(strings = {MediaTypes.JSON_LINES, MediaTypes.ARROW})
    void readersOfLongPartitionValuesHoldWhatTheyReserved(String format) {
        served.send(
                        "PUT " + TABLE,
                        "{" + schema(30, "string") + ",\"partitionBy\":[" + join(30, i -> "\"c" + i + "\"") + "]}")
                .expect(201);
        served.commit(
                TABLE,
                IntStream.range(0, 600)
                        .mapToObj(file -> "{\"add\":{\"path\":\"f" + file + "\",\"size\":1,\"partitionValues\":"
                                + texts(30, file + "v".repeat(1000)) + "}}\n")
                        .collect(Collectors.joining()));

        stallReaders(TABLE + "/files", "Accept: " + format);
        assertAccounted();
    }

    @Test
    void tablesThatDoNotFitAreClosedAndStillServed() {
        int tables = 200;
        inParallel(tables, table -> create(TABLE + table, 2_000, "long"));
        assertThat(served.get("/v1/tables").json().get("tables")).hasSize(tables);
        IntStream.range(0, tables)
                .forEach(table ->
                        stalled.add(served.connect().begin("GET " + TABLE + table + "/changes?from=0&wait=60")));
        awaitIdleReads();

        assertAccounted();
        assertThat(served.commit(TABLE + 0, wideAdd(0, 0))).isEqualTo(1);
        assertThat(stalled.get(0).reply().expect(200).body()).contains("\"path\":\"f0\"");
    }

    @Test
    void writersOfVeryWideFilesDoNotWaitForEachOther() {
        create(TABLE, 2_000, "string");
        String line = wideAdd(-1, 2_000);
        Wire halfway = served.connect().begin("POST " + TABLE + "/commits", "Content-Length: " + 3 * line.length());
        stalled.add(halfway.send(line).send(line.substring(1).replace("\n", "")));
        Served.await("its first line is sorted", () -> used("commit") > 0);
        assertAccounted();
        halfway.close();

        assertThat(inParallel(30, writer -> served.commit(TABLE, wideAdd(writer, 2_000))))
                .doesNotHaveDuplicates()
                .hasSize(30);
        assertAccounted();
    }

    @Test
    void icebergReadersOfManySchemasHoldOneAtATime() {
        served.send("PUT " + TABLE, "{\"schema\":[" + join(1_900, i -> column("c".repeat(100) + i)) + "]}")
                .expect(201);
        IntStream.range(0, 99).forEach(i -> served.send("PATCH " + TABLE, "{\"addColumns\":[" + column("x" + i) + "]}")
                .expect(200));
        String route = "/iceberg/v1/namespaces/default/tables/t?snapshots=refs";
        assertThat(served.get(route).expect(200).body().split("\"type\":\"struct\"", -1))
                .hasSize(1 + 1 + 100);

        IntStream.range(0, 3).forEach(reader -> stalled.add(served.connect().begin("GET " + route)));
        Served.await("they stream", () -> served.metric("ledgerline_lane_running{lane=\"streams\"}") >= 2);
        assertAccounted();
        assertThat(used("network")).as("with replies of 30 MB each").isLessThan(10 << 20);
    }

    @Test
    void waitersThatHaveGoneGiveUpTheirPlaces() {
        create(TABLE, 1, "long");
        int waiters = 1_500;
        Runnable follow = () -> stalled.add(served.connect().begin("GET " + TABLE + "/changes?from=0&wait=60"));
        // Few at a time: of a burst, the lane of reads may refuse so many that the rest cannot fill the route.
        Served.await("the route is full", () -> {
            IntStream.range(stalled.size(), waiters).limit(25).forEach(i -> follow.run());
            awaitIdleReads();
            Reply reply = served.get(TABLE + "/changes?from=0");
            return reply.status() == 503 && reply.body().contains("such requests are in flight");
        });
        IntStream.range(stalled.size(), waiters).forEach(i -> follow.run());
        assertAccounted();

        stalled.forEach(Wire::close);
        Served.await("their connections are closed", () -> served.metric("ledgerline_connections") < 10);
        assertThat(served.metric("ledgerline_refusals_total{code=\"bad_request\"}"))
                .as("waits that were ended early")
                .isGreaterThan(1_000);
        served.get(TABLE + "/changes?from=0").expect(200);
    }

    @Test
    void aSchemaCannotGrowPastWhatOneRequestCouldCreate() {
        create(TABLE, 1, "long");
        IntFunction<Reply> add = i -> served.send(
                "PATCH " + TABLE,
                "{\"addColumns\":[{\"name\":\"x" + i + "\",\"type\":\"long\",\"metadata\":{\"comment\":\""
                        + "y".repeat(1_500_000) + "\"}}]}");

        add.apply(0).expect(200);
        assertThat(add.apply(1).expect(413).body()).contains("2 MiB");
        served.send("PATCH " + TABLE, "{\"retention\":\"P1D\"}").expect(200);
    }

    private void assertAccounted() {
        long accountedBytes = accountedBytes();
        long heldBytes = liveBytes() - baselineBytes - CLIENT_BYTES * stalled.size();
        accountedBytes = Math.max(accountedBytes, accountedBytes());
        assertThat(heldBytes).as("the live heap").isLessThan(accountedBytes + UNCOUNTED_BYTES);
        assertThat(accountedBytes).as("the account").isLessThanOrEqualTo((long)
                served.metric("ledgerline_memory_budget_bytes"));
        served.get("/health").expect(200);
    }

    private long accountedBytes() {
        return USES.stream().mapToLong(this::used).sum();
    }

    private long used(String use) {
        return (long) served.metric("ledgerline_memory_used_bytes{use=\"" + use + "\"}");
    }

    private static long liveBytes() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }

    /** Eight clients ask and read nothing, so that some hold places and the others wait. */
    private void stallReaders(String path, String... headers) {
        IntStream.range(0, 8).forEach(reader -> stalled.add(served.connect().begin("GET " + path, headers)));
        Served.await("they stream", () -> served.metric("ledgerline_lane_running{lane=\"streams\"}") >= 2);
        awaitIdleReads();
    }

    private void awaitIdleReads() {
        Served.await("no read runs", () -> served.metric("ledgerline_lane_running{lane=\"reads\"}") == 0);
    }

    private Reply create(String table, int columns, String type) {
        return served.send("PUT " + table, "{" + schema(columns, type) + "}").expect(201);
    }

    private static String schema(int columns, String type) {
        return "\"schema\":[" + join(columns, i -> "{\"name\":\"c" + i + "\",\"type\":\"" + type + "\"}") + "]";
    }

    private static String column(String name) {
        return "{\"name\":\"" + name + "\",\"type\":\"long\"}";
    }

    private static String wideAdd(int file, int columns) {
        return "{\"add\":{\"path\":\"f" + file + "\",\"size\":1,\"stats\":{\"minValues\":"
                + texts(columns, file + "a".repeat(200)) + ",\"maxValues\":" + texts(columns, file + "z".repeat(200))
                + "}}}\n";
    }

    private static String texts(int columns, String value) {
        return "{" + join(columns, i -> "\"c" + i + "\":\"" + value + "\"") + "}";
    }

    private static String join(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static <T> List<T> inParallel(int count, IntFunction<T> job) {
        ExecutorService threads = Executors.newFixedThreadPool(Math.min(count, 30));
        try {
            return IntStream.range(0, count)
                    .mapToObj(i -> CompletableFuture.supplyAsync(() -> job.apply(i), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        } finally {
            threads.shutdown();
        }
    }
}
