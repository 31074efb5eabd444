package dev.ledgerline.bench.load;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.client.PlanFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/** The analysts and auditors. Each request has a thread to itself, so none waits for another. */
final class Analysts {
    private interface Question {
        void ask(RandomGenerator random, long dueMicros);
    }

    private static final List<RequestClass> SMALL_PLANS = List.of(
            RequestClass.NEEDLE, RequestClass.RANGE_OR_PREFIX, RequestClass.MINUTES, RequestClass.DAY_AND_COLUMN);

    private final Session session;
    private final Shard shard;
    private final Threads threads;
    private final LoadSettings settings;
    private final Queries queries;
    private final Windows windows;
    private final long baseVersion;

    Analysts(Session session, Shard shard, Threads threads) {
        this.session = session;
        this.shard = shard;
        this.threads = threads;
        this.settings = session.settings();
        this.queries = new Queries(session.model(), settings.mix().uniformKeys());
        this.windows = new Windows(session.model().spec());
        this.baseVersion = session.newestVersion();
    }

    List<Runnable> jobs() {
        SplittableRandom seeds = new SplittableRandom(
                Hashes.of(session.model().spec().seed() + session.workload().firstCommit(), shard.index()));
        return List.of(
                Double.isInfinite(settings.smallPlanRate())
                        ? withoutPause(settings.writers(), seeds.split(), this::planSmall)
                        : atRandom(settings.smallPlanRate(), seeds.split(), this::planSmall),
                atRandom(settings.auditRate(), seeds.split(), this::audit),
                evenly(
                        settings.hourPlanRate(),
                        seeds.split(),
                        (random, due) -> plan(RequestClass.LAST_HOUR, queries.lastHour(session.newestPosition()), due)),
                evenly(
                        settings.dayPlanRate(),
                        seeds.split(),
                        (random, due) -> plan(RequestClass.WHOLE_DAY, queries.wholeDay(random), due)),
                withoutPause(settings.mix().costlyClients(), seeds.split(), this::planCostly));
    }

    private void planSmall(RandomGenerator random, long dueMicros) {
        RequestClass type = smallClass(random);
        Query query = smallQuery(type, random);
        if (random.nextDouble() < settings.mix().statsShare()) {
            session.planWithStats(type, query, dueMicros);
        } else {
            plan(type, query, dueMicros);
        }
    }

    private void planCostly(RandomGenerator random, long dueMicros) {
        if (random.nextInt(3) == 0) {
            session.planWithStats(RequestClass.COSTLY, queries.rangeOrPrefix(random), dueMicros);
        } else {
            session.plan(RequestClass.COSTLY, queries.longList(random), PlanFormat.JSON_LINES, dueMicros);
        }
    }

    private void plan(RequestClass type, Query query, long dueMicros) {
        session.plan(type, query, settings.arrow() ? PlanFormat.COMPACT_ARROW : PlanFormat.JSON_LINES, dueMicros);
    }

    private void audit(RandomGenerator random, long dueMicros) {
        session.planAt(olderVersion(random), smallQuery(smallClass(random), random), dueMicros);
    }

    /** Any version of the synthetic history or of this run, if it is well within the table's retention. */
    private long olderVersion(RandomGenerator random) {
        long first = session.oldestReadableVersion();
        long synthetic = first == 0 ? windows.lastVersion() : 0;
        long firstOfRun = Math.max(first, baseVersion);
        long pick = random.nextLong(synthetic + session.newestVersion() - firstOfRun + 1);
        return pick < synthetic ? pick + 1 : firstOfRun + pick - synthetic;
    }

    private static RequestClass smallClass(RandomGenerator random) {
        return SMALL_PLANS.get(random.nextInt(SMALL_PLANS.size()));
    }

    private Query smallQuery(RequestClass type, RandomGenerator random) {
        return type.smallQuery(queries, random, session.newestPosition());
    }

    private Runnable withoutPause(int clients, SplittableRandom seeds, Question question) {
        List<SplittableRandom> analysts = seeds.splits(shard.shareOf(clients).length)
                .map(SplittableRandom.class::cast)
                .toList();
        long endMicros = settings.total().toMillis() * 1_000;
        return () -> Threads.forEach("analyst", analysts.size(), analysts.size(), analyst -> {
            session.sleepUntil(0);
            for (long now = session.nowMicros(); now < endMicros; now = session.nowMicros()) {
                question.ask(analysts.get(analyst), now);
            }
        });
    }

    /** Poisson arrivals. */
    private Runnable atRandom(double rate, SplittableRandom random, Question question) {
        double gap = shard.count() / rate;
        return () -> ask(random.nextExponential() * gap, () -> random.nextExponential() * gap, random, question);
    }

    private Runnable evenly(double rate, SplittableRandom random, Question question) {
        return () -> ask((shard.index() + 0.1) / rate, () -> shard.count() / rate, random, question);
    }

    private void ask(double firstSecond, DoubleSupplier gapSeconds, SplittableRandom random, Question question) {
        Deque<Future<?>> asked = new ArrayDeque<>();
        double endSecond = settings.plainSeconds();
        for (double second = firstSecond; second < endSecond; second += gapSeconds.getAsDouble()) {
            long dueMicros = settings.dueMicros(second);
            RandomGenerator own = random.split();
            session.sleepUntil(dueMicros);
            asked.add(threads.run(() -> question.ask(own, dueMicros)));
            while (!asked.isEmpty() && asked.element().isDone()) {
                Threads.await(asked.remove());
            }
        }
        asked.forEach(Threads::await);
    }
}
