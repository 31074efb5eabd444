package dev.ledgerline.core.table;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** When a table was last in use in this process, and how busy it has been since it woke. Only timing depends on it. Thread-safe. */
final class Activity {
    private final Platform platform;
    private final Head head;
    private volatile long usedNanos;
    private volatile long heldUntilNanos;
    private volatile @Nullable Start start;

    private record Start(long version, long nanos) {}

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
        return commits() / (1 + (platform.nanoTime() - startAt(head.peek()).nanos) / 1e9);
    }

    private Start startAt(TableState state) {
        Start known = start;
        if (known == null) {
            known = new Start(state.version(), platform.nanoTime());
            start = state.exists() ? known : null;
        }
        return known;
    }
}
