package dev.ledgerline.core.runtime;

import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;

/** A platform whose time moves only when a test moves it, or when someone sleeps. */
public final class ManualClock implements Platform {
    private final AtomicLong millis = new AtomicLong(1_800_000_000_000L);
    private final Random random;
    private final Map<Duration, Runnable> duringSleep = new ConcurrentHashMap<>();
    private volatile long errorMillis;
    private final AtomicLong suspendedMillis = new AtomicLong();
    private boolean movesInSleep = true;

    public ManualClock(long seed) {
        this.random = new Random(seed);
    }

    /** Not even a sleep moves this one, so no wait for another thread lets anything go idle or expire. */
    public static ManualClock standingStill(long seed) {
        ManualClock clock = new ManualClock(seed);
        clock.movesInSleep = false;
        return clock;
    }

    public void onNextSleepOf(Duration duration, Runnable meanwhile) {
        duringSleep.put(duration, meanwhile);
    }

    public void advance(Duration duration) {
        millis.addAndGet(duration.toMillis());
    }

    /** Shifts the wall clock alone. */
    public void setWrongBy(Duration error) {
        errorMillis = error.toMillis();
    }

    /** Lets time pass that the monotonic clock does not count. */
    public void suspendFor(Duration duration) {
        suspendedMillis.addAndGet(duration.toMillis());
    }

    @Override
    public long suspendedMillis() {
        return suspendedMillis.get();
    }

    @Override
    public long nowMillis() {
        return millis.get() + suspendedMillis.get() + errorMillis;
    }

    @Override
    public long nanoTime() {
        return millis.get() * 1_000_000;
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public void sleep(Duration duration) {
        if (movesInSleep) {
            // It counts whole milliseconds, and a shorter sleep must move it too.
            advance(duration.isZero() || duration.toMillis() != 0 ? duration : Duration.ofMillis(1));
        } else {
            Platform.system().sleep(duration);
        }
        Runnable meanwhile = duringSleep.remove(duration);
        if (meanwhile != null) {
            meanwhile.run();
        }
    }

    /** Runs it on the caller's thread, so that a test decides the order of all steps. */
    @Override
    public void start(Runnable job) {
        job.run();
    }

    @Override
    public Lock newLock() {
        return Platform.system().newLock();
    }
}
