package dev.ledgerline.bench.upkeep;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Fault;
import dev.ledgerline.bench.rig.FaultSchedule;
import dev.ledgerline.bench.rig.Footprint;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.rows.Shipments;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.source.Source;
import dev.ledgerline.rows.source.TextOptions;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs writers and corrections against a table with automatic upkeep, while workers and sequencers are killed. */
public final class UpkeepRun {
    private static final Duration RETENTION = Duration.ofMinutes(2);
    private static final Duration CORRECTIONS_APART = Duration.ofSeconds(4);
    private static final Duration MEAN_AGE_OF_CORRECTED = Duration.ofSeconds(10);
    private static final Duration RESTART_AFTER = Duration.ofSeconds(2);
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(4);
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int WRITING_THREADS = 3;
    private static final int COMMITS_IN_FLIGHT = 20;
    private static final int SHOWN_PERIODS = 30;

    /**
     * The load.
     *
     * @param killsApart between two kills, of a worker and of the sequencer by turns; zero for none
     */
    public record Settings(
            Duration duration,
            int filesPerSecond,
            int workers,
            long targetFileBytes,
            boolean corrects,
            Duration killsApart,
            long seed) {}

    private final Cluster cluster;
    private final LedgerlineClient client;
    private final Settings settings;
    private final PrintWriter out;
    private final TableClient table;
    private final TableFolder folder;
    private final Model model = new Model();
    private final Ingest ingest;
    private final Corrections corrections;
    private final Auditor auditor;
    private final Timeline timeline;
    private final Map<String, List<Double>> seconds = new ConcurrentSkipListMap<>();
    private final long startNanos;
    private volatile double writingSeconds;

    private UpkeepRun(Cluster cluster, LedgerlineClient client, Engine engine, Settings settings, PrintWriter out) {
        this.cluster = cluster;
        this.client = client;
        this.settings = settings;
        this.out = out;
        table = client.create(Workspace.TABLE, definition(engine, settings));
        folder = new TableFolder(table.describe().location());
        ingest = new Ingest(table, folder, model);
        double meanCommits =
                (double) MEAN_AGE_OF_CORRECTED.toSeconds() * settings.filesPerSecond / Ingest.FILES_PER_COMMIT;
        corrections = new Corrections(client, table, model, random -> ingest.recentEvent(random, meanCommits));
        auditor = new Auditor(table, folder, engine);
        ingest.commit(0, ingest.write(engine, 0));
        timeline = new Timeline(out);
        startNanos = System.nanoTime();
    }

    /** Returns whether every version was right, no write failed, and upkeep came to an end. */
    public static boolean run(Workspace workspace, ClusterSettings coordinators, Settings settings, PrintWriter out) {
        try (Cluster cluster = new Cluster(workspace, coordinators);
                LedgerlineClient client = LedgerlineClient.connect(cluster.urls());
                Engine engine = Engine.open()) {
            UpkeepRun run = new UpkeepRun(cluster, client, engine, settings, out);
            run.load(workspace);
            List<String> faults = run.settle();
            faults.forEach(fault -> Lines.print(out, "WRONG: %s", fault));
            if (faults.isEmpty()) {
                Lines.print(out, "The rows of all %,d versions were right.", run.auditor.version());
            }
            return faults.isEmpty();
        }
    }

    private static TableDefinition definition(Engine engine, Settings settings) {
        Path sample = Shipments.save(engine, Events.select(Events.range(0, 1), 0), "parquet");
        return TableDefinition.of(
                        Source.schemaOf(engine, List.of(sample), TextOptions.DEFAULTS, Map.of()), List.of("day"))
                .withRetention(RETENTION)
                .withProperties(Map.of(
                        UpkeepSettings.UPKEEP, UpkeepSettings.AUTOMATIC,
                        UpkeepSettings.CLUSTER_BY, Events.CLUSTER_COLUMN,
                        UpkeepSettings.TARGET_FILE_SIZE, Long.toString(settings.targetFileBytes)));
    }

    private void load(Workspace workspace) {
        try (Threads threads = new Threads("load");
                FaultSchedule faults = new FaultSchedule(
                        cluster,
                        table,
                        kills(2).stream()
                                .map(at -> new Fault(Fault.Harm.KILL, Fault.Whom.SEQUENCER, at, at.plus(RESTART_AFTER)))
                                .toList(),
                        startNanos)) {
            List<Future<?>> actors = new ArrayList<>();
            actors.add(threads.run(this::keepWorkers));
            actors.add(threads.run(() -> every(Duration.ofSeconds(1), () -> timeline.saw(table.upkeep()))));
            actors.add(threads.run(() -> every(
                    settings.duration.dividedBy(SHOWN_PERIODS),
                    () -> timeline.endPeriod(
                            secondsSince(startNanos), table.upkeep().bytes(), Footprint.of(cluster, workspace)))));
            IntStream.rangeClosed(1, WRITING_THREADS)
                    .forEach(first -> actors.add(threads.run(() -> write(first, threads))));
            if (settings.corrects) {
                actors.add(threads.run(() -> correct("merge", corrections::merge)));
                actors.add(threads.run(() -> correct("delete", corrections::delete)));
                actors.add(threads.run(() -> correct("merge kept open for 1 s", corrections::plan)));
            }
            for (boolean isOver = false; !isOver; ) {
                auditor.catchUp();
                Threads.sleep(POLL);
                isOver = actors.stream().allMatch(Future::isDone);
                actors.stream().filter(Future::isDone).forEach(Threads::await);
            }
            Lines.print(
                    out,
                    "%,d files in %.0f s. Killed: %d workers, %d sequencers.",
                    commits() * Ingest.FILES_PER_COMMIT,
                    writingSeconds,
                    kills(1).size(),
                    faults.await().size());
        }
        seconds.forEach((name, times) -> {
            List<Double> sorted = times.stream().sorted().toList();
            Lines.print(
                    out,
                    "%s: %d times, median %.1f s, longest %.1f s",
                    name,
                    sorted.size(),
                    sorted.get(sorted.size() / 2),
                    sorted.get(sorted.size() - 1));
        });
    }

    private long commits() {
        return Math.max(1, settings.duration.toSeconds() * settings.filesPerSecond / Ingest.FILES_PER_COMMIT);
    }

    private void write(int first, Threads threads) {
        try (Engine engine = Engine.open()) {
            engine.execute("SET threads = 1");
            List<Future<?>> commits = new ArrayList<>();
            for (long next = first; next < commits(); next += WRITING_THREADS) {
                long number = next;
                Threads.sleepUntil(startNanos
                        + TimeUnit.SECONDS.toNanos(number * Ingest.FILES_PER_COMMIT) / settings.filesPerSecond);
                List<LocalFile> files = ingest.write(engine, number);
                commits.add(threads.run(() -> timeline.committed(ingest.commit(number, files))));
                if (commits.size() > COMMITS_IN_FLIGHT) {
                    Threads.await(commits.remove(0));
                }
            }
            commits.forEach(Threads::await);
            writingSeconds = secondsSince(startNanos);
        }
    }

    private void correct(String name, Consumer<Random> correction) {
        Random random = new Random(settings.seed + name.hashCode());
        every(CORRECTIONS_APART, () -> {
            Threads.sleep(Duration.ofMillis(random.nextLong(CORRECTIONS_APART.toMillis() / 2)));
            long began = System.nanoTime();
            correction.accept(random);
            seconds.computeIfAbsent(name, first -> new ArrayList<>()).add(secondsSince(began));
        });
    }

    private void every(Duration period, Runnable step) {
        for (long began = System.nanoTime();
                began - startNanos < settings.duration.toNanos();
                began = System.nanoTime()) {
            step.run();
            Threads.sleepUntil(began + period.toNanos());
        }
    }

    /** The times of every other kill, from that one on. */
    private List<Duration> kills(int first) {
        return settings.killsApart.isZero()
                ? List.of()
                : Stream.iterate(
                                settings.killsApart.multipliedBy(first),
                                at -> at.compareTo(settings.duration) < 0,
                                at -> at.plus(settings.killsApart.multipliedBy(2)))
                        .toList();
    }

    private void keepWorkers() {
        Deque<Process> workers = new ArrayDeque<>(
                Stream.generate(cluster::startWorker).limit(settings.workers).toList());
        for (Duration at : kills(1)) {
            Threads.sleepUntil(startNanos + at.toNanos());
            Launcher.awaitExit(workers.remove(), Duration.ZERO);
            workers.add(cluster.startWorker());
        }
    }

    /** Waits for packing and then for vacuum to end, and returns all that was wrong. */
    private List<String> settle() {
        long endNanos = System.nanoTime();
        boolean isPacked = await(() -> {
            boolean isDone = table.upkeep().backlogFiles() == 0;
            auditor.catchUp();
            return isDone;
        });
        long ingested = auditor.bytesWrittenBy("append");
        Lines.print(
                out,
                "%.0f s later: %,d files, %,d of them small, %s. One shipment's plan has %.1f.",
                secondsSince(endNanos),
                table.describe().liveFiles(),
                table.upkeep().smallFiles(),
                Sizes.describe(table.upkeep().bytes()),
                filesPerShipment());
        Lines.print(
                out,
                "For each of the %s ingested, packing wrote %.2f bytes and corrections %.2f.",
                Sizes.describe(ingested),
                (double) auditor.bytesWrittenBy(Auditor.PACKING) / ingested,
                (double) (auditor.bytesWrittenBy("merge") + auditor.bytesWrittenBy("delete")) / ingested);

        List<String> faults = auditor.faults(model, corrections.planned());
        if (!isPacked) {
            faults.add("Packing did not finish: " + table.upkeep());
        }
        table.alter(new TableChange(List.of(), Duration.ZERO));
        if (!await(() -> folder.store().list("day=", "", Integer.MAX_VALUE).stream()
                .noneMatch(auditor.packedPaths()::contains))) {
            faults.add("Vacuum left files that were packed.");
        }
        Digest expected = model.versions(auditor.version()).get((int) auditor.version());
        try (Query query = new Rows(client)
                .query("SELECT count(*), sum(%s)::BIGINT FROM %s".formatted(Digest.SQL, table.name()), At.newest())) {
            query.read(result -> {
                if (!result.next() || !expected.equals(new Digest(result.getLong(1), result.getLong(2)))) {
                    faults.add("After the vacuum, a query does not give the model's rows.");
                }
            });
        }
        return faults;
    }

    private double filesPerShipment() {
        return new Random(settings.seed)
                .longs(20, 0, commits() * Ingest.FILES_PER_COMMIT * Events.ROWS_PER_FILE)
                .map(event -> {
                    try (Plan plan = table.plan(PlanRequest.where("shipment_id = " + Events.shipmentOf(event)))) {
                        return plan.toList().size();
                    }
                })
                .average()
                .orElseThrow();
    }

    private static boolean await(BooleanSupplier condition) {
        for (long began = System.nanoTime(); System.nanoTime() - began < LONGEST_WAIT.toNanos(); Threads.sleep(POLL)) {
            if (condition.getAsBoolean()) {
                return true;
            }
        }
        return false;
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
