package dev.ledgerline.core.sequence;

import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones.Milestone;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A draft from when it is sent to the store until it is confirmed or lost. */
final class InFlightSlot {
    private static final Duration RESEND_FOR = Duration.ofSeconds(2);
    private static final Duration RESEND_PAUSE = Duration.ofMillis(50);

    enum Outcome {
        PENDING,
        /** The slot is in the log. For a draft without entries: no other term has begun. */
        WON,
        /** The term has ended before it. */
        LOST,
        /** The store did not tell, and must be asked again before anything more is drafted. */
        IN_DOUBT,
        /** The table has stopped or ended, and the slot may or may not be in its log. */
        OVERTAKEN
    }

    final Draft draft;
    final long sentNanos;
    private final long sentMillis;

    /** Null if there is nothing to write. */
    final @Nullable Slot slot;

    /** Null too if the slot has none. */
    final @Nullable SlotCopy copy;

    /** Why it is {@link Outcome#OVERTAKEN}. */
    volatile String doubt = "";

    volatile boolean isStored;

    // Guarded by the sequencer.
    Outcome outcome = Outcome.PENDING;
    private boolean answered;

    private final long ordinal;
    private final Log log;
    private final WriteCheck check;
    private final LogCheck requests;
    private final SlotId confirmed;
    private final Platform platform;
    private volatile byte @Nullable [] bytes;
    private volatile boolean isCopied;

    InFlightSlot(
            Draft draft,
            Entry.Fence term,
            Milestone confirmed,
            Log log,
            WriteCheck check,
            LogCheck requests,
            Platform platform) {
        this.draft = draft;
        this.slot = draft.isEmpty() ? null : draft.toSlot(term.term(), confirmed.slot());
        this.copy = slot == null ? null : SecondRecord.after(draft.base(), log).copyOf(draft.result(), confirmed);
        this.ordinal = term.ordinal();
        this.log = log;
        this.check = check;
        this.requests = requests;
        this.confirmed = confirmed.slotId();
        this.platform = platform;
        this.sentNanos = platform.nanoTime();
        this.sentMillis = platform.nowMillis();
    }

    /** By both clocks, since the monotonic one stands still while the machine is suspended. */
    boolean isYoungerThan(Duration period) {
        return platform.nanoTime() - sentNanos < period.toNanos()
                && platform.nowMillis() - sentMillis < period.toMillis();
    }

    /** Resends the same bytes until the outcome is known, or throws. */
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
        return IoClass.LOG.call(() -> slot == null ? checkEnd() : fill(slot));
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
        try {
            return check.isInLog(confirmed, draft.result(), () -> store(slot)) ? Outcome.WON : Outcome.LOST;
        } catch (CorruptException | TableEndedException e) {
            doubt = e.detail();
            return Outcome.OVERTAKEN;
        }
    }

    /** In a directory the slot comes first, so that a full disk leaves no copy alone. */
    private void store(Slot slot) {
        byte[] sealed = bytes();
        Runnable first = () -> {
            if (!isStored) {
                log.put(ordinal, slot, sealed);
                isStored = true;
            }
        };
        SlotCopy second = isCopied ? null : copy;
        if (second == null) {
            first.run();
            return;
        }
        requests.together(first, () -> {
            log.milestones().put(second, sealed);
            isCopied = true;
        });
    }

    /** A refusal, or "nothing to do", is an answer too, and must not come from old state. */
    private Outcome checkEnd() {
        try {
            return draft.tickets().stream().allMatch(ticket -> ticket.bounced) || check.isEnd(confirmed)
                    ? Outcome.WON
                    : Outcome.LOST;
        } catch (TableEndedException e) {
            return Outcome.LOST;
        }
    }
}
