package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import java.util.Objects;

/** Keeps a keyed write out once it is so old that the key of another copy of it may have been forgotten. */
final class RequestAge {
    /** Or a table that keeps its keys for no time could take no keyed write. */
    private static final Duration ALWAYS_YOUNG = Duration.ofSeconds(2);

    private RequestAge() {}

    /** For each delivery to a sequencer, since this process may have been paused after the last. */
    static Runnable checkFor(TableLog table) {
        return () -> {
            Long sentNanos = Objects.requireNonNull(table.pin()).sentNanos();
            TableState state = table.head().peek();
            if (sentNanos == null || !state.exists()) {
                return;
            }
            Duration age = Duration.ofNanos(table.storage().platform().nanoTime() - sentNanos);
            Duration kept = state.definition().keyRetention();
            if (age.compareTo(kept) > 0 && age.compareTo(ALWAYS_YOUNG) > 0) {
                throw new LedgerlineException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "This write was first sent " + age.toSeconds() + " s ago, and keys are kept for " + kept
                                + ", so an earlier copy may have landed unrecognised. This one wrote nothing."
                                + " Look at the table before you send it again.");
            }
        };
    }
}
