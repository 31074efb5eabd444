package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.Matches;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which one wave of a plan remembers what it found in indexes. Without it the plan is only slower, so it
 * never waits for any. Thread-safe.
 */
final class SearchRoom implements Matches.Room {
    /** Enough for most small plans, and within the slack of what a plan reserves for its reply. */
    private static final int STEP_BYTES = 192 << 10;

    /** Beyond this a plan is large, and reading its leaves again costs little beside sending them. */
    private static final int MOST_HELD_BYTES = 1 << 20;

    private final MemoryBudget budget;

    // Guarded by this.
    private @Nullable Reservation memory;
    private long usedBytes;
    private boolean refused;
    private boolean holdsEntries;

    SearchRoom(MemoryBudget budget) {
        this.budget = budget;
    }

    synchronized void holdEntries() {
        holdsEntries = true;
    }

    @Override
    public synchronized boolean tryList(int bytes) {
        boolean fits =
                usedBytes + bytes <= STEP_BYTES + (memory == null ? 0 : memory.bytes()) || grow(usedBytes + bytes);
        usedBytes += fits ? bytes : 0;
        return fits;
    }

    @Override
    public synchronized boolean tryHold(int bytes) {
        long wantedBytes = usedBytes + bytes;
        // Entries leave room for the list of leaves, without which each file would be read from its run.
        return holdsEntries
                && wantedBytes <= Math.min(MOST_HELD_BYTES, mostBytes() / 2)
                && (wantedBytes <= STEP_BYTES / 4 + (memory == null ? 0 : memory.bytes()) || grow(wantedBytes))
                && tryList(bytes);
    }

    private long mostBytes() {
        return budget.shareBytes(Use.PLAN) / 12;
    }

    /** Leaves half of the plans' share to what they cannot do without. */
    private boolean grow(long bytes) {
        refused = refused || bytes > mostBytes() || budget.usedBytes(Use.PLAN) > budget.shareBytes(Use.PLAN) / 2;
        if (!refused && memory == null) {
            memory = budget.tryReserve(Use.PLAN, "searching indexes", 0);
        }
        refused = refused || memory == null || !memory.tryResize(bytes);
        return !refused;
    }

    /** Returns the memory. The room can be used again. */
    synchronized void release() {
        if (memory != null) {
            memory.close();
        }
        memory = null;
        usedBytes = 0;
        refused = false;
    }
}
