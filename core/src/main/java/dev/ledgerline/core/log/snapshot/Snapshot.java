package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live files of one version. A path is live in at most one run, so runs can be read independently; their order is
 * only that of arrival.
 *
 * <p>Whether a row is dead depends on the commits and fills alone, not on which other runs a snapshot has. Two
 * coordinators that hold the same run at the same slot therefore agree on its dead rows, and can trade positions in it.
 *
 * @param beforeFills the runs before keys were first filled in at this version, or null if none have been
 */
public record Snapshot(
        @Tag("r") List<LiveRun> runs, @Tag("b") @Nullable List<LiveRun> beforeFills) {
    public static final Snapshot EMPTY = new Snapshot(List.of());

    public Snapshot {
        runs = RunList.of(runs, LiveRun::ref);
    }

    public Snapshot(List<LiveRun> runs) {
        this(runs, null);
    }

    /** The same files, with only the keys that they had when this version was made, so that its plans never change. */
    public Snapshot forPlans() {
        return beforeFills == null ? this : new Snapshot(beforeFills);
    }

    /** Its runs, and those that only its plans still need. */
    public Stream<LiveRun> needed() {
        return beforeFills == null ? runs.stream() : Stream.concat(runs.stream(), beforeFills.stream());
    }

    public long liveFiles() {
        return runs.stream().mapToLong(LiveRun::liveRows).sum();
    }

    public boolean isEmpty() {
        return runs.stream().noneMatch(run -> run.liveRows() > 0);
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
        return list().refs();
    }

    private RunList<LiveRun> list() {
        return RunList.of(runs, LiveRun::ref);
    }

    public long storedRuns() {
        return runs.stream().filter(run -> !run.ref().isInline()).count();
    }

    public List<LiveRun> inline() {
        return runs.stream().filter(run -> run.ref().isInline()).toList();
    }

    /** The snapshot after a commit that ended {@code killed}, all in runs held here, and brought {@code adds}. */
    public Snapshot apply(List<Rows> killed, List<RunRef> adds) {
        Map<Integer, LiveRun> restated = new HashMap<>();
        for (Rows rows : killed) {
            int index = indexOf(rows.run());
            LiveRun run = restated.getOrDefault(index, runs.get(index));
            restated.put(index, new LiveRun(run.ref(), run.dead().plus(rows.rows())));
        }
        return new Snapshot(list().plus(adds.stream().map(LiveRun::whole).toList(), restated));
    }

    /** The snapshot of the same version once {@code filled} has taken the place of {@code killed}. */
    public Snapshot fill(List<Rows> killed, LiveRun filled) {
        return new Snapshot(
                Stream.concat(apply(killed, List.of()).runs.stream(), Stream.of(filled))
                        .toList(),
                forPlans().runs);
    }

    /** Opens just {@code rows}, which must lie in runs held here. */
    public List<MaskedRun> openOnly(List<Rows> rows, Storage storage) {
        return rows.stream()
                .map(some -> storage.openOnly(runs.get(indexOf(some.run())).ref(), some.rows()))
                .toList();
    }

    /** Puts {@code outputs} in the place of {@code inputs}. */
    public Snapshot replace(List<RunId> inputs, List<LiveRun> outputs) {
        return new Snapshot(Swap.apply(runs, LiveRun::id, inputs, outputs), beforeFills);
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
