package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A merge or a hold came during a {@link PackingTurn}. Nothing was written, and the caller should soon ask again. */
public final class PackingTurnException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public PackingTurnException() {
        super(ErrorCode.BUSY, "The table's small files are being packed. Nothing was written. Try again.");
    }
}
