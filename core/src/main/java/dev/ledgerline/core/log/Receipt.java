package dev.ledgerline.core.log;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunId;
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
    /** What a commit with this receipt's key is told, or null unless it has the same text or the same digest. */
    public @Nullable CommitResult answerTo(@Nullable Sent sent, long digest) {
        if (sent != null && sent.hasTextOf(outcome.sent())) {
            return answer();
        } else if (sent != null && sent.paths() == null) {
            return null;
        } else if (outcome.equals(new Outcome.Unstated(~digest))) {
            return new CommitResult(version, true);
        }
        boolean isSame = outcome.equals(new Outcome.Committed(digest, outcome.sent()))
                || outcome.equals(new Outcome.Skipped(digest, outcome.sent()))
                || outcome.equals(new Outcome.Unstated(digest));
        return isSame ? answer() : null;
    }

    /** What a commit is told that is known by its key alone. */
    public CommitResult answer() {
        return new CommitResult(version, outcome instanceof Outcome.Skipped);
    }

    /** For the key of a refusal. */
    public Outcome.Refused refusal() {
        return outcome instanceof Outcome.Unstated old
                ? new Outcome.Refused(Objects.requireNonNull(Outcome.Cause.withStatus(old.number())), null, false)
                : (Outcome.Refused) outcome;
    }

    /** For the key of an opening: the merge that {@code attempt} repeats. */
    public RunId mergeOf(RunId attempt) {
        Outcome.Opened opened = outcome instanceof Outcome.Unstated old
                ? new Outcome.Opened(old.number(), 0)
                : (Outcome.Opened) outcome;
        return Entry.MergeOpened.idOf(attempt, opened.bornSlot(), opened.lag());
    }

    /** The heap that a reason takes. */
    long textBytes() {
        return outcome instanceof Outcome.Refused refused && refused.reason() != null
                ? 2L * refused.reason().length()
                : 0;
    }
}
