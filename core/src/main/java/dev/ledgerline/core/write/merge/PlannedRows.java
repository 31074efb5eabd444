package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.RunRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files of a merge's plan, so that no task has to read their statistics and judge them again.
 *
 * @param others for each run that holds some, all its other rows
 */
public record PlannedRows(@Tag("o") List<Rows> others) {
    static final PlannedRows UNKNOWN = new PlannedRows(List.of());

    /** Those files alone, or null unless {@code files}, which are of the version that was read, still lie in the same runs. */
    public @Nullable Snapshot in(Snapshot files) {
        List<LiveRun> planned = new ArrayList<>();
        for (Rows rows : others) {
            LiveRun run = files.find(rows.run());
            if (run == null) {
                return null;
            }
            planned.add(new LiveRun(run.ref(), new DeadRows(null, rows.rows())));
        }
        return planned.isEmpty() ? null : new Snapshot(planned);
    }

    long retainedBytes() {
        return others.stream()
                .mapToLong(rows -> 64 + rows.rows().getLongSizeInBytes())
                .sum();
    }

    /** Takes a plan's files as they are found. For one thread. */
    public static final class Collector implements Consumer<Selection> {
        /** A smaller plan is quickly made again. */
        static final int FEWEST_FILES = 1 << 14;

        /** Enough for files that are scattered over 16M rows. Each coordinator holds them. */
        private static final long MOST_BYTES = 2 << 20;

        private final Map<RunRef, RoaringBitmap> byRun = new LinkedHashMap<>();
        private long bytes;
        private long files;

        @Override
        public void accept(Selection found) {
            bytes += found.rows().getLongSizeInBytes();
            files += found.rows().getLongCardinality();
            if (bytes > MOST_BYTES) {
                byRun.clear();
            } else {
                byRun.computeIfAbsent(found.run().ref(), run -> new RoaringBitmap())
                        .or(found.rows());
            }
        }

        /** Null if they are too few to be worth it, or too many. */
        public @Nullable PlannedRows finish() {
            if (files < FEWEST_FILES || bytes > MOST_BYTES) {
                return null;
            }
            List<Rows> others = new ArrayList<>();
            byRun.forEach((run, rows) -> {
                rows.flip(0L, run.rows());
                rows.runOptimize();
                others.add(new Rows(run.id(), rows));
            });
            return new PlannedRows(others);
        }
    }
}
