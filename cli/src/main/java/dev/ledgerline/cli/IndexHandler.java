package dev.ledgerline.cli;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.JobHandler;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.upkeep.indexing.IndexJob;

/** Builds indexes for a coordinator. */
public final class IndexHandler extends JobHandler<IndexJob, IndexJob.Built> {
    public IndexHandler() {
        super(IndexJob.KIND);
    }

    @Override
    protected IndexJob.Built perform(
            IndexJob job, long bornSlot, Storage storage, TableInfo table, TableClient client) {
        return job.perform(storage, table.definition());
    }
}
