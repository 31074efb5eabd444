package dev.ledgerline.rows.rewrite;

/**
 * What a merge, an update or a delete did.
 *
 * @param version the new version; the one that was read if nothing changed
 * @param plannedFiles the files that statistics could not rule out
 * @param matchedRows the table's rows that were updated or deleted
 * @param deletedRows those of them that were deleted
 */
public record RewriteReport(
        long version,
        long plannedFiles,
        long rewrittenFiles,
        long matchedRows,
        long deletedRows,
        long insertedRows,
        int tasks) {
    /** An erasure may rewrite a file for the sake of rows that were deleted before. */
    public boolean changesNothing() {
        return matchedRows + insertedRows + rewrittenFiles == 0;
    }

    RewriteReport at(long committed) {
        return new RewriteReport(
                committed, plannedFiles, rewrittenFiles, matchedRows, deletedRows, insertedRows, tasks);
    }
}
