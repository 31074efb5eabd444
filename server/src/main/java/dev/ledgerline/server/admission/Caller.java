package dev.ledgerline.server.admission;

import dev.ledgerline.api.LedgerlineException;

/** A request, as far as admission is concerned. */
public interface Caller extends Evictable {
    /** The table that the request is about, or "". */
    String table();

    /** The address that the request came from. */
    String client();

    /** Requests of one kind on one table are likely to be slow together. */
    String kind();

    /** Whether it is one of a long job's many pieces, none of which anybody waits for by itself. */
    default boolean isBulk() {
        return false;
    }

    /** Ends a request that never got its turn. */
    void refuse(LedgerlineException reason);
}
