package dev.ledgerline.rows.command;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.JobHandler;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.upkeep.pack.PackJob;
import dev.ledgerline.rows.rewrite.PackTask;

/** Lets a worker pack the small files of tables with automatic upkeep. */
public final class PackHandler extends JobHandler<PackJob.Input, PackJob.Result> {
    public PackHandler() {
        super(PackJob.KIND);
    }

    @Override
    protected PackJob.Result perform(
            PackJob.Input input, long bornSlot, Storage storage, TableInfo table, TableClient client) {
        return PackTask.perform(input, client, table, storage.resources());
    }
}
