package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.state.TableState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process sequences a table. Thread-safe.
 *
 * <pre>
 * following -> leading    a takeover has fenced the log
 * leading   -> following  a slot was lost to a fence, or the term is being renewed
 * either    -> resigning  the process is stopping: it finishes its term, and never begins another
 * </pre>
 *
 * It may lag behind the log, which costs only time: each slot is created if absent, so a process that wrongly believes
 * it leads finds out before it has answered anyone.
 */
public final class Leadership {
    /** @param sequencer null while following */
    private record Role(@Nullable Sequencer sequencer, boolean resigning, long terms) {}

    private volatile Role role = new Role(null, false, 0);

    /** Whether this process was the sequencer as of {@code at}. */
    public boolean leads(TableState at) {
        Sequencer sequencer = role.sequencer();
        return sequencer != null && at.isSequencedBy(sequencer.term());
    }

    /** The sequencer of this process's term, or null if it follows. */
    public @Nullable Sequencer sequencer() {
        return role.sequencer();
    }

    /** How many terms this process has begun. */
    public long terms() {
        return role.terms();
    }

    /** Whether this process leads, but has been unable to write a slot for longer than {@code period}. */
    public boolean hasBeenStuckFor(Duration period) {
        Sequencer sequencer = role.sequencer();
        return sequencer != null && sequencer.hasBeenStuckFor(period);
    }

    boolean isResigning() {
        return role.resigning();
    }

    synchronized void begin(Sequencer sequencer) {
        role = new Role(sequencer, role.resigning(), role.terms() + 1);
    }

    /** Does nothing if that term has ended already. */
    synchronized void end(long term) {
        Sequencer sequencer = role.sequencer();
        if (sequencer != null && sequencer.term() == term) {
            role = new Role(null, role.resigning(), role.terms());
        }
    }

    synchronized void resign() {
        role = new Role(role.sequencer(), true, role.terms());
    }
}
