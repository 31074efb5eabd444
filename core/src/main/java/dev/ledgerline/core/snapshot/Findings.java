package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where one process found a change's paths, for another to go on from. Runs never change, so this holds at any version.
 *
 * @param change the change's own runs
 * @param asked the runs that were searched
 * @param adds their rows, dead ones included, that hold a path that the change adds
 * @param removes the same for the paths that it removes
 */
public record Findings(List<RunId> change, List<RunId> asked, List<Rows> adds, List<Rows> removes) {
    private static final int BYTES_PER_RUN = 48;

    /** A merge's result can be read before it is durable, and then be lost and replaced by another. */
    public boolean areFor(Change other) {
        return other.runs().map(RunRef::id).toList().equals(change);
    }

    /** About its size when it is sent. */
    public long bytes() {
        return (long) BYTES_PER_RUN * (change.size() + asked.size())
                + Stream.concat(adds.stream(), removes.stream())
                        .mapToLong(some -> BYTES_PER_RUN + some.rows().serializedSizeInBytes())
                        .sum();
    }
}
