package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.RunList;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.time.Duration;
import java.util.List;

/**
 * A run of records that expire together, when the newest of them does.
 *
 * @param count how many records went into it; more than its rows if a path was removed twice
 * @param newestSlot for keys: none of them was used in a later slot. Otherwise 0
 */
public record DatedRun(
        @Tag("r") RunRef ref,
        @Tag("n") long count,
        @Tag("t") long newestMillis,
        @Tag("v") long newestVersion,
        @Tag("s") long newestSlot) {
    /** The run {@code merged}, which holds the records of {@code inputs}. */
    public static DatedRun of(RunRef merged, List<DatedRun> inputs) {
        return new DatedRun(
                merged,
                inputs.stream().mapToLong(DatedRun::count).sum(),
                inputs.stream().mapToLong(DatedRun::newestMillis).max().orElseThrow(),
                inputs.stream().mapToLong(DatedRun::newestVersion).max().orElseThrow(),
                inputs.stream().mapToLong(DatedRun::newestSlot).max().orElseThrow());
    }

    public static List<RunRef> refs(List<DatedRun> runs) {
        return RunList.of(runs, DatedRun::ref).refs();
    }

    public static List<RunId> ids(List<DatedRun> runs) {
        return runs.stream().map(DatedRun::id).toList();
    }

    public RunId id() {
        return ref.id();
    }

    public boolean hasExpired(Duration retention, long nowMillis) {
        return newestMillis < nowMillis - retention.toMillis();
    }
}
