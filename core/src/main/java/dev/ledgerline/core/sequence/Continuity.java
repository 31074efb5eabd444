package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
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

    /** A slot that is written behind a lost one could not be reached by a process that starts afresh. */
    void requireLastSlot(TableState end) {
        if (end.slot() >= 0 && !log.isStored(end.slot()) && log.floor() <= end.slot()) {
            throw CorruptException.missing(Log.nameOf(end.slot()));
        }
    }
}
