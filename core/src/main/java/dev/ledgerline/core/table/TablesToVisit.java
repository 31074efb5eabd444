package dev.ledgerline.core.table;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Collection;

/**
 * The tables for one thread's next round. Going round hundreds every few milliseconds would cost more than their work,
 * so between full rounds it has only those that were last seen to stir. For one thread.
 */
final class TablesToVisit {
    private static final Duration FULL_ROUNDS_APART = Duration.ofMillis(250);
    private static final long NANOS_PER_TABLE = 500_000;

    private final OpenTables tables;
    private final Platform platform;
    private long nextFullRoundNanos;

    TablesToVisit(OpenTables tables, Platform platform) {
        this.tables = tables;
        this.platform = platform;
        this.nextFullRoundNanos = platform.nanoTime();
    }

    Collection<OpenTable> next() {
        if (tables.areFewAwake()) {
            return tables.awake();
        } else if (platform.nanoTime() - nextFullRoundNanos < 0) {
            return tables.liveliest();
        }
        nextFullRoundNanos =
                platform.nanoTime() + Math.max(FULL_ROUNDS_APART.toNanos(), NANOS_PER_TABLE * tables.awakeCount());
        return tables.awake();
    }
}
