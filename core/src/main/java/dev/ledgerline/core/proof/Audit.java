package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.Optional;
import java.util.OptionalLong;

/** The checks of a log that need listings, and so are left out of commits and reads. Thread-safe. */
public final class Audit {
    private final Log log;
    private final History history;
    private final LogCheck check;
    private final Liveness liveness;
    private volatile long auditedSlot = Long.MAX_VALUE;

    public Audit(Log log, History history, LogCheck check, Liveness liveness) {
        this.liveness = liveness;
        this.log = log;
        this.history = history;
        this.check = check;
    }

    /**
     * Stops the table if its log lacks a slot.
     *
     * @param listsSlots false leaves that to the sequencer, and only heeds what others have found
     */
    public void run(TableState known, boolean listsSlots) {
        log.binding().requireInForce();
        check.requireRunning();
        check.heedNotices();
        log.retryStandIns();
        if (listsSlots) {
            log.copyWatch().look();
            Optional.ofNullable(known.lastTerm()).ifPresent(liveness::audit);
        }
        if (listsSlots && known.identity() != null && check.requireBase(LogCheck.lastOf(known))) {
            requireNoHoleUpTo(known);
            requireNoHoleAfter(known);
            auditedSlot = known.slot();
        }
    }

    /** Covers what a process that starts now would replay, and what a root has passed since the last audit. */
    private void requireNoHoleUpTo(TableState known) {
        RootName root = Roots.newestOf(known);
        long firstReplayed = root == null ? known.firstSlot() : root.slot() + 1;
        OptionalLong absent = log.listing().firstAbsent(Math.min(firstReplayed, auditedSlot), known.slot());
        if (absent.isEmpty() || log.holdsOrHasPassed(new SlotId(absent.getAsLong(), null))) {
            return;
        }
        try {
            // This process may have all that is left of the commits behind the hole. The root is for a recovery.
            if (!known.upkeep().hasDiverged()) {
                history.save(known);
            }
        } finally {
            check.require(new SlotId(absent.getAsLong(), null));
        }
    }

    private void requireNoHoleAfter(TableState known) {
        try {
            history.requireEnd(known.slot());
        } catch (CorruptException e) {
            check.requireBase(new SlotId(known.slot() + 1, null));
        }
    }
}
