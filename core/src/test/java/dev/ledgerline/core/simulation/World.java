package dev.ledgerline.core.simulation;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.TableFixture;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** What all parts of one simulation share. */
final class World implements AutoCloseable {
    /** Large enough for the cache never to evict, which it does in an order that no seed decides. */
    private static final long HEAP_BYTES = 512 << 20;

    private static final long START_MILLIS = new ManualClock(0).nowMillis();

    final Random random;
    final Scenario scenario;

    /** Whether most coordinators have {@code --proof witnesses}. */
    final boolean hasWitnesses;

    final Trace trace = new Trace();
    final Scheduler scheduler = new Scheduler(trace);
    final FaultyStore store = new FaultyStore();
    final Network network;
    final Truth truth;
    final Generations generations;
    final Referee referee;
    final Faults faults;
    final SecondCopies copies;

    private final Map<String, LocalDisk> disks = new HashMap<>();
    private long leaptNanos;

    World(long seed) {
        // Random's first draws are alike for neighbouring seeds.
        this.random = new Random(new java.util.SplittableRandom(seed).nextLong());
        this.hasWitnesses = seed > 125 && (seed < 1000 || seed % 3 == 0);
        Scenario drawn = Scenario.draw(random, seed > 100 && seed % 4 != 0, seed % 2 == 0);
        this.scenario = hasWitnesses ? drawn.withThreeRemoteCoordinators() : drawn;
        this.network = new Network(this);
        this.truth = new Truth(this);
        this.generations = new Generations(this);
        this.referee = new Referee(this);
        this.faults = new Faults(this);
        this.copies = new SecondCopies(this, seed);
        store.setClock(this::trueMillis);
    }

    Resources resources(Platform platform) {
        return resources(platform, "");
    }

    /** A coordinator has a disk of its own, which outlasts its crashes. The other processes share one. */
    Resources resources(Platform platform, String address) {
        LocalDisk disk = disks.computeIfAbsent(
                address.startsWith("coordinator") ? address : "", unused -> LocalDisk.temporary(1 << 30));
        return Resources.of(
                platform,
                platform instanceof Machine ? new SimulatedCores(platform) : Cores.inline(),
                HEAP_BYTES,
                disk);
    }

    void takeStep(Machine machine, StoreStep step) {
        scheduler.await(faults.latency(step), step);
        copies.landSome();
        faults.strike(machine, step);
        referee.before(step);
    }

    /** Moves every clock on at once, so that hours pass during a pause of a few thousand steps. */
    void leap(Duration time) {
        leaptNanos += time.toNanos();
    }

    long elapsedNanos() {
        return scheduler.nowNanos() + leaptNanos;
    }

    long trueMillis() {
        return START_MILLIS + elapsedNanos() / 1_000_000;
    }

    /** No machine's clock has ever shown more. */
    long latestMillis() {
        return trueMillis() + scenario.maxSkew().toMillis();
    }

    boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void sleepUpTo(int millis) {
        scheduler.await(Duration.ofMillis(random.nextInt(millis)), "slept");
    }

    @Override
    public void close() {
        disks.values().forEach(LocalDisk::close);
    }

    void storeFiles(Write write) {
        write.storedItsFiles = true;
        storeFiles(write.edit);
    }

    /** Names are used again, so a file may replace a dead one that vacuum is about to delete. */
    void storeFiles(Model.Edit edit) {
        for (String path : edit.adds().keySet()) {
            String name = TableFixture.NAME + "/" + path;
            store.delete(List.of(name));
            store.create(name, ByteBuffer.allocate(100));
        }
    }
}
