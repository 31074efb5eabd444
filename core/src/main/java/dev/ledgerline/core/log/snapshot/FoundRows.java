package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** All {@code rows} of the {@code asked} runs, dead ones included, that hold one of some paths. */
public record FoundRows(List<RunId> asked, List<Rows> rows) {
    public static final FoundRows NONE = new FoundRows(List.of(), List.of());

    /** Those of several sets of paths together, in the runs that all have asked. Thread-safe. */
    public static final class Union {
        private final Map<RunId, Rows> byRun = new HashMap<>();
        private @Nullable Set<RunId> asked;

        public synchronized void add(FoundRows more) {
            if (asked == null) {
                asked = new LinkedHashSet<>(more.asked);
            }
            asked.retainAll(Set.copyOf(more.asked));
            for (Rows some : more.rows) {
                byRun.computeIfAbsent(some.run(), run -> new Rows(run, new RoaringBitmap()))
                        .rows()
                        .or(some.rows());
            }
        }

        /** Nothing may be added afterwards. */
        public synchronized FoundRows finish() {
            return asked == null
                    ? NONE
                    : new FoundRows(
                            List.copyOf(asked),
                            asked.stream()
                                    .map(byRun::get)
                                    .filter(Objects::nonNull)
                                    .toList());
        }
    }
}
