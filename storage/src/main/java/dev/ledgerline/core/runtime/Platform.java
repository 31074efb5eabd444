package dev.ledgerline.core.runtime;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;

/** Everything that makes two runs of the same code differ, except {@link Cores} and the store. Thread-safe. */
public interface Platform {
    /** Wall-clock time, which may jump and differs between machines. No safety argument may rest on it. */
    long nowMillis();

    /** Monotonic time, for deadlines and durations within this process. */
    long nanoTime();

    /** How long the machine has been suspended, which {@link #nanoTime} does not count, since any fixed moment. */
    default long suspendedMillis() {
        return 0;
    }

    /** The same for all processes of one running machine, and as a rule for no other. */
    default String machine() {
        return "";
    }

    /** Random enough to name objects uniquely across all processes. */
    long randomLong();

    /** An interrupt ends the sleep with {@code busy} and leaves the thread's flag set. */
    void sleep(Duration duration);

    /** A fair, reentrant lock: the only kind that may be held across a store call. */
    Lock newLock();

    /** Takes a permit, waiting at most {@code timeout} for one. A platform that can block need not poll like this. */
    default boolean acquire(Semaphore signal, Duration timeout) {
        long deadline = nanoTime() + timeout.toNanos();
        for (long pauseMillis = 1; !signal.tryAcquire(); pauseMillis = Math.min(2 * pauseMillis, 64)) {
            if (nanoTime() - deadline >= 0) {
                return false;
            }
            sleep(Duration.ofMillis(pauseMillis));
        }
        return true;
    }

    /** Runs {@code job} on another thread, as soon as the process has one for it. */
    default void start(Runnable job) {
        Daemons.POOL.execute(job);
    }

    /** Like {@link #start}, for a job that those may wait for. The caller bounds how many the whole process has. */
    default void startAtOnce(Runnable job) {
        start(job);
    }

    /** Like {@link #start}, for a job that only speeds work up. Returns false if there is no thread to spare. */
    default boolean tryStart(Runnable helper) {
        start(helper);
        return true;
    }

    /** The same machine, whose threads give way to all others if it has such threads. They must do nothing for the log. */
    default Platform bulk() {
        return this;
    }

    /** For jobs that serve only the calling thread's work. */
    default Platform forCaller() {
        IoClass ioClass = IoClass.current();
        return ioClass == IoClass.BULK || (ioClass != IoClass.LOG && Daemons.isOnBulkThread()) ? bulk() : this;
    }

    static Platform system() {
        return SystemPlatform.INSTANCE;
    }

    /** The real machine, with at most so many threads for {@link #start} and {@link #tryStart} together. */
    static Platform system(int threads) {
        return SystemPlatform.of(threads, Boolean.getBoolean(SystemPlatform.HAS_PRIORITIES));
    }
}
