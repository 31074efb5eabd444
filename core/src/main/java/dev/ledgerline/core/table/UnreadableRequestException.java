package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A peer, probably of another release, could not decode a request. Nothing was written. */
public final class UnreadableRequestException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public UnreadableRequestException(String detail) {
        super(ErrorCode.BUSY, detail);
    }
}
