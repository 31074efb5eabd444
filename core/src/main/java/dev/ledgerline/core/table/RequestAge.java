package dev.ledgerline.core.table;

import static dev.ledgerline.core.log.Receipts.ALWAYS_YOUNG;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import java.util.Objects;

/** Keeps a write out once it is so old that the key of another copy of it may have been forgotten. Without a key of the caller's, the only other copy is one that this process sent. */
final class RequestAge {
    private RequestAge() {}

    /** For each delivery to a sequencer, since this process may have been paused after the last. */
    static AgeCheck checkFor(TableLog table) {
        return unansweredNanos -> {
            Long keyedNanos = Objects.requireNonNull(table.pin()).sentNanos();
            Long sentNanos = keyedNanos == null ? unansweredNanos : keyedNanos;
            TableState state = table.head().peek();
            if (sentNanos == null || !state.exists()) {
                return;
            }
            Duration age = ageOf(table, sentNanos);
            Duration kept = state.definition().keyRetention();
            if (age.compareTo(kept) > 0 && age.compareTo(ALWAYS_YOUNG) > 0) {
                throw tooOld(age, "keys are kept for " + kept);
            }
        };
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
