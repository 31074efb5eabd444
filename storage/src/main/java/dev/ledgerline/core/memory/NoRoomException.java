package dev.ledgerline.core.memory;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A {@code busy} for lack of memory. Work that has changed nothing may let go of what it holds and start over. */
public final class NoRoomException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public NoRoomException(String detail) {
        super(ErrorCode.BUSY, detail);
    }
}
