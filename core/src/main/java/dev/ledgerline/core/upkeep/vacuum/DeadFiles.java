package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Works out which of some paths no retained version lists. Holds a spill until it is closed. */
public final class DeadFiles implements AutoCloseable {
    private final Spill spill;
    private final Storage scratch;
    private final Storage storage;

    public DeadFiles(Storage storage) {
        this.storage = storage;
        this.spill = storage.resources().disk().newSpill();
        this.scratch = new Storage(spill, new Runs(spill, storage.resources()), storage.resources());
    }

    /**
     * The paths of {@code expired} whose latest removal this is: those that are not live, and not in {@code others}.
     */
    public MaskedRun among(List<DatedRun> expired, Snapshot files, List<DatedRun> others) {
        return withoutThoseIn(
                RecordKind.REMOVALS.merge(expired, storage, scratch, 0, Cores.Priority.BULK), files, others);
    }

    /** Those of {@code paths}, of which there is at least one, that are neither live nor in a removal record. */
    public MaskedRun unknownAmong(Set<String> paths, TableState state) {
        try (ChangeBuilder sorter = new ChangeBuilder(state.definition(), scratch.runs(), 0, storage.resources())) {
            paths.forEach(sorter::remove);
            return withoutThoseIn(
                    scratch.openWhole(sorter.finish().removes()),
                    state.files(),
                    state.layout().removals());
        }
    }

    /** The same for the paths of {@code claims}, of which there is at least one. */
    public MaskedRun unknownAmong(List<RunRef> claims, TableState state) {
        return withoutThoseIn(
                storage.openWhole(claims), state.files(), state.layout().removals());
    }

    private MaskedRun withoutThoseIn(List<MaskedRun> candidates, Snapshot files, List<DatedRun> others) {
        return withoutThoseIn(Objects.requireNonNull(scratch.merge(candidates, 0, Cores.Priority.BULK)), files, others);
    }

    private MaskedRun withoutThoseIn(RunRef all, Snapshot files, List<DatedRun> others) {
        Run run = scratch.runs().open(all);
        PathSet paths = new PathSet(storage, List.of(MaskedRun.whole(run)));
        RoaringBitmap spared = new PathSet(scratch, files.openOnly(paths.liveRowsIn(files), storage))
                .rowsIn(all)
                .clone();
        paths.search(DatedRun.refs(others));
        for (DatedRun other : others) {
            RoaringBitmap again = paths.rowsIn(other.ref());
            if (!again.isEmpty()) {
                spared.or(new PathSet(scratch, List.of(storage.openOnly(other.ref(), again))).rowsIn(all));
            }
        }
        return new MaskedRun(run, RowMask.of(spared));
    }

    @Override
    public void close() {
        spill.close();
    }
}
