package dev.ledgerline.command;

import dev.ledgerline.api.Lease;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.core.disk.Resources;
import java.util.ServiceLoader;

/**
 * Carries out one sort of leased task. Workers find implementations with {@link ServiceLoader}, so each needs a public
 * constructor that takes nothing and loads nothing heavy. A handler may be called from several threads at once.
 */
public interface TaskHandler {
    /** Whether the lease is of this handler's sort, judged by its kind and its work. */
    boolean accepts(Lease lease);

    /**
     * Does the task and hands in its result, while the worker renews the lease. After a failure the lease runs out and
     * the task is given out again. Another worker may be doing the same task.
     */
    void run(Lease lease, LedgerlineClient client, Resources resources);
}
