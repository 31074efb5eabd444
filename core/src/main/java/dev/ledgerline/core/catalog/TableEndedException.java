package dev.ledgerline.core.catalog;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/**
 * The catalog no longer names the log that a request met, and the request has written nothing. Unless it was meant for
 * that table, it may start again with whatever has the name now.
 */
public final class TableEndedException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public TableEndedException(String name) {
        super(
                ErrorCode.NOT_FOUND,
                "The table " + name + " was dropped or replaced, or has another name. Nothing was written.");
    }
}
