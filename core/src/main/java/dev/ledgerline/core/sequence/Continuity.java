package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import org.jspecify.annotations.Nullable;

/** Tells whether the log in the store is still the one that this process has been following. Thread-safe. */
final class Continuity {
    private final Log log;
    private final History history;
    private volatile @Nullable Seen last;

    private record Seen(long number, long term) {}

    Continuity(Log log, History history) {
        this.log = log;
        this.history = history;
    }

    /** Gives the log's origin up if the folder has been removed, whether or not another log has begun. */
    void check() {
        if (!log.origin().check() && log.list(0, 1).isEmpty() && !history.hasRoots()) {
            log.origin().abandon();
        }
    }

    /** Copies of one table share their origin. Gives it up if the folder now holds one that went another way. */
    void checkLastSlot(TableState end) {
        try {
            Seen seen = last;
            if (seen == null || seen.number() != end.slot()) {
                Slot known = log.read(end.slot());
                if (known == null) {
                    return;
                }
                seen = new Seen(known.number(), known.term());
                last = seen;
            }
            Slot stored = log.readStored(end.slot());
            if (stored != null && stored.term() != seen.term()) {
                log.origin().abandon();
            }
        } catch (CorruptException e) {
            // Damage does not show whose slot it was.
        }
    }

    /** Gives the origin up if the folder now holds another copy of the table, which has not got as far as {@code end}. */
    void checkCopy(TableState end) {
        log.origin().checkFolder();
        log.checkCopy(end.slot(), end::isSequencedBy);
    }

    /**
     * Gives the origin up if the log has been restored in place and has gone another way. One that has only lost its
     * last slots is still read, since {@code end} may be all that is left of them.
     *
     * @param thoroughly also if a slot has the place of the last one
     */
    void checkRestored(TableState end, boolean thoroughly) {
        try {
            if ((!thoroughly && log.isStored(end.slot())) || log.canBuildOn(end.slot(), end::mayEndWith)) {
                return;
            }
            long last = log.lastStored(log.floor());
            Slot slot = last >= 0 && last < end.slot() ? log.readStored(last) : null;
            if (slot != null && slot.timeMillis() > end.timeMillis() && !log.isVoid(slot, 0)) {
                log.origin().abandon();
            }
        } catch (CorruptException | StoreException e) {
            // A slot that cannot be read does not show whose it was.
        }
    }

    /** A slot that is written behind a lost one could not be reached by a process that starts afresh. */
    void requireLastSlot(TableState end) {
        if (end.slot() >= 0 && !log.isStored(end.slot()) && log.floor() <= end.slot()) {
            throw CorruptException.missing(Log.nameOf(end.slot()));
        }
    }
}
