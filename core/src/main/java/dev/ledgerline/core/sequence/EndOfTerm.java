package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.replay.Replay;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.store.CorruptException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the last slot of a term that has ended, behind which the next fence leaves out nothing that was confirmed. Thread-safe. */
record EndOfTerm(Storage storage, Log log, Head head) {
    private static final int MAX_ROUNDS = 6;

    /** The last state of the term of {@code seen}. Null if it is not to be followed. */
    @Nullable
    TableState find(TableState seen) {
        TableState plain = seen.hasTenure() && storage.store().isRemote() ? atAGlance(seen) : null;
        return plain != null ? plain : corroborated(read(seen));
    }

    /**
     * One round trip, and one more for slots that are new. All that was confirmed was stored before any of these listings
     * began, so they need no order. Null unless they plainly agree.
     */
    private @Nullable TableState atAGlance(TableState seen) {
        AtomicReference<@Nullable TableState> read = new AtomicReference<>();
        AtomicReference<Predicate<TableState>> isAll = new AtomicReference<>();
        AtomicBoolean isInForce = new AtomicBoolean();
        AtomicBoolean isHeld = new AtomicBoolean();
        try {
            head.check()
                    .together(
                            () -> read.set(new Replay(storage, log, Transitions.trusting(storage), seen)
                                    .toEndWithin(TailReader.FAR)),
                            () -> isAll.set(head.check().survey(seen.termOrdinal())),
                            () -> isHeld.set(log.holds(LogCheck.lastOf(seen))),
                            () -> isInForce.set(!log.binding().hasSuccessor()));
        } catch (CorruptException e) {
            return null;
        }
        TableState end = read.get();
        boolean isPlain = end != null
                && isHeld.get()
                && isInForce.get()
                && end.digest() == seen.digest()
                && end.upkeep().cleanup().floorSlot() <= seen.slot()
                && mayFollow(end)
                && Objects.requireNonNull(isAll.get()).test(end);
        return isPlain ? end : null;
    }

    private @Nullable TableState read(TableState seen) {
        TableState end = head.look();
        // Earlier formats shared their slots' names, and stop at the first that they cannot read.
        for (int round = 0; round < MAX_ROUNDS && isOfEarlierFormat(end); round++) {
            head.fences().writeVacant(end, 0);
            end = head.look();
        }
        boolean isSameTerm = isOfEarlierFormat(seen)
                ? !isOfEarlierFormat(end) && end.termOrdinal() == 0
                : end.digest() == seen.digest();
        return isSameTerm && mayFollow(end) ? end : null;
    }

    /** Reads on until the catalog shows no slot behind the end. One that only its copy showed may have been acknowledged. */
    private @Nullable TableState corroborated(@Nullable TableState first) {
        for (TableState end = first; end != null; end = laterEnd(end)) {
            TableState found = end;
            AtomicBoolean isHeld = new AtomicBoolean();
            AtomicBoolean goesOn = new AtomicBoolean();
            head.check()
                    .together(
                            () -> goesOn.set(head.check().corroborate(found)),
                            () -> isHeld.set(log.holds(LogCheck.lastOf(found))));
            if (!goesOn.get()) {
                return isHeld.get() ? found : null;
            }
        }
        return null;
    }

    private @Nullable TableState laterEnd(TableState end) {
        TableState later = head.look();
        boolean isSameTerm = end.stamp() != null && later.digest() == end.digest();
        return isSameTerm && later.slot() > end.slot() && mayFollow(later) ? later : null;
    }

    private boolean mayFollow(TableState end) {
        return !isSealed(end) && end.features().isWritable();
    }

    boolean isSealed(TableState state) {
        return state.successor() != null
                || log.binding().isLeftBy(state.naming().departure());
    }

    private static boolean isOfEarlierFormat(TableState state) {
        return state.slot() >= 0 && state.stamp() == null;
    }
}
