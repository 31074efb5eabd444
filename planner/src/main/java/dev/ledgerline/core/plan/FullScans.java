package dev.ledgerline.core.plan;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Orders the plans that read much for lack of an index. Each can use every core, so a few take turns. When more pile
 * up, they are arriving faster than scanning can answer them: if the index is being built, they wait for it
 * instead. Thread-safe.
 */
@SuppressWarnings("CollectionUndefinedEquality") // A build is told from another by its identity.
final class FullScans {
    private static final int MOST_TAKING_TURNS = 4;
    /** A small coordinator admits too few plans to show a pile-up, but then the turn is never free. */
    private static final Duration LONGEST_STREAK = Duration.ofSeconds(2);

    /** Only speed depends on the turn, so a plan that has waited this long goes ahead without it. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Duration POLL = Duration.ofMillis(5);

    private final Platform platform;
    private final Set<CompletableFuture<Void>> awaited = ConcurrentHashMap.newKeySet();
    private final Semaphore turn = new Semaphore(1, true);
    private final AtomicInteger scanning = new AtomicInteger();
    private volatile long busySinceNanos;

    FullScans(Platform platform) {
        this.platform = platform;
    }

    boolean isCrowded() {
        int others = scanning.get();
        return !awaited.isEmpty()
                || others >= MOST_TAKING_TURNS
                || (others > 0 && platform.nanoTime() - busySinceNanos > LONGEST_STREAK.toNanos());
    }

    /** A stretch that has to wait for the store gives the turn up. It still counts as scanning. */
    void inTurn(Runnable stretch) {
        if (scanning.getAndIncrement() == 0) {
            busySinceNanos = platform.nanoTime();
        }
        try {
            boolean hasTurn = Trace.get(Phase.PERMIT, () -> platform.acquire(turn, PATIENCE));
            StoreWaits.holding(() -> turn.release(hasTurn ? 1 : 0), stretch);
        } finally {
            scanning.decrementAndGet();
        }
    }

    boolean isAwaited(@Nullable CompletableFuture<Void> build) {
        return build != null && awaited.contains(build);
    }

    /**
     * Returns when a column's build has ended or stalled.
     *
     * @throws IndexPending instead of waiting, if {@code mayPostpone}
     */
    void awaitIndex(CompletableFuture<Void> built, boolean mayPostpone) {
        if (awaited.add(built)) {
            var unused = built.thenRun(() -> awaited.remove(built));
        }
        if (mayPostpone && !built.isDone()) {
            throw new IndexPending(built);
        }
        while (!built.isDone()) {
            platform.sleep(POLL);
        }
    }
}
