package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The last root that the store did not take. A new checkpoint stores runs before it finds out whether its own root fares
 * better, so this one is tried first, which leaves nothing behind. Thread-safe.
 */
final class FailedRoot {
    private static final Duration FIRST_PATIENCE = Duration.ofMinutes(1);
    private static final Duration LONGEST_PATIENCE = Duration.ofHours(1);

    private final Roots roots;
    private final Platform platform;
    private volatile @Nullable Failure failure;
    private volatile long patienceNanos = FIRST_PATIENCE.toNanos();

    private record Failure(TableState root, long nanos) {}

    FailedRoot(Roots roots, Platform platform) {
        this.roots = roots;
        this.platform = platform;
    }

    void write(TableState root) {
        write(new Failure(root, platform.nanoTime()));
    }

    /** Throws while the store refuses it. At ever longer intervals it is given up, since the fault may lie with its name. */
    void retry() {
        Failure last = failure;
        failure = null;
        if (last != null && platform.nanoTime() - last.nanos < patienceNanos) {
            write(last);
        } else if (last != null) {
            patienceNanos = Math.min(2 * (platform.nanoTime() - last.nanos), LONGEST_PATIENCE.toNanos());
        }
    }

    private void write(Failure ifRefused) {
        try {
            roots.write(ifRefused.root);
            patienceNanos = FIRST_PATIENCE.toNanos();
        } catch (StoreException e) {
            failure = ifRefused;
            throw e;
        }
    }
}
