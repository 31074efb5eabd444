package dev.ledgerline.core.plan;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.Indexer;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;

/** What all the plans of a process share. Thread-safe. */
final class PlanContext {
    final Resources resources;
    final Indexes indexes;
    final Indexer indexer;
    final FullScans fullScans;
    /**
     * What large plans may hold beyond a chunk each, so that stalled readers leave memory for small plans and indexes.
     */
    final Semaphore readAheadKibibytes;

    private final Deque<PruneBuffers> idleTools = new ArrayDeque<>();

    PlanContext(Resources resources) {
        this.resources = resources;
        this.indexes = new Indexes(resources);
        this.indexer = new Indexer(resources, indexes);
        this.readAheadKibibytes = new Semaphore((int) (resources.memory().shareBytes(Use.PLAN) / 3 / 1024));
        this.fullScans = new FullScans(resources.platform());
    }

    PruneBuffers borrowTools() {
        PruneBuffers tools;
        synchronized (idleTools) {
            tools = idleTools.poll();
        }
        return tools == null ? new PruneBuffers(resources.cache()) : tools;
    }

    /** Idle tools are outside the budget, so between them they keep only a small part of the plans' share. */
    void returnTools(PruneBuffers tools) {
        int mostIdle = 2 * resources.cores().count();
        if (tools.blocks.retainedBytes() > resources.memory().shareBytes(Use.PLAN) / 8 / mostIdle) {
            tools.blocks = new FacetReader();
        }
        synchronized (idleTools) {
            if (idleTools.size() < mostIdle) {
                idleTools.push(tools);
            }
        }
    }
}
