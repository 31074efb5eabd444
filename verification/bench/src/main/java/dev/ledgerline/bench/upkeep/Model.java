package dev.ledgerline.bench.upkeep;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the clients were told that each version did. It knows rows, and nothing of files. Thread-safe. */
final class Model {
    private static final long DELETED = -1;

    private final Map<Long, Step> steps = new ConcurrentHashMap<>();

    /** Brings {@code appended}, and sets the revision of {@code events}. */
    private record Step(Digest appended, Set<Long> events, long revision) {}

    void appended(long version, Digest rows) {
        note(version, new Step(rows, Set.of(), 0));
    }

    void merged(long version, Set<Long> events, long revision) {
        note(version, new Step(Digest.NONE, events, revision));
    }

    void deleted(long version, long event) {
        merged(version, Set.of(event), DELETED);
    }

    private void note(long version, Step step) {
        if (steps.put(version, step) != null) {
            throw new IllegalStateException("Two writes were told that they are version " + version + ".");
        }
    }

    /** The rows of each version from 0 to {@code last}. One that no client made must change none. */
    List<Digest> versions(long last) {
        Map<Long, Long> revisions = new HashMap<>();
        List<Digest> versions = new ArrayList<>();
        Digest rows = Digest.NONE;
        for (long version = 0; version <= last; version++) {
            Step step = steps.getOrDefault(version, new Step(Digest.NONE, Set.of(), 0));
            rows = rows.plus(step.appended);
            for (long event : step.events) {
                rows = rows.minus(rowOf(event, revisions.getOrDefault(event, 0L)))
                        .plus(rowOf(event, step.revision));
                revisions.put(event, step.revision);
            }
            versions.add(rows);
        }
        return versions;
    }

    private static Digest rowOf(long event, long revision) {
        return revision == DELETED ? Digest.NONE : Digest.of(event, revision);
    }
}
