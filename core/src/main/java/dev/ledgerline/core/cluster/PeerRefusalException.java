package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** What lives at a peer's address turned a call away unread, so it is not known to be the sequencer. Nothing was written. */
public final class PeerRefusalException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public PeerRefusalException(String detail) {
        super(ErrorCode.BUSY, detail);
    }
}
