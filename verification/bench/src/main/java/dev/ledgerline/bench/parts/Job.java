package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Recovery;
import dev.ledgerline.bench.history.Report;
import dev.ledgerline.bench.history.Window;
import dev.ledgerline.bench.load.Fleet;
import dev.ledgerline.bench.load.HeapRoom;
import dev.ledgerline.bench.load.LoadGenerator;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.FaultSchedule;
import dev.ledgerline.bench.rig.Monitor;
import dev.ledgerline.bench.rig.RelayedStore;
import dev.ledgerline.bench.rig.TimeUse;
import dev.ledgerline.bench.rig.Workspace;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A whole load against a cluster on this machine: starts it, drives it, reports, and checks every answer. */
public final class Job {
    /** A finished run. It is {@code right} if every request was answered, and rightly. */
    public record Outcome(
            History history,
            List<FaultSchedule.Done> faults,
            List<Monitor.Sample> samples,
            long peakResidentBytes,
            boolean right) {
        /** See {@link Recovery#printAgainst}. */
        public void printRecoveryAgainst(History baseline, PrintWriter out) {
            faults.forEach(done -> new Recovery(history).printAgainst(baseline, done.describe(), done.atMicros(), out));
        }
    }

    /** Time for the writers' threads to start before the first request is due. */
    private static final long LEAD_MILLIS = 1_000;

    private static final int LOG_LINES_SHOWN = 20;

    private Job() {}

    /** Keeps the history, the time series and the coordinators' log in {@code output}, if there is one. */
    public static Outcome run(
            Workspace workspace, ClusterSettings settings, LoadSettings load, @Nullable Path output, PrintWriter out) {
        try (Cluster cluster = new Cluster(workspace, settings)) {
            return run(workspace, cluster, settings, load, output, out);
        }
    }

    /** The same on a cluster that is running, and stays so. */
    public static Outcome run(
            Workspace workspace,
            Cluster cluster,
            ClusterSettings settings,
            LoadSettings load,
            @Nullable Path output,
            PrintWriter out) {
        try (Session session = cluster.newSession(load);
                Monitor monitor = new Monitor(cluster, workspace, session);
                TimeUse timeUse = new TimeUse(cluster, workspace, settings.cores(), session::nowMicros);
                Threads timers = new Threads("job")) {
            describe(session.model().spec(), workspace, settings, out);
            HeapRoom.makeFor(session);
            Duration lead = Duration.ofMillis(LEAD_MILLIS + load.writers());
            Lines.print(
                    out,
                    "The load begins %.1f s after the coordinators' launch",
                    cluster.secondsSinceStart() + lead.toMillis() / 1e3);
            Instant start = Instant.now().plus(lead);
            long startNanos = System.nanoTime() + lead.toNanos();
            Future<String> warmUpTraffic = timers.submit(() -> {
                Threads.sleepUntil(startNanos + load.warmUp().toNanos());
                return takeTraffic(workspace);
            });
            History history;
            List<FaultSchedule.Done> faults;
            try (FaultSchedule schedule = new FaultSchedule(cluster, session.table(), settings.faults(), startNanos)) {
                history = LoadGenerator.run(session, Fleet.ALONE, start);
                faults = schedule.await();
            }
            String trafficBefore = Threads.await(warmUpTraffic);
            String traffic = takeTraffic(workspace);
            Report report = new Report(history);
            report.printFigures(out);
            List<Window> windows = Window.aroundMerges(history);
            for (Window window : windows) {
                report.printWindow(window, out);
                timeUse.print(window, out);
            }
            if (windows.isEmpty()) {
                timeUse.print(Window.measured(history), out);
            }
            for (FaultSchedule.Done done : faults) {
                new Recovery(history).print(done.describe(), done.atMicros(), out);
            }
            Lines.print(out, "%n%s", traffic);
            monitor.printTotals(out);
            printTerms(cluster.log(), out);
            if (output != null) {
                Lines.toFile(output.resolve("latency.csv"), report::printTimeline);
                Lines.toFile(output.resolve("resources.csv"), monitor::printSamples);
                Lines.toFile(
                        output.resolve("coordinators.log"), log -> cluster.log().forEach(log::println));
                if (!traffic.isEmpty()) {
                    Lines.toFile(output.resolve("relay.log"), log -> log.print(trafficBefore + "\n" + traffic));
                }
                history.writeTo(output.resolve("history.jsonl"));
            }
            boolean right = report.printVerdict(out);
            if (!right) {
                List<String> log = cluster.log();
                Lines.print(out, "The coordinators' log ends:");
                log.stream()
                        .skip(Math.max(0, log.size() - LOG_LINES_SHOWN))
                        .forEach(line -> Lines.print(out, "  %s", line));
            }
            return new Outcome(history, faults, monitor.samples(), cluster.peakResidentBytes(), right);
        }
    }

    /** A table that keeps its first sequencer has one. */
    private static void printTerms(List<String> log, PrintWriter out) {
        Lines.print(
                out,
                "Terms begun: %d",
                log.stream().filter(line -> line.contains(" - Sequencing ")).count());
        log.stream()
                .filter(line -> line.contains(" - Took "))
                .limit(LOG_LINES_SHOWN)
                .forEach(line -> Lines.print(out, "  %s", line));
    }

    private static String takeTraffic(Workspace workspace) {
        return workspace.relayedStore().map(RelayedStore::takeReport).orElse("");
    }

    private static void describe(TableSpec spec, Workspace workspace, ClusterSettings settings, PrintWriter out) {
        Lines.print(
                out,
                "%,d live files, %,d removal records, %d columns, %s layout, %s schema%s",
                spec.files(),
                spec.removed(),
                spec.columns(),
                spec.layout(),
                spec.schema(),
                spec.grown() ? ", grown through commits" : "");
        Lines.print(
                out,
                "%d x %,d MiB of coordinator%s, %s, %s store, %s page cache",
                settings.coordinators(),
                settings.memoryBytes() >> 20,
                settings.launcher() == null ? "" : " from " + settings.launcher(),
                settings.cores(),
                workspace.profile(),
                settings.cold() ? "cold" : "warm");
        if (settings.cores().equals(CpuSet.UNPINNED)) {
            Lines.print(out, "The load runs on the coordinator's cores, which lengthens the waits.");
        }
    }
}
