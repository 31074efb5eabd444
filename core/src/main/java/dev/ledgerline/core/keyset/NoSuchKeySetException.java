package dev.ledgerline.core.keyset;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.CorruptException;

/** A condition names a set that the store lacks. Only an open merge shows that it should be there. */
final class NoSuchKeySetException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    private final CorruptException loss;

    NoSuchKeySetException(RunId id, CorruptException loss) {
        super(ErrorCode.BAD_REQUEST, "This table has no key set " + id + ". It may have expired: send its keys again.");
        this.loss = loss;
    }

    CorruptException asLoss() {
        return loss;
    }
}
