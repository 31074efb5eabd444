package dev.ledgerline.core.cluster;

import dev.ledgerline.core.checkpoint.Checkpointer;
import dev.ledgerline.core.cleanup.Cleaner;
import dev.ledgerline.core.compaction.Compactor;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import java.util.function.LongSupplier;

/** A sequencer's background work on one table. It outlives a term, so that renewing one loses no long compaction. */
public record BackgroundJobs(
        Checkpointer checkpointer, Compactor compactor, Cleaner cleaner, SharedJob<Long> fullCheckpoint) {
    public static BackgroundJobs of(TableLog table, Planner planner, LongSupplier maxTailBytes) {
        Compactor compactor = new Compactor(table, planner);
        Checkpointer checkpointer = new Checkpointer(table, maxTailBytes, compactor.previews(Compactor.Size.SMALL));
        return new BackgroundJobs(
                checkpointer,
                compactor,
                new Cleaner(table),
                new SharedJob<>(table.storage().platform(), () -> compactor.rewriteAll(checkpointer)));
    }
}
