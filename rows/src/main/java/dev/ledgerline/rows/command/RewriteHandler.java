package dev.ledgerline.rows.command;

import dev.ledgerline.api.Lease;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.TaskHandler;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.rows.rewrite.Task;

/** Lets a worker take the tasks of {@code merge} and {@code delete}. */
public final class RewriteHandler implements TaskHandler {
    @Override
    public boolean accepts(Lease lease) {
        return Task.isOffered(lease);
    }

    @Override
    public void run(Lease lease, LedgerlineClient client, Resources resources) {
        Task.carryOut(client, lease);
    }
}
