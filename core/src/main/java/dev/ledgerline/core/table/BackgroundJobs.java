package dev.ledgerline.core.table;

import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.Checkpointer;
import dev.ledgerline.core.upkeep.Cleaner;
import dev.ledgerline.core.upkeep.Compactor;
import java.util.function.LongSupplier;

/** A sequencer's background work on one table. It outlives a term, so that renewing one loses no long compaction. */
record BackgroundJobs(Checkpointer checkpointer, Compactor compactor, Cleaner cleaner, SharedJob<Long> fullCheckpoint) {
    static BackgroundJobs of(TableLog table, Planner planner, LongSupplier maxTailBytes) {
        Compactor compactor = new Compactor(table, planner);
        Checkpointer checkpointer = new Checkpointer(table, maxTailBytes, compactor.previews(Compactor.Size.SMALL));
        return new BackgroundJobs(
                checkpointer,
                compactor,
                new Cleaner(table, checkpointer),
                new SharedJob<>(table.storage().platform(), () -> compactor.rewriteAll(checkpointer)));
    }
}
