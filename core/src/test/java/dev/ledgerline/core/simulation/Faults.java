package dev.ledgerline.core.simulation;

import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Everything that goes wrong: at single steps, and to whole machines. */
final class Faults {
    private static final int LONGEST_PAUSE_MILLIS = 14_000;

    private final World world;
    private final Random random;
    private final Scheduler scheduler;
    private final Map<Machine, Long> cutOffUntilNanos = new HashMap<>();
    private final List<Machine> outsiders = new ArrayList<>();
    private Runnable whileSlotIsHeldUp = () -> {};
    private boolean active;
    private boolean holdsNextFence;

    Faults(World world) {
        this.world = world;
        this.random = world.random;
        this.scheduler = world.scheduler;
    }

    /** Strikes for {@code time}, and then heals all that can be healed. */
    void rage(Duration time) {
        active = true;
        for (long end = scheduler.nowNanos() + time.toNanos(); scheduler.nowNanos() < end; ) {
            world.sleepUpTo(1500);
            inject(
                    world.pick(List.copyOf(world.scenario.faults())),
                    world.pick(world.network.coordinators()).machine());
            if (world.chance(20)) {
                world.store.landLateWrites();
            }
            if (world.chance(20)) {
                world.network.heal();
            }
        }
        active = false;
        cutOffUntilNanos.clear();
        world.network.heal();
    }

    /** How long a step takes. A rare one takes longer than retention, while the rest of its machine goes on. */
    Duration latency(boolean isDelicate) {
        if (has(Scenario.Fault.STALL) && random.nextInt(isDelicate ? 250 : 2000) == 0) {
            return pause();
        }
        return Duration.ofNanos(random.nextInt(world.chance(3) ? 30_000_000 : 1_500_000));
    }

    /** Slots that are in flight together overtake each other, and their replies do so too. */
    Duration latency(StoreStep step) {
        boolean isSlow = active
                && world.scenario.slotMillis() > 0
                && (step.kind() == Kind.CREATE || step.kind() == Kind.CREATED)
                && (step.name().contains("/log/") || step.name().contains(TableFixture.SLOT_COPY));
        boolean isHeldUp = isSlow && world.chance(10);
        if (isHeldUp && step.kind() == Kind.CREATE) {
            whileSlotIsHeldUp.run();
        }
        int mostMillis = world.scenario.slotMillis() * (isHeldUp ? 8 : 1);
        if (isSlow
                && holdsNextFence
                && step.kind() == Kind.CREATE
                && step.name().endsWith("/fence")) {
            holdsNextFence = false;
            return Duration.ofMillis(10L * world.scenario.slotMillis());
        }
        return latency(step.isWrite()).plusMillis(isSlow ? random.nextInt(mostMillis) : 0);
    }

    /** A process that reads the store itself, and so shares the coordinators' power cuts. */
    Machine newOutsider() {
        Machine outsider = new Machine(world, "outsider" + outsiders.size());
        outsiders.add(outsider);
        return outsider;
    }

    void whileSlotIsHeldUp(Runnable action) {
        whileSlotIsHeldUp = action;
    }

    /** Lets the slots in flight land before it. */
    void holdNextFence() {
        holdsNextFence = true;
    }

    boolean areRaging() {
        return active;
    }

    boolean strikes() {
        return active && random.nextInt(1000) < world.scenario.stepFaultsPerMille();
    }

    /** Called just before a store step takes effect. */
    void strike(Machine machine, StoreStep step) {
        boolean isCoordinator = machine.address.startsWith("coordinator");
        if (isCoordinator && step.isWrite() && has(Scenario.Fault.CRASH) && random.nextInt(400) == 0) {
            inject(Scenario.Fault.CRASH, machine);
        } else if (step.kind() == Kind.SYNC && has(Scenario.Fault.POWER_LOSS) && random.nextInt(500) == 0) {
            inject(Scenario.Fault.POWER_LOSS, machine);
        } else if (step.kind() == Kind.DELETE && has(Scenario.Fault.STALL) && world.chance(2)) {
            scheduler.note("the delete is held up");
            world.referee.heldUp(step);
            throw new FaultyStore.LateWrite();
        } else if (cutOffUntilNanos.getOrDefault(machine, 0L) > scheduler.nowNanos()
                || (strikes() && (step.isWrite() || world.chance(25)))) {
            scheduler.note("the step fails");
            throw step.kind() == Kind.CREATE && world.chance(30)
                    ? new FaultyStore.LateWrite()
                    : new StoreException("The store failed.");
        }
    }

    private boolean has(Scenario.Fault fault) {
        return active && world.scenario.faults().contains(fault);
    }

    private Duration pause() {
        return Duration.ofMillis(random.nextInt(world.chance(50) ? 2000 : LONGEST_PAUSE_MILLIS));
    }

    private void inject(Scenario.Fault fault, Machine victim) {
        scheduler.note(fault + " of " + victim.address);
        world.truth.count(fault);
        switch (fault) {
            case CRASH -> restartLater(victim);
            case POWER_LOSS -> {
                world.network.coordinators().forEach(coordinator -> restartLater(coordinator.machine()));
                world.store.dropUnsynced();
            }
            case HANDOVER ->
                world.network.coordinators().stream()
                        .filter(coordinator -> coordinator.machine() == victim)
                        .forEach(this::handOver);
            case FREEZE -> scheduler.freeze(victim.tasks, pause());
            case CLOCK_JUMP -> victim.resetClock();
            case STALL -> {}
            case PARTITION ->
                partition(victim, world.pick(world.network.coordinators()).machine());
            case STORE_OUTAGE -> cutOffUntilNanos.put(victim, scheduler.nowNanos() + pause().toNanos() / 2);
            case LEAP -> world.leap(Duration.ofMinutes(random.nextInt(130)));
            case DAMAGE -> world.truth.damage.inflict();
            case COLD_CACHE -> victim.resources.cache().clear();
        }
    }

    private void partition(Machine one, Machine other) {
        world.network.cut(one.address, other.address);
        if (random.nextBoolean()) {
            world.network.cut(other.address, one.address);
        }
    }

    private void handOver(Network.Coordinator coordinator) {
        scheduler.spawn(coordinator.machine().tasks, "shutdown", () -> {
            coordinator.ledger().resign();
            world.sleepUpTo(500);
            restartLater(coordinator.machine());
        });
    }

    private void restartLater(Machine victim) {
        if (victim.store.hasCrashed()) {
            return;
        }
        victim.crash();
        scheduler.spawn(new Scheduler.Group("world"), "restart", () -> {
            world.sleepUpTo(1500);
            world.network.start(victim.address);
        });
    }
}
