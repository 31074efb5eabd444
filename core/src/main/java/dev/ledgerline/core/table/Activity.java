package dev.ledgerline.core.table;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** When a table was last in use in this process, and how busy it has lately been. Only timing depends on it. Thread-safe. */
final class Activity {
    private static final double RATE_SECONDS = 30;

    private final Platform platform;
    private final Head head;
    private volatile long usedNanos;
    private volatile long heldUntilNanos;
    private volatile @Nullable Sample start;
    private volatile @Nullable Sample sampled;
    private volatile double commitsPerSecond;

    private record Sample(long version, long nanos) {}

    Activity(Platform platform, Head head) {
        this.platform = platform;
        this.head = head;
        this.usedNanos = platform.nanoTime();
        this.heldUntilNanos = usedNanos;
    }

    /** For a request, and for background work that has found something to do. */
    void noteUse() {
        usedNanos = platform.nanoTime();
    }

    void holdAwake(Duration period) {
        heldUntilNanos = platform.nanoTime() + period.toNanos();
    }

    void noteSleep() {
        start = null;
    }

    /** The time since it was last used, or its log was seen to move. */
    Duration quietTime() {
        Duration unused = Duration.ofNanos(platform.nanoTime() - usedNanos);
        Duration unmoved = head.peek().slot() < 0 ? unused : head.sinceLastMove();
        return unused.compareTo(unmoved) < 0 ? unused : unmoved;
    }

    boolean hasBeenIdleFor(Duration period) {
        return quietTime().compareTo(period) >= 0 && platform.nanoTime() - heldUntilNanos >= 0;
    }

    /** Counted from the first time that it was asked after waking. */
    long commits() {
        TableState state = head.peek();
        return state.version() - startAt(state).version;
    }

    double commitsPerSecond() {
        return commitsPerSecond;
    }

    /** To be called a few times a second while the table is awake, by one thread at a time. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void sampleRate() {
        TableState state = head.peek();
        Sample last = Objects.requireNonNullElse(sampled, startAt(state));
        long nowNanos = platform.nanoTime();
        commitsPerSecond = commitsPerSecond * Math.exp((last.nanos - nowNanos) / 1e9 / RATE_SECONDS)
                + Math.max(0, state.version() - last.version) / RATE_SECONDS;
        sampled = state.exists() ? new Sample(state.version(), nowNanos) : null;
    }

    private Sample startAt(TableState state) {
        Sample known = start;
        if (known == null) {
            known = new Sample(state.version(), platform.nanoTime());
            start = state.exists() ? known : null;
        }
        return known;
    }
}
