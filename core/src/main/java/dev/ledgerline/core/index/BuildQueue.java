package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that are wanted, first come first served unless plans wait for them, and the builders that work through
 * them. Thread-safe.
 */
final class BuildQueue {
    private static final int MOST_JOBS = 16_384;
    /** When the disk cannot hold every index that is asked for, this keeps the builders from chasing their tails. */
    private static final Duration REBUILD_PAUSE = Duration.ofMinutes(1);

    record Job(Section section, FacetStreams streams) {}

    private final Platform platform;
    private final Map<IndexKey, Job> queued = new LinkedHashMap<>();
    /** Oldest first. */
    private final Map<IndexKey, Long> begunNanos = new LinkedHashMap<>();
    /** How many are queued or running. */
    private final Map<FacetStreams, Integer> pendingJobs = new HashMap<>();

    private final Map<FacetStreams, CompletableFuture<Void>> awaited = new ConcurrentHashMap<>();
    private int builders;
    private int retiring;
    private boolean closed;

    BuildQueue(Platform platform) {
        this.platform = platform;
    }

    /** Returns whether any of them was news. */
    synchronized boolean add(FacetStreams streams, List<Section> sections) {
        long now = platform.nanoTime();
        for (Iterator<Long> oldest = begunNanos.values().iterator(); oldest.hasNext(); oldest.remove()) {
            if (now - oldest.next() < REBUILD_PAUSE.toNanos() && begunNanos.size() <= MOST_JOBS) {
                break;
            }
        }
        int before = queued.size();
        for (Section section : sections) {
            IndexKey key = IndexKey.of(section, streams);
            if (!closed && queued.size() < MOST_JOBS && !begunNanos.containsKey(key) && !queued.containsKey(key)) {
                queued.put(key, new Job(section, streams));
                pendingJobs.merge(streams, 1, Integer::sum);
            }
        }
        return queued.size() > before;
    }

    /** If this returns true, the caller must start a builder. */
    synchronized boolean hireBuilder(int mostBuilders) {
        boolean needed = builders < Math.min(mostBuilders, queued.size());
        builders += needed ? 1 : 0;
        return needed;
    }

    /** A job, to be passed to {@link #finished} later; or null, after which the builder calls {@link #retired}. */
    synchronized @Nullable Job next(int mostBuilders) {
        if (queued.isEmpty() || builders > mostBuilders) {
            builders--;
            retiring++;
            return null;
        }
        IndexKey key = queued.keySet().stream()
                .filter(each -> awaited.isEmpty() || awaited.containsKey(each.streams()))
                .findFirst()
                .orElse(queued.keySet().iterator().next());
        begunNanos.put(key, platform.nanoTime());
        return queued.remove(key);
    }

    void finished(Job job) {
        CompletableFuture<Void> waiters;
        synchronized (this) {
            Integer left = pendingJobs.computeIfPresent(job.streams(), (streams, jobs) -> jobs == 1 ? null : jobs - 1);
            waiters = left == null ? awaited.remove(job.streams()) : null;
        }
        if (waiters != null) {
            waiters.complete(null);
        }
    }

    /** Lets the next request queue this job again, without the pause. */
    synchronized void allowRetry(Job job) {
        begunNanos.remove(IndexKey.of(job.section(), job.streams()));
    }

    /** Completes when no job of this facet is queued or running. */
    synchronized CompletableFuture<Void> await(FacetStreams streams) {
        return pendingJobs.containsKey(streams)
                ? awaited.computeIfAbsent(streams, unused -> new CompletableFuture<>())
                : CompletableFuture.completedFuture(null);
    }

    boolean isAwaited(FacetStreams streams) {
        return awaited.containsKey(streams);
    }

    boolean isAwaited() {
        return !awaited.isEmpty();
    }

    /** A builder that {@link #next} sent away has returned its memory. */
    synchronized void retired() {
        retiring--;
    }

    /** The next request hires another. */
    synchronized void builderDied() {
        builders--;
    }

    synchronized boolean isIdle() {
        return pendingJobs.isEmpty() && builders + retiring == 0;
    }

    void close() {
        List<Job> dropped;
        synchronized (this) {
            closed = true;
            dropped = List.copyOf(queued.values());
            queued.clear();
        }
        dropped.forEach(this::finished);
    }
}
