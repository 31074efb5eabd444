package dev.ledgerline.core.log;

import dev.ledgerline.api.CommitResult;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a commit, or of a merge's opening, in order to answer its repetition.
 *
 * @param key the hash of its idempotency key
 * @param digest of a commit's actions, with every bit flipped if it was skipped; or the status of its refusal; or the
 *     slot in the merge's id
 * @param version the table's version after it
 */
public record Receipt(String key, long digest, long version, long timeMillis) {
    /** In the place of a digest, for the refusal of a create or a drop. */
    public static final long NAME_REFUSED = 0x6e616d65_00000199L;

    /** What a commit with this receipt's key is told, or null if its actions are others. */
    public @Nullable CommitResult answerTo(long actionsDigest) {
        boolean skipped = digest == ~actionsDigest;
        return skipped || digest == actionsDigest ? new CommitResult(version, skipped) : null;
    }
}
