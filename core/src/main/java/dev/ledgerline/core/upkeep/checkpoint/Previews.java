package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.core.log.replay.Relayout;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows one lane's next output to the other coordinators before it is adopted, so that their plans never meet a large
 * run that they have not fetched and indexed. Only speed depends on it. Thread-safe.
 */
public final class Previews {
    /** A smaller run comes in one request, and is not waited for. */
    public static final int FEWEST_ROWS = 16_384;

    public static final Duration ASK_EVERY = Duration.ofMillis(100);

    /** A coordinator that has not asked for this long, and was not shown the run, is not waited for. */
    private static final Duration ABSENT_AFTER = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final Duration PATIENCE_PER_ROW = Duration.ofNanos(10_000);
    private static final Duration POLL = Duration.ofMillis(10);

    private record Visit(
            long nanos, @Nullable RunId ready, @Nullable RunRef shown) {}

    private final Platform platform;
    private final Map<String, Visit> visits = new ConcurrentHashMap<>();
    private final List<RunRef> beingAdopted = new CopyOnWriteArrayList<>();
    private final Lock turn;
    private volatile @Nullable RunRef current;

    public Previews(Platform platform) {
        this.platform = platform;
        this.turn = platform.newLock();
    }

    /**
     * The run for this coordinator to prepare, or null.
     *
     * @param ready the last that it has prepared
     */
    public @Nullable RunRef visit(String coordinator, @Nullable RunId ready) {
        RunRef run = current;
        RunRef shown = run == null || run.id().equals(ready) ? null : run;
        visits.put(coordinator, new Visit(platform.nanoTime(), ready, shown));
        return run == null ? adoptedAfter(ready) : shown;
    }

    private @Nullable RunRef adoptedAfter(@Nullable RunId ready) {
        List<RunRef> runs = List.copyOf(beingAdopted);
        int next = ready == null ? 0 : runs.stream().map(RunRef::id).toList().indexOf(ready) + 1;
        return next < runs.size() ? runs.get(next) : null;
    }

    /**
     * Shows the small new runs of {@code relayouts} during their adoption, and waits for nobody. A slot takes longer to
     * write than such a run takes to fetch.
     */
    public boolean showDuring(List<Relayout> relayouts, BooleanSupplier adoption) {
        List<RunRef> runs = relayouts.stream()
                .flatMap(Relayout::newRuns)
                .filter(run -> run.rows() < FEWEST_ROWS)
                .toList();
        beingAdopted.addAll(runs);
        try {
            return adoption.getAsBoolean();
        } finally {
            beingAdopted.removeAll(runs);
        }
    }

    /** Returns after {@code prepareHere}, once the others are ready too or have had their time. Callers take turns. */
    public void show(RunRef run, Runnable prepareHere) {
        if (run.rows() < FEWEST_ROWS) {
            prepareHere.run();
            return;
        }
        turn.lock();
        try {
            current = run;
            prepareHere.run();
            long deadline = platform.nanoTime()
                    + PATIENCE.plus(PATIENCE_PER_ROW.multipliedBy(run.rows())).toNanos();
            while (isAwaited(run) && platform.nanoTime() - deadline < 0) {
                platform.sleep(POLL);
            }
        } finally {
            current = null;
            turn.unlock();
        }
    }

    private boolean isAwaited(RunRef run) {
        long now = platform.nanoTime();
        visits.values().removeIf(visit -> !run.equals(visit.shown) && now - visit.nanos > ABSENT_AFTER.toNanos());
        return visits.values().stream().anyMatch(visit -> !run.id().equals(visit.ready));
    }
}
