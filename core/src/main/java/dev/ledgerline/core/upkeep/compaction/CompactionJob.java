package dev.ledgerline.core.upkeep.compaction;

import dev.ledgerline.api.Lease;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rewrite;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.upkeep.job.JobKind;
import java.util.List;

/** The merge of large runs of files into one, as a job for a worker. */
public final class CompactionJob {
    public static final JobKind<Input, RunRef> KIND = new JobKind<>(Lease.COMPACTION, Input.class, RunRef.class);

    /** Runs of which some rows are live, oldest first. */
    public record Input(List<LiveRun> runs) {}

    private CompactionJob() {}

    public static RunRef perform(Input input, long bornSlot, Storage storage, Cores.Priority priority) {
        return Rewrite.merging(storage, input.runs, bornSlot, priority)
                .outputs()
                .get(0)
                .ref();
    }
}
