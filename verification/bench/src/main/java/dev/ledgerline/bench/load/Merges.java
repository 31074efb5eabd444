package dev.ledgerline.bench.load;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.client.MergeClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The merges, which all begin a third of the way into the measured time. The first shard opens and commits them, and
 * each of the workers' shards carries out its share of the tasks.
 */
final class Merges {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration ASK_EVERY = Duration.ofSeconds(1);
    /** After this long without a new result, the first shard takes the other shards' tasks for lost. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final int REHEARSALS = 60;

    private final Session session;
    private final Fleet fleet;
    private final MergeWorker worker;
    private final LoadSettings settings;
    private final long baseVersion;

    Merges(Session session, Fleet fleet, MergeWorker worker) {
        this.session = session;
        this.fleet = fleet;
        this.worker = worker;
        this.settings = session.settings();
        this.baseVersion = session.newestVersion();
    }

    List<Runnable> jobs() {
        return IntStream.range(0, fleet.leads() || ownTasks().length > 0 ? settings.merges() : 0)
                .<Runnable>mapToObj(index -> () -> merge(index))
                .toList();
    }

    private int[] ownTasks() {
        return fleet.amongWorkers()
                .map(shard -> shard.shareOf(settings.mergeTasks()))
                .orElse(new int[0]);
    }

    private void merge(int index) {
        long dueMicros = settings.afterThirds(1).toMillis() * 1_000;
        // Real workers have been running for hours. Compiling their code takes more processor time than the merge
        // itself.
        long warmUpMicros = settings.warmUp().toMillis() * 1_000;
        for (int i = 0; i < REHEARSALS && session.nowMicros() < warmUpMicros * 3 / 4; i++) {
            worker.rehearse();
            Threads.sleep(POLL);
        }
        session.sleepUntil(dueMicros);
        (fleet.leads() ? open(index, dueMicros) : find(index)).ifPresent(merge -> {
            carryOut(index, merge, ownTasks());
            if (fleet.leads()) {
                MergeClient client = session.table().merge(merge.id());
                carryOut(index, merge, fleet.equals(Fleet.ALONE) ? new int[0] : lostTasks(client));
                session.write(
                        RequestClass.MERGE_COMMIT, index, session.nowMicros(), session.table(), table -> table.merge(
                                        merge.id())
                                .commit(session.storedAfter()));
            }
        });
    }

    private Optional<MergeInfo> open(int index, long dueMicros) {
        Query query = session.workload().merges().get(index);
        AtomicReference<MergeInfo> opened = new AtomicReference<>();
        session.record(RequestClass.MERGE_PLAN, index, query, dueMicros, session.newestVersion(), () -> {
            MergeInfo merge = session.table().openMerge(MergeRequest.of(session.sql(query), settings.mergeTasks()));
            opened.set(merge);
            return Answer.now(merge.readVersion(), null);
        });
        return Optional.ofNullable(opened.get());
    }

    private Optional<MergeInfo> find(int index) {
        String where = session.sql(session.workload().merges().get(index));
        // Like idle workers, the shards ask about once a second and not all at once.
        Threads.sleep(ASK_EVERY.multipliedBy(fleet.self().index() % 16 + 1).dividedBy(16));
        for (long polls = PATIENCE.dividedBy(ASK_EVERY); polls > 0; polls--) {
            Optional<MergeInfo> found = session.table().merges().stream()
                    .filter(merge -> where.equals(merge.where()) && merge.readVersion() >= baseVersion)
                    .findFirst();
            if (found.isPresent()) {
                return found;
            }
            Threads.sleep(ASK_EVERY);
        }
        return Optional.empty();
    }

    private void carryOut(int index, MergeInfo merge, int[] tasks) {
        Phaser ready = new Phaser(tasks.length);
        Threads.forEach("merge-worker", tasks.length, tasks.length, task -> {
            try {
                worker.carryOut(index, merge, tasks[task], settings.burst() ? ready::arriveAndAwaitAdvance : () -> {});
            } finally {
                // A task that fails holds no other back.
                ready.arriveAndDeregister();
            }
        });
    }

    private int[] lostTasks(MergeClient merge) {
        return lostTasks(() -> merge.describe().missingTasks(), session::nowMicros, Threads::sleep);
    }

    /** Waits for as long as results keep coming, and returns the tasks that still lack one. */
    static int[] lostTasks(Supplier<List<Integer>> missingTasks, LongSupplier micros, Consumer<Duration> sleep) {
        List<Integer> missing = missingTasks.get();
        long lastResultMicros = micros.getAsLong();
        while (!missing.isEmpty() && micros.getAsLong() - lastResultMicros < PATIENCE.toMillis() * 1_000) {
            sleep.accept(POLL);
            List<Integer> now = missingTasks.get();
            lastResultMicros = now.size() < missing.size() ? micros.getAsLong() : lastResultMicros;
            missing = now;
        }
        return missing.stream().mapToInt(Integer::intValue).toArray();
    }
}
