package dev.ledgerline.core.table;

import static dev.ledgerline.core.log.Receipts.ALWAYS_YOUNG;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.cluster.NameRefusal;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.Identity;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

    /**
     * The same for a create or drop, whose keys and refusals are kept by their number.
     *
     * @param refusal null if it cannot conflict
     */
    static AgeCheck checkForName(TableLog table, @Nullable Long keyedNanos, @Nullable NameRefusal refusal) {
        return unansweredNanos -> {
            Long sentNanos = keyedNanos == null ? unansweredNanos : keyedNanos;
            TableState state = table.head().peek();
            Identity identity = state.identity();
            if (sentNanos == null || identity == null) {
                return;
            }
            Duration age = ageOf(table, sentNanos);
            if (age.compareTo(ALWAYS_YOUNG) <= 0
                    || !(identity.mayHaveForgottenKeys() || identity.mayHaveForgottenRefusals())) {
                return;
            }
            long sentMillis = table.clock().earliestMillis() - age.toMillis();
            // One that conflicts anyway loses nothing by a refusal that has been forgotten.
            if (refusal != null && refusal.in(state) == null && identity.mayHaveForgottenRefusalsSince(sentMillis)) {
                throw tooOld(age, "only a name's last " + Identity.KEPT_KEYS + " refused creates and drops are kept");
            }
            if (identity.mayHaveForgottenKeys() && keysKeptSinceMillis(table, state) >= sentMillis) {
                throw tooOld(
                        age, "only the keys of a name's last " + Identity.KEPT_KEYS + " creates and drops are kept");
            }
        };
    }

    /**
     * Each create and drop has a slot of its own, so all from this one on are known. It is dated no earlier than the
     * create before it, unless it is a fence, which may be some slots behind.
     */
    private static long keysKeptSinceMillis(TableLog table, TableState state) {
        long number = state.createdSlot() - Identity.KEPT_KEYS + 2 * Log.MAX_IN_FLIGHT;
        Slot slot = table.log().read(Math.max(number, state.upkeep().cleanup().floorSlot()));
        return slot == null || slot.isStray() ? state.timeMillis() : slot.timeMillis();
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
