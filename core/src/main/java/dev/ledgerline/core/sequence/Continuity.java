package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import org.jspecify.annotations.Nullable;

/** Tells whether the log in the store is still the one that this process has been following. Thread-safe. */
final class Continuity {
    private final Log log;
    private final History history;
    private volatile @Nullable Long origin;
    private volatile boolean isBroken;

    Continuity(Log log, History history) {
        this.log = log;
        this.history = history;
    }

    /** For a log that has just been read for the first time. */
    void begin() {
        origin = log.origin();
    }

    /** Whether the table's folder was removed, so that nothing which this process knows of it holds. That never ends. */
    boolean isBroken() {
        return isBroken;
    }

    void check() {
        Long known = origin;
        Long found = log.origin();
        if (found == null ? log.list(0, 1).isEmpty() && !history.hasRoots() : known != null && !known.equals(found)) {
            isBroken = true;
        }
    }

    void requireUnbroken() {
        if (isBroken) {
            throw LedgerlineException.busy("The table's folder was removed. Nothing was written. Ask for it again.");
        }
    }

    /** A slot that is written behind a lost one could not be reached by a process that starts afresh. */
    void requireLastSlot(TableState end) {
        if (end.slot() >= 0 && !log.isStored(end.slot()) && log.floor() <= end.slot()) {
            throw CorruptException.missing(Log.nameOf(end.slot()));
        }
    }
}
