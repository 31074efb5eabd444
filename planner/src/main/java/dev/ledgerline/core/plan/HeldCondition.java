package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.memory.Allowance;
import org.jspecify.annotations.Nullable;

/**
 * A parsed condition, and the memory to plan with it. Close it when the plan has ended.
 */
public final class HeldCondition implements AutoCloseable {
    private final Condition condition;
    private final long retainedBytes;
    private final Allowance.@Nullable Share memory;

    HeldCondition(Condition condition, long retainedBytes, Allowance.@Nullable Share memory) {
        this.condition = condition;
        this.retainedBytes = retainedBytes;
        this.memory = memory;
    }

    public Condition condition() {
        return condition;
    }

    /** About what the condition itself takes, for an owner that keeps it after closing this. */
    public long retainedBytes() {
        return retainedBytes;
    }

    @Override
    public void close() {
        if (memory != null) {
            memory.close();
        }
    }
}
