package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One seed's story: load and faults together, then calm, in which the cluster must work again and have lost nothing.
 */
final class Simulation {

    /** Outlasts every pause that the storm began. */
    private static final Duration CALM = Duration.ofSeconds(20);

    /** The share of seeds with a second name, which is dropped and created again. It makes a seed much longer. */
    private static final int REUSING_PERCENT = 30;

    /** One seed in so many begins with tables of format 2. */
    private static final int MIGRATING_EVERY = 8;

    /** One in so many others has a store of release 0.4.0. Half of those are switched to format 5 amid the faults. */
    private static final int OLD_STORE_EVERY = 4;

    private final World world;
    private final OldTables oldTables;
    private final boolean isOldStore;
    private final boolean isSwitched;
    private boolean loaded = true;

    /** How a simulation went. {@code failure} is null if every promise held. */
    record Outcome(Scenario scenario, Trace trace, Map<String, Long> counts, Throwable failure) {}

    private Simulation(World world, long seed) {
        this.world = world;
        this.isOldStore = seed % OLD_STORE_EVERY == 1;
        this.isSwitched = seed % (2 * OLD_STORE_EVERY) == 1;
        this.oldTables = seed % MIGRATING_EVERY == 0 ? new OldTables(world) : null;
    }

    static Outcome run(long seed) {
        try (World world = new World(seed)) {
            Throwable failure = world.scheduler.run(new Simulation(world, seed)::play, world.referee::afterStep);
            world.truth.counts().put("steps", world.scheduler.steps());
            return new Outcome(world.scenario, world.trace, world.truth.counts(), failure);
        }
    }

    private void play() {
        if (isOldStore) {
            TableFixture.markAsOld(world.store.objects());
        }
        for (int i = 0; i < world.scenario.coordinators(); i++) {
            world.network.start("coordinator" + i);
        }
        if (oldTables != null) {
            world.network.start(OldTables.ADDRESS);
        }
        Machine inspector = new Machine(world, "inspector");
        String id = world.network
                .request(inspector, ledger -> ledger.create(TableFixture.NAME, world.scenario.table())
                        .id())
                .orElseThrow();
        Merging merging = new Merging(world);
        startClients("writer", 3, 350, Client::commit);
        startClients("reader", 2, 500, Client::read);
        startClients("operator", 2, 1500, Client::operate);
        startClients("streamer", 1, 1000, Client::stream);
        startClients("restorer", 1, 2500, Client::restore);
        startClients("analyst", 1, 2000, merging::runMerge);
        startClients("worker", 2, 700, merging::work);
        if (world.chance(REUSING_PERCENT)) {
            startClients("latecomer", 3, 400, new LateCopies(world)::step);
        }
        if (oldTables != null) {
            startClients("migrant", 1, 700, oldTables::step);
        }
        if (world.scenario.slotMillis() > 0) {
            Contention contention = new Contention(world, id);
            startClients("crowd", 1, 1500, contention::burst);
        }
        if (isSwitched) {
            Machine operator = new Machine(world, "switcher");
            operator.start(() -> {
                world.sleepUpTo(20_000);
                new FormatMark(world.store.objects()).create();
            });
        }
        world.faults.rage(Duration.ofSeconds(world.chance(5) ? 90 : 25));
        loaded = false;
        audit(3);
        inspector.sleep(CALM);
        world.store.landLateWrites();
        requireProgress(inspector);
        audit(40);
    }

    private void startClients(String role, int count, int meanPauseMillis, Consumer<Client> action) {
        for (int i = 0; i < count; i++) {
            Machine machine = new Machine(world, role + i);
            Client client = new Client(world, machine);
            world.scheduler.spawn(machine.tasks, "load", () -> {
                while (loaded) {
                    action.accept(client);
                    world.sleepUpTo(2 * meanPauseMillis);
                }
            });
        }
    }

    /** Every coordinator takes a commit and serves it, checkpoints catch up, and nobody fights for the table. */
    private void requireProgress(Machine inspector) {
        for (Network.Coordinator coordinator : world.network.coordinators()) {
            Write write = world.truth.newWrite();
            write.edit = Edit.add("after-" + write.name, 1);
            world.storeFiles(write);
            Write.Attempt attempt = write.newAttempt(world.truth.revealedVersion());
            CommitOptions options = CommitOptions.NONE.withAuthor(attempt.author);
            Optional<Long> served = world.network.request(inspector, coordinator, ledger -> {
                world.referee.write(
                        attempt, () -> TableFixture.commit(ledger.table(TableFixture.NAME), write.edit, true, options));
                return world.referee.read(world.referee.newRead(null), ledger);
            });
            if (served.isEmpty()) {
                throw new AssertionError(
                        "No progress at " + coordinator.machine().address + " after the faults stopped");
            }
        }
        long fences = world.truth.counts().get("Fence");
        inspector.sleep(Duration.ofSeconds(5));
        if (!world.truth.damage.isAny()) {
            assertThat(world.truth.counts().get("Fence"))
                    .as("takeovers in a healthy cluster")
                    .isEqualTo(fences);
        }
        assertThat(world.network.coordinators().stream()
                        .flatMap(coordinator -> coordinator.ledger().status().stream())
                        .filter(table -> table.name().equals(TableFixture.NAME)))
                .as("checkpoints after the faults stopped")
                .anyMatch(table -> table.version() - table.lastCheckpoint() < table.checkpointInterval());
    }

    /** Reads the newest versions from what a power cut would leave of the store now. */
    private void audit(int versions) {
        world.referee.follow();
        ManualClock clock = new ManualClock(0);
        clock.advance(Duration.ofNanos(world.elapsedNanos()));
        MemoryStore copy = world.store.durableObjects();
        // The copy would settle them by a fence of its own, and so have versions that the model lacks.
        copy.delete(world.truth.unsettledSlots());
        Ledger ledger = Ledger.embedded(copy, world.resources(clock));
        if (oldTables != null) {
            oldTables.audit(ledger);
        }
        long newest = world.truth.model.version();
        for (long version = newest; version >= Math.max(0, newest - versions); version--) {
            try {
                world.referee.audit(version, ledger);
            } catch (LedgerlineException e) {
                world.referee.refused(e);
            }
        }
        if (!world.truth.damage.isAny()) {
            assertThat(ledger.table(TableFixture.NAME).verify().problems()).isEmpty();
        }
    }
}
