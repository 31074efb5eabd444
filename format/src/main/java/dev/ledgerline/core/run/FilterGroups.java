package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link InterleavedFilters} over those runs of a table that most searches have to ask, as they do all runs if paths
 * are random. Each tier of sizes has its own, so that the churn of small runs does not rewrite those of large ones. A tier's
 * are written anew once searches have spent as much on its other runs as that costs. Thread-safe.
 */
public final class FilterGroups {
    private static final int FEWEST_ROWS = RunFormat.SEGMENT_ROWS / 2;
    private static final int[] TIER_LIMITS_ROWS = {1 << 17, 1 << 21};

    /** Asking fewer by themselves costs no more than a group's one read. */
    private static final int FEWEST_NEW_RUNS = 3;

    /** Bounds a line. */
    private static final int MOST_RUNS = 128;

    private static final int PROBES_PER_COPIED_FILTER = 2;
    private static final int PROBES_BETWEEN_LOOKS = 1024;

    private final Resources resources;
    private final Function<RunRef, Run> opener;
    private final Map<Integer, List<InterleavedFilters>> byTier = new ConcurrentSkipListMap<>();
    private final Map<RunRef, Demand> demands = new ConcurrentHashMap<>();
    private final AtomicLong probesSinceLook = new AtomicLong();

    /** The keys that a run has been asked about by itself, and those of them that its range did not rule out. */
    private record Demand(AtomicLong keys, AtomicLong probes) {}

    FilterGroups(Resources resources, Function<RunRef, Run> opener) {
        this.resources = resources;
        this.opener = opener;
    }

    /** Replaces each entry that is not null by those of {@code keys} that its target may hold, if a group tells: null for none. */
    void narrow(List<RunRef> targets, KeyBatch keys, @Nullable KeyBatch[] narrowed) {
        byTier.values().forEach(groups -> groups.forEach(group -> narrow(group, targets, keys, narrowed)));
    }

    private static void narrow(
            InterleavedFilters group, List<RunRef> targets, KeyBatch keys, @Nullable KeyBatch[] narrowed) {
        @Nullable KeyBatch[] candidates = null;
        for (int i = 0; i < narrowed.length; i++) {
            int number = narrowed[i] != null && isEligible(targets.get(i)) ? group.numberOf(targets.get(i)) : -1;
            if (number >= 0) {
                candidates = candidates == null ? group.narrow(keys) : candidates;
                if (candidates == null) {
                    return;
                }
                narrowed[i] = candidates[number];
            }
        }
    }

    /** Tells that a run was asked about so many {@code keys} by itself, and that {@code probes} of them lay in its range. */
    void noteSearch(RunRef run, int keys, int probes) {
        if (isEligible(run)) {
            probesSinceLook.addAndGet(probes);
            Demand demand = demands.get(run);
            if (demand != null) {
                demand.keys().addAndGet(keys);
                demand.probes().addAndGet(probes);
            }
        }
    }

    /**
     * Writes the groups that are due, and returns whether there were any. It costs nothing unless the table has been
     * searched. One thread at a time.
     *
     * @param atHand the live runs whose filters can be read without a request
     */
    public boolean runDue(Supplier<List<RunRef>> atHand) {
        if (probesSinceLook.get() < PROBES_BETWEEN_LOOKS) {
            return false;
        }
        probesSinceLook.set(0);
        List<RunRef> runs =
                atHand.get().stream().filter(FilterGroups::isEligible).toList();
        demands.keySet().retainAll(Set.copyOf(runs));
        runs.forEach(run -> demands.computeIfAbsent(run, same -> new Demand(new AtomicLong(), new AtomicLong())));
        Map<Integer, List<RunRef>> tiers = runs.stream().collect(Collectors.groupingBy(FilterGroups::tierOf));
        boolean worked = false;
        for (int tier = 0; tier <= TIER_LIMITS_ROWS.length; tier++) {
            worked |= renewIfDue(tier, tiers.getOrDefault(tier, List.of()));
        }
        return worked;
    }

    private boolean renewIfDue(int tier, List<RunRef> runs) {
        List<InterleavedFilters> groups = byTier.getOrDefault(tier, List.of());
        Map<Boolean, List<RunRef>> covered = runs.stream()
                .collect(Collectors.partitioningBy(run -> groups.stream().anyMatch(group -> group.numberOf(run) >= 0)));
        List<RunRef> members = new ArrayList<>(covered.getOrDefault(true, List.of()));
        if (members.size() < FEWEST_NEW_RUNS) {
            replace(tier, List.of());
        }
        List<RunRef> joining = covered.getOrDefault(false, List.of()).stream()
                .filter(run -> avoidableProbes(run) > 0)
                .toList();
        members.addAll(joining);
        long filters = members.stream()
                .mapToLong(run -> RunFormat.groups(run.rows(), RunFormat.SEGMENT_ROWS))
                .sum();
        long spent = joining.stream().mapToLong(this::avoidableProbes).sum();
        if (joining.size() < FEWEST_NEW_RUNS || spent < PROBES_PER_COPIED_FILTER * filters) {
            return false;
        }
        // Also if this fails, so that a full disk costs no more than the searches do.
        members.forEach(demands::remove);
        replace(tier, write(members));
        return true;
    }

    private long avoidableProbes(RunRef run) {
        Demand demand = demands.get(run);
        return demand == null || 2 * demand.probes().get() < demand.keys().get()
                ? 0
                : demand.probes().get();
    }

    private void replace(int tier, List<InterleavedFilters> groups) {
        List<InterleavedFilters> before = groups.isEmpty() ? byTier.remove(tier) : byTier.put(tier, groups);
        if (before != null) {
            before.forEach(InterleavedFilters::delete);
        }
    }

    private List<InterleavedFilters> write(List<RunRef> runs) {
        List<InterleavedFilters> groups = new ArrayList<>();
        int most = MOST_RUNS;
        while (most > 2 * FEWEST_NEW_RUNS
                && FilterInterleaver.memoryBytesFor(most)
                        > resources.memory().shareBytes(MemoryBudget.Use.MAINTENANCE) / 2) {
            most /= 2;
        }
        for (int first = 0; first < runs.size(); first += most) {
            InterleavedFilters group = writeGroup(runs.subList(first, Math.min(runs.size(), first + most)));
            if (group != null) {
                groups.add(group);
            }
        }
        return groups;
    }

    private @Nullable InterleavedFilters writeGroup(List<RunRef> runs) {
        // The disk holds it for as long as it holds that run, which is likely to outlive the others.
        RunId owner =
                Collections.max(runs, Comparator.comparingInt(RunRef::rows)).id();
        CacheFile file = resources.disk().newCacheFile(LocalFolder.PATHS, owner.toString());
        InterleavedFilters group = null;
        try (Reservation unused = resources
                .memory()
                .reserve(
                        MemoryBudget.Use.MAINTENANCE,
                        "interleaving filters",
                        FilterInterleaver.memoryBytesFor(runs.size()))) {
            group = new FilterInterleaver(runs.stream().map(opener).toList(), file).write();
            return group;
        } finally {
            if (group == null) {
                file.delete();
            }
        }
    }

    private static boolean isEligible(RunRef run) {
        return run.rows() >= FEWEST_ROWS && !run.isInline();
    }

    private static int tierOf(RunRef run) {
        return (int) Arrays.stream(TIER_LIMITS_ROWS)
                .filter(limit -> run.rows() >= limit)
                .count();
    }
}
