package dev.ledgerline.core.simulation;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/** One process, from its start to its death: a coordinator, a worker or a client. */
final class Machine implements Platform {
    final String address;
    final Scheduler.Group tasks;
    final FaultyStore store;
    final Resources resources;

    private final World world;
    private long skewMillis;

    Machine(World world, String address) {
        this.world = world;
        this.address = address;
        this.tasks = new Scheduler.Group(address);
        this.store = world.store.newProcess();
        resetClock();
        this.resources = world.resources(this, address);
        store.doubleWrites(world.copies::isDoubled);
        store.onEveryStep(step -> {
            world.truth.damage.see(step);
            world.takeStep(this, step);
        });
    }

    void resetClock() {
        long most = world.scenario.maxSkew().toMillis();
        skewMillis = world.random.nextLong(-most, most + 1);
    }

    /** Repeats {@code round} for as long as the machine lives, with a random pause after each that found no work. */
    void loop(String name, int meanPauseMillis, BooleanSupplier round) {
        world.scheduler.spawn(tasks, name, () -> {
            while (true) {
                boolean worked = round.getAsBoolean();
                sleep(Duration.ofMillis(worked ? 1 : world.random.nextInt(2 * meanPauseMillis)));
            }
        });
    }

    void crash() {
        store.crash();
        world.scheduler.kill(tasks);
    }

    @Override
    public long nowMillis() {
        return world.trueMillis() + skewMillis;
    }

    @Override
    public long nanoTime() {
        return world.elapsedNanos();
    }

    @Override
    public long randomLong() {
        return world.random.nextLong();
    }

    @Override
    public void sleep(Duration duration) {
        world.scheduler.await(duration, "slept");
    }

    @Override
    public boolean acquire(Semaphore signal, Duration timeout) {
        world.scheduler.awaitSignal(signal, timeout);
        return signal.tryAcquire();
    }

    @Override
    public void start(Runnable job) {
        world.scheduler.spawn(tasks, "started", job);
    }

    @Override
    public Lock newLock() {
        return new SimulatedLock(world.scheduler, world.random);
    }
}
