package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.OptionalLong;

/** The checks of a log that need listings, and so are left out of commits and reads. Thread-safe. */
public final class Audit {
    private final Log log;
    private final History history;
    private final LogCheck check;
    private volatile long auditedSlot = Long.MAX_VALUE;

    public Audit(Log log, History history, LogCheck check) {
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
        if (listsSlots && known.identity() != null && check.requireBase(LogCheck.lastOf(known))) {
            requireNoHoleUpTo(known, auditedSlot);
            requireNoHoleAfter(known);
            auditedSlot = known.slot();
        }
    }

    /**
     * Comes between this process's fence and its first answer. All that the takeover saw may be from before a pause, in which
     * a rival's fence was lost, or the log removed. And whoever found a loss then could not end this term, and has left a notice.
     */
    public void admit(TableState fenced) {
        check.together(() -> check.heedNoticesBeyond(fenced), () -> {
            if (fenced.identity() != null) {
                requireNoHoleUpTo(fenced, Long.MAX_VALUE);
            }
        });
    }

    /** Covers what a process that starts now would replay, and what a root has passed {@code since} that slot. */
    private void requireNoHoleUpTo(TableState known, long since) {
        RootName root = Roots.newestOf(known);
        long first = root == null ? known.firstSlot() : root.slot();
        OptionalLong absent = log.listing().firstAbsent(Math.min(first, since), known.slot());
        if (root != null
                && root.slot() < since
                && absent.equals(OptionalLong.of(first))
                && history.hasRootAfter(first - 1)) {
            // The root's own slot is listed only in the root's place.
            absent = log.listing().firstAbsent(first + 1, known.slot());
        }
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
