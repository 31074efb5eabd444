package dev.ledgerline.core.table;

import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.upkeep.Compactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a ledger's background work, each kind on a thread of its own so that none waits for another. */
public final class Maintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
    private static final Duration STOP_WITHIN = Duration.ofSeconds(2);

    private final CountDownLatch stop = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();

    private final Platform platform;

    private Maintenance(Platform platform) {
        this.platform = platform;
    }

    public static Maintenance start(Ledger ledger) {
        Maintenance maintenance = new Maintenance(ledger.platform());
        maintenance.loop("checkpoint", Duration.ofMillis(10), ledger::checkpointDue);
        maintenance.loop("compact-small", Duration.ofMillis(100), () -> ledger.compactDue(Compactor.Lane.SMALL));
        maintenance.loop("compact-large", Duration.ofMillis(500), () -> ledger.compactDue(Compactor.Lane.LARGE));
        maintenance.loop("warm-small", Duration.ofMillis(20), () -> ledger.warm(Compactor.Lane.SMALL));
        maintenance.loop("warm-large", Duration.ofMillis(50), () -> ledger.warm(Compactor.Lane.LARGE));
        maintenance.every("follow", Duration.ofMillis(250), ledger::follow);
        maintenance.every("watch", Duration.ofMillis(250), ledger::watch);
        maintenance.every("tend", Duration.ofMillis(500), ledger::tend);
        maintenance.every("clean", Duration.ofSeconds(1), ledger::clean);
        return maintenance;
    }

    /** Work that is cut off leaves only objects that cleanup deletes. */
    @Override
    public void close() {
        stop.countDown();
        long deadline = platform.nanoTime() + STOP_WITHIN.toNanos();
        try {
            for (Thread thread : threads) {
                TimeUnit.NANOSECONDS.timedJoin(thread, deadline - platform.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void every(String name, Duration pause, Runnable round) {
        loop(name, pause, () -> {
            round.run();
            return false;
        });
    }

    /** Repeats {@code round}, pausing whenever it found no work. */
    private void loop(String name, Duration pause, BooleanSupplier round) {
        Thread thread = new Thread(() -> repeat(pause, round), "ledgerline-" + name);
        thread.setDaemon(true);
        threads.add(thread);
        thread.start();
    }

    private void repeat(Duration pause, BooleanSupplier round) {
        try {
            boolean worked;
            do {
                worked = attempt(round);
            } while (!stop.await(worked ? 0 : pause.toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean attempt(BooleanSupplier round) {
        try {
            return round.getAsBoolean();
        } catch (RuntimeException e) {
            LOG.warn("Background work failed: {}", e.getMessage());
            return false;
        }
    }
}
