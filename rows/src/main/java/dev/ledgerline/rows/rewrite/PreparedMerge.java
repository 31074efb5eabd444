package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.Position;
import dev.ledgerline.client.MergeClient;
import org.jspecify.annotations.Nullable;

/**
 * An open merge that has all its results. Its owner closes it.
 *
 * @param report with the version that was read
 * @param storedAfter what its commit is to state, like {@code byRow}
 * @param cleanUp abandons it if it is still open, and deletes what it leaves. It never fails
 */
record PreparedMerge(
        MergeClient merge, RewriteReport report, @Nullable Position storedAfter, boolean byRow, Runnable cleanUp)
        implements AutoCloseable {
    /** Commits it unless it changes no row, and closes it. */
    RewriteReport commit() {
        try {
            return report.changesNothing() ? report : report.at(merge.commit(storedAfter, byRow));
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        cleanUp.run();
    }
}
