package dev.ledgerline.bench.parts;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.history.Latencies;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Monitor.Sample;
import dev.ledgerline.bench.rig.Workspace;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A long run, cut into equal periods, so that anything that creeps upwards shows. */
public final class Drift {
    private static final int PERIODS = 6;

    private Drift() {}

    public static void shortenRetention(Workspace workspace, ClusterSettings settings, Duration retention) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(LoadSettings.appends(1))) {
            session.table().alter(new TableChange(List.of(), retention));
        }
    }

    public static void print(Job.Outcome run, PrintWriter out) {
        LoadSettings load = run.history().header().load();
        Lines.print(
                out,
                "%n%8s %9s %14s %14s %14s %8s %6s %10s %12s",
                "until s",
                "commits",
                "commit p99 ms",
                "small p99 ms",
                "older p99 ms",
                "RSS MiB",
                "runs",
                "store MiB",
                "written MiB");
        for (int period = 0; period < PERIODS; period++) {
            long from = load.warmUp().toSeconds() + load.duration().toSeconds() * period / PERIODS;
            long to = load.warmUp().toSeconds() + load.duration().toSeconds() * (period + 1) / PERIODS;
            List<Observation> due = run.history().observations().stream()
                    .filter(seen -> seen.dueMicros() >= from * 1_000_000 && seen.dueMicros() < to * 1_000_000)
                    .toList();
            List<Sample> samples = run.samples().stream()
                    .filter(at -> at.second() >= from && at.second() < to)
                    .toList();
            Latencies commits = waits(due, type -> type == RequestClass.COMMIT);
            Lines.print(
                    out,
                    "%8d %,9d %14.1f %14.1f %14.1f %,8d %6d %,10d %,12d",
                    to,
                    commits.count(),
                    commits.p99(),
                    waits(due, RequestClass::isSmallPlan).p99(),
                    waits(due, type -> type == RequestClass.OLDER_VERSION).p99(),
                    most(samples, Sample::residentBytes) >> 20,
                    most(samples, Sample::runs),
                    most(samples, Sample::storedBytes) >> 20,
                    most(samples, Sample::writtenBytes) >> 20);
        }
        printAmplification(run, out);
    }

    private static void printAmplification(Job.Outcome run, PrintWriter out) {
        long files = (long) run.history().answered(RequestClass.COMMIT).size()
                * run.history().header().load().filesPerCommit();
        if (files > 0 && !run.samples().isEmpty()) {
            double written = (double) most(run.samples(), Sample::writtenBytes) / files;
            double stored = (double) run.samples().get(0).storedBytes()
                    / run.history().header().table().rows();
            Lines.print(
                    out,
                    "Written for each file committed: %,.0f bytes, %.1f times what a compacted file takes",
                    written,
                    written / stored);
        }
    }

    private static Latencies waits(List<Observation> observations, Predicate<RequestClass> types) {
        return Latencies.ofWaits(
                observations.stream().filter(seen -> types.test(seen.type())).toList());
    }

    private static long most(List<Sample> samples, ToLongFunction<Sample> value) {
        return samples.stream().mapToLong(value).max().orElse(0);
    }
}
