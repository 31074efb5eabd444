package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While workers are idle and not all tables fit, goes round the closed ones and opens those that have a merge for them. */
final class ClosedMerges {
    private static final Logger LOG = LoggerFactory.getLogger(ClosedMerges.class);
    private static final Duration WORKERS_WAIT_FOR = Duration.ofSeconds(30);
    private static final int TABLES_PER_STEP = 5;

    /** A table that has changed must be read, so slow steps are followed by pauses this many times as long. */
    private static final int REST_PER_WORK = 9;

    private static final Duration LONGEST_REST = Duration.ofSeconds(30);

    private final OpenTables tables;
    private final TableFinder finder;
    private final Platform platform;
    private final Queue<String> unvisited = new ArrayDeque<>();
    private volatile long wantedUntilNanos;
    private long nextStepNanos;

    ClosedMerges(OpenTables tables, TableFinder finder, Platform platform) {
        this.tables = tables;
        this.finder = finder;
        this.platform = platform;
        this.nextStepNanos = platform.nanoTime();
        this.wantedUntilNanos = nextStepNanos;
    }

    /** For any thread. */
    void noteIdleWorker() {
        wantedUntilNanos = platform.nanoTime() + WORKERS_WAIT_FOR.toNanos();
    }

    /** To be called about twice a second, by one thread, which it may block. */
    void step() {
        long startNanos = platform.nanoTime();
        if (startNanos - wantedUntilNanos >= 0 || startNanos - nextStepNanos < 0 || tables.spareCount() > 0) {
            return;
        }
        if (unvisited.isEmpty()) {
            finder.candidates().filter(name -> tables.peek(name) == null).forEach(unvisited::add);
        }
        for (int i = 0; i < TABLES_PER_STEP && !unvisited.isEmpty(); i++) {
            visit(unvisited.remove());
        }
        long endNanos = platform.nanoTime();
        nextStepNanos = endNanos + Math.min(LONGEST_REST.toNanos(), REST_PER_WORK * (endNanos - startNanos));
    }

    private void visit(String name) {
        try {
            Allowance.Share memory = finder.summarize(name).needsWorkers() ? tables.load(name) : null;
            if (memory != null) {
                memory.close();
            }
        } catch (LedgerlineException e) {
            LOG.debug("The merges of {} are looked for later: {}", name, e.detail());
        }
    }
}
