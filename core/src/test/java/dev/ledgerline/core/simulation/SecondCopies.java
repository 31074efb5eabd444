package dev.ledgerline.core.simulation;

import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Has answered writes and deletes of every kind of object land again. A copy waits until it would change something: until
 * its object has been deleted, or stored anew. It has random numbers of its own, and so leaves a seed's other draws alone.
 */
final class SecondCopies {
    private static final Map<String, String> KINDS = Map.of(
            "/terms/",
            "marker",
            "/log/",
            "slot",
            "/runs/",
            "run",
            "/checkpoints/",
            "root",
            TableFixture.SLOT_COPY,
            "copy");
    private static final Duration SIGNATURE_LASTS = Duration.ofSeconds(4);
    private static final int STEPS_BETWEEN_LOOKS = 8;

    private final World world;
    private final Random random;
    private final List<Waiting> waiting = new ArrayList<>();
    private final boolean isPlainBucket;
    private long lastStepNanos;

    private record Waiting(FaultyStore.Copy copy, long sentNanos) {}

    SecondCopies(World world, long seed) {
        this.world = world;
        this.random = new Random(seed);
        this.isPlainBucket = seed % 2 == 0;
        if (isPlainBucket) {
            world.store.repeatDeletesWithin(SIGNATURE_LASTS);
        }
    }

    /** There are few markers and deletes of data files, and most depends on them. */
    boolean isDoubled(StoreStep request) {
        if (Referee.dataFileDeletedBy(request) != null) {
            return isPlainBucket;
        }
        return random.nextInt(request.name().contains("/terms/") ? 2 : 12) == 0;
    }

    /** Called before each store step. */
    void landSome() {
        world.store.takeCopies().forEach(copy -> waiting.add(new Waiting(copy, lastStepNanos)));
        lastStepNanos = world.elapsedNanos();
        if (world.faults.areRaging() && random.nextInt(STEPS_BETWEEN_LOOKS) == 0) {
            waiting.removeIf(one ->
                    isRefused(one) || (wouldChange(one.copy.request()) && random.nextBoolean() && land(one.copy)));
        }
    }

    /** Only the safety of data files rests on this, so all other copies may come at any time. */
    private boolean isRefused(Waiting one) {
        return Referee.dataFileDeletedBy(one.copy.request()) != null
                && lastStepNanos - one.sentNanos > SIGNATURE_LASTS.toNanos();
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
