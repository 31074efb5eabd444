package dev.ledgerline.delta.importer;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A vacuum, Delta's or the table's, has taken what an attempt at an import needed. The next attempt may succeed. */
final class Overtaken extends LedgerlineException {
    private static final long serialVersionUID = 1;

    Overtaken(String detail) {
        super(ErrorCode.CONFLICT, detail);
    }
}
