package dev.ledgerline.core.cluster;

import java.util.concurrent.atomic.AtomicLong;

/** What has become of the look-ups for one table's forwarded commits, in this process. Thread-safe. */
public final class FindingsCount {
    private final AtomicLong used = new AtomicLong();
    private final AtomicLong lost = new AtomicLong();

    /** The sequencer has gone on from a commit's findings. */
    void noteUsed() {
        used.incrementAndGet();
    }

    /** The receiver could not finish or send them, or the sequencer could not read them. */
    public void noteLost() {
        lost.incrementAndGet();
    }

    public long used() {
        return used.get();
    }

    public long lost() {
        return lost.get();
    }
}
