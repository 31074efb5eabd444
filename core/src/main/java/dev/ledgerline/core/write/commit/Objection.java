package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.state.TableState;

/**
 * A refusal that was found before the sequencer's turn. It holds only if no copy of the write has landed, which the
 * sequencer alone can tell.
 *
 * @param isToRestore whether the write is a restore for which no version was found
 */
public record Objection(ErrorCode code, String detail, boolean isToRestore) {
    /** The refusal of a write that conflicts with {@code draft}. */
    static LedgerlineException conflict(String reason, TableState draft) {
        return LedgerlineException.conflict(reason + " Nothing was written.", draft.version());
    }

    LedgerlineException at(TableState draft) {
        return new LedgerlineException(code, detail, null, code == ErrorCode.CONFLICT ? draft.version() : null);
    }
}
