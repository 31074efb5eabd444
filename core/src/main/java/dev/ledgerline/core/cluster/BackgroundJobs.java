package dev.ledgerline.core.cluster;

import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.checkpoint.Checkpointer;
import dev.ledgerline.core.upkeep.cleanup.Cleaner;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.fill.KeyFiller;
import dev.ledgerline.core.upkeep.indexing.IndexUpkeep;
import dev.ledgerline.core.upkeep.job.JobBoard;
import dev.ledgerline.core.upkeep.pack.Packer;
import java.util.function.LongSupplier;

/** A sequencer's background work on one table. It outlives a term, so that renewing one loses no long compaction. */
public record BackgroundJobs(
        JobBoard board,
        IndexUpkeep indexing,
        Checkpointer checkpointer,
        Compactor compactor,
        Cleaner cleaner,
        KeyFiller keyFiller,
        Packer packer,
        SharedJob<Long> fullCheckpoint) {
    public static BackgroundJobs of(TableLog table, Planner planner, LongSupplier maxTailBytes) {
        JobBoard board = new JobBoard(table.storage());
        IndexUpkeep indexing = new IndexUpkeep(table, planner, board);
        Compactor compactor = new Compactor(table, indexing, board);
        Checkpointer checkpointer = new Checkpointer(table, maxTailBytes, compactor.previews(Compactor.Size.SMALL));
        return new BackgroundJobs(
                board,
                indexing,
                checkpointer,
                compactor,
                new Cleaner(table),
                new KeyFiller(table, board),
                new Packer(table, board),
                new SharedJob<>(table.storage().platform(), () -> compactor.rewriteAll(checkpointer)));
    }
}
