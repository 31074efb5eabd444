package dev.ledgerline.core.index;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Builds indexes on its callers' threads. They take turns, so that all stay within a fixed part of the plans' memory and
 * leave a core free, and small runs never wait for large ones. Thread-safe.
 */
public final class Indexer implements AutoCloseable {
    private static final long FEWEST_BYTES_OF_BUILDER = 4 << 20;
    private static final int MOST_BUILDERS = 4;
    private static final int SPILLED_BYTES_PER_ROW = 80;

    private record Lane(Semaphore turns, int builders, long bytesEach) {
        static Lane of(long bytes, int mostBuilders) {
            int builders =
                    (int) Math.max(1, Math.min(Math.min(MOST_BUILDERS, mostBuilders), bytes / FEWEST_BYTES_OF_BUILDER));
            return new Lane(new Semaphore(builders, true), builders, bytes / builders);
        }

        boolean isBusy() {
            return turns.availablePermits() < builders;
        }
    }

    private final Resources resources;
    private final Indexes indexes;
    private final Lane small;
    private final Lane large;
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    public Indexer(Resources resources, Indexes indexes) {
        this.resources = resources;
        this.indexes = indexes;
        long bytes = resources.memory().limitBytes(MemoryBudget.Use.PLAN) * 2 / 3;
        this.small = Lane.of(bytes / 4, resources.cores().count() - 1);
        this.large = Lane.of(bytes * 3 / 4, resources.cores().count() - 1);
    }

    /** How many stored indexes can be built at once. */
    public int builders() {
        return large.builders;
    }

    /**
     * Builds an index, unless it exists or this process is building it.
     *
     * @param patience how long to wait for a turn before refusing with {@code busy}
     */
    public void build(Run run, FacetStreams column, Duration patience) {
        build(run, null, column, patience);
    }

    /** The same, and quicker if {@code run} holds just the live rows of an indexed {@code origin}. */
    public void build(Run run, @Nullable MaskedRun origin, FacetStreams column, Duration patience) {
        if (indexes.open(run, column) != null) {
            return;
        }
        Lane lane = Indexes.areStored(run.ref()) ? large : small;
        if (!resources.platform().acquire(lane.turns, patience)) {
            throw LedgerlineException.busy("Other indexes are being built. Try again shortly.");
        }
        try {
            unlessMade(run, column, () -> build(run, origin, column, lane));
        } finally {
            lane.turns.release();
        }
    }

    /** Takes those of a small run's indexes from a bundle that this process neither has nor is building. */
    public void adopt(Run run, List<FacetStreams> columns, IndexBundle bundle) {
        columns.forEach(column -> unlessMade(run, column, () -> indexes.adopt(run, column, bundle)));
    }

    private void unlessMade(Run run, FacetStreams column, Runnable make) {
        String name = ColumnIndex.headName(run.ref().id(), column);
        if (underWay.add(name)) {
            try {
                if (indexes.find(run, column) == null) {
                    make.run();
                }
            } finally {
                underWay.remove(name);
            }
        }
    }

    private void build(Run run, @Nullable MaskedRun origin, FacetStreams column, Lane lane) {
        long useful = IndexBuilder.usefulBytes(run.rows());
        long bytes = Math.max(IndexBuilder.leastBytes(run.rows()), Math.min(useful, lane.bytesEach));
        long diskBytes = (long) run.rows() * SPILLED_BYTES_PER_ROW;
        if (Indexes.areStored(run.ref())) {
            requireSpillRoom(diskBytes * lane.builders);
        } else if (!resources.disk().canHold(diskBytes)) {
            return;
        }
        try (Reservation memory = reserve(bytes, run.rows())) {
            ColumnIndex derived = origin == null || !Indexes.areStored(run.ref())
                    ? null
                    : IndexBuilder.derive(
                            run, origin, column, indexes.homeOf(run), memory, resources, this::betweenSlices);
            ColumnIndex built = derived != null
                    ? derived
                    : IndexBuilder.build(
                            run,
                            column,
                            Indexes.areStored(run.ref()),
                            indexes.homeOf(run),
                            memory,
                            resources,
                            this::betweenSlices);
            indexes.remember(run, column, built);
        }
    }

    /** The plans that hold their share may be the very ones that wait for this index. */
    private Reservation reserve(long bytes, int rows) {
        Reservation ample = resources.memory().tryReserve(MemoryBudget.Use.PLAN, "building an index", bytes);
        return ample != null
                ? ample
                : resources
                        .memory()
                        .reserve(MemoryBudget.Use.MAINTENANCE, "building an index", IndexBuilder.leastBytes(rows));
    }

    /** Half of the cap is left to commits, which cannot do without it. */
    private void requireSpillRoom(long bytes) {
        if (2 * bytes > resources.disk().capBytes()) {
            throw new LedgerlineException(
                    ErrorCode.SPILL_CAP_EXCEEDED,
                    "Indexing this table takes a --spill-cap of " + Sizes.describe(2 * bytes)
                            + ". Raise it, or start a worker.");
        }
    }

    private void betweenSlices() {
        if (closed) {
            throw LedgerlineException.busy("The planner is closing. Try another coordinator.");
        }
        resources.cores().yieldToUrgent();
    }

    public boolean isBuilding() {
        return small.isBusy() || large.isBusy();
    }

    /** Ends the builds in progress at their next step. */
    @Override
    public void close() {
        closed = true;
    }
}
