package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A set of runs that is cheap to compare with a snapshot's. One snapshot mostly differs from the last by a few runs at
 * its end, so the common start is skipped by reference and only the rest is hashed. Not thread-safe.
 */
final class SearchedRuns {
    private final Set<RunId> earlier = new HashSet<>();
    private List<RunRef> latest = List.of();

    /** Adds {@code runs}, which must never change. */
    void add(List<RunRef> runs) {
        setAside(sharedStart(runs));
        latest = runs;
    }

    void addIds(List<RunId> runs) {
        earlier.addAll(runs);
    }

    boolean contains(RunId run) {
        setAside(0);
        return earlier.contains(run);
    }

    /** Those of {@code runs} that have not been added. */
    List<RunRef> notAmong(List<RunRef> runs) {
        int shared = sharedStart(runs);
        List<RunRef> rest = runs.subList(shared, runs.size());
        if (rest.isEmpty() || (shared == latest.size() && earlier.isEmpty())) {
            return rest;
        }
        setAside(shared);
        return rest.stream().filter(run -> !earlier.contains(run.id())).toList();
    }

    private void setAside(int from) {
        latest.subList(from, latest.size()).forEach(run -> earlier.add(run.id()));
        latest = latest.subList(0, from);
    }

    @SuppressWarnings("ReferenceEquality")
    private int sharedStart(List<RunRef> runs) {
        int limit = Math.min(runs.size(), latest.size());
        int shared = 0;
        while (shared < limit && runs.get(shared) == latest.get(shared)) {
            shared++;
        }
        return shared;
    }
}
