package dev.ledgerline.cli;

import dev.ledgerline.api.Lease;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.TaskHandler;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.compaction.CompactionTask;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.Storage;
import java.util.Objects;

/** Merges runs for a coordinator, straight from the store and back into it. */
public final class CompactionHandler implements TaskHandler {
    @Override
    public boolean accepts(Lease lease) {
        return lease.kind().equals(Lease.COMPACTION);
    }

    @Override
    public void run(Lease lease, LedgerlineClient client, Resources resources) {
        String location = client.table(lease.table()).describe().logLocation();
        Storage storage = Storage.in(Stores.open(location, resources), resources);
        new CompactionTask(storage, Objects.requireNonNull(RunId.parse(lease.id()))).carryOut();
    }
}
