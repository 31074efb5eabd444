package dev.ledgerline.core.run;

import dev.ledgerline.core.run.lookup.Hits;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.PathRange;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches many runs for a batch of paths, so that neither reads nor round trips grow with the number of runs. */
public final class PathSearch {
    /** The pages of so few keys, in all runs, are fetched together. */
    private static final int FEW_KEYS = 512;

    /** Where nothing is fetched, more take other cores. */
    private static final int KEYS_FOR_ONE_CORE = 256;

    /** Different runs may report at once. */
    public interface Found {
        void accept(int target, int row);
    }

    private PathSearch() {}

    /** Reports each row of {@code targets}, dead or not, that holds one of {@code keys}. */
    public static void run(Runs runs, List<RunRef> targets, KeyBatch keys, Found found) {
        if (targets.isEmpty() || keys.size() == 0) {
            return;
        }
        @Nullable KeyBatch[] narrowed = new KeyBatch[targets.size()];
        List<RunRef> withoutRange = new ArrayList<>();
        for (int i = 0; i < narrowed.length; i++) {
            RunRef target = targets.get(i);
            PathRange range = target.searchedRange;
            narrowed[i] = range == null || range.holdsAny(keys.paths()) ? keys : null;
            if (range == null && !target.isInline()) {
                withoutRange.add(target);
            }
        }
        runs.filterGroups().narrow(targets, keys, narrowed);
        search(runs, targets, keys, narrowed, found);
        // Only now, since the search has fetched their footers together.
        withoutRange.forEach(target -> target.searchedRange = runs.open(target).pathRange());
    }

    private static void search(
            Runs runs, List<RunRef> targets, KeyBatch keys, @Nullable KeyBatch[] narrowed, Found found) {
        if (keys.size() > (runs.isCached() ? FEW_KEYS : KEYS_FOR_ONE_CORE)) {
            runs.resources().cores().forEach(Cores.Priority.BULK, targets.size(), i -> {
                if (narrowed[i] != null) {
                    locate(runs, targets.get(i), keys, narrowed[i], (key, row) -> found.accept(i, row))
                            .finish();
                }
            });
            return;
        }
        List<KeyFinder> finders = new ArrayList<>();
        for (int i = 0; i < narrowed.length; i++) {
            int target = i;
            if (narrowed[i] != null) {
                KeyFinder finder =
                        locate(runs, targets.get(i), keys, narrowed[i], (key, row) -> found.accept(target, row));
                if (finder.hasMore()) {
                    finders.add(finder);
                }
            }
        }
        KeyFinder.finish(finders);
    }

    @SuppressWarnings("ReferenceEquality")
    private static KeyFinder locate(Runs runs, RunRef target, KeyBatch all, KeyBatch narrowed, Hits hits) {
        boolean isAlone = narrowed == all;
        KeyFinder finder =
                new KeyFinder(runs.open(target, KeyFinder.countsAsUse(all.hashes()[0])), narrowed, hits, isAlone);
        int probes = finder.locate();
        if (isAlone && all.size() <= FEW_KEYS) {
            runs.filterGroups().noteSearch(target, all.size(), probes);
        }
        return finder;
    }
}
