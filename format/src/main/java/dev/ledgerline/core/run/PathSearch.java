package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.SlowReads;
import dev.ledgerline.core.run.lookup.Hits;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.PathRange;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Searches many runs for a batch of paths, so that neither reads nor round trips grow with the number of runs. */
public final class PathSearch {
    /** The pages of so few keys, in all runs, are fetched together. */
    private static final int FEW_KEYS = 512;

    /** Where nothing is fetched, more take other cores. */
    private static final int KEYS_FOR_ONE_CORE = 256;

    private static final int KEYS_PER_SLICE = 32;
    private static final int MOST_SLICES = 8;

    /** Different runs may report at once. */
    public interface Found {
        void accept(int target, int row);
    }

    private record Hit(int target, int row) {}

    /** The search for some of a few keys. One thread at a time. */
    private record Slice(KeyBatch keys, List<KeyFinder> unfinished, List<Hit> hits) {
        Slice(KeyBatch keys) {
            this(keys, new ArrayList<>(), new ArrayList<>());
        }
    }

    private PathSearch() {}

    /** Reports each row of {@code targets}, dead or not, that holds one of {@code keys}. */
    public static void run(Runs runs, List<RunRef> targets, KeyBatch keys, Found found) {
        if (targets.isEmpty() || keys.size() == 0) {
            return;
        }
        if (keys.size() > (runs.isCached() ? FEW_KEYS : KEYS_FOR_ONE_CORE)) {
            searchRunByRun(runs, targets, keys, found);
        } else {
            searchTogether(runs, targets, keys, found);
        }
        // Only now, since the search has fetched their footers together.
        for (RunRef target : targets) {
            if (target.searchedRange == null && !target.isInline()) {
                target.searchedRange = runs.open(target).pathRange();
            }
        }
    }

    /** For each target, the keys that it may hold, or null for none. */
    private static @Nullable KeyBatch[] narrow(Runs runs, List<RunRef> targets, KeyBatch keys) {
        @Nullable KeyBatch[] narrowed = new KeyBatch[targets.size()];
        for (int i = 0; i < narrowed.length; i++) {
            PathRange range = targets.get(i).searchedRange;
            narrowed[i] = range == null || range.holdsAny(keys.paths()) ? keys : null;
        }
        runs.filterGroups().narrow(targets, keys, narrowed);
        return narrowed;
    }

    private static void searchRunByRun(Runs runs, List<RunRef> targets, KeyBatch keys, Found found) {
        @Nullable KeyBatch[] narrowed = narrow(runs, targets, keys);
        runs.resources().cores().forEach(Cores.Priority.BULK, targets.size(), i -> {
            if (narrowed[i] != null) {
                locate(runs, targets.get(i), keys, narrowed[i], (key, row) -> found.accept(i, row))
                        .finish();
            }
        });
    }

    private static void searchTogether(Runs runs, List<RunRef> targets, KeyBatch keys, Found found) {
        List<Slice> slices = slice(runs, keys);
        sideBySide(runs, slices, slice -> {
            locate(runs, targets, slice);
            if (slices.size() > 1) {
                slice.unfinished.forEach(KeyFinder::loadPageIndexes);
            }
        });
        List<KeyFinder> unfinished = new ArrayList<>();
        slices.forEach(slice -> unfinished.addAll(slice.unfinished));
        KeyFinder.fetch(unfinished);
        sideBySide(runs, slices, slice -> slice.unfinished.forEach(KeyFinder::searchPages));
        slices.forEach(slice -> slice.hits.forEach(hit -> found.accept(hit.target, hit.row)));
    }

    /** In a large table each key lies in a part of its own, and takes half a dozen reads of the local disk there. */
    private static List<Slice> slice(Runs runs, KeyBatch keys) {
        int count = Math.min(MOST_SLICES, keys.size() / KEYS_PER_SLICE);
        return count < 2 || !runs.isCached()
                ? List.of(new Slice(keys))
                : IntStream.range(0, count)
                        .mapToObj(i -> new Slice(keys.slice(i * keys.size() / count, (i + 1) * keys.size() / count)))
                        .toList();
    }

    /** A disk serves more reads at once than there are cores. */
    private static void sideBySide(Runs runs, List<Slice> slices, Consumer<Slice> step) {
        SlowReads slowReads = runs.resources().disk().slowReads();
        IntConsumer job = i -> step.accept(slices.get(i));
        if (slices.size() == 1) {
            job.accept(0);
        } else if (slowReads.areCommon()) {
            slowReads.forEach(slices.size(), job);
        } else {
            runs.resources().cores().forEach(Cores.Priority.URGENT, slices.size(), job);
        }
    }

    private static void locate(Runs runs, List<RunRef> targets, Slice slice) {
        @Nullable KeyBatch[] narrowed = narrow(runs, targets, slice.keys);
        for (int i = 0; i < narrowed.length; i++) {
            int target = i;
            if (narrowed[i] != null) {
                Hits hits = (key, row) -> slice.hits.add(new Hit(target, row));
                KeyFinder finder = locate(runs, targets.get(i), slice.keys, narrowed[i], hits);
                if (finder.hasMore()) {
                    slice.unfinished.add(finder);
                }
            }
        }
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
