package dev.ledgerline.core.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps idle workers from a table's sequencer. While it has no tasks, one of them asks for all now and then. While it
 * has, each asks for itself. Thread-safe.
 */
public final class LeaseGate {
    private final LongSupplier clock;

    // Guarded by this.
    private boolean hadTask;
    private long shutUntilNanos;

    public LeaseGate(LongSupplier clock) {
        this.clock = clock;
        this.shutUntilNanos = clock.getAsLong();
    }

    public <T> Optional<T> ask(Duration pause, Supplier<Optional<T>> sequencer) {
        Optional<T> task = Optional.empty();
        if (pass(pause)) {
            try {
                task = sequencer.get();
            } finally {
                note(task.isPresent());
            }
        }
        return task;
    }

    private synchronized boolean pass(Duration pause) {
        long now = clock.getAsLong();
        if (!hadTask && now - shutUntilNanos < 0) {
            return false;
        }
        shutUntilNanos = now + pause.toNanos();
        return true;
    }

    private synchronized void note(boolean gotTask) {
        hadTask = gotTask;
    }
}
