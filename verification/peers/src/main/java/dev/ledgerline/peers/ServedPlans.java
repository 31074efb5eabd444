package dev.ledgerline.peers;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.Latencies;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.parts.Measure;
import dev.ledgerline.bench.parts.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** Puts the main job's small plans to a server, alone and beside its commits, and checks every answer. */
final class ServedPlans {
    static final LoadSettings LOAD = LoadSettings.mainJob(Duration.ZERO, Duration.ZERO);
    /** Enough to keep four cores busy. */
    static final int CLIENTS = 12;

    private static final Duration WARM_UP = Duration.ofSeconds(30);
    private static final Duration RATE_TIME = Duration.ofSeconds(8);
    private static final Duration WAIT_TIME = Duration.ofSeconds(40);
    private static final List<RequestClass> MIX = List.of(
            RequestClass.NEEDLE, RequestClass.RANGE_OR_PREFIX, RequestClass.MINUTES, RequestClass.DAY_AND_COLUMN);

    /** Safe to share between threads. */
    interface Server {
        Planned plan(Query query);
    }

    record Planned(long version, Fingerprint files) {}

    private final Shipments table;
    private final Server server;
    private final Queries queries;
    private final AtomicLong newest;
    private final SplittableRandom seeds = new SplittableRandom(1);
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final long startNanos = System.nanoTime();
    private volatile boolean ended;

    ServedPlans(Shipments table, Server server) {
        this.table = table;
        this.server = server;
        this.queries = new Queries(table);
        this.newest = new AtomicLong(header(table).baseVersion());
    }

    static History.Header header(Shipments table) {
        return new History.Header(table.spec(), LOAD, new Windows(table.spec()).lastVersion());
    }

    List<Figure> measureAtRest() {
        return checked(atRest());
    }

    /** @param commit makes the workload's commit with a number, and returns its version */
    List<Figure> measure(LongUnaryOperator commit) {
        List<Figure> figures = atRest();
        try (Threads threads = new Threads("load")) {
            Future<?> commits = threads.run(() -> commitSteadily(commit));
            figures.add(Measure.SMALL_P99_BESIDE_COMMITS.of(worstP99(threads)));
            long versionBefore = newest.get();
            long began = nowMicros();
            figures.add(Measure.MIX_RATE_BESIDE_COMMITS.of(rate(MIX, RATE_TIME)));
            figures.add(
                    Measure.COMMIT_RATE_BESIDE_PLANS.of((newest.get() - versionBefore) * 1e6 / (nowMicros() - began)));
            ended = true;
            Threads.await(commits);
        }
        return checked(figures);
    }

    private List<Figure> atRest() {
        rate(MIX, WARM_UP);
        List<Figure> figures = new ArrayList<>();
        List<Measure> rates =
                List.of(Measure.NEEDLE_RATE, Measure.RANGE_RATE, Measure.MINUTES_RATE, Measure.DAY_AND_COLUMN_RATE);
        for (int type = 0; type < MIX.size(); type++) {
            figures.add(rates.get(type).of(rate(List.of(MIX.get(type)), RATE_TIME)));
        }
        figures.add(Measure.MIX_RATE.of(rate(MIX, RATE_TIME)));
        return figures;
    }

    private List<Figure> checked(List<Figure> figures) {
        Timing.requireRight(new History(header(table), List.copyOf(observations)));
        return figures;
    }

    private double rate(List<RequestClass> types, Duration time) {
        List<? extends RandomGenerator> clients = seeds.splits(CLIENTS).toList();
        long began = nowMicros();
        AtomicLong answered = new AtomicLong();
        Threads.forEach("analyst", CLIENTS, CLIENTS, client -> {
            while (nowMicros() < began + time.toMillis() * 1_000) {
                plan(types, clients.get(client), nowMicros());
                answered.incrementAndGet();
            }
        });
        return answered.get() * 1e6 / (nowMicros() - began);
    }

    /** Open loop, at the main job's rate. */
    private double worstP99(Threads threads) {
        List<Future<Observation>> asked = new ArrayList<>();
        long began = nowMicros();
        for (double second = 0;
                second < WAIT_TIME.toSeconds();
                second += seeds.nextExponential() / LOAD.smallPlanRate()) {
            long due = began + (long) (second * 1e6);
            RandomGenerator random = seeds.split();
            Threads.sleepUntil(startNanos + due * 1_000);
            asked.add(threads.submit(() -> plan(MIX, random, due)));
        }
        List<Observation> plans = asked.stream().map(Threads::await).toList();
        return MIX.stream()
                .map(type -> plans.stream().filter(plan -> plan.type() == type).toList())
                .mapToDouble(ofOneType -> Latencies.ofWaits(ofOneType).p99())
                .max()
                .orElseThrow();
    }

    private Observation plan(List<RequestClass> types, RandomGenerator random, long due) {
        RequestClass type = types.get(random.nextInt(types.size()));
        Query query = type.smallQuery(queries, random, table.spec().rows());
        long floor = newest.get();
        Planned plan = server.plan(query);
        Observation seen =
                new Observation(type, 0, query, due, nowMicros() - due, 0, floor, plan.version, plan.files, 0, null);
        observations.add(seen);
        return seen;
    }

    private void commitSteadily(LongUnaryOperator commit) {
        long began = nowMicros();
        for (long number = 0; !ended; number++) {
            long due = began + (long) (number * 1e6 / LOAD.commitRate());
            Threads.sleepUntil(startNanos + due * 1_000);
            long version = commit.applyAsLong(number);
            long floor = newest.getAndSet(version);
            observations.add(new Observation(
                    RequestClass.COMMIT, number, null, due, nowMicros() - due, 0, floor, version, null, 0, null));
        }
    }

    private long nowMicros() {
        return (System.nanoTime() - startNanos) / 1_000;
    }
}
