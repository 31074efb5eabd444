package dev.ledgerline.core.snapshot;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live files of one version. A path is live in at most one run, so runs can be read independently; their order is
 * only that of arrival.
 *
 * <p>Whether a row is dead depends on the commits alone, not on which other runs a snapshot has. Two coordinators that
 * hold the same run at the same version therefore agree on its dead rows, and can trade positions in it.
 */
public record Snapshot(@Tag("r") List<LiveRun> runs) {
    public static final Snapshot EMPTY = new Snapshot(List.of());

    public long liveFiles() {
        return runs.stream().mapToLong(LiveRun::liveRows).sum();
    }

    public @Nullable LiveRun find(RunId id) {
        int index = indexOf(id);
        return index < 0 ? null : runs.get(index);
    }

    public boolean holds(RunId id) {
        return indexOf(id) >= 0;
    }

    /** A view of the runs' references. */
    public List<RunRef> refs() {
        return new AbstractList<>() {
            @Override
            public RunRef get(int index) {
                return runs.get(index).ref();
            }

            @Override
            public int size() {
                return runs.size();
            }
        };
    }

    public long storedRuns() {
        return runs.stream().filter(run -> !run.ref().isInline()).count();
    }

    public List<LiveRun> inline() {
        return runs.stream().filter(run -> run.ref().isInline()).toList();
    }

    /** The snapshot after a commit that ended {@code killed}, all in runs held here, and brought {@code adds}. */
    public Snapshot apply(List<Rows> killed, List<RunRef> adds) {
        List<LiveRun> next = new ArrayList<>(runs.size() + adds.size());
        next.addAll(runs);
        for (Rows rows : killed) {
            int index = indexOf(rows.run());
            LiveRun run = next.get(index);
            next.set(index, new LiveRun(run.ref(), run.dead().plus(rows.rows())));
        }
        adds.forEach(ref -> next.add(LiveRun.whole(ref)));
        return new Snapshot(Collections.unmodifiableList(next));
    }

    /** Opens just {@code rows}, which must lie in runs held here. */
    public List<MaskedRun> openOnly(List<Rows> rows, Storage storage) {
        return rows.stream()
                .map(some -> storage.openOnly(runs.get(indexOf(some.run())).ref(), some.rows()))
                .toList();
    }

    /** Puts {@code outputs} in the place of {@code inputs}. */
    public Snapshot replace(List<RunId> inputs, List<LiveRun> outputs) {
        return new Snapshot(Swap.apply(runs, LiveRun::id, inputs, outputs));
    }

    private int indexOf(RunId id) {
        for (int i = 0; i < runs.size(); i++) {
            if (runs.get(i).id().equals(id)) {
                return i;
            }
        }
        return -1;
    }
}
