package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * What the sequencer found a commit's adds to do. Two entries of a path are of the same file if they have the same size,
 * partition values and root. Any {@linkplain CommitInfo#replaced replaced} entry that is not counted here may have
 * got other rows, as all those of a restore may.
 *
 * @param revived adds of paths that had been removed, and not yet vacuumed. All other adds of a restore count too
 * @param marked adds of a live file that delete more of its rows by a vector
 * @param restated adds of a live file that leave its rows as they are, as to renew its statistics
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record CommitEffect(long revived, long marked, long restated) {
    public static final CommitEffect NONE = new CommitEffect(0, 0, 0);
}
