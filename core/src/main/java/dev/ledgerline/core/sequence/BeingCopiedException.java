package dev.ledgerline.core.sequence;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A {@code busy} for a table whose log is still arriving. */
public final class BeingCopiedException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    BeingCopiedException() {
        super(
                ErrorCode.BUSY,
                "The table's folder is being copied into the store. Nothing was written. Ask again once it is whole.");
    }
}
