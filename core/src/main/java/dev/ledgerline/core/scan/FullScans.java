package dev.ledgerline.core.scan;

import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.platform.Trace;
import dev.ledgerline.core.scan.index.Indexer;
import dev.ledgerline.core.scan.interval.FacetStreams;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;

/**
 * Orders the plans that read much for lack of an index. Each can use every core, so a few take turns. When more pile
 * up, they are arriving faster than scanning can answer them: they wait for the index instead, and every core builds
 * it. Thread-safe.
 */
final class FullScans {
    private static final int MOST_TAKING_TURNS = 4;
    /** A small coordinator admits too few plans to show a pile-up, but then the turn is never free. */
    private static final Duration LONGEST_STREAK = Duration.ofSeconds(2);

    private static final Duration POLL = Duration.ofMillis(5);

    private final Platform platform;
    private final Indexer indexer;
    private final Lock turn;
    private final AtomicInteger scanning = new AtomicInteger();
    private volatile long busySinceNanos;

    FullScans(Platform platform, Indexer indexer) {
        this.platform = platform;
        this.indexer = indexer;
        this.turn = platform.newLock();
    }

    boolean isCrowded() {
        int others = scanning.get();
        return indexer.isAwaited()
                || others >= MOST_TAKING_TURNS
                || (others > 0 && platform.nanoTime() - busySinceNanos > LONGEST_STREAK.toNanos());
    }

    void inTurn(Runnable stretch) {
        if (scanning.getAndIncrement() == 0) {
            busySinceNanos = platform.nanoTime();
        }
        Trace.run(Phase.PERMIT, turn::lock);
        try {
            stretch.run();
        } finally {
            turn.unlock();
            scanning.decrementAndGet();
        }
    }

    /**
     * Returns when the indexer has built, or given up on, all that it was asked for this facet.
     *
     * @throws IndexPending instead of waiting, if {@code mayPostpone}
     */
    void awaitIndex(FacetStreams streams, boolean mayPostpone) {
        CompletableFuture<Void> built = indexer.hurry(streams);
        if (mayPostpone && !built.isDone()) {
            throw new IndexPending(built);
        }
        while (!built.isDone()) {
            platform.sleep(POLL);
        }
    }
}
