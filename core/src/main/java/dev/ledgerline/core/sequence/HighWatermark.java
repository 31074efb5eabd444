package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Fences;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps a slot that was found in the store from being served while the next term could still leave it out, or before its
 * sequencer knows of it. Thread-safe.
 */
final class HighWatermark {
    /** A sequencer that lives confirms a slot with its next, or with a milestone, well within this. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    private static final Duration LONG_IDLE = Duration.ofSeconds(2);
    private static final Duration LOOKS_APART = Duration.ofMillis(20);

    /** Allows for the rates of clocks. */
    private static final Duration MARGIN = Duration.ofMillis(200);

    private final Log log;
    private final Platform platform;
    private final Liveness liveness;
    private final Fences fences;
    private final Leadership leadership;
    private final Supplier<TableState> served;
    private final LogEnd.Source sequencer;

    /** A command that reads the store itself may have no right to change it, and answers no coordinator's clients. */
    private volatile boolean isCoordinator = true;

    private volatile Predicate<Claim> tell = claim -> false;

    /** @param served a state that this process may serve */
    HighWatermark(
            Log log,
            Platform platform,
            Liveness liveness,
            Fences fences,
            Leadership leadership,
            Supplier<TableState> served,
            LogEnd.Source sequencer) {
        this.log = log;
        this.platform = platform;
        this.liveness = liveness;
        this.fences = fences;
        this.leadership = leadership;
        this.served = served;
        this.sequencer = sequencer;
    }

    void serveNoClients() {
        isCoordinator = false;
    }

    /** Has a probe {@code tell} a stalled sequencer of the slot that it has found. True if that was heard. */
    void tellWith(Predicate<Claim> tell) {
        this.tell = tell;
    }

    /** Whether it is plain to see that {@code found} may be served. Reads nothing. */
    boolean isServable(TableState found) {
        TableState known = served.get();
        return found.slot() < 0
                || found.endsWithFence()
                || (found.stamp() == null && !liveness.isInForce(found.sequencer()))
                || (found.slot() <= known.slot()
                        && known.digestAt(found.slot()).equals(OptionalLong.of(found.digest())));
    }

    /** Returns false if the last slot of {@code found} came too late for its term, so that the log must be read again. */
    boolean makeServable(TableState found) {
        if (isServable(found)) {
            return true;
        }
        // In formats 1 and 2, a slot that exists is in the log.
        Term last = found.lastTerm();
        if (last != null && (!liveness.isUnended(last) || log.terms().newest() > found.termOrdinal())) {
            return isStatedInTenure(found) || awaitVerdict(found);
        } else if (last != null && last.tenure() == null && found.successor() != null) {
            return end(last);
        }
        Entry.Fence term = found.sequencer();
        if (term != null && !awaitConfirmation(found, term)) {
            end(term.asTerm());
            liveness.noteGone(term);
        }
        return true;
    }

    /**
     * Whether no read that takes the sequencer's word can fall behind {@code found}. A sequencer that answers is waited for,
     * and costs the store nothing: within {@link Sequencer#WORD_LASTS} the slot is confirmed or overdue. Only one that is
     * silent when it is asked a last time loses its term.
     */
    private boolean awaitConfirmation(TableState found, Entry.Fence term) {
        if (!term.marked() || leadership.leads(found)) {
            return true;
        }
        List<Long> later = List.of();
        long startNanos = platform.nanoTime();
        long quietSinceNanos = startNanos;
        boolean isLastChance = false;
        for (int unanswered = 0; !isServable(found); platform.sleep(LOOKS_APART)) {
            LogEnd end = sequencer.ask(found, isLastChance);
            if (end.needed() >= found.slot()
                    || (end.isOverdue() && tell.test(new Claim(term, LogCheck.lastOf(found))))) {
                return true;
            } else if (isLastChance && !end.isKnown()) {
                return false;
            }
            isLastChance = false;
            unanswered = end.isKnown() ? 0 : unanswered + 1;
            if (end.isKnown() && platform.nanoTime() - startNanos < Sequencer.WORD_LASTS.toNanos()) {
                continue;
            }
            List<Long> listed = log.listing().list(found.slot() + 1, 2 * Log.MAX_IN_FLIGHT);
            if (isConfirmedBy(listed, found) || hasMilestone(found) || liveness.hasEnded(term.asTerm())) {
                return true;
            } else if (!listed.equals(later)) {
                later = listed;
                quietSinceNanos = platform.nanoTime();
            } else {
                isLastChance = unanswered > 1
                        && (platform.nanoTime() - quietSinceNanos >= QUIET.toNanos() || isLongIdle(found));
            }
        }
        return true;
    }

    private boolean isConfirmedBy(List<Long> later, TableState found) {
        Slot newest = later.isEmpty() ? null : log.read(later.get(later.size() - 1));
        return newest != null && !newest.isStray() && newest.lastConfirmed() >= found.slot();
    }

    /** The end of a tenure leaves its quiet tables without a next fence until they are written again. */
    private boolean isStatedInTenure(TableState found) {
        return found.hasTenure()
                && log.terms().newest() == found.termOrdinal()
                && log.milestones()
                        .newest()
                        .filter(reached -> reached.slot() >= found.slot()
                                && reached.stamp().equals(found.stamp()))
                        .isPresent();
    }

    private boolean hasMilestone(TableState found) {
        return log.milestones()
                .newest()
                .filter(reached -> reached.slot() >= found.slot())
                .isPresent();
    }

    /** A command that may not end the term cannot wait that out: a successor's fence may come at any time. */
    private boolean awaitVerdict(TableState found) {
        try {
            return fences.awaitVerdict(found);
        } catch (StoreException e) {
            requireDeniedToCommand(e);
            // Nobody takes over a log that no record names. A later term's milestone comes after its fence.
            boolean isKept = log.binding().record() == null || hasMilestone(found);
            if (log.terms().readFence(found.termOrdinal() + 1) != null) {
                return fences.awaitVerdict(found);
            } else if (!isKept) {
                throw LedgerlineException.busy(
                        "A takeover of the table is unfinished, and this command may not write to"
                                + " the store. Try again, or first read the table once with the right to write.");
            }
            return true;
        }
    }

    /** A store that takes no record of the end, such as a full one, is still read. */
    private boolean end(Term term) {
        try {
            liveness.end(term);
        } catch (StoreException unrecorded) {
            try {
                liveness.endWithoutRecord(term, unrecorded);
            } catch (StoreException e) {
                requireDeniedToCommand(e);
            }
            // By then the sequencer has confirmed the slot, or gives no word.
            platform.sleep(Sequencer.WORD_LASTS.plus(MARGIN));
        }
        return true;
    }

    private void requireDeniedToCommand(StoreException e) {
        if (isCoordinator || !e.isDenied()) {
            throw e;
        }
    }

    private boolean isLongIdle(TableState found) {
        return platform.nowMillis() - found.timeMillis() > LONG_IDLE.toMillis();
    }
}
