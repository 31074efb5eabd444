package dev.ledgerline.cli;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.JobHandler;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.upkeep.fill.FillJob;
import dev.ledgerline.parquet.StoredKeys;

/** Reads the keys of files that came without. */
public final class FillHandler extends JobHandler<FillJob.Input, FillJob.Result> {
    public FillHandler() {
        super(FillJob.KIND);
    }

    @Override
    protected FillJob.Result perform(
            FillJob.Input input, long bornSlot, Storage storage, TableInfo table, TableClient client) {
        return FillJob.perform(
                input, bornSlot, storage, new StoredKeys(input.definition(), table.location(), storage.resources()));
    }
}
