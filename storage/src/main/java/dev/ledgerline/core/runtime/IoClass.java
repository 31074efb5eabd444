package dev.ledgerline.core.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Whom a call to the store serves, in the order of service. A thread's calls are {@link #FOREGROUND} unless it is inside
 * {@link #call} or {@link #run}. {@link Cores} passes the class on to the jobs that it runs for that thread.
 */
public enum IoClass {
    /** The log's writes, and the small reads that find its end. Its callers decide themselves how long to go on. */
    LOG(3),
    /** A request or a command is waiting. */
    FOREGROUND(120),
    /** One of hundreds of pieces of a large job, such as a merge. Somebody waits for it, but for seconds. */
    BULK(120),
    /** Fills the local disk ahead of need. */
    FILL_AHEAD(30),
    /** Compaction and cleanup. */
    UPKEEP(120);

    private static final ThreadLocal<IoClass> CURRENT = ThreadLocal.withInitial(() -> FOREGROUND);

    private final Duration deadline;

    IoClass(int deadlineSeconds) {
        this.deadline = Duration.ofSeconds(deadlineSeconds);
    }

    public static IoClass current() {
        return CURRENT.get();
    }

    /** How long one call may wait for its turn, and then for a store that asks it to slow down. */
    public Duration deadline() {
        return deadline;
    }

    /** Whether nobody is waiting for such a call. */
    public boolean isBackground() {
        return this == FILL_AHEAD || this == UPKEEP;
    }

    /** The class of bulk work that the calling thread begins. */
    static IoClass ofBulkWork() {
        return current() == FOREGROUND ? BULK : current();
    }

    /** Runs {@code work}, whose calls to the store are of this class. */
    public <T> T call(Supplier<T> work) {
        IoClass outer = CURRENT.get();
        CURRENT.set(this);
        try {
            return work.get();
        } finally {
            CURRENT.set(outer);
        }
    }

    public void run(Runnable work) {
        call(() -> {
            work.run();
            return true;
        });
    }
}
