package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The folder of one table's log, with the process's resources for reading and writing the runs in it. */
public record Storage(Store store, Runs runs, Resources resources) {
    /** Under {@link Placement#METADATA}, for the files that Iceberg's readers open. */
    public static final String ICEBERG_FOLDER = "iceberg/";

    public static Storage in(Store logFolder, Resources resources) {
        return new Storage(logFolder, new Runs(logFolder, resources), resources);
    }

    public Platform platform() {
        return resources.platform();
    }

    /** Null if the store has no block cache. */
    public @Nullable RecentObjects recent() {
        return store instanceof BlockCache cache ? cache.recent() : null;
    }

    /** The addresses of the coordinators that share their disks, with this one. None if the store has no block cache. */
    public List<String> members() {
        return store instanceof BlockCache cache ? cache.sharing().owners().addresses() : List.of();
    }

    /** Runs jobs that each wait for the store about once, and waits. A directory's run in turn. */
    public void fetchSideBySide(int count, IntConsumer job) {
        if (store instanceof BlockCache cache) {
            cache.fetchSideBySide(count, job);
        } else {
            (store.isRemote() ? resources.cores() : Cores.inline()).forEachBlocking(count, job);
        }
    }

    /** A fresh name for something made by a job that began at {@code bornSlot}. */
    public RunId newId(long bornSlot) {
        return RunId.random(bornSlot, platform());
    }

    public MaskedRun open(LiveRun run) {
        return new MaskedRun(runs.open(run.ref()), run.dead().mask(this));
    }

    public List<MaskedRun> open(Snapshot snapshot) {
        return snapshot.runs().stream().map(this::open).toList();
    }

    /** Opens runs of which every row counts. */
    public List<MaskedRun> openWhole(List<RunRef> refs) {
        return refs.stream().map(ref -> MaskedRun.whole(runs.open(ref))).toList();
    }

    /** Opens a run of which only {@code rows} count. */
    public MaskedRun openOnly(RunRef ref, RoaringBitmap rows) {
        return open(new LiveRun(ref, new DeadRows(null, RoaringBitmap.flip(rows, 0L, ref.rows()))));
    }

    /** Merges runs into one stored run and reads it back, so that nothing damaged is ever adopted. */
    public @Nullable RunRef merge(List<MaskedRun> oldestFirst, long bornSlot, Cores.Priority priority) {
        RunRef merged = RunMerger.merge(
                oldestFirst, runs, bornSlot, 0, Duplicates.NEWEST_WINS, MemoryBudget.Use.MAINTENANCE, priority);
        return readBack(merged, priority);
    }

    /** Returns a run that has just been written, once the store is seen to hold it. */
    public @Nullable RunRef readBack(@Nullable RunRef written, Cores.Priority priority) {
        if (written != null) {
            verify(runs.open(written), priority);
        }
        return written;
    }

    private void verify(Run run, Cores.Priority priority) {
        Cores cores = resources.cores();
        if (priority == Cores.Priority.BACKGROUND) {
            run.verifyChecksums(cores::yieldToUrgent);
        } else {
            run.verifyChecksums(cores);
        }
    }
}
