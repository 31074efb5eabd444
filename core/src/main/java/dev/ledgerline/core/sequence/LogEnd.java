package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.state.TableState;

/**
 * A sequencer's word on where its log ends. No later word of the same term needs less.
 *
 * @param confirmed the slots up to here may be served
 * @param needed nobody has served a later slot. It lies ahead while slots are <em>overdue</em>: in flight for so long that a
 *     reader who cannot end the term may have found and served them
 */
record LogEnd(long confirmed, long needed) {
    static final LogEnd UNKNOWN = at(-1);

    /** Asks the sequencer as of a state, and takes in the slots that it has confirmed. */
    interface Source {
        /** One that left its last question unanswered is asked only if the caller {@code insists}. */
        LogEnd ask(TableState at, boolean insists);
    }

    static LogEnd at(long slot) {
        return new LogEnd(slot, slot);
    }

    boolean isKnown() {
        return confirmed >= 0;
    }

    boolean isOverdue() {
        return needed > confirmed;
    }
}
