package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.load.LoadGenerator;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Monitor;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The checkpoint that falls due after 100 commits of 5,000 files, timed from the last commit's acknowledgement, and
 * then a full one.
 */
public final class Checkpoints {
    public static final int COMMITS = 100;
    public static final int FILES_PER_COMMIT = 5_000;

    private static final int WRITERS = 4;
    private static final Duration POLL = Duration.ofMillis(2);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private Checkpoints() {}

    public static List<Figure> measure(Workspace workspace, ClusterSettings settings, boolean alsoFull) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(LoadSettings.appends(FILES_PER_COMMIT));
                Monitor monitor = new Monitor(cluster, workspace, session)) {
            TableClient table = session.table();
            long start = advanceToCheckpoint(table);
            List<Figure> figures = new ArrayList<>();
            figures.add(Measure.LARGE_COMMITS.ofSeconds(Timing.seconds(() -> Threads.forEach(
                    "writer",
                    WRITERS,
                    COMMITS,
                    commit -> session.commit(table, commit, session.actions(commit), session.nowMicros())))));
            figures.add(Measure.CHECKPOINT.ofSeconds(Timing.seconds(() -> awaitCheckpoint(table, start + COMMITS))));
            if (alsoFull) {
                figures.add(Measure.FULL_CHECKPOINT.ofSeconds(Timing.seconds(() -> table.checkpoint(true))));
            }
            figures.add(Measure.PEAK_LOCAL_DISK.ofBytes(monitor.peakLocalDiskBytes()));
            figures.add(Measure.PEAK_RSS.ofBytes(cluster.peakResidentBytes()));
            readBack(session);
            Timing.requireRight(since(start, session.history()));
            return figures;
        }
    }

    /** Fills the checkpoint interval with empty commits, so that the next 100 are exactly one interval. */
    private static long advanceToCheckpoint(TableClient table) {
        long version = table.describe().version();
        while (version % COMMITS != 0) {
            version = table.commit(Actions.none());
        }
        awaitCheckpoint(table, version);
        return version;
    }

    private static void awaitCheckpoint(TableClient table, long version) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (table.describe().lastCheckpoint() < version) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("Version " + version + " got no checkpoint in " + PATIENCE + ".");
            }
            Threads.sleep(POLL);
        }
    }

    private static void readBack(Session session) {
        LoadGenerator.readBack(session);
        session.plan(
                RequestClass.NEEDLE,
                new Queries(session.model()).needle(new SplittableRandom(1)),
                PlanFormat.JSON_LINES,
                session.nowMicros());
    }

    private static History since(long version, History history) {
        History.Header header = history.header();
        return new History(new History.Header(header.table(), header.load(), version), history.observations());
    }
}
