package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Forgetting;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;

/**
 * Tells whether a request whose key is not found is really new. Once it is known to be new at some version, any other
 * copy's receipt has at least that version, so older keys may be forgotten however long it is prepared. Not thread-safe.
 */
final class KeyAbsence {
    private final TableLog table;
    private final CommitRequest request;
    private long newAtVersion = -1;

    KeyAbsence(TableLog table, CommitRequest request) {
        this.table = table;
        this.request = request;
    }

    /** For a state that has neither its key nor its refusal. Sends it back before the work, if it would be after. */
    void noteIn(TableState recent) {
        if (request.checkedSlot() == null) {
            return;
        }
        Forgetting last = table.sequencer().forgetting();
        if (isSparedBy(last)) {
            newAtVersion = recent.version();
        } else if (last.slot() <= recent.slot()) {
            throw new NotSequencerException();
        }
    }

    /** For a draft without its key. Sends it back, to have its age checked again, if that may have been forgotten. */
    void requireCertain() {
        if (!isSparedBy(table.sequencer().forgetting())) {
            throw new NotSequencerException();
        }
    }

    private boolean isSparedBy(Forgetting last) {
        Long checkedSlot = request.checkedSlot();
        return checkedSlot == null || last.slot() <= checkedSlot || last.spares(request.tableId(), newAtVersion);
    }
}
