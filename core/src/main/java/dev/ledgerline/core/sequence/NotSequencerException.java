package dev.ledgerline.core.sequence;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/**
 * This process does not sequence the table, or not in the state that the request was sent by. Nothing was written, and
 * the sender catches up with the log and tries again.
 */
public final class NotSequencerException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public NotSequencerException() {
        super(ErrorCode.BUSY, "Another coordinator took the table over. Nothing was written. Try again.");
    }
}
