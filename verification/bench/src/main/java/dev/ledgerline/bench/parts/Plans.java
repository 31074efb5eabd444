package dev.ledgerline.bench.parts;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.Oracle;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.Arrivals;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Directories;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans with nothing else going on. */
public final class Plans {
    private static final int DAYS_PLANNED = 7;
    private static final int PLANS_PER_ROUND = 201;
    private static final int STARTS = 3;
    private static final LoadSettings NO_LOAD = LoadSettings.appends(1);

    private Plans() {}

    /** Moves this process to the coordinator's cores, and plans in it. */
    public static List<Figure> inProcess(Workspace workspace, ClusterSettings settings) {
        settings.cores().pinThisProcess();
        TableSpec spec;
        try (EmbeddedPlanner planner = embed(workspace, settings)) {
            spec = planner.spec();
        }
        if (settings.cold()) {
            Directories.evict(workspace.tableFolder());
        }
        long version = new Windows(spec).lastVersion();
        Oracle oracle = Oracle.afterAppends(spec, 1, 0);
        try (EmbeddedPlanner planner = embed(workspace, settings)) {
            return new PlanTimings(
                            new Shipments(spec),
                            query -> planner.plan(query, At.version(version)),
                            query -> oracle.answer(query, version))
                    .measure(planner.batches(At.version(version)));
        }
    }

    /** Small plans through a coordinator, one at a time, once it has seen their columns and come to rest. */
    public static List<Figure> small(Workspace workspace, ClusterSettings settings) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(NO_LOAD)) {
            SplittableRandom random = new SplittableRandom(1);
            planRound(session, random);
            cluster.awaitIdle();
            planRound(session, random);
            List<Figure> figures = planRound(session, random);
            Timing.requireRight(session.history());
            return figures;
        }
    }

    /** Whole days through a coordinator, in both encodings: as it starts, and again once it has come to rest. */
    public static List<Figure> large(Workspace workspace, ClusterSettings settings) {
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(NO_LOAD)) {
            List<Observation> json = planDays(session, PlanFormat.JSON_LINES, 0);
            List<Observation> arrow = planDays(session, PlanFormat.COMPACT_ARROW, DAYS_PLANNED);
            cluster.awaitIdle();
            List<Observation> warmJson = planDays(session, PlanFormat.JSON_LINES, 0);
            List<Observation> warmArrow = planDays(session, PlanFormat.COMPACT_ARROW, DAYS_PLANNED);
            Timing.requireRight(session.history());
            return List.of(
                    Measure.JSON_FIRST_FILE.ofSeconds(firstFileSeconds(json)),
                    Measure.JSON_RATE.of(millionsPerSecond(json)),
                    Measure.ARROW_FIRST_FILE.ofSeconds(firstFileSeconds(arrow)),
                    Measure.ARROW_RATE.of(millionsPerSecond(arrow)),
                    Measure.JSON_RATE_WARM.of(millionsPerSecond(warmJson)),
                    Measure.ARROW_RATE_WARM.of(millionsPerSecond(warmArrow)),
                    Measure.PEAK_RSS.ofBytes(cluster.peakResidentBytes()));
        }
    }

    /** Medians of a few starts, each with an empty local directory. */
    public static List<Figure> afterStart(Workspace workspace, ClusterSettings settings) {
        List<Double> health = new ArrayList<>();
        List<Double> plan = new ArrayList<>();
        List<Double> needle = new ArrayList<>();
        List<Observation> expected;
        List<String> conditions;
        try (Cluster cluster = new Cluster(workspace, settings);
                Session session = cluster.newSession(NO_LOAD)) {
            Queries queries = new Queries(session.model());
            SplittableRandom random = new SplittableRandom(1);
            List<Query> asked = List.of(queries.minutes(random, session.newestPosition()), queries.needle(random));
            expected = asked.stream()
                    .map(query ->
                            session.plan(RequestClass.FINAL_CHECK, query, PlanFormat.JSON_LINES, session.nowMicros()))
                    .toList();
            conditions = asked.stream().map(session::sql).toList();
            Timing.requireRight(session.history());
        }
        for (int start = 0; start < STARTS; start++) {
            // A session would first ask for the table's description and history.
            try (Cluster cluster = new Cluster(workspace, settings);
                    LedgerlineClient client = LedgerlineClient.connect(cluster.urls())) {
                health.add(cluster.secondsSinceStart());
                repeat(client.table(workspace.table()), conditions.get(0), expected.get(0));
                plan.add(cluster.secondsSinceStart());
                repeat(client.table(workspace.table()), conditions.get(1), expected.get(1));
                needle.add(cluster.secondsSinceStart());
            }
        }
        return List.of(
                Measure.START_TO_HEALTH.ofSeconds(Timing.median(health)),
                Measure.START_TO_PLAN.ofSeconds(Timing.median(plan)),
                Measure.START_TO_NEEDLE.ofSeconds(Timing.median(needle)));
    }

    private static void repeat(TableClient table, String condition, Observation earlier) {
        Fingerprint.Builder files = new Fingerprint.Builder();
        try (Plan plan = table.plan(PlanRequest.where(condition))) {
            plan.forEach(file -> files.add(file.path(), file.size()));
        }
        Fingerprint right = Objects.requireNonNull(earlier.answer());
        if (right.falseFiles().isEmpty() && !files.build().equals(right)) {
            throw new IllegalStateException(
                    "The plan of [" + condition + "] is " + files.build() + " instead of " + right + ".");
        }
    }

    private static EmbeddedPlanner embed(Workspace workspace, ClusterSettings settings) {
        return new EmbeddedPlanner(
                workspace.store(), workspace.table(), workspace.newFolder("local"), settings.spillCapBytes());
    }

    private static List<Figure> planRound(Session session, SplittableRandom random) {
        Queries queries = new Queries(session.model());
        return List.of(
                Measure.NEEDLE_WARM.ofSeconds(medianWait(session, RequestClass.NEEDLE, () -> queries.needle(random))),
                Measure.HOUR_WARM.ofSeconds(medianWait(session, RequestClass.LAST_HOUR, queries::pastHour)));
    }

    private static double medianWait(Session session, RequestClass type, Supplier<Query> query) {
        return Timing.median(Stream.generate(query)
                .limit(PLANS_PER_ROUND)
                .map(next -> session.plan(type, next, PlanFormat.JSON_LINES, session.nowMicros())
                                .waitMicros()
                        / 1e6)
                .toList());
    }

    /** Each day is planned once, so that a cold run stays cold. */
    private static List<Observation> planDays(Session session, PlanFormat format, int skippedDays) {
        return IntStream.range(0, DAYS_PLANNED)
                .mapToLong(day -> Arrivals.FIRST_DAY + skippedDays + day)
                .mapToObj(day ->
                        session.plan(RequestClass.WHOLE_DAY, Query.ALL.onDays(day, day), format, session.nowMicros()))
                .toList();
    }

    private static double firstFileSeconds(List<Observation> plans) {
        return Timing.median(
                plans.stream().map(plan -> plan.firstFileMicros() / 1e6).toList());
    }

    private static double millionsPerSecond(List<Observation> plans) {
        return Timing.median(plans.stream()
                .map(plan -> (double) plan.files() / plan.waitMicros())
                .toList());
    }
}
