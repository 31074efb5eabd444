package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of runs that is cheap to compare with a snapshot's. One snapshot mostly differs from the last by a few runs at
 * its end, so the common start is skipped by reference and only the rest is hashed. Not thread-safe.
 */
final class SearchedRuns {
    private final Set<RunId> earlier = new HashSet<>();
    private @Nullable Predicate<RunId> given;
    private List<RunRef> latest = List.of();

    /** Adds {@code runs}, which must never change. */
    void add(List<RunRef> runs) {
        setAside(sharedStart(runs));
        latest = runs;
    }

    /** Adds {@code runs}, which must never change. They are not copied, since hundreds of commits hold theirs while they wait. */
    void addIds(Predicate<RunId> runs) {
        given = given == null ? runs : given.or(runs);
    }

    /** Without those of {@link #addIds}, which mostly leaves a few. */
    List<RunRef> notGiven(List<RunRef> runs) {
        Predicate<RunId> known = given;
        return known == null
                ? runs
                : runs.stream().filter(run -> !known.test(run.id())).toList();
    }

    boolean contains(RunId run) {
        setAside(0);
        return isSetAside(run);
    }

    /** Those of {@code runs} that have not been added. */
    List<RunRef> notAmong(List<RunRef> runs) {
        int shared = sharedStart(runs);
        List<RunRef> rest = runs.subList(shared, runs.size());
        if (rest.isEmpty() || (shared == latest.size() && earlier.isEmpty() && given == null)) {
            return rest;
        }
        setAside(shared);
        return rest.stream().filter(run -> !isSetAside(run.id())).toList();
    }

    private boolean isSetAside(RunId run) {
        return (given != null && given.test(run)) || earlier.contains(run);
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
