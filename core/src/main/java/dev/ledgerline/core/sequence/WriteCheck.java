package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.replay.Replay;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Tells whether a sequencer may answer. A create also succeeds where the fence that should have stopped it is lost, or
 * has gone with its folder. Nothing shows when a create lands but its reply, so the checks for that come after it.
 * Thread-safe.
 */
final class WriteCheck {
    /** A successor that has lost a slot to this term writes a further fence well within this. */
    private static final Duration SUCCESSOR_WRITES_WITHIN = Duration.ofSeconds(1);

    private static final Duration LOOKS_APART = Duration.ofMillis(20);

    private final Storage storage;
    private final Log log;
    private final History history;
    private final LogCheck check;
    private final Marker marker;
    private final Entry.Fence term;
    private final long lastFence;

    WriteCheck(Storage storage, Log log, Head head, Entry.Fence term, long lastFence) {
        this.storage = storage;
        this.log = log;
        this.history = head.history();
        this.check = head.check();
        this.marker = head.marker();
        this.term = term;
        this.lastFence = lastFence;
    }

    /** Comes before a draft. In a directory it costs no round trip to keep a slot from landing behind a hole. */
    boolean mayFollow(SlotId confirmed) {
        check.requireRunning();
        return storage.store().isRemote() || check.requireBase(confirmed);
    }

    /**
     * Runs {@code write} beside the checks that need not follow it. A restore by hand spares a slot that lands between its
     * listing and its deletes, so the slot before that is looked for too.
     */
    boolean beside(SlotId confirmed, BooleanSupplier write) {
        AtomicBoolean isWritten = new AtomicBoolean();
        check.together(
                () -> isWritten.set(write.getAsBoolean()),
                // Whatever this finds, the binding remembers for the check that follows.
                log.binding()::isKept,
                () -> {
                    if (confirmed.number() > lastFence) {
                        check.requireBase(new SlotId(confirmed.number() - 1, null));
                    }
                });
        return isWritten.get();
    }

    /**
     * For a slot that has been created. False if it is in doubt whether the log has it.
     *
     * @param result the state at its end
     * @throws CorruptException if the log lacks the slot that was {@code confirmed} when it was sent
     */
    boolean isInLog(SlotId confirmed, TableState result) {
        AtomicBoolean isMarked = new AtomicBoolean();
        return isSameLog(confirmed, isMarked, result.successor() != null)
                && (isMarked.get() || isBuiltOnBySuccessor(result));
    }

    /** For an answer that wrote nothing. Whether no slot of another term follows {@code base}. */
    boolean isEnd(SlotId confirmed, TableState base) {
        AtomicBoolean isMarked = new AtomicBoolean();
        // The slot after a sequencer's own is unwritten, its own or a fence, so the floor does not matter.
        BooleanSupplier isNotFenced = () -> {
            Slot next = log.read(base.slot() + 1);
            return next == null || next.term() == term.term();
        };
        if (!check.allOf(isNotFenced, () -> isSameLog(confirmed, isMarked, false))) {
            return false;
        }
        if (!isMarked.get()) {
            history.requireEnd(confirmed.number());
            check.corroborate(base);
        }
        return true;
    }

    /** Whoever reads a seal publishes its record, so the catalog may well have moved on from a slot that is one. */
    private boolean isSameLog(SlotId confirmed, AtomicBoolean isMarked, boolean isSeal) {
        return check.allOf(
                () -> {
                    isMarked.set(!marker.isGone(term) && log.markers().exists(term.term()));
                    check.requireRunning();
                    return true;
                },
                () -> check.requireBase(confirmed) || log.floor() > confirmed.number(),
                () -> isSeal || !log.binding().hasSuccessor());
    }

    /**
     * A successor's first fences are sent blind, and look the same whether this slot came before the first or has the
     * place of a lost one. The first slot that records this one as confirmed tells, by its digest.
     */
    private boolean isBuiltOnBySuccessor(TableState result) {
        long deadlineNanos = storage.platform().nanoTime() + SUCCESSOR_WRITES_WITHIN.toNanos();
        try {
            do {
                List<Slot> later = log.after(result.slot())
                        .filter(slot -> slot.term() != term.term())
                        .toList();
                if (later.isEmpty()) {
                    check.corroborate(result);
                    return log.holds(LogCheck.lastOf(result));
                }
                for (Slot slot : later) {
                    if (slot.lastConfirmed() >= result.slot()) {
                        return leadsTo(result, slot.number());
                    }
                }
                storage.platform().sleep(LOOKS_APART);
            } while (storage.platform().nanoTime() - deadlineNanos < 0);
            return false;
        } catch (CorruptException otherHistory) {
            return false;
        }
    }

    private boolean leadsTo(TableState result, long last) {
        Replay replay = new Replay(storage, log, Transitions.trusting(storage), result);
        log.readFrom(result.slot() + 1, last, replay::tryNext);
        return replay.state().slot() == last;
    }
}
