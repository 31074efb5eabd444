package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes, packing, restores and vacuum overtake each other at their commits. Every version must have a model's rows. */
class DeletionVectorModelTest {
    private static final int STEPS = 12;
    private static final int FILE_ROWS = 12;

    @AutoClose
    private TestCluster cluster;

    private final NavigableMap<Integer, Integer> model = new TreeMap<>();
    private final NavigableMap<Long, Map<Integer, Integer>> versions = new TreeMap<>();
    private TableClient table;
    private Random random;
    private int nextId;

    /** What a command does to the table, and to the model. */
    private record Change(Consumer<Rows> command, Runnable effect) {}

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3})
    void noRowReturnsOrDoubles(int seed, @TempDir Path folder) throws IOException {
        random = new Random(seed);
        cluster = new TestCluster(folder);
        table = cluster.client.create(
                "t",
                Schemas.table("id long; n long; part long", seed == 3 ? new String[] {"part"} : new String[0])
                        .withKeyColumns(seed == 1 ? List.of("id") : List.of())
                        .withProperties(Map.of(
                                TableProperties.DELETION_VECTORS, "true", "clusterBy", seed % 2 == 0 ? "n" : "")));
        for (int step = 0; step < STEPS; step++) {
            append();
            switch (random.nextInt(5)) {
                case 0, 1 -> overtake(change(), ".*/commit", this::rivals);
                case 2, 3 ->
                    overtake(new Change(rows -> rows.optimize("t", null, null), () -> {}), ".*/commits", this::rivals);
                default -> packBesideAnOpenMerge();
            }
        }
        assertThat(table.history(null, 1000)).anyMatch(commit -> commit.deletionVectors() > 0);
        versions.forEach((version, rows) -> assertRows(At.version(version), rows));
        table.checkpoint(true);
        cluster.expireAllButTheNewestVersion("t");
        assertThat(table.vacuum(false, path -> {}).files()).isPositive();
        assertRows(At.newest(), model);
        assertThat(table.verify().problems()).isEmpty();
    }

    private void rivals() {
        for (int left = 1 + random.nextInt(2); left > 0; left--) {
            run(random.nextInt(5) == 0 ? restore() : change(), cluster.rows);
        }
    }

    private void overtake(Change slow, String route, Runnable rivals) throws IOException {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("POST", route) && isFirst.getAndSet(false)) {
                rivals.run();
            }
            return call.forward();
        })) {
            run(slow, new Rows(proxy.client));
        }
    }

    /** The merge commits once packing has written its files and waits. */
    private void packBesideAnOpenMerge() throws IOException {
        CompletableFuture<Boolean> waits = new CompletableFuture<>();
        CompletableFuture<Boolean> begins = new CompletableFuture<>();
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("PUT", ".*/packing-turns/.*")) {
                waits.complete(true);
            }
            return call.forward();
        })) {
            CompletableFuture<OptimizeReport> packed = begins.thenApplyAsync(
                    now -> new Rows(proxy.client).optimize("t", null, null), job -> new Thread(job).start());
            overtake(change(), ".*/commit", () -> {
                begins.complete(true);
                CompletableFuture.anyOf(waits, packed)
                        .orTimeout(2, TimeUnit.MINUTES)
                        .join();
            });
            begins.complete(true);
            packed.orTimeout(2, TimeUnit.MINUTES).join();
        }
        note();
    }

    private void run(Change change, Rows rows) {
        change.command.accept(rows);
        change.effect.run();
        note();
    }

    private void note() {
        versions.put(table.describe().version(), Map.copyOf(model));
    }

    private void append() {
        Map<Integer, Integer> rows = valuesFor(IntStream.range(nextId, nextId + FILE_ROWS));
        nextId += FILE_ROWS;
        cluster.append("t", csv(rows));
        model.putAll(rows);
        note();
    }

    private Change restore() {
        long version = versions.ceilingKey(versions.lastKey() - random.nextInt(6));
        Map<Integer, Integer> rows = versions.get(version);
        return new Change(unused -> table.restore(version, CommitOptions.NONE), () -> {
            model.clear();
            model.putAll(rows);
        });
    }

    /** Of a few recent ids, so that rivals often meet in a file and now and then in a row. */
    private Change change() {
        Map<Integer, Integer> given =
                valuesFor(IntStream.of(random.ints(1 + random.nextInt(4), Math.max(0, nextId - FILE_ROWS - 4), nextId)
                        .distinct()
                        .toArray()));
        String where = given.keySet().stream().map(String::valueOf).collect(Collectors.joining(", ", "id IN (", ")"));
        return switch (random.nextInt(5)) {
            case 0, 1 ->
                new Change(rows -> rows.delete("t", where, RewriteOptions.DEFAULTS), () -> model.keySet()
                        .removeAll(given.keySet()));
            case 2 ->
                new Change(
                        rows -> rows.update(
                                "t", List.of(Assignment.parse("n = n + 1")), where, RewriteOptions.DEFAULTS),
                        () -> given.keySet().forEach(id -> model.computeIfPresent(id, (same, n) -> n + 1)));
            case 3 -> new Change(merge(given, MergeClauses.UPSERT), () -> model.putAll(given));
            default ->
                new Change(
                        merge(given, MergeClauses.UPSERT.withUpdateIf("source.n > target.n")),
                        () -> given.forEach((id, n) -> model.merge(id, n, Math::max)));
        };
    }

    private Consumer<Rows> merge(Map<Integer, Integer> given, MergeClauses clauses) {
        RewriteOptions options = new RewriteOptions(false, 1 + random.nextInt(2), false, null);
        return rows -> rows.merge("t", cluster.file(csv(given)), List.of("id"), clauses, TextOptions.DEFAULTS, options);
    }

    private Map<Integer, Integer> valuesFor(IntStream ids) {
        return ids.boxed().collect(Collectors.toMap(id -> id, id -> random.nextInt(100)));
    }

    private static String csv(Map<Integer, Integer> rows) {
        return rows.entrySet().stream()
                .map(row -> row.getKey() + "," + row.getValue() + "," + row.getKey() % 2)
                .collect(Collectors.joining("\n", "id,n,part\n", "\n"));
    }

    private void assertRows(At at, Map<Integer, Integer> rows) {
        assertThat(cluster.select("SELECT id, n FROM t", at))
                .as("%s", at)
                .containsExactlyInAnyOrderElementsOf(rows.entrySet().stream()
                        .map(row -> "(" + row.getKey() + ", " + row.getValue() + ")")
                        .toList());
    }
}
