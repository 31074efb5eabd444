package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs rewritten in the background, on their way into a snapshot that has moved on meanwhile. Rows that died in the
 * inputs since are found again, by path, in the output. Not thread-safe.
 */
public abstract class Rewrite {
    final Storage storage;
    List<LiveRun> inputs;

    Rewrite(Storage storage, List<LiveRun> inputs) {
        this.storage = storage;
        this.inputs = inputs;
    }

    /** Merges the live rows of {@code inputs} into one stored run. */
    public static Rewrite merging(Storage storage, List<LiveRun> inputs, long bornSlot, Cores.Priority priority) {
        List<MaskedRun> live = inputs.stream()
                .filter(run -> run.liveRows() > 0)
                .map(storage::open)
                .toList();
        return new Merged(storage, inputs, live.isEmpty() ? null : storage.merge(live, bornSlot, priority));
    }

    /** For a merge of the live rows of {@code inputs} that was done elsewhere. */
    public static Rewrite merged(Storage storage, List<LiveRun> inputs, RunRef output) {
        return new Merged(storage, inputs, output);
    }

    /** Moves the recently dead rows of {@code run} into a stored bitmap. */
    public static Rewrite savingDeadRows(Storage storage, LiveRun run, long bornSlot) {
        return new SavedDeadRows(
                storage, run, DeadRows.Saved.write(storage, bornSlot, run.dead().all(storage)));
    }

    /** The inputs as they were in the snapshot last caught up with. */
    public final List<LiveRun> inputs() {
        return inputs;
    }

    /** What stands for {@link #inputs}. */
    public abstract List<LiveRun> outputs();

    abstract void carryOver(List<Rows> died, Snapshot now);

    /** How many rows {@link #catchUp} would have to carry over. */
    public final long rowsBehind(Snapshot now) {
        long rows = 0;
        for (LiveRun input : inputs) {
            LiveRun current = now.find(input.id());
            rows += current == null ? 0 : input.liveRows() - current.liveRows();
        }
        return rows;
    }

    /** Brings the outputs up to a later snapshot. Returns false if that no longer holds all the inputs. */
    public final boolean catchUp(Snapshot now) {
        List<LiveRun> current = new ArrayList<>();
        List<Rows> died = new ArrayList<>();
        for (LiveRun input : inputs) {
            LiveRun run = now.find(input.id());
            // More live rows than before means an earlier state, from which nothing can be carried over.
            if (run == null || run.liveRows() > input.liveRows()) {
                return false;
            }
            if (run.liveRows() < input.liveRows()) {
                died.add(new Rows(run.id(), run.dead().since(input.dead(), storage)));
            }
            current.add(run);
        }
        carryOver(died, now);
        inputs = current;
        return true;
    }

    private static final class Merged extends Rewrite {
        private @Nullable LiveRun output;

        Merged(Storage storage, List<LiveRun> inputs, @Nullable RunRef output) {
            super(storage, inputs);
            this.output = output == null ? null : LiveRun.whole(output);
        }

        @Override
        public List<LiveRun> outputs() {
            return output == null ? List.of() : List.of(output);
        }

        @Override
        void carryOver(List<Rows> died, Snapshot now) {
            if (output != null && !died.isEmpty()) {
                RoaringBitmap rows = new PathSet(storage, now.openOnly(died, storage)).rowsIn(output.ref());
                output = new LiveRun(output.ref(), output.dead().plus(rows));
            }
        }
    }

    private static final class SavedDeadRows extends Rewrite {
        private LiveRun output;

        SavedDeadRows(Storage storage, LiveRun run, DeadRows.Saved saved) {
            super(storage, List.of(run));
            this.output = new LiveRun(run.ref(), new DeadRows(saved, new RoaringBitmap()));
        }

        @Override
        public List<LiveRun> outputs() {
            return List.of(output);
        }

        @Override
        void carryOver(List<Rows> died, Snapshot now) {
            died.forEach(
                    rows -> output = new LiveRun(output.ref(), output.dead().plus(rows.rows())));
        }
    }
}
