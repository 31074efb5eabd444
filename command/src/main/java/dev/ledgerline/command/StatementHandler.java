package dev.ledgerline.command;

import dev.ledgerline.api.Statement;
import dev.ledgerline.client.LedgerlineClient;
import java.util.ServiceLoader;

/**
 * Prepares writers' statements. Workers find the implementation with {@link ServiceLoader}, so it needs a public
 * constructor that takes nothing and loads nothing heavy. It may be called from several threads at once.
 */
public interface StatementHandler {
    /** A merge that has all its results, and that only the statement's writer may commit. */
    interface Prepared extends AutoCloseable {
        /** What the writer is told, as JSON. */
        Object outcome();

        /** Returns once the writer has ended the merge, or has had its time for that. */
        void awaitEnd();

        /** Abandons the merge if it is still open, and deletes what it leaves. */
        @Override
        void close();
    }

    Prepared prepare(Statement statement, LedgerlineClient client);
}
