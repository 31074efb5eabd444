package dev.ledgerline.core.table;

import static dev.ledgerline.core.log.Receipts.ALWAYS_YOUNG;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.PositionException;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write out once the key of another copy of it may have been forgotten: by its position if it states one, and by
 * its age. Without a key of the caller's, the only other copy is one that this process sent.
 */
final class RequestAge {
    private RequestAge() {}

    /** For each delivery to a sequencer, since this process may have been paused after the last. */
    static AgeCheck checkFor(TableLog table, @Nullable String callersKey) {
        TablePin pin = Objects.requireNonNull(table.pin());
        Position stated = callersKey == null ? null : pin.stated();
        return unansweredNanos -> {
            TableState state = table.head().peek();
            if (!state.exists()) {
                return;
            }
            if (stated != null && !table.positions().keepsKeysSince(state, stated)) {
                throw stale(unansweredNanos != null);
            }
            Long sentNanos = pin.sentNanos() == null && stated == null ? unansweredNanos : pin.sentNanos();
            Duration age = sentNanos == null ? Duration.ZERO : ageOf(table, sentNanos);
            Duration kept = state.definition().keyRetention();
            if (age.compareTo(kept) > 0 && age.compareTo(ALWAYS_YOUNG) > 0) {
                throw tooOld(age, "keys are kept for " + kept);
            }
        };
    }

    /** For the commit of a merge that the table does not know. Throws if it may have been committed and forgotten. */
    static void requireRemembered(TableLog table, RunId merge) {
        TableState state = table.current();
        Position stated = Objects.requireNonNull(table.pin()).stated();
        boolean isSameLog =
                stated == null || stated.incarnation().equals(table.positions().incarnation());
        if (!isSameLog || state.layout().forgottenSlot() > merge.bornSlot()) {
            throw new PositionException(
                    PositionException.Reason.STALE,
                    "Merge " + merge
                            + " has ended, and the table has forgotten keys, or been replaced, since it was opened."
                            + " So it may have been committed. Look at the table before you delete its files.");
        }
    }

    /** If this process has sent a copy that may have landed, the client must not renew its position. */
    private static LedgerlineException stale(boolean hasSentACopy) {
        String cause = "The table has forgotten keys, or been replaced, since this write's position, so an earlier copy"
                + " may have landed unrecognised. ";
        return hasSentACopy
                ? new LedgerlineException(
                        ErrorCode.OUTCOME_UNKNOWN, cause + "Look at the table before you send it again.")
                : new PositionException(
                        PositionException.Reason.STALE,
                        cause + "This one wrote nothing. If no other was sent, send it with a newer position.");
    }

    private static Duration ageOf(TableLog table, long sentNanos) {
        return Duration.ofNanos(table.storage().platform().nanoTime() - sentNanos);
    }

    private static LedgerlineException tooOld(Duration age, String limit) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "This write was first sent " + age.toSeconds() + " s ago, and " + limit
                        + ", so an earlier copy may have landed unrecognised. This one wrote nothing."
                        + " Look at the table before you send it again.");
    }
}
