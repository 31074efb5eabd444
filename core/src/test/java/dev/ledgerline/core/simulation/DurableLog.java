package dev.ledgerline.core.simulation;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.snapshot.Storage;
import java.util.HexFormat;
import java.util.function.ObjLongConsumer;

/** The entries of one name's log, as their slots become durable. */
final class DurableLog {
    private final World world;
    private final String folder;
    private String markerName;
    private boolean followsFence;
    private long term;
    private long nextSlot;
    private String nextSlotName;

    DurableLog(World world, String name) {
        this.world = world;
        this.folder = name + "/" + Storage.FOLDER + "/";
        this.nextSlotName = folder + Log.nameOf(0);
    }

    /** Shows each entry of the next slot to {@code reader}, with the slot's number. Returns false if there is none yet. */
    boolean advance(ObjLongConsumer<Entry> reader) {
        if (!world.store.isDurable(nextSlotName)) {
            return false;
        }
        Slot slot = Envelope.SLOT.read(world.store.objects(), nextSlotName, Slot.class);
        if (slot.entries().get(0) instanceof Entry.Fence fence) {
            countRace(slot);
            term = fence.term();
            markerName = fence.marked() ? folder + "terms/" + HexFormat.of().toHexDigits(term) : null;
        }
        if (slot.term() != term) {
            world.truth.count("void slot");
        } else {
            if (slot.unconfirmed() > 0 && !slot.isFence()) {
                world.truth.count("overlapping slot");
            }
            slot.entries().forEach(entry -> reader.accept(entry, nextSlot));
        }
        followsFence = slot.isFence();
        nextSlotName = folder + Log.nameOf(++nextSlot);
        return true;
    }

    private void countRace(Slot fence) {
        if (fence.term() != term && fence.unconfirmed() > 0) {
            world.truth.count(followsFence ? "fence among a rival's" : "fence behind a won slot");
        }
    }

    /** Whether the store still holds the marker of the last slot's term. */
    boolean isMarked() {
        return markerName != null && world.store.objects().size(markerName) >= 0;
    }
}
