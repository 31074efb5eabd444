package dev.ledgerline.core.index;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.BuildQueue.Job;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which indexes to build, and builds them in the background: on half the cores, or on all while plans wait.
 * The builders divide a fixed part of the plans' memory between them. Thread-safe.
 */
public final class Indexer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);

    /** Enough to order a section of numbers in one batch. More would gain little. */
    private static final long MOST_BUILD_BYTES = 25L << 20;
    /** With less, batches are so small that even two passes leave the index in poor order. */
    private static final long FEWEST_BUILD_BYTES = 5L << 19;

    /** New runs get the indexes that plans have used within this time. */
    private static final Duration INTEREST = Duration.ofDays(1);

    /** After this many rows a builder gives its core back to the queue. */
    private static final int ROWS_PER_TURN = 1 << 18;

    private final Resources resources;
    private final Indexes indexes;
    private final BuildQueue queue;
    private final long memoryBytes;
    private final Map<FacetStreams, Long> lastUseNanos = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public Indexer(Resources resources, Indexes indexes) {
        this.resources = resources;
        this.indexes = indexes;
        this.queue = new BuildQueue(resources.platform());
        this.memoryBytes = resources.memory().limitBytes(Use.PLAN) * 4 / 5;
    }

    public void noteUse(FacetStreams streams) {
        lastUseNanos.put(streams, resources.platform().nanoTime());
    }

    /**
     * Queues the indexes that a plan had to do without. If part of the table has this index already, the column is
     * asked for in more than one place, and all the rest is queued too.
     */
    public void request(FacetStreams streams, List<Section> lacking, List<Section> table) {
        if (queue.add(streams, lacking)) {
            List<Section> unindexed = unindexed(streams, table);
            if (unindexed.size()
                    < table.stream().filter(Section::isWorthIndexing).count()) {
                queue.add(streams, unindexed);
            }
        }
        startBuilders();
    }

    public void requestAll(FacetStreams streams, List<Section> table) {
        queue.add(streams, unindexed(streams, table));
        startBuilders();
    }

    private List<Section> unindexed(FacetStreams streams, List<Section> table) {
        return table.stream()
                .filter(section -> section.isWorthIndexing() && indexes.find(section, streams) == null)
                .toList();
    }

    /** The indexes in use that any of {@code like} has. */
    public List<FacetStreams> inUse(List<Section> like) {
        long now = resources.platform().nanoTime();
        lastUseNanos.values().removeIf(used -> now - used > INTEREST.toNanos());
        return lastUseNanos.keySet().stream()
                .filter(streams -> like.stream().anyMatch(section -> indexes.find(section, streams) != null))
                .toList();
    }

    /** Gives a new run those indexes, on the caller's thread. */
    public void prepare(Run run, List<Section> like) {
        // Chosen first, since the new indexes may displace those of the runs that this one replaces.
        List<FacetStreams> wanted = inUse(like);
        String owner = run.ref().id().toString();
        resources.disk().hold("indexing " + owner, Set.of(owner));
        try {
            for (FacetStreams streams : wanted) {
                build(new Job(Section.whole(run), streams));
            }
        } finally {
            resources.disk().hold("indexing " + owner, Set.of());
        }
    }

    /** Builds on every core until this facet's queued indexes are built or given up on, and then completes. */
    public CompletableFuture<Void> hurry(FacetStreams streams) {
        CompletableFuture<Void> built = queue.await(streams);
        startBuilders();
        return built;
    }

    /** Whether plans are waiting for an index. */
    public boolean isAwaited() {
        return queue.isAwaited();
    }

    public boolean isAwaited(FacetStreams streams) {
        return queue.isAwaited(streams);
    }

    public boolean isBuilding() {
        return !queue.isIdle();
    }

    private int mostBuilders() {
        int cores = resources.cores().count();
        return (int) Math.max(1, Math.min(isAwaited() ? cores : cores / 2, memoryBytes / FEWEST_BUILD_BYTES));
    }

    private void startBuilders() {
        while (queue.hireBuilder(mostBuilders())) {
            scheduleTurn();
        }
    }

    /** At the priority of the scans that the index will replace: below it, they could starve their own cure. */
    private void scheduleTurn() {
        var unused = resources.cores().submit(Cores.Priority.BULK, () -> {
            if (takeTurn()) {
                scheduleTurn();
            }
            return Boolean.TRUE;
        });
    }

    /** Returns false once this builder has retired. */
    private boolean takeTurn() {
        for (int rows = 0; rows < ROWS_PER_TURN; ) {
            Job job = queue.next(mostBuilders());
            if (job == null) {
                queue.retired();
                return false;
            }
            try {
                (isAwaited() ? IoClass.FOREGROUND : IoClass.FILL_AHEAD).run(() -> build(job));
            } catch (Error fatal) {
                queue.builderDied();
                throw fatal;
            } finally {
                queue.finished(job);
            }
            rows += job.section().rows();
        }
        return true;
    }

    /** An index is never needed, so a failure only costs speed; a plan that meets the same trouble reports it. */
    private void build(Job job) {
        try {
            long bytes = Math.min(MOST_BUILD_BYTES, memoryBytes / mostBuilders());
            indexes.build(job.section(), job.streams(), bytes, this::betweenSlices);
        } catch (RuntimeException failure) {
            if (failure instanceof LedgerlineException refusal && refusal.code() == ErrorCode.BUSY) {
                queue.allowRetry(job);
            }
            if (!closed) {
                LOG.warn("Could not index run {}: {}", job.section().run().ref().id(), failure.toString());
            }
        }
    }

    private void betweenSlices() {
        if (closed) {
            throw LedgerlineException.busy("The planner is closing. Try another coordinator.");
        }
        resources.cores().yieldToUrgent();
    }

    /** Drops the queue, and waits until the builds in progress have noticed and returned their memory. */
    @Override
    public void close() {
        closed = true;
        queue.close();
        while (isBuilding()) {
            resources.platform().sleep(Duration.ofMillis(1));
        }
    }
}
