package dev.ledgerline.core.plan;

import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.Indexer;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.ZoneJudge;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.EntryBatch;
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

    private final Deque<ChunkBuffers> idleChunkBuffers = new ArrayDeque<>();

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

    ChunkBuffers borrowChunkBuffers() {
        ChunkBuffers buffers;
        synchronized (idleChunkBuffers) {
            buffers = idleChunkBuffers.poll();
        }
        return buffers == null ? new ChunkBuffers(new EntryBatch(), new JsonBuffer(0)) : buffers;
    }

    void returnChunkBuffers(ChunkBuffers buffers) {
        buffers.entries().release();
        synchronized (idleChunkBuffers) {
            if (idleChunkBuffers.size() < mostIdle() && buffers.retainedBytes() <= mostIdleBytes()) {
                idleChunkBuffers.push(buffers);
            }
        }
    }

    private int mostIdle() {
        return 2 * resources.cores().count();
    }

    /** Idle buffers are outside the budget, so between them they keep only a small part of the plans' share. */
    private long mostIdleBytes() {
        return resources.memory().shareBytes(Use.PLAN) / 8 / mostIdle();
    }

    void returnTools(PruneBuffers tools) {
        if (tools.zones.retainedBytes() > mostIdleBytes()) {
            tools.zones = new ZoneJudge();
        }
        if (tools.blocks.retainedBytes() > mostIdleBytes()) {
            tools.blocks = new FacetReader();
        }
        synchronized (idleTools) {
            if (idleTools.size() < mostIdle()) {
                idleTools.push(tools);
            }
        }
    }
}
