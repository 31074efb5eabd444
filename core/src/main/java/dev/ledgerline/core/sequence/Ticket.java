package dev.ledgerline.core.sequence;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A proposal on its way through the sequencer. The thread that drafts writes to it, and its owner reads it once it is settled. */
final class Ticket {
    final Proposal proposal;

    /** Whether it may be sent back for more preparation. */
    final boolean mayBounce;

    final long sinceNanos;
    final Semaphore settled = new Semaphore(0);
    final CompletableFuture<Boolean> smooth = new CompletableFuture<>();
    boolean bounced;
    long writeNanos;

    @Nullable
    RuntimeException failure;

    Ticket(Proposal proposal, boolean mayBounce, long sinceNanos) {
        this.sinceNanos = sinceNanos;
        this.proposal = proposal;
        this.mayBounce = mayBounce;
    }

    /** @param instead takes the place of whatever was decided, unless it is null */
    void settle(@Nullable RuntimeException instead) {
        failure = instead == null ? failure : instead;
        settled.release();
        smooth.complete(failure == null && !bounced && !proposal.isRefusal());
    }
}
