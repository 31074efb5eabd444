package dev.ledgerline.cli;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.JobHandler;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.upkeep.compaction.CompactionJob;

/** Merges runs for a coordinator. */
public final class CompactionHandler extends JobHandler<CompactionJob.Input, RunRef> {
    public CompactionHandler() {
        super(CompactionJob.KIND);
    }

    @Override
    protected RunRef perform(
            CompactionJob.Input input, long bornSlot, Storage storage, TableInfo table, TableClient client) {
        return CompactionJob.perform(input, bornSlot, storage, Cores.Priority.BULK);
    }
}
