package dev.ledgerline.peers;

import dev.ledgerline.api.At;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.MergeTimes;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.Report;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Checkpoints;
import dev.ledgerline.bench.parts.EmbeddedPlanner;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.parts.Job;
import dev.ledgerline.bench.parts.Measure;
import dev.ledgerline.bench.parts.PlanTimings;
import dev.ledgerline.bench.parts.Timing;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.core.disk.Resources;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Ledgerline plans as a library, like the peers. It writes through a real 1 GiB coordinator, which shares the pinned
 * cores with its writers and workers, since the peers' writers run on those cores too.
 */
final class LedgerlineSteps implements Contestant {
    private static final long SPILL_CAP_BYTES = 20L << 30;
    private static final ClusterSettings CLUSTER =
            new ClusterSettings(1, 1L << 30, SPILL_CAP_BYTES, CpuSet.UNPINNED, false);

    private final Scenario scenario;
    private final Path base;
    private final Path withTail;

    LedgerlineSteps(Scenario scenario) {
        this.scenario = scenario;
        this.base = scenario.folder().resolve("base");
        this.withTail = scenario.folder().resolve("with-tail");
    }

    @Override
    public List<Figure> run(Step step) {
        return switch (step) {
            case BUILD -> build();
            case CHECKPOINT -> onCopy(base, this::checkpoint);
            case FULL_CHECKPOINT -> onCopy(withTail, this::fullCheckpoint);
            case PLANS -> onCopy(withTail, this::plans);
            case SERVED_PLANS -> onCopy(base, this::servedPlans);
            case MERGE -> onCopy(base, this::merge);
            case COMMITS -> onCopy(base, this::commits);
        };
    }

    private List<Figure> build() {
        try (Resources resources = Resources.temporary(Runtime.getRuntime().maxMemory(), SPILL_CAP_BYTES)) {
            Synthesizer.write(scenario.spec(), base.toString(), Workspace.TABLE, Synthesizer.RETENTION, resources);
        }
        return List.of();
    }

    private List<Figure> checkpoint(Workspace workspace) {
        List<Figure> figures = Checkpoints.measure(workspace, CLUSTER, false);
        workspace.keepIn(withTail);
        return figures.stream()
                .filter(figure -> figure.measure() != Measure.PEAK_LOCAL_DISK)
                .toList();
    }

    private List<Figure> fullCheckpoint(Workspace workspace) {
        double seconds;
        try (Cluster cluster = new Cluster(workspace, CLUSTER);
                LedgerlineClient client = LedgerlineClient.connect(cluster.urls())) {
            seconds = Timing.seconds(() -> client.table(Workspace.TABLE).checkpoint(true));
        }
        try (EmbeddedPlanner planner = embed(workspace)) {
            FormatSteps.require(
                    planner.plan(Query.ALL, At.newest()), scenario.oracle().answerAtNewest(Query.ALL));
        }
        return List.of(Measure.FULL_CHECKPOINT.ofSeconds(seconds));
    }

    private List<Figure> plans(Workspace workspace) {
        try (EmbeddedPlanner planner = embed(workspace)) {
            return new PlanTimings(
                            scenario.table(),
                            query -> planner.plan(query, At.newest()),
                            scenario.oracle()::answerAtNewest)
                    .measure(planner.batches(At.newest()));
        }
    }

    private List<Figure> servedPlans(Workspace workspace) {
        ClusterSettings pinned =
                new ClusterSettings(1, CLUSTER.memoryBytes(), SPILL_CAP_BYTES, scenario.cores(), false);
        try (Cluster cluster = new Cluster(workspace, pinned);
                Session session = cluster.newSession(ServedPlans.LOAD)) {
            Coordinator coordinator = new Coordinator(session);
            return new ServedPlans(scenario.table(), coordinator).measure(coordinator::commit);
        }
    }

    private record Coordinator(Session session) implements ServedPlans.Server {
        @Override
        public ServedPlans.Planned plan(Query query) {
            Observation seen =
                    session.plan(RequestClass.FINAL_CHECK, query, PlanFormat.COMPACT_ARROW, session.nowMicros());
            return new ServedPlans.Planned(seen.version(), Objects.requireNonNull(seen.answer(), seen.failure()));
        }

        long commit(long number) {
            return session.commit(session.table(), number, session.actions(number), session.nowMicros())
                    .version();
        }
    }

    private List<Figure> merge(Workspace workspace) {
        Job.Outcome run = load(workspace, LoadSettings.mergeOnly(scenario.mergeFiles(), false));
        return List.of(
                Measure.MERGE.ofSeconds(MergeTimes.of(run.history()).get(0).seconds()),
                Measure.PEAK_RSS.ofBytes(run.peakResidentBytes()));
    }

    private List<Figure> commits(Workspace workspace) {
        Job.Outcome run = load(
                workspace,
                LoadSettings.commitsOnly(
                        FormatSteps.COMMIT_WARM_UP, FormatSteps.COMMIT_TIME, LoadSettings.Removals.NONE));
        return List.of(
                Measure.COMMIT_RATE.of(new Report(run.history()).commitsPerSecond()),
                Measure.PEAK_RSS.ofBytes(run.peakResidentBytes()));
    }

    private static Job.Outcome load(Workspace workspace, LoadSettings load) {
        Job.Outcome run = Job.run(workspace, CLUSTER, load, null, new PrintWriter(Writer.nullWriter()));
        if (!run.right()) {
            Timing.requireRight(run.history());
        }
        return run;
    }

    private static EmbeddedPlanner embed(Workspace workspace) {
        return new EmbeddedPlanner(workspace.store(), Workspace.TABLE, workspace.newFolder("local"), SPILL_CAP_BYTES);
    }

    private List<Figure> onCopy(Path store, Function<Workspace, List<Figure>> step) {
        try (Workspace workspace = Workspace.copyOf(scenario.folder(), store, Workspace.TABLE)) {
            return step.apply(workspace);
        }
    }
}
