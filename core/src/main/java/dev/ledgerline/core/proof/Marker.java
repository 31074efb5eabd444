package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Watches the marker of a table's current term. While that exists and the term has no end record, nobody has
 * acknowledged or served a slot that the term's sequencer does not know of. Thread-safe.
 */
public final class Marker {
    private final Log log;
    private volatile Entry.@Nullable Fence gone;

    public Marker(Log log) {
        this.log = log;
    }

    /** Whether reads may take the word of the term's sequencer without a probe, for all that this process knows. */
    public boolean isInForce(Entry.@Nullable Fence term) {
        return term != null && term.marked() && !isGone(term);
    }

    /** Reads nothing. */
    public boolean isGone(Entry.Fence term) {
        return term.equals(gone);
    }

    /** Asks the store, unless the marker is known to be gone. One that has come back after its term's end does not count. */
    public boolean exists(Entry.Fence term) {
        return lasts(term, log::isUnended);
    }

    /** One half of {@link #exists}. */
    boolean isStored(Entry.Fence term) {
        return lasts(term, log::hasMarker);
    }

    /** The other half. */
    boolean hasNoEnd(Entry.Fence term) {
        return lasts(term, number -> !log.markers().hasEnded(number));
    }

    private boolean lasts(Entry.Fence term, LongPredicate question) {
        if (!isGone(term) && question.test(term.term())) {
            return true;
        }
        gone = term;
        return false;
    }

    /** Asks the store for the next term's fence, since a copy by hand can bring a marker back. That then counts as gone. */
    boolean isOfLastTerm(Entry.Fence term) {
        if (log.terms().readFence(term.ordinal() + 1) == null) {
            return true;
        }
        gone = term;
        return false;
    }

    /** Ends the term, so that no later read takes its sequencer's word. */
    public void revoke(Entry.Fence term) {
        log.markers().end(term.term());
        noteGone(term);
    }

    public void noteGone(Entry.Fence term) {
        gone = term;
    }
}
