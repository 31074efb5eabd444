package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The answer to a commit.
 *
 * @param version the commit's own, or if it was skipped, the table's at that moment
 * @param skipped whether its actions were left out because its app had committed that epoch or a later one
 */
public record CommitResult(
        long version,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipped) {
    public static CommitResult at(long version) {
        return new CommitResult(version, false);
    }
}
