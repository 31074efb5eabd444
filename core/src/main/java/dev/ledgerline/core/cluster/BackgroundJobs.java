package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.checkpoint.Checkpointer;
import dev.ledgerline.core.cleanup.Cleaner;
import dev.ledgerline.core.compaction.Compactor;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sequencer's background work on one table. It outlives a term, so that renewing one loses no long compaction. */
public record BackgroundJobs(
        Checkpointer checkpointer, Compactor compactor, Cleaner cleaner, SharedJob<Long> fullCheckpoint) {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundJobs.class);
    private static final Duration END_WITHIN = Duration.ofSeconds(5);

    public static BackgroundJobs of(TableLog table, Planner planner, LongSupplier maxTailBytes) {
        Compactor compactor = new Compactor(table, planner);
        Checkpointer checkpointer = new Checkpointer(table, maxTailBytes, compactor.previews(Compactor.Size.SMALL));
        return new BackgroundJobs(
                checkpointer,
                compactor,
                new Cleaner(table, checkpointer),
                new SharedJob<>(table.storage().platform(), () -> compactor.rewriteAll(checkpointer)));
    }

    /**
     * People remove a dropped table's folder, where a late root or slot would damage the next table. The work needs the
     * log to end, so this must not run in the log's turn. The drop stands, even if the work outlasts the wait.
     */
    void endAfterDrop(TableLog table) {
        Platform platform = table.storage().platform();
        Semaphore ended = new Semaphore(0);
        platform.start(() -> {
            try {
                checkpointer.endAfterDrop();
                compactor.awaitJobs();
                ended.release();
            } catch (LedgerlineException e) {
                LOG.debug("No longer waiting for the upkeep of {}: {}", table.name(), e.detail());
            }
        });
        if (!platform.acquire(ended, END_WITHIN)) {
            LOG.warn("{} is dropped, but its upkeep is still under way. Do not remove its folder yet.", table.name());
        }
    }
}
