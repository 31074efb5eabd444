package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.IndexBuilder;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.upkeep.job.JobKind;
import org.jspecify.annotations.Nullable;

/**
 * The build of one stored index, as a job for a worker.
 *
 * @param origin the run whose live rows are just those of {@code run}, if there is one
 */
public record IndexJob(RunRef run, String column, @Nullable LiveRun origin) {
    public static final JobKind<IndexJob, Built> KIND = new JobKind<>("index", IndexJob.class, Built.class);

    /** Only says that the job is done. An index is found by its name. */
    public record Built(long bytes) {}

    public IndexJob(RunRef run, String column) {
        this(run, column, null);
    }

    /** For a process that serves no plans. */
    public Built perform(Storage storage, TableDefinition table) {
        IndexedColumn wanted = IndexedColumn.byId(table).get(column);
        if (wanted == null) {
            throw LedgerlineException.notFound("The table has no column " + column + " to index.");
        }
        Resources resources = storage.resources();
        long bytes = Math.max(
                IndexBuilder.leastBytes(run.rows()),
                Math.min(
                        IndexBuilder.usefulBytes(run.rows()),
                        resources.memory().shareBytes(MemoryBudget.Use.PLAN) / 2));
        try (Reservation memory = resources.memory().reserve(MemoryBudget.Use.PLAN, "building an index", bytes)) {
            Run opened = storage.runs().open(run);
            ColumnIndex index = origin == null
                    ? null
                    : IndexBuilder.derive(
                            opened,
                            storage.open(origin),
                            wanted.streams(),
                            storage.store(),
                            memory,
                            resources,
                            () -> {});
            if (index == null) {
                index = IndexBuilder.build(opened, wanted.streams(), storage.store(), memory, resources, () -> {});
            }
            return new Built(index.storedBytes());
        }
    }
}
