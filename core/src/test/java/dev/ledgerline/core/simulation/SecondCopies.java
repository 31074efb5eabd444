package dev.ledgerline.core.simulation;

import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Has answered writes and deletes of every kind of object land again. A copy waits until it would change something: until
 * its object has been deleted, or stored anew. It has random numbers of its own, and so leaves a seed's other draws alone.
 */
final class SecondCopies {
    private static final Map<String, String> KINDS =
            Map.of("/terms/", "marker", "/log/", "slot", "/runs/", "run", "/checkpoints/", "root");
    private static final int STEPS_BETWEEN_LOOKS = 8;

    private final World world;
    private final Random random;
    private final List<FaultyStore.Copy> waiting = new ArrayList<>();

    SecondCopies(World world, long seed) {
        this.world = world;
        this.random = new Random(seed);
    }

    /** There are few markers and deletes of data files, and most depends on them. */
    boolean isDoubled(StoreStep request) {
        boolean isDelicate = request.name().contains("/terms/");
        return Referee.dataFileDeletedBy(request) == null && random.nextInt(isDelicate ? 2 : 12) == 0;
    }

    /** Called before each store step. */
    void landSome() {
        waiting.addAll(world.store.takeCopies());
        if (world.faults.areRaging() && random.nextInt(STEPS_BETWEEN_LOOKS) == 0) {
            waiting.removeIf(copy -> wouldChange(copy.request()) && random.nextBoolean() && land(copy));
        }
    }

    private boolean wouldChange(StoreStep request) {
        return (world.store.objects().size(request.name()) >= 0) == (request.kind() == Kind.DELETE);
    }

    private boolean land(FaultyStore.Copy copy) {
        StoreStep request = copy.request();
        world.scheduler.note("a second copy lands of " + request);
        world.referee.before(request);
        copy.landing().run();
        if (request.kind() == Kind.DELETE) {
            world.truth.count("delete landed twice");
        } else {
            KINDS.forEach((folder, kind) -> {
                if (request.name().contains(folder)) {
                    world.truth.count(kind + " came back");
                }
            });
        }
        return true;
    }
}
