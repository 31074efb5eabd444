package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files whose keys workers could not read. They are tried again after pauses that double, and that are longer the
 * more of them there are. A compaction or a new sequencer forgets them, which costs one more try. Not thread-safe.
 */
final class UnreadableFiles {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(10);
    private static final Duration PAUSE_PER_FILE = Duration.ofMillis(100);
    private static final int MOST_DOUBLINGS = 9;

    private final Platform platform;
    private final Map<RunId, RoaringBitmap> known = new HashMap<>();
    private final Map<RunId, RoaringBitmap> resting = new HashMap<>();
    private @Nullable String problem;
    private long restingSinceNanos;
    private int tries;

    UnreadableFiles(Platform platform) {
        this.platform = platform;
    }

    void note(FillJob.Result result) {
        if (resting.isEmpty()) {
            restingSinceNanos = platform.nanoTime();
        }
        for (Rows rows : result.unreadable()) {
            known.computeIfAbsent(rows.run(), run -> new RoaringBitmap()).or(rows.rows());
            resting.computeIfAbsent(rows.run(), run -> new RoaringBitmap()).or(rows.rows());
            problem = result.problem();
        }
    }

    /** Forgets those that are not among {@code keyless}, and ends the others' pause if it is over. */
    void update(List<Rows> keyless) {
        Map<RunId, RoaringBitmap> byRun = keyless.stream().collect(Collectors.toMap(Rows::run, Rows::rows));
        for (Map<RunId, RoaringBitmap> files : List.of(known, resting)) {
            files.forEach((run, rows) -> rows.and(byRun.getOrDefault(run, new RoaringBitmap())));
            files.values().removeIf(RoaringBitmap::isEmpty);
        }
        Duration pause = FIRST_PAUSE
                .multipliedBy(1L << Math.min(tries, MOST_DOUBLINGS))
                .plus(PAUSE_PER_FILE.multipliedBy(count()));
        if (known.isEmpty()) {
            tries = 0;
        } else if (!resting.isEmpty() && platform.nanoTime() - restingSinceNanos >= pause.toNanos()) {
            resting.clear();
            tries++;
        }
    }

    void removeRestingFrom(Rows rows) {
        rows.rows().andNot(resting.getOrDefault(rows.run(), new RoaringBitmap()));
    }

    long count() {
        return known.values().stream()
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    /** What was wrong with the latest. */
    @Nullable
    String problem() {
        return known.isEmpty() ? null : problem;
    }
}
