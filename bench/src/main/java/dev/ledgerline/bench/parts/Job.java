package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Report;
import dev.ledgerline.bench.load.Fleet;
import dev.ledgerline.bench.load.LoadGenerator;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.Monitor;
import dev.ledgerline.bench.rig.Workspace;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole load against a cluster on this machine: starts it, drives it, reports, and checks every answer. */
public final class Job {
    /** A finished run. It is {@code right} if every request was answered, and rightly. */
    public record Outcome(History history, List<Monitor.Sample> samples, long peakResidentBytes, boolean right) {}

    /** Time for the writers' threads to start before the first request is due. */
    private static final long LEAD_MILLIS = 1_000;

    private static final int LOG_LINES_SHOWN = 20;

    private Job() {}

    /** Keeps the history, the time series and the coordinators' log in {@code output}, if there is one. */
    public static Outcome run(
            Workspace workspace, ClusterSettings settings, LoadSettings load, @Nullable Path output, PrintWriter out) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(load);
                Monitor monitor = new Monitor(cluster, workspace, session)) {
            describe(session.model().spec(), settings, out);
            History history =
                    LoadGenerator.run(session, Fleet.ALONE, Instant.now().plusMillis(LEAD_MILLIS + load.writers()));
            Report report = new Report(history);
            report.printFigures(out);
            monitor.printTotals(out);
            if (output != null) {
                Lines.toFile(output.resolve("latency.csv"), report::printTimeline);
                Lines.toFile(output.resolve("resources.csv"), monitor::printSamples);
                Lines.toFile(
                        output.resolve("coordinators.log"), log -> cluster.log().forEach(log::println));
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
            return new Outcome(history, monitor.samples(), cluster.peakResidentBytes(), right);
        }
    }

    private static void describe(TableSpec spec, ClusterSettings settings, PrintWriter out) {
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
                "%d x %,d MiB of coordinator, %s, %s page cache",
                settings.coordinators(),
                settings.memoryBytes() >> 20,
                settings.cores(),
                settings.cold() ? "cold" : "warm");
        if (settings.cores().equals(CpuSet.UNPINNED)) {
            Lines.print(out, "The load runs on the coordinator's cores, which lengthens the waits.");
        }
    }
}
