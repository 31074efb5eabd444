package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.keys.KeyObjects;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Spoils objects that checkpoints and compactions wrote, for as long as there is a way around them. */
final class Damage {
    private static final int RECENT = 6;

    private final World world;
    private final MemoryStore objects;
    private final List<String> rebuildable = new ArrayList<>();
    private final Set<String> spoiled = new HashSet<>();
    private final Map<String, Deleted> deleted = new HashMap<>();
    private final Set<String> neededByFloor = new HashSet<>();
    private final Set<List<Object>> creating = new HashSet<>();
    private long createdSlot;

    private record Deleted(String name, ByteBuffer content) {}

    Damage(World world) {
        this.world = world;
        this.objects = world.store.objects();
    }

    void note(Entry entry, long slot) {
        if (entry instanceof Entry.Created) {
            createdSlot = slot;
        } else if (entry instanceof Entry.FilesRewritten rewritten) {
            rewritten.outputs().stream()
                    .flatMap(LiveRun::named)
                    .filter(id -> !rewritten.inputs().contains(id))
                    .forEach(id -> rebuildable.add(id.objectName("")));
        } else if (entry instanceof Entry.RecordsRewritten rewritten) {
            rewritten.outputs().forEach(run -> rebuildable.add(run.id().objectName("")));
        } else if (entry instanceof Entry.KeysSaved saved) {
            rebuildable.add(saved.run().id().objectName(""));
        } else if (entry instanceof Entry.Checkpointed root) {
            rebuildable.add(new RootName(createdSlot, root.version(), root.slot()).objectName());
        } else if (entry instanceof Entry.CleanupAnnounced announced
                && announced.cleanup().floorSlot() > 0) {
            Cleanup cleanup = announced.cleanup();
            raiseFloor(new RootName(createdSlot, cleanup.floorVersion(), cleanup.floorSlot()).objectName());
        }
    }

    /** A cleaner syncs a root, and then checks it. Damage after that is damage to the only copy. */
    void see(StoreStep step) {
        List<Object> call = Arrays.asList(world.scheduler.current(), step.name());
        if (!step.name().startsWith(world.truth.folder() + "checkpoints/")) {
            return;
        } else if (step.kind() == StoreStep.Kind.CREATE) {
            creating.add(call);
        } else if (step.kind() == StoreStep.Kind.SYNC && !creating.remove(call)) {
            neededByFloor.addAll(
                    neededBy(step.name().substring(world.truth.folder().length())));
        }
    }

    void inflict() {
        if (rebuildable.isEmpty()) {
            return;
        }
        String victim = world.pick(rebuildable.subList(Math.max(0, rebuildable.size() - RECENT), rebuildable.size()));
        List<String> names = objects.list(world.truth.folder() + victim, "", 1);
        List<String> keys = objects.list(world.truth.folder() + victim + KeyObjects.SUFFIX, "", 1);
        if (!keys.isEmpty() && world.random.nextBoolean()) {
            names = keys;
        }
        if (names.isEmpty() || neededByFloor.contains(victim) || !spoiled.add(victim)) {
            return;
        }
        String name = names.get(0);
        int offset = world.random.nextInt((int) objects.size(name));
        world.scheduler.note("spoils " + name);
        switch (world.random.nextInt(3)) {
            case 0 -> {
                deleted.put(victim, new Deleted(name, ByteBuffer.wrap(objects.read(name))));
                objects.delete(names);
            }
            case 1 -> objects.truncate(name, offset);
            default -> objects.flipBit(name, offset);
        }
    }

    boolean isAny() {
        return !spoiled.isEmpty();
    }

    private void raiseFloor(String rootName) {
        assertThat(objects.size(world.truth.folder() + rootName))
                .as("the root of the announced floor")
                .isPositive();
        assertThat(neededBy(rootName)).as("what the announced floor needs").noneMatch(this::isSpoiled);
    }

    /**
     * A write that lands twice can bring a deleted object back, byte for byte. And a later term may write a deleted root
     * anew. What that names is checked like any other's.
     */
    private boolean isSpoiled(String victim) {
        Deleted gone = deleted.get(victim);
        byte[] now = gone == null ? null : objects.read(gone.name);
        boolean isWrittenAgain =
                now != null && (victim.startsWith("checkpoints/") || gone.content.equals(ByteBuffer.wrap(now)));
        return spoiled.contains(victim) && !isWrittenAgain;
    }

    private Set<String> neededBy(String rootName) {
        Set<String> needed = new HashSet<>(Set.of(rootName));
        TableState root = isSpoiled(rootName)
                ? null
                : Envelope.ROOT.read(objects, world.truth.folder() + rootName, TableState.class);
        if (root != null) {
            root.layout().named().forEach(id -> needed.add(id.objectName("")));
        }
        return needed;
    }
}
