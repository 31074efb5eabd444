package dev.ledgerline.core.log;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.core.envelope.Tag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a write, in order to answer its repetition.
 *
 * @param key the hash of its idempotency key
 * @param version the table's version after it
 * @param slot the one that holds it, or a later one once it has been saved in a run
 */
public record Receipt(
        @Tag("k") String key,
        @Tag("o") Outcome outcome,
        @Tag("v") long version,
        @Tag("t") long timeMillis,
        @Tag("s") long slot) {
    /** What a commit with this receipt's key is told, or null if its actions are others. */
    public @Nullable CommitResult answerTo(long digest) {
        if (outcome.equals(new Outcome.Committed(digest)) || outcome.equals(new Outcome.Unstated(digest))) {
            return CommitResult.at(version);
        }
        boolean skipped = outcome.equals(new Outcome.Skipped(digest)) || outcome.equals(new Outcome.Unstated(~digest));
        return skipped ? new CommitResult(version, true) : null;
    }

    /** For the key of a refusal. */
    public Outcome.Refused refusal() {
        return outcome instanceof Outcome.Unstated old
                ? new Outcome.Refused(Objects.requireNonNull(Outcome.Cause.withStatus(old.number())), null)
                : (Outcome.Refused) outcome;
    }

    /** For the key of an opening: the slot in the merge's id. */
    public long mergeSlot() {
        return outcome instanceof Outcome.Unstated old ? old.number() : ((Outcome.Opened) outcome).bornSlot();
    }

    /** The heap that a reason takes. */
    long textBytes() {
        return outcome instanceof Outcome.Refused refused && refused.reason() != null
                ? 2L * refused.reason().length()
                : 0;
    }
}
