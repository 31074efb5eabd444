package dev.ledgerline.core.plan;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.concurrent.CompletableFuture;

/** A {@code busy} that says when to try again: the plan is best begun anew once an index has been built. */
public final class IndexPending extends LedgerlineException {
    private static final long serialVersionUID = 1;

    private final transient CompletableFuture<Void> built;

    public IndexPending(CompletableFuture<Void> built) {
        super(
                ErrorCode.BUSY,
                "Many plans are waiting for the first index of a column in this condition."
                        + " It is built once, in seconds. Try again shortly.");
        this.built = built;
    }

    /** Thousands may be held at once, and none is a fault. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    /** The caller's own. It completes, on a thread that must not be blocked, when the builders are done or give up. */
    public CompletableFuture<Void> built() {
        return built.copy();
    }
}
