package dev.ledgerline.core.sequence;

import dev.ledgerline.api.Position;
import dev.ledgerline.api.PositionException;
import dev.ledgerline.core.log.state.TableState;
import org.jspecify.annotations.Nullable;

/** Gives clients their positions in one log, and holds the log to those that they state. Thread-safe. */
public record Positions(String table, String incarnation, Head head) {
    public Position of(TableState state) {
        return new Position(incarnation, state.slot(), state.digest());
    }

    /** False if {@code state} lacks what the client has seen. A position in another log says nothing about this one. */
    public boolean isIn(TableState state, @Nullable Position seen) {
        return seen == null
                || !seen.incarnation().equals(incarnation)
                || (seen.slot() <= state.slot() && state.digestAt(seen.slot()).orElse(seen.digest()) == seen.digest());
    }

    /** Like {@link #isIn} for the whole log. It asks the store only if this process lacks the position. */
    public boolean isInLog(@Nullable Position seen) {
        return isIn(head.peek(), seen) || isIn(head.probe(), seen);
    }

    /** Fails the request unless the log has the position. The table stops only if the store shows a loss too. */
    public void require(@Nullable Position seen) {
        if (!isInLog(seen)) {
            head.audit();
            throw new PositionException(
                    PositionException.Reason.UNKNOWN,
                    ("This client has seen the position %s of the table %s, and the table's log does not have it. Either"
                                    + " the store has lost or undone confirmed writes, or the client has also used a copy of it."
                                    + " Nothing was written. Put back what was lost, or use `ledgerline recover --replace`. If the"
                                    + " table was set back on purpose, restart the client.")
                            .formatted(seen, table));
        }
    }

    /** Whether {@code state} still has the key of every write that was sent after the position was seen. */
    public boolean keepsKeysSince(TableState state, Position seen) {
        return seen.incarnation().equals(incarnation) && state.layout().forgottenSlot() <= seen.slot();
    }
}
