package dev.ledgerline.core.runtime;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The real machine. */
final class SystemPlatform implements Platform {
    static final SystemPlatform INSTANCE = of(Integer.MAX_VALUE, false);

    /** The launcher sets this property where the JVM passes its threads' priorities on to the system. */
    static final String HAS_PRIORITIES = "ledgerline.priorities";

    private static final Path UPTIME = Path.of("/proc/uptime");
    private static final String MACHINE = bootId();

    // Generators seeded from the clock can repeat across a fleet that starts all at once.
    private final SecureRandom random = new SecureRandom();

    private final SharedThreads threads;

    private final Platform bulk;

    private SystemPlatform(SharedThreads threads, @Nullable Platform bulk) {
        this.threads = threads;
        this.bulk = bulk == null ? this : bulk;
    }

    static SystemPlatform of(int mostThreads, boolean hasPriorities) {
        return new SystemPlatform(
                new SharedThreads(mostThreads),
                hasPriorities ? new SystemPlatform(new SharedThreads(mostThreads / 2, Daemons.BULK_POOL), null) : null);
    }

    @Override
    public Platform bulk() {
        return bulk;
    }

    @Override
    public long nowMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    /** Linux's uptime goes on during a suspension, and nobody sets it. */
    @Override
    public long suspendedMillis() {
        try {
            String seconds = Files.readString(UPTIME).split(" ", 2)[0];
            return (long) (Double.parseDouble(seconds) * 1000) - nanoTime() / 1_000_000;
        } catch (IOException notLinux) {
            return 0;
        }
    }

    @Override
    public String machine() {
        return MACHINE;
    }

    private static String bootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException notLinux) {
            return "";
        }
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    /** Parks, because {@code Thread.sleep} rounds up to whole milliseconds on Java 17. */
    @Override
    public void sleep(Duration duration) {
        long deadline = System.nanoTime() + duration.toNanos();
        for (long left = duration.toNanos(); left > 0; left = deadline - System.nanoTime()) {
            LockSupport.parkNanos(left);
            if (Thread.currentThread().isInterrupted()) {
                throw LedgerlineException.busy("The work was interrupted while it waited. Try again.");
            }
        }
    }

    @Override
    public boolean acquire(Semaphore signal, Duration timeout) {
        try {
            return signal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public Lock newLock() {
        return new ReentrantLock(true);
    }

    @Override
    public void start(Runnable job) {
        threads.start(job);
    }

    @Override
    public void startAtOnce(Runnable job) {
        threads.startAtOnce(job);
    }

    @Override
    public boolean tryStart(Runnable helper) {
        return threads.tryStart(helper);
    }
}
