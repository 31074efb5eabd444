package dev.ledgerline.bench.company;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.Latencies;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Commits one file at a time to the busy tables, and checks afterwards that each holds what was acknowledged. Thread-safe. */
final class BusyTables {
    private static final int READERS = 16;

    private final List<TableClient> tables;
    private final List<Map<Long, String>> pathsByVersion;
    private final AtomicLong commits = new AtomicLong();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();

    /** @param clients take the tables in turn */
    BusyTables(List<LedgerlineClient> clients, int count) {
        this.tables = IntStream.range(0, count)
                .mapToObj(table -> clients.get(table % clients.size()).table(OtherTables.name(table)))
                .toList();
        this.pathsByVersion = Stream.<Map<Long, String>>generate(
                        () -> new ConcurrentHashMap<>(Map.of(1L, OtherTables.FIRST_FILE)))
                .limit(count)
                .toList();
    }

    void commitToEach() {
        Threads.forEach("busy", READERS, tables.size(), table -> commit(table, System.nanoTime()));
    }

    /** Commits to tables at random, open loop, until told to stop. Returns the waits of the commits after {@code warmUp}. */
    Latencies commitSteadily(double perSecond, Duration warmUp, BooleanSupplier goOn) {
        Random random = new Random(commits.get());
        List<Future<Long>> waits = new ArrayList<>();
        long startNanos = System.nanoTime();
        try (Threads writers = new Threads("busy")) {
            while (goOn.getAsBoolean()) {
                long dueNanos = startNanos + (long) (waits.size() * 1e9 / perSecond);
                int table = random.nextInt(tables.size());
                Threads.sleepUntil(dueNanos);
                waits.add(writers.submit(() -> commit(table, dueNanos)));
            }
            List<Long> micros = waits.stream().map(Threads::await).toList();
            return Latencies.of(
                    micros.stream()
                            .skip((long) (warmUp.toSeconds() * perSecond))
                            .toList(),
                    wait -> wait);
        }
    }

    /** Sends each of them a commit at the moment of {@code event}. */
    Latencies commitAllAfter(Runnable event, List<Integer> chosen) {
        try (Threads writers = new Threads("busy")) {
            long dueNanos = System.nanoTime();
            event.run();
            List<Future<Long>> waits = chosen.stream()
                    .map(table -> writers.submit(() -> commit(table, dueNanos)))
                    .toList();
            return Latencies.of(waits, Threads::await);
        }
    }

    Map<String, List<Integer>> bySequencer() {
        List<String> sequencers = Threads.map("busy", READERS, tables.size(), table -> tables.get(table)
                .describe()
                .sequencer());
        return IntStream.range(0, tables.size()).boxed().collect(Collectors.groupingBy(sequencers::get));
    }

    long commits() {
        return commits.get();
    }

    /** For when all commits have been answered. */
    List<String> problems() {
        Threads.forEach("busy", READERS, tables.size(), this::check);
        return List.copyOf(problems);
    }

    private void check(int table) {
        Map<Long, String> acknowledged = pathsByVersion.get(table);
        try (Plan plan = tables.get(table).plan(PlanRequest.ALL)) {
            List<String> planned =
                    plan.toList().stream().map(DataFile::path).sorted().toList();
            if (plan.version() != acknowledged.size()
                    || !planned.equals(acknowledged.values().stream().sorted().toList())) {
                problems.add("%s has %d files at version %d, which are not those of its %d acknowledged commits."
                        .formatted(OtherTables.name(table), planned.size(), plan.version(), acknowledged.size()));
            }
        }
    }

    /** Returns the wait, in microseconds. */
    private long commit(int table, long dueNanos) {
        String path = "file-" + commits.incrementAndGet();
        try {
            long version = tables.get(table).commit(Actions.jsonLines(OtherTables.addOf(path)));
            if (pathsByVersion.get(table).put(version, path) != null) {
                problems.add(OtherTables.name(table) + " acknowledged version " + version + " twice.");
            }
        } catch (LedgerlineException e) {
            problems.add("A commit to " + OtherTables.name(table) + " failed: " + e.detail());
        }
        return (System.nanoTime() - dueNanos) / 1_000;
    }
}
