package dev.ledgerline.core.sort;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns one sort's runs on the local disk, and merges them at the end. Not thread-safe. */
final class SpilledRuns implements AutoCloseable {
    private static final int MERGE_ATTEMPTS = 12;
    private static final long CHECK_BYTES = 256 << 10;

    private final Resources resources;
    private final List<MaskedRun> adds = new ArrayList<>();
    private final List<MaskedRun> removes = new ArrayList<>();
    private @Nullable Spill spill;

    SpilledRuns(Resources resources) {
        this.resources = resources;
    }

    boolean isEmpty() {
        return adds.isEmpty() && removes.isEmpty();
    }

    private Runs runs() {
        if (spill == null) {
            spill = resources.disk().newSortSpill();
        }
        return new Runs(spill, resources);
    }

    RunWriter newWriter() {
        return runs().writer(0, 0, Use.COMMIT);
    }

    /** Takes what {@link #newWriter} wrote. */
    void includeAdds(RunRef run) {
        adds.add(MaskedRun.whole(runs().open(run)));
    }

    void write(SortBuffer sortedAdds, SortBuffer sortedRemoves) {
        Runs runs = runs();
        write(sortedAdds, runs, adds);
        write(sortedRemoves, runs, removes);
    }

    @Nullable
    RunRef mergeAdds(Runs target, long bornSlot) {
        return merge(adds, target, bornSlot);
    }

    @Nullable
    RunRef mergeRemoves(Runs target, long bornSlot) {
        return merge(removes, target, bornSlot);
    }

    /** Refuses a path that is both added and removed, which separate merges of the two kinds cannot see. */
    void refuseSharedPaths(Runs target, List<RunRef> mergedAdds, List<RunRef> mergedRemoves) {
        if (mergedAdds.isEmpty() || mergedRemoves.isEmpty()) {
            return;
        }
        List<MaskedRun> both = List.of(
                MaskedRun.whole(target.open(mergedAdds.get(0))), MaskedRun.whole(target.open(mergedRemoves.get(0))));
        try (Reservation memory = resources.memory().reserve(Use.COMMIT, "checking a commit's paths", CHECK_BYTES)) {
            KeyMerge keys = new KeyMerge(both, memory.bytes());
            while (keys.advance()) {
                if (keys.sameAsPrevious()) {
                    throw LedgerlineException.badRequest(
                            "The path '" + keys.cursor().path()
                                    + "' appears twice, added and removed. A commit may name a path only once. Nothing was written.");
                }
            }
        }
    }

    @Override
    public void close() {
        if (spill != null) {
            spill.close();
        }
    }

    private static void write(SortBuffer sorted, Runs runs, List<MaskedRun> written) {
        RunRef run = sorted.write(runs, 0, 0);
        if (run != null) {
            written.add(MaskedRun.whole(runs.open(run)));
        }
    }

    /** The budget waits only seconds, and giving up here would throw a whole upload away. */
    private static @Nullable RunRef merge(List<MaskedRun> runs, Runs target, long bornSlot) {
        for (int attempt = 1; !runs.isEmpty(); attempt++) {
            try {
                return RunMerger.merge(
                        runs,
                        target,
                        bornSlot,
                        ChangeBuilder.INLINE_LIMIT_BYTES,
                        Duplicates.REFUSE,
                        Use.COMMIT,
                        Priority.BULK);
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.BUSY || e instanceof StoreException || attempt == MERGE_ATTEMPTS) {
                    throw e;
                }
            }
        }
        return null;
    }
}
