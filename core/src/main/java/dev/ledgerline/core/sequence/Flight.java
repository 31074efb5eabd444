package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A draft from when it is sent to the store until it is confirmed or lost. */
final class Flight {
    private static final Duration RESEND_FOR = Duration.ofSeconds(2);
    private static final Duration RESEND_PAUSE = Duration.ofMillis(50);

    enum Outcome {
        PENDING,
        /** The slot is durable. For a draft without entries: no fence was in its place. */
        WON,
        /** A fence is in its place. */
        LOST,
        /** The store did not tell, and must be asked again before anything more is drafted. */
        IN_DOUBT,
        /**
         * The term is over, and the slot may or may not be in the log: it may have been there until cleanup freed its
         * place, or it may have the place of a fence that was lost.
         */
        OVERTAKEN
    }

    final Draft draft;
    final long sentNanos;

    /** Null if there is nothing to write. */
    final @Nullable Slot slot;

    // Guarded by the sequencer.
    Outcome outcome = Outcome.PENDING;
    private boolean answered;

    private final Log log;
    private final Footing footing;
    private final Platform platform;
    private final long term;
    private volatile byte @Nullable [] bytes;

    Flight(Draft draft, long term, long lastConfirmed, Log log, Footing footing, Platform platform) {
        this.draft = draft;
        this.term = term;
        this.slot = draft.isEmpty() ? null : draft.toSlot(term, lastConfirmed);
        this.log = log;
        this.footing = footing;
        this.platform = platform;
        this.sentNanos = platform.nanoTime();
    }

    /** Resends the same bytes until the slot is known to be filled, by them or by others, or throws. */
    Outcome send() {
        while (true) {
            try {
                return sendOnce();
            } catch (StoreException e) {
                if (slot == null || platform.nanoTime() - sentNanos > RESEND_FOR.toNanos()) {
                    throw e;
                }
                platform.sleep(RESEND_PAUSE);
            }
        }
    }

    Outcome sendOnce() {
        return IoClass.LOG.call(() -> slot == null ? check() : fill(slot));
    }

    byte[] bytes() {
        byte[] sealed = bytes;
        if (sealed == null) {
            sealed = log.seal(Objects.requireNonNull(slot));
            bytes = sealed;
        }
        return sealed;
    }

    /** The tickets, if they have not been taken before. */
    List<Ticket> takeTickets() {
        List<Ticket> tickets = answered ? List.of() : draft.tickets();
        answered = true;
        return tickets;
    }

    private Outcome fill(Slot slot) {
        if (!footing.mayFollow(draft.base(), slot)) {
            return Outcome.OVERTAKEN;
        }
        try {
            if (log.fill(slot, bytes())) {
                return footing.holds(slot) ? Outcome.WON : Outcome.OVERTAKEN;
            }
        } catch (LedgerlineException e) {
            if (!log.origin().isGone()) {
                throw e;
            }
            return Outcome.OVERTAKEN;
        }
        log.origin().check();
        return log.origin().isGone() || log.floor() > slot.number() ? Outcome.OVERTAKEN : Outcome.LOST;
    }

    /**
     * A refusal, or "nothing to do", is an answer too, and must not come from old state. The slot after a sequencer's
     * own is unwritten, its own or a fence, so the floor does not matter.
     */
    private Outcome check() {
        if (draft.tickets().stream().allMatch(ticket -> ticket.bounced)) {
            return Outcome.WON;
        }
        Slot next = log.read(draft.base().slot() + 1);
        return next == null || next.term() == term ? Outcome.WON : Outcome.LOST;
    }
}
