package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Backups and recoveries under the simulation's faults. {@code -Dseeds=1-1000} runs others, and one seed prints its trace. */
class RecoverySimulationTest {
    private static final String SEEDS = System.getProperty("seeds", "1-24");
    private static final int ROUNDS = 2;

    @Test
    void nothingConfirmedIsLostAndNoVersionLacksAFile() {
        String[] bounds = SEEDS.split("-", -1);
        Map<String, Long> counts = new ConcurrentHashMap<>();
        LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
                .forEach(seed -> {
                    try (World world = new World(seed)) {
                        Throwable failure = world.scheduler.run(() -> play(world), () -> {});
                        if (bounds.length == 1) {
                            world.trace.lines().forEach(System.out::println);
                        }
                        if (failure != null) {
                            throw new AssertionError("Seed " + seed + " failed. " + world.scenario, failure);
                        }
                        world.truth.counts().forEach((event, count) -> counts.merge(event, count, Long::sum));
                    }
                });
        System.out.println("Seeds " + SEEDS + ": " + counts);
        if (System.getProperty("seeds") == null) {
            assertThat(counts).containsKeys("vacuumed beside a backup", "FREEZE", "CRASH", "POWER_LOSS");
            // Each round of each seed ends with one recovery that no fault meets.
            assertThat(counts.get("recovered") - 24 * ROUNDS)
                    .as("recoveries under faults")
                    .isGreaterThan(24);
        }
    }

    private static void play(World world) {
        for (int i = 0; i < world.scenario.coordinators(); i++) {
            world.network.start("coordinator" + i);
        }
        Machine inspector = new Machine(world, "inspector");
        // The faults aim at this table, and the referee follows it.
        world.network.request(inspector, ledger -> ledger.create(TableFixture.NAME, world.scenario.table()));
        Recovering recovering = new Recovering(world);
        // In the first round, many recoveries come before any backup has finished.
        for (int round = 0; round < ROUNDS; round++) {
            playRound(world, recovering, inspector);
        }
    }

    private static void playRound(World world, Recovering recovering, Machine inspector) {
        AtomicBoolean loaded = new AtomicBoolean(true);
        repeat(world, "writer0", 300, loaded, recovering::write);
        repeat(world, "writer1", 300, loaded, recovering::write);
        repeat(world, "reader", 300, loaded, recovering::read);
        repeat(world, "archivist", 1000, loaded, machine -> recovering.asCommand(recovering::backUp));
        repeat(world, "rescuer", 3000, loaded, machine -> recovering.asCommand(recovering::recover));
        world.faults.rage(Duration.ofSeconds(25));
        loaded.set(false);

        inspector.sleep(Duration.ofSeconds(20));
        world.store.landLateWrites();
        recovering.read(inspector);
        assertThat(recovering.worksAgain(world.faults.newOutsider())).isTrue();
    }

    private static void repeat(
            World world, String role, int meanPauseMillis, AtomicBoolean loaded, Consumer<Machine> action) {
        Machine machine = new Machine(world, role);
        world.scheduler.spawn(machine.tasks, "load", () -> {
            while (loaded.get()) {
                action.accept(machine);
                world.sleepUpTo(2 * meanPauseMillis);
            }
        });
    }
}
