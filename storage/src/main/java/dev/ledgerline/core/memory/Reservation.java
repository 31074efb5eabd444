package dev.ledgerline.core.memory;

import dev.ledgerline.core.memory.MemoryBudget.Use;

/** The right to hold some bytes. Reserve, then allocate. Thread-safe; closing twice does no harm. */
public final class Reservation implements AutoCloseable {
    private final MemoryBudget budget;
    final Use use;
    final String what;

    /** Written under the budget's lock. */
    volatile long bytes;

    Reservation(MemoryBudget budget, Use use, String what) {
        this.budget = budget;
        this.use = use;
        this.what = what;
    }

    public long bytes() {
        return bytes;
    }

    /** Grows or shrinks without waiting, and says whether it could. Shrinking always succeeds. */
    public boolean tryResize(long newBytes) {
        return budget.tryResize(this, newBytes);
    }

    @Override
    public void close() {
        budget.release(this);
    }

    @Override
    public String toString() {
        return what + " (" + Sizes.describe(bytes) + ")";
    }
}
