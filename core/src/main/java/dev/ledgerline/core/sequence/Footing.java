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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Tells whether a slot that a sequencer has created is part of the log. A create also succeeds where the store has
 * lost the fence that should have stopped it, or the folder has been removed or restored. Thread-safe.
 */
final class Footing {
    /** For so long after it last saw no successor, a sequencer doubts a slot only on evidence. */
    private static final Duration TRUSTED = Duration.ofSeconds(1);

    private final Storage storage;
    private final Log log;
    private final Marker marker;
    private final Head head;
    private final Entry.Fence term;
    private final Platform platform;
    private final boolean isRemote;
    private volatile long lookedNanos;
    private volatile long wroteNanos;

    Footing(Storage storage, Log log, Head head, Entry.Fence term) {
        this.storage = storage;
        this.log = log;
        this.marker = head.marker();
        this.head = head;
        this.term = term;
        this.platform = storage.platform();
        this.isRemote = storage.store().isRemote();
        this.lookedNanos = platform.nanoTime();
        this.wroteNanos = lookedNanos;
    }

    /** False if the store has been given another copy of the table, in which {@code slot} has no place. */
    boolean mayFollow(TableState base, Slot slot) {
        if (isRemote) {
            // A busy log is spared the round trip. Its slot is then written, but not acknowledged.
            return platform.nanoTime() - wroteNanos < TRUSTED.toNanos() || canBuildOn(slot.lastConfirmed());
        }
        // A slot that is still in flight is absent from the right folder too.
        head.continuity().checkCopy(base.slot() <= slot.lastConfirmed() ? base : head.peek());
        return !log.origin().isGone() && canBuildOn(slot.lastConfirmed());
    }

    private boolean canBuildOn(long number) {
        return log.canBuildOn(number, writer -> writer == term.term());
    }

    /**
     * False if that is in doubt.
     *
     * @throws StoreException if the store does not tell
     */
    boolean holds(Slot slot) {
        AtomicBoolean holds = new AtomicBoolean(true);
        storage.fetchSideBySide(2, i -> {
            if (!(i == 0 ? isNotOvertaken(slot) : hasBase(slot))) {
                holds.set(false);
            }
        });
        wroteNanos = platform.nanoTime();
        return holds.get();
    }

    /** Cleanup raises the floor before it deletes, so an absent slot above that was lost, or undone by a restore. */
    private boolean hasBase(Slot slot) {
        return log.isStored(slot.lastConfirmed()) || log.floor() > slot.lastConfirmed();
    }

    private boolean isNotOvertaken(Slot slot) {
        long startNanos = platform.nanoTime();
        if (!isRemote || (startNanos - lookedNanos >= TRUSTED.toNanos() && !marker.wasSeenWithin(TRUSTED, term))) {
            return isInOwnFolder(slot) && fitsWhatFollows(slot, startNanos);
        }
        // A successor deletes the marker before its fences, and so does a removal of the folder.
        return (marker.isInForce(term) && log.markers().exists(term.term()))
                || (isInOwnFolder(slot) && !isContradicted(slot));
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
