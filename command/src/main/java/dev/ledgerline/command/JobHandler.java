package dev.ledgerline.command;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.upkeep.job.JobKind;
import java.util.Objects;

/** Does one kind of background job for a coordinator, straight from the store and back into it. */
public abstract class JobHandler<I, R> implements TaskHandler {
    private final JobKind<I, R> kind;

    protected JobHandler(JobKind<I, R> kind) {
        this.kind = kind;
    }

    /** Runs that it writes into {@code storage} must carry {@code bornSlot}. */
    protected abstract R perform(I input, long bornSlot, Storage storage, TableInfo table, TableClient client);

    @Override
    public final boolean accepts(Lease lease) {
        return lease.kind().equals(kind.name());
    }

    @Override
    public final void run(Lease lease, LedgerlineClient client, Resources resources) {
        TableInfo table = client.table(lease.table()).describe();
        Storage storage = Storage.in(Stores.open(table.logLocation(), resources), resources);
        RunId id = Objects.requireNonNull(RunId.parse(lease.id()));
        kind.carryOut(
                storage.store(),
                id,
                input -> perform(
                        input,
                        id.bornSlot(),
                        storage,
                        table,
                        client.table(lease.table()).withId(table.id())));
    }
}
