package dev.ledgerline.core.cluster;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.LockWaits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job over a whole table, which runs once for all who asked before it began. It takes long enough for clients to ask
 * again, and each repeat would otherwise cost another pass. A failure is not shared. Thread-safe.
 */
public final class SharedJob<T> {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record Outcome<T>(long pass, T value) {}

    private final Lock turn;
    private final Supplier<T> job;
    private final AtomicLong passesBegun = new AtomicLong();
    /** Guarded by {@link #turn}. */
    private @Nullable Outcome<T> last;

    public SharedJob(Platform platform, Supplier<T> job) {
        this.turn = platform.newLock();
        this.job = job;
    }

    /** The result of a pass that began during this call, or {@code busy} if an earlier one goes on for too long. */
    public T run() {
        long begunBefore = passesBegun.get();
        LockWaits.await(turn, "at an earlier request of this kind", PATIENCE);
        try {
            if (last == null || last.pass() <= begunBefore) {
                last = new Outcome<>(passesBegun.incrementAndGet(), job.get());
            }
            return last.value();
        } finally {
            turn.unlock();
        }
    }
}
