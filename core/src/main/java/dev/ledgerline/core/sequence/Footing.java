package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells whether a slot that a sequencer has created is part of the log. A create also succeeds where the store has
 * lost the fence that should have stopped it, or the whole folder has been removed. Thread-safe.
 */
final class Footing {
    /** For so long after it last saw no successor, a sequencer doubts a slot only on evidence. */
    private static final Duration TRUSTED = Duration.ofSeconds(1);

    private final Log log;
    private final Marker marker;
    private final Head head;
    private final Entry.Fence term;
    private final Platform platform;
    private final boolean isRemote;
    private volatile long lookedNanos;

    Footing(Storage storage, Log log, Head head, Entry.Fence term) {
        this.log = log;
        this.marker = head.marker();
        this.head = head;
        this.term = term;
        this.platform = storage.platform();
        this.isRemote = storage.store().isRemote();
        this.lookedNanos = platform.nanoTime();
    }

    /** False if the directory has been given another copy of the table, in which {@code slot} has no place. */
    boolean mayFollow(TableState base, Slot slot) {
        if (!isRemote) {
            // A slot that is still in flight is absent from the right folder too.
            head.continuity().checkCopy(base.slot() <= slot.lastConfirmed() ? base : head.peek());
        }
        return isRemote || !log.origin().isGone();
    }

    /** False if that is in doubt. */
    boolean holds(Slot slot) {
        long startNanos = platform.nanoTime();
        if (startNanos - lookedNanos >= TRUSTED.toNanos() && !marker.wasSeenWithin(TRUSTED, term)) {
            return isInOwnFolder(slot) && fitsWhatFollows(slot, startNanos);
        }
        try {
            if (!isRemote) {
                return isInOwnFolder(slot) && fitsWhatFollows(slot, startNanos);
            }
            // A successor deletes the marker before its fences, and so does a removal of the folder.
            return (marker.isInForce(term) && log.hasMarker(term.term()))
                    || (isInOwnFolder(slot) && !isContradicted(slot));
        } catch (StoreException e) {
            // The slot is durable, and no successor was in sight a moment ago.
            return true;
        }
    }

    private boolean fitsWhatFollows(Slot slot, long startNanos) {
        try {
            Optional<Slot> successor = successorsOf(slot).findFirst();
            if (successor.isEmpty()) {
                lookedNanos = startNanos;
            }
            return successor.isEmpty() || buildsOn(slot, successor.get());
        } catch (CorruptException e) {
            return false;
        }
    }

    /** Whether a successor has gone on from another slot in this place. Its blind fences show nothing of that. */
    private boolean isContradicted(Slot slot) {
        try {
            Optional<Slot> first = successorsOf(slot).findFirst();
            // A void slot is never confirmed, since one before it was lost.
            if (first.isEmpty() || log.isVoid(slot, 0)) {
                return false;
            }
            return !first.get().isFence()
                    || successorsOf(slot)
                            .filter(later -> later.lastConfirmed() >= slot.number())
                            .limit(1)
                            .anyMatch(later -> later.versionBefore() < slot.version());
        } catch (CorruptException e) {
            return true;
        }
    }

    private Stream<Slot> successorsOf(Slot slot) {
        return log.after(slot.number()).filter(later -> later.term() != term.term());
    }

    private boolean isInOwnFolder(Slot slot) {
        return (log.origin().check() || log.isStored(slot.lastConfirmed()))
                && !log.origin().isGone();
    }

    /** Whether the first later slot of another term shows that its writer had read this one. */
    private boolean buildsOn(Slot slot, Slot successor) {
        if (!successor.isFence() || successor.lastConfirmed() < slot.number()) {
            return false;
        } else if (successor.lastConfirmed() == slot.number()) {
            return successor.versionBefore() == slot.version();
        }
        Slot next = log.read(slot.number() + 1);
        return next != null && next.term() == term.term();
    }
}
