package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.sort.Change;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows that a change ends: those that it removes, and those that its adds replace. Not thread-safe. */
public final class Resolution {
    /** With less memory for commits, passes over many paths run one after the other. */
    private static final long SIDE_BY_SIDE_BYTES = 32 << 20;

    private static final int NAMED_PATHS = 10;
    private static final int FEW_PATHS = 256;

    private final Storage storage;
    private final Change change;
    private final PathSet adds;
    private final PathSet removes;
    private final Set<RunId> withSameRoots = new HashSet<>();

    public Resolution(Storage storage, Change change) {
        this.storage = storage;
        this.change = change;
        this.adds = PathSet.of(storage, change.adds());
        this.removes = PathSet.of(storage, change.removes());
    }

    public PathSet adds() {
        return adds;
    }

    public PathSet removes() {
        return removes;
    }

    public long paths() {
        return adds.size() + removes.size();
    }

    /** Whether its look-ups take about a millisecond on one core. */
    public boolean isSmall() {
        return paths() <= FEW_PATHS;
    }

    public long probesLeft(Snapshot snapshot) {
        return adds.probesLeft(snapshot) + removes.probesLeft(snapshot);
    }

    /** Does the look-ups that {@link #killedIn} needs, so that asking about a later snapshot is quick. */
    public void prepare(Snapshot snapshot) {
        onBoth(paths -> paths.liveRowsIn(snapshot));
    }

    /**
     * Does the look-ups in those runs, for {@link #assume} elsewhere.
     *
     * @param records runs in which only the adds matter
     */
    public Findings findIn(NamedRuns files, NamedRuns records) {
        onBoth(paths -> paths.search(files.refs()));
        adds.search(records.refs());
        return new Findings(List.of(), adds.rowsFound(), removes.rowsFound(), null, files.ids(), records.ids(), null);
    }

    /** Spares the look-ups that have been done for the same change. */
    public void assume(Findings findings) {
        adds.assume(
                among(findings.alsoAsked())
                        .or(among(findings.askedForAdds()))
                        .or(Set.copyOf(findings.asked())::contains),
                findings.adds());
        removes.assume(
                among(findings.alsoAsked()).or(Set.copyOf(findings.ofRemoves().asked())::contains), findings.removes());
    }

    private static Predicate<RunId> among(@Nullable RunIds runs) {
        return runs == null ? run -> false : runs::contains;
    }

    /** Two passes over many paths run at once if there is memory for both. */
    private void onBoth(Consumer<PathSet> work) {
        if (Math.min(adds.size(), removes.size()) > 10_000
                && storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) >= SIDE_BY_SIDE_BYTES) {
            storage.resources().cores().forEachBlocking(2, i -> work.accept(i == 0 ? adds : removes));
        } else {
            work.accept(adds);
            work.accept(removes);
        }
    }

    /** The rows of {@code snapshot} that die when the change is applied to it. */
    public List<Rows> killedIn(Snapshot snapshot) {
        return Stream.concat(removes.liveRowsIn(snapshot).stream(), adds.liveRowsIn(snapshot).stream())
                .toList();
    }

    /** Whether each remove ends a row that no other action does, which shows that nothing else names its path. */
    public boolean eachRemoveEndsItsOwnRow(Snapshot snapshot) {
        List<Rows> removed = removes.liveRowsIn(snapshot);
        Map<RunId, RoaringBitmap> replaced =
                adds.liveRowsIn(snapshot).stream().collect(Collectors.toMap(Rows::run, Rows::rows));
        return Rows.count(removed) == removes.size()
                && removed.stream()
                        .noneMatch(some -> replaced.containsKey(some.run())
                                && RoaringBitmap.intersects(some.rows(), replaced.get(some.run())));
    }

    /** Refuses the change as a conflict if a path to remove is not live. */
    public void requireRemovesLive(Snapshot snapshot, long version) {
        List<Rows> killed = removes.liveRowsIn(snapshot);
        long notLive = removes.size() - Rows.count(killed);
        if (notLive != 0) {
            throw LedgerlineException.conflict(describe(notLive, killed, snapshot, version), version);
        }
    }

    /** Refuses the change as a conflict if a path to add is in one of the runs of removal records, and is not live. */
    public void requireNoneRevived(Snapshot snapshot, List<RunRef> removals, long version) {
        if (!adds.meets(removals)) {
            return;
        }
        PathSet livePaths = new PathSet(storage, snapshot.openOnly(adds.liveRowsIn(snapshot), storage));
        Set<String> revived = new TreeSet<>();
        for (RunRef records : removals) {
            if (!adds.rowsIn(records).isEmpty()) {
                RoaringBitmap rows = RoaringBitmap.andNot(adds.rowsIn(records), livePaths.rowsIn(records));
                EntryCursor entries = storage.runs().open(records).entries(rows);
                while (revived.size() < NAMED_PATHS && entries.advance()) {
                    revived.add(entries.path());
                }
            }
        }
        if (!revived.isEmpty()) {
            throw LedgerlineException.conflict(
                    "These files were in the table before, and have been removed: " + String.join(", ", revived)
                            + (revived.size() < NAMED_PATHS ? "." : ", and perhaps more.") + " Nothing was written.",
                    version);
        }
    }

    /**
     * Refuses the change as a conflict if it adds a live path with another root. That names another file, whose entry
     * would silently take the place of the live one.
     */
    public void requireSameRoots(Snapshot snapshot, long version) {
        List<Rows> replaced = adds.liveRowsIn(snapshot).stream()
                .filter(some -> !withSameRoots.contains(some.run()))
                .toList();
        if (replaced.isEmpty()) {
            return;
        }
        List<MaskedRun> both = new ArrayList<>(snapshot.openOnly(replaced, storage));
        both.addAll(storage.openWhole(change.adds()));
        int previousRoot = 0;
        for (KeyMerge entries = new KeyMerge(both, 0); entries.advance(); ) {
            int root = entries.cursor().flags() & RowBatch.EXTERNAL;
            if (entries.sameAsPrevious() && root != previousRoot) {
                throw LedgerlineException.conflict(
                        "The path " + entries.cursor().path() + " is live, and names another file: one of the two lies"
                                + " under the imported root, and one in the table's own folder. Give the new file another"
                                + " name, or first remove the live one. Nothing was written.",
                        version);
            }
            previousRoot = root;
        }
        replaced.forEach(some -> withSameRoots.add(some.run()));
    }

    private String describe(long notLive, List<Rows> live, Snapshot snapshot, long version) {
        String which = removes.size() > 10_000 ? "" : ", such as " + firstNotLive(live, snapshot);
        return "The commit removes " + notLive + (notLive == 1 ? " path that is" : " paths that are")
                + " not live at version " + version + which + ". Nothing was written.";
    }

    private String firstNotLive(List<Rows> live, Snapshot snapshot) {
        PathSet livePaths = new PathSet(storage, snapshot.openOnly(live, storage));
        for (RunRef ref : change.removes()) {
            EntryCursor missing =
                    storage.runs().open(ref).entries(RoaringBitmap.flip(livePaths.rowsIn(ref), 0L, ref.rows()));
            if (missing.advance()) {
                return missing.path();
            }
        }
        throw new IllegalStateException("every path is live");
    }
}
