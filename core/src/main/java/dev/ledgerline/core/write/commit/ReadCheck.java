package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Follows the commits after a read, and tells whether a write that is based on that read would still be right. It
 * goes by path, in the runs of the version that was read, so compaction cannot mislead it. Not thread-safe.
 */
public final class ReadCheck {
    /** About the most new files that are joined with a key set in the sequencer's turn. */
    private static final int QUICK_JOINED_FILES = 1 << 14;

    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final long readVersion;
    private final Condition where;
    private final boolean serializable;

    /** Whether the table was serializable when this check began. */
    private final boolean followsAppends;

    private final List<Planned> planned = new ArrayList<>();
    private long checkedVersion;
    private long checkedSlot;
    private Set<RunId> checkedRuns = Set.of();
    private long joinableFiles;
    private @Nullable String conflict;

    /** A conflict by the table's isolation alone. */
    private @Nullable String appended;

    /**
     * @param moved planned files that a commit has since rearranged into others
     * @param marked those of which a commit has since deleted rows by a deletion vector
     */
    private record Planned(RunRef run, RoaringBitmap rows, RoaringBitmap moved, RoaringBitmap marked) {}

    private ReadCheck(
            TableLog table,
            Planner planner,
            long readVersion,
            Condition where,
            boolean serializable,
            boolean followsAppends) {
        this.followsAppends = followsAppends;
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.readVersion = readVersion;
        this.checkedVersion = readVersion;
        this.where = where;
        this.serializable = serializable;
    }

    /**
     * What the condition of a read is bound to: the newest columns, and the key columns of the version that was read, so
     * that no later alter changes which files it planned.
     */
    public static TableDefinition columnsOf(TableLog table, TableState head, long readVersion) {
        requireSameColumns(head, readVersion);
        List<String> keyColumns = table.at(head, readVersion).definition().keyColumns();
        TableDefinition newest = head.definition();
        return keyColumns.equals(newest.keyColumns()) ? newest : newest.withKeyColumns(keyColumns);
    }

    /** Throws {@code conflict} if a name or a type may now mean something else than it did then */
    public static void requireSameColumns(TableState state, long version) {
        if (state.hasChangedColumnsSince(version)) {
            throw LedgerlineException.conflict(
                    "Version %d changed the table's columns, and this write rests on those of version %d. Nothing was written. Begin it again."
                            .formatted(state.revisedVersion(), version),
                    state.version());
        }
    }

    /** For a write that read the files of {@code readVersion} that may match {@code where}. */
    public static ReadCheck ofPlan(
            TableLog table, Planner planner, TableState head, long readVersion, Condition where, boolean serializable) {
        ReadCheck check = new ReadCheck(table, planner, readVersion, where, serializable, isSerializable(head));
        List<MaskedRun> files =
                table.storage().open(table.at(head, readVersion).files().forPlans());
        check.select(new KeySets(table.storage(), planner).narrow(files, where))
                .forEach(found -> check.plan(found.run().ref(), found.rows()));
        return check;
    }

    /** The most that a check of {@code files} holds: a bit for each row, and as much again while it follows the log. */
    static long mostBytes(Snapshot files) {
        return 2
                * files.runs().stream()
                        .mapToLong(run -> run.ref().rows() / Byte.SIZE)
                        .sum();
    }

    /** Counts the files of the read version that have one of {@code paths} as planned too. */
    void cover(TableState head, PathSet paths) {
        Snapshot files = table.at(head, readVersion).files();
        ReadCheck others = new ReadCheck(table, planner, readVersion, where, false, false);
        for (Rows ended : paths.liveRowsIn(files)) {
            RoaringBitmap rows = ended.rows().clone();
            planned.stream().filter(some -> some.run.id().equals(ended.run())).forEach(some -> {
                rows.andNot(some.rows);
                rows.andNot(some.moved);
            });
            others.plan(Objects.requireNonNull(files.find(ended.run())).ref(), rows);
        }
        if (!others.planned.isEmpty() && checkedVersion > readVersion) {
            advance(head);
            others.advance(head);
        }
        planned.addAll(others.planned);
        conflict = conflict == null ? others.conflict : conflict;
    }

    /** The heap that it holds beside its condition. */
    public long retainedBytes() {
        return planned.stream()
                .mapToLong(files -> files.rows.getLongSizeInBytes()
                        + files.moved.getLongSizeInBytes()
                        + files.marked.getLongSizeInBytes()
                        + (files.run.isInline() ? files.run.bytes() : 0))
                .sum();
    }

    public long versionsBehind(TableState state) {
        return conflict == null ? state.version() - checkedVersion : 0;
    }

    /** Whether following the log up to {@code state} may take a long join with a key set. */
    boolean hasLongJoinLeft(TableState state) {
        return versionsBehind(state) > 0
                && runsToJoin(state)
                                .filter(run -> !checkedRuns.contains(run.id()))
                                .mapToLong(RunRef::rows)
                                .sum()
                        > QUICK_JOINED_FILES;
    }

    private Stream<RunRef> runsToJoin(TableState state) {
        return where.keySets().isEmpty() ? Stream.empty() : state.files().refs().stream();
    }

    /** Examines the commits up to {@code state}, all of which must be in the log. */
    public void advance(TableState state) {
        advance(state, Long.MAX_VALUE);
    }

    private void advance(TableState state, long mostJoinedFiles) {
        joinableFiles = mostJoinedFiles;
        checkedRuns = runsToJoin(state).map(RunRef::id).collect(Collectors.toSet());
        if (versionsBehind(state) <= 0) {
            return;
        }
        if (checkedVersion < state.oldestVersion()) {
            throw Versions.expired("The version that was read, " + readVersion + ",", state);
        }
        Set<Planned> intact = planned.stream()
                .filter(files -> isIntact(files, state.files()))
                .collect(Collectors.toCollection(() -> Collections.newSetFromMap(new IdentityHashMap<>())));
        table.versions().forEachSince(state, checkedVersion, checkedSlot, commit -> {
            if (conflict == null) {
                conflict = examine(commit, intact);
            }
            checkedVersion = commit.version();
        });
        checkedSlot = state.slot();
    }

    /** Throws {@code conflict} if {@code write} may not follow {@code state}, and {@code busy} if that is slow to tell. */
    void require(TableState state, Resolution write, boolean byRow) {
        advance(state, where.keySets().isEmpty() ? Long.MAX_VALUE : QUICK_JOINED_FILES);
        String reason = conflict == null && touchesMoved(write)
                ? "A later commit rearranged a file that this one rewrites"
                : conflict;
        if (reason == null
                && planned.stream()
                        .anyMatch(files -> !files.marked.isEmpty()
                                && (!byRow
                                        || RoaringBitmap.intersects(
                                                files.marked, write.removes().rowsIn(files.run))))) {
            reason = "A later commit deleted rows of a planned file";
        }
        if (reason != null) {
            throw outdated(reason, state);
        }
    }

    /** After {@link #require}, for a write that changes rows. One that rearranges them is right beside any append. */
    void requireTablesIsolation(TableState state) {
        if (!fits(state)) {
            // The request is delivered again, and gets a new check.
            throw new NotSequencerException();
        } else if (appended != null && isSerializable(state)) {
            throw outdated(appended + ", and the table's isolation is serializable", state);
        }
    }

    /** False if the table has since come to ask for more than this has looked at. */
    public boolean fits(TableState state) {
        return serializable || followsAppends || !isSerializable(state);
    }

    private static boolean isSerializable(TableState state) {
        return TableProperties.isSerializable(state.definition().properties());
    }

    private LedgerlineException outdated(String reason, TableState state) {
        return LedgerlineException.conflict(
                reason + ", so the read at version " + readVersion
                        + " is out of date. Nothing was written. Plan again.",
                state.version());
    }

    /** The entries, as they were read, of the planned files with these paths whose deletion vectors have grown since. */
    List<MaskedRun> markedAmong(PathSet paths) {
        return planned.stream()
                .filter(files -> !files.marked.isEmpty())
                .map(files -> storage.openOnly(files.run, RoaringBitmap.and(files.marked, paths.rowsIn(files.run))))
                .toList();
    }

    boolean touchesMoved(Resolution write) {
        return planned.stream()
                .filter(files -> !files.moved.isEmpty())
                .anyMatch(files -> RoaringBitmap.intersects(
                                files.moved, write.removes().rowsIn(files.run))
                        || RoaringBitmap.intersects(files.moved, write.adds().rowsIn(files.run)));
    }

    private void plan(RunRef run, RoaringBitmap rows) {
        if (!rows.isEmpty()) {
            planned.add(new Planned(run, rows, new RoaringBitmap(), new RoaringBitmap()));
        }
    }

    /** Dead rows never come back, so no commit before {@code later} can have ended files that are still live there. */
    private boolean isIntact(Planned files, Snapshot later) {
        LiveRun run = later.find(files.run.id());
        // Nothing keeps an inline run from being committed again once it has been folded.
        if (run == null || files.run.isInline()) {
            return false;
        }
        RoaringBitmap live = files.rows.clone();
        run.dead().mask(storage).removeFrom(live);
        return live.getCardinality() == files.rows.getCardinality();
    }

    /** Returns why {@code commit} conflicts, or null. Changes nothing until every look-up has succeeded. */
    private @Nullable String examine(Entry.Commit commit, Set<Planned> intact) {
        Change change = commit.change();
        List<Planned> atRisk = commit.killed().isEmpty()
                ? List.of()
                : planned.stream().filter(files -> !intact.contains(files)).toList();
        if (commit.changesData() && commit.vectors() != null && commit.vectors().onlyDelete()) {
            return examineMarking(commit, atRisk);
        }
        List<RoaringBitmap> ended = atRisk.isEmpty() ? List.of() : endedAmong(atRisk, change);
        boolean endsPlanned = ended.stream().anyMatch(rows -> !rows.isEmpty());
        // A commit that ends no file has rearranged nothing, whatever it says.
        if (commit.changesData() || commit.killed().isEmpty()) {
            if (endsPlanned) {
                return endedPlanned(commit);
            }
            return addedMatch(commit, () -> storage.openWhole(change.adds()));
        }
        // Rows that were added since the read were judged when they came, and moving them changes nothing.
        if (endsPlanned) {
            for (int i = 0; i < ended.size(); i++) {
                atRisk.get(i).rows.andNot(ended.get(i));
                atRisk.get(i).moved.or(ended.get(i));
            }
            change.adds().forEach(run -> plan(run, RoaringBitmap.bitmapOfRange(0, run.rows())));
        }
        return null;
    }

    /** Its adds with vectors bring no rows, and end no file. Whether they conflict depends on the write. */
    private @Nullable String examineMarking(Entry.Commit commit, List<Planned> atRisk) {
        List<MaskedRun> marks = new ArrayList<>();
        List<MaskedRun> others = new ArrayList<>();
        StoredVectors vectors = new StoredVectors();
        for (RunRef ref : commit.change().adds()) {
            RoaringBitmap rows = vectors.rowsIn(storage.runs().open(ref));
            marks.add(storage.openOnly(ref, rows));
            others.add(storage.openOnly(ref, RoaringBitmap.flip(rows, 0L, ref.rows())));
        }
        List<MaskedRun> ending = new ArrayList<>(others);
        ending.addAll(storage.openWhole(commit.change().removes()));
        if (among(atRisk, ending).stream().anyMatch(rows -> !rows.isEmpty())) {
            return endedPlanned(commit);
        }
        List<RoaringBitmap> marked = among(atRisk, marks);
        String reason = addedMatch(commit, () -> others);
        for (int i = 0; i < marked.size(); i++) {
            atRisk.get(i).marked.or(marked.get(i));
        }
        return reason;
    }

    private List<RoaringBitmap> among(List<Planned> some, List<MaskedRun> actions) {
        PathSet paths = new PathSet(storage, actions);
        paths.search(some.stream().map(Planned::run).toList());
        return some.stream()
                .map(files -> RoaringBitmap.and(files.rows, paths.rowsIn(files.run)))
                .toList();
    }

    private static String endedPlanned(Entry.Commit commit) {
        return "Version " + commit.version() + " removed or replaced a planned file";
    }

    private List<RoaringBitmap> endedAmong(List<Planned> some, Change change) {
        Resolution paths = new Resolution(storage, change);
        List<RunRef> runs = some.stream().map(Planned::run).toList();
        paths.adds().search(runs);
        paths.removes().search(runs);
        return some.stream()
                .map(files -> RoaringBitmap.and(
                        files.rows,
                        RoaringBitmap.or(
                                paths.adds().rowsIn(files.run), paths.removes().rowsIn(files.run))))
                .toList();
    }

    private @Nullable String addedMatch(Entry.Commit commit, Supplier<List<MaskedRun>> adds) {
        boolean conflicts = serializable || commit.guarded();
        if (!(conflicts || (followsAppends && appended == null))
                || select(new KeySets(storage, planner).narrowAlone(toJoin(adds.get()), where))
                        .isEmpty()) {
            return null;
        }
        appended = "Version " + commit.version() + " added a file that may match the condition";
        return conflicts ? appended : null;
    }

    private List<MaskedRun> toJoin(List<MaskedRun> adds) {
        joinableFiles -= adds.stream().mapToLong(MaskedRun::liveRows).sum();
        if (joinableFiles < 0) {
            throw LedgerlineException.busy(
                    "Large commits kept overtaking the check of this write's keys. Nothing was written. Try again.");
        }
        return adds;
    }

    /** Closes {@code narrowed}. */
    private List<Selection> select(NarrowedFiles narrowed) {
        try (narrowed) {
            List<RoaringBitmap> rows = planner.select(narrowed.files(), where);
            return IntStream.range(0, rows.size())
                    .filter(i -> !rows.get(i).isEmpty())
                    .mapToObj(i -> new Selection(narrowed.files().get(i).run(), rows.get(i)))
                    .toList();
        }
    }
}
