package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The answer to a commit.
 *
 * @param version the commit's own, or if it was skipped, the table's at that moment
 * @param skipped whether its actions were left out because its app had committed that epoch or a later one
 * @param followsLostReply whether the client had sent it before and heard nothing. A skipped commit may then be in the
 *     table after all, if its key was forgotten between the attempts, so its data files must stay
 */
public record CommitResult(
        long version,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipped,
        @JsonIgnore boolean followsLostReply) {
    public CommitResult(long version, boolean skipped) {
        this(version, skipped, false);
    }

    public static CommitResult at(long version) {
        return new CommitResult(version, false);
    }
}
