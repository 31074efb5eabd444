package dev.ledgerline.core.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.disk.SlotNotes;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones.Milestone;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A log's milestone on the local disk, which outlasts a store that loses its own together with the last slots. It stops
 * only this process and leaves no notice, so removing it is all that a store needs which was set back on purpose. Thread-safe.
 */
public final class LocalMilestone {
    private final @Nullable SlotNotes notes;
    private final String location;
    private final Log log;
    private final Predicate<Milestone> isLacking;
    private volatile long missedVersion = -1;

    LocalMilestone(Storage storage, Log log, Predicate<Milestone> isLacking) {
        this.notes = storage.resources().disk().slotNotes();
        this.location = storage.store().location();
        this.log = log;
        this.isLacking = isLacking;
    }

    /** For a state that may be served. Waits for nothing. */
    public void record(TableState served) {
        Slot.Stamp stamp = served.stamp();
        if (notes != null && stamp != null && isNamed(served)) {
            notes.put(
                    keyOf(served),
                    new SlotNotes.Note(served.slot(), stamp.term(), stamp.digest(), served.version(), served.digest()));
        }
    }

    /** For a state that has been loaded, and is yet to be served. */
    public void require(TableState loaded) {
        SlotNotes.Note note = notes == null || !isNamed(loaded)
                ? null
                : notes.find(keyOf(loaded)).orElse(null);
        if (notes == null || note == null) {
            return;
        }
        Slot.Stamp stamp = new Slot.Stamp(note.term(), note.slotDigest());
        boolean isAtEnd = loaded.slot() == note.slot() && stamp.equals(loaded.stamp());
        if (!isAtEnd && isLacking.test(new Milestone(note.slot(), stamp, note.version(), note.digest()))) {
            missedVersion = note.version();
            throw new CorruptException(
                    log.nameOf(note.slot()),
                    ("this coordinator has seen it confirmed, at version %d, but the store has lost it or holds an older copy."
                                    + " If it was set back on purpose, stop the coordinator and delete %s")
                            .formatted(note.version(), notes.file()));
        }
    }

    /** The version for which a load was refused, or -1. */
    public long missedVersion() {
        return missedVersion;
    }

    private boolean isNamed(TableState state) {
        return state.exists() && log.binding().record() != null;
    }

    /** A log that began in format 1 or 2 has the same location as any other of its name. */
    private long keyOf(TableState state) {
        UUID hash = UUID.nameUUIDFromBytes((location + "\n" + state.id()).getBytes(UTF_8));
        return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    }
}
