package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * A builder's memory. It is kept from one section to the next, because arrays this large go straight to the old
 * generation, and a small heap would need a full collection for every few sections. For one thread at a time.
 */
final class Workspace implements AutoCloseable {
    /** A block's vectors, the sample and the pages. */
    private static final int FIXED_BYTES = 1 << 20;

    private static final String WHAT = "building a column index";

    /** Room for as many intervals as can be ordered at once. */
    record Batch(Intervals intervals, CurveOrder curve, FacetReader reader, boolean hasByteKeys) {
        boolean fits(Intervals source, int from, int to) {
            return intervals.hasRoomFor(source, from, to) && intervals.size() + to - from <= curve.capacity();
        }
    }

    private final MemoryBudget budget;
    private @Nullable Reservation memory;
    private @Nullable Batch batch;

    Workspace(MemoryBudget budget) {
        this.budget = budget;
    }

    /** An empty batch, which holds the whole section if {@code mostBytes} and the budget allow. */
    Batch batchFor(Section section, FacetStreams streams, long mostBytes) {
        int keyBytes = streams.hasByteKeys() ? 80 : 2 * Long.BYTES;
        long rows = (long) section.rows() + FacetReader.MOST_BLOCK_ROWS;
        long wanted = Math.min(mostBytes, FIXED_BYTES + rows * (keyBytes + CurveOrder.BYTES_PER_INTERVAL));
        if (batch != null
                && memory != null
                && batch.hasByteKeys == streams.hasByteKeys()
                && memory.bytes() <= mostBytes
                && (memory.bytes() >= wanted || !memory.tryResize(wanted))) {
            batch.intervals.clear();
            return batch;
        }
        close();
        memory = reserveUpTo(wanted);
        Intervals intervals = streams.newIntervals();
        int capacity = intervals.allocate(
                CurveOrder.MOST_INTERVALS, Math.max(0, memory.bytes() - FIXED_BYTES), CurveOrder.BYTES_PER_INTERVAL);
        CurveOrder curve = new CurveOrder(Math.max(capacity, FacetReader.MOST_BLOCK_ROWS));
        batch = new Batch(intervals, curve, new FacetReader(), streams.hasByteKeys());
        return batch;
    }

    /** Other work may hold the common memory for minutes, so a build makes do with what the plans' own share has. */
    private Reservation reserveUpTo(long wantedBytes) {
        long leastBytes = Math.min(wantedBytes, budget.shareBytes(Use.PLAN) / 3);
        for (long bytes = wantedBytes; bytes > leastBytes; bytes -= bytes / 4 + 1) {
            Reservation granted = budget.tryReserve(Use.PLAN, WHAT, bytes);
            if (granted != null) {
                return granted;
            }
        }
        // The plans that hold the share may be the very ones that wait for this index.
        Reservation least = budget.tryReserve(Use.PLAN, WHAT, leastBytes);
        return least != null ? least : budget.reserve(Use.MAINTENANCE, WHAT, leastBytes);
    }

    /** Returns the memory. The workspace can be used again. */
    @Override
    public void close() {
        batch = null;
        if (memory != null) {
            memory.close();
            memory = null;
        }
    }
}
