package dev.ledgerline.spark.transaction;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.FileGroups;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.transaction.provenance.Look;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import dev.ledgerline.spark.transaction.provenance.TableMemory;
import dev.ledgerline.spark.write.Effect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the running statement for rows that the program may have collected or copied from its target.
 *
 * <p>Nothing tells whether they were. Keeping what was written since would be wrong for new rows, and removing it for old
 * ones, so the statement is refused where the two differ.
 */
final class EarlierRows {
    private static final List<Source.Untraced> ANY_COLLECTED =
            List.of(new Source.Untraced(Source.Way.DRIVER, Long.MAX_VALUE));

    /** At the version whose files the statement replaces. */
    private final TableRef table;

    private final TableMemory memory;
    private final List<TableMemory.Held> looks;
    /** Those that the program had not repeated when it made the rows. */
    private final List<TableMemory.Held> latest;

    private record Kind(Source.Way way, @Nullable String where, boolean isUsed, boolean isLatest) {}

    private EarlierRows(TableRef table, List<TableMemory.Held> looks, List<TableMemory.Held> latest) {
        this.table = table;
        this.memory = Provenance.memory(table);
        this.looks = looks;
        this.latest = latest;
    }

    static EarlierRows none(TableRef table) {
        return new EarlierRows(table, List.of(), List.of());
    }

    /** The reads behind its frames, and behind the copies that it reads. Only other writers' commits count against a copy. */
    static EarlierRows behindSources(TableRef table) {
        List<Source.Untraced> rows = RunningStatement.untraced(table);
        List<Source.Stored> places = RunningStatement.placesBesides(table);
        TableMemory memory =
                places.isEmpty() && rows.isEmpty() ? Provenance.memory(table) : Provenance.memoryUpToNow(table);
        List<TableMemory.Held> looks = new ArrayList<>(memory.copies().latestAt(places));
        looks.addAll(memory.behind(rows));
        return new EarlierRows(table, looks, memory.latestBehind(rows));
    }

    /**
     * For a statement that takes the rows which its source lacks. Whatever has left Spark can come back as any file, table
     * or literal, so the oldest such read counts, whichever files it had. Only other writers' commits count against it.
     */
    static EarlierRows takenOut(TableRef table) {
        Optional<TableMemory.Held> oldest = Provenance.memoryUpToNow(table)
                .oldestTakenOut(RunningStatement.untraced(table), RunningStatement.placesBesides(table));
        return new EarlierRows(table, oldest.stream().toList(), List.of());
    }

    /**
     * Literals are plain values, but for a list of those to keep in a column that the program has collected: such a
     * statement takes every row that came later. Only other writers' commits count against it.
     */
    static EarlierRows behindListOfValuesToKeep(TableRef table, Set<String> columns) {
        if (columns.isEmpty()) {
            return none(table);
        }
        List<TableMemory.Held> looks = Provenance.memoryUpToNow(table).latestBehind(ANY_COLLECTED).stream()
                .filter(held -> held.look().mayHaveGivenAnyOf(columns))
                .toList();
        return new EarlierRows(table, looks, List.of());
    }

    /** These checks end at the statement's version. Its own read covers later commits, so keys must not narrow that. */
    boolean mayExist() {
        return !looks.isEmpty();
    }

    /** For a statement that has read the files that it replaces. A program cannot know when an RDD has read its rows. */
    EarlierRows requireUnchanged() {
        for (TableMemory.Held held : oldestOfEachKind()) {
            boolean ownCount = held.look().way() == Source.Way.RDD;
            require(
                    held,
                    commit -> !Changes.isAppend(commit) && (!isOwn(commit) || (ownCount && !isRound(commit, held))));
            held.unchangedUntil = Math.max(held.unchangedUntil, table.version());
        }
        return this;
    }

    /** For an insert that looks at the table first, and would bring back what another has deleted. */
    EarlierRows requireUnchangedByOthers() {
        for (TableMemory.Held held : oldestOfEachKind()) {
            require(held, commit -> !Changes.isAppend(commit) && !isOwn(commit));
            if (held.look().way() == Source.Way.DRIVER) {
                held.unchangedUntil = Math.max(held.unchangedUntil, table.version());
            }
        }
        return this;
    }

    /**
     * For a plain append, whose keys the program may have found absent. Others' appends count as coming afterwards. A
     * read guards only the next one, so that a job which once looked at the table can go on appending.
     */
    void requireNoMerges() {
        for (TableMemory.Held held : looks) {
            if (!held.isAppendedAfter) {
                require(held, commit -> !isOwn(commit) && Changes.isInsertAfterReading(commit, table));
            }
        }
        looks.forEach(held -> held.isAppendedAfter = true);
    }

    /**
     * For a serializable append, which any insert since the read stops.
     *
     * @return what the coordinator has left to check: the commits that land while the statement runs
     */
    Optional<Read> requireNoInserts() {
        List<TableMemory.Held> oldest = oldestOfEachKind();
        for (TableMemory.Held held : oldest) {
            require(
                    held,
                    held.completeUntil,
                    commit -> isOwn(commit)
                            ? isPastProgram(commit, held) && memory.isOwnInsert(commit.version())
                            : commit.added() > 0);
        }
        return oldest.stream()
                .map(held ->
                        new Read(table.version(), table.version(), held.look().where()))
                .reduce(Read::and);
    }

    /**
     * For a statement that could undo what the application itself has updated or deleted since it last read those rows.
     * Earlier statements with rows from the program do not count, so that it can merge a list in parts.
     *
     * @param reached the files that it rewrites, or all if it may insert a row that is gone
     */
    EarlierRows requireUnrevised(FileGroups reached) {
        for (TableMemory.Held held : oldestOfEachKind()) {
            if (!latest.contains(held)) {
                continue;
            }
            Changes own = Changes.since(
                    held.knownToProgramUntil, table, commit -> commit.endsRows() && isPastProgram(commit, held));
            if (own.isEmpty()) {
                held.knownToProgramUntil = Math.max(held.knownToProgramUntil, table.version());
            } else if (own.mayTouch(held.look().where(), FileGroups.ALL)
                    && Changes.withRearrangements(held.knownToProgramUntil, table, CommitInfo::endsRows)
                            .mayTouch(null, reached)) {
                throw refusal(held.look());
            }
        }
        return this;
    }

    private boolean isPastProgram(CommitInfo commit, TableMemory.Held held) {
        return latest.contains(held) && memory.isOwnPastProgram(commit.version());
    }

    private void require(TableMemory.Held held, Predicate<CommitInfo> noneThat) {
        require(held, held.unchangedUntil, noneThat);
    }

    private void require(TableMemory.Held held, long since, Predicate<CommitInfo> noneThat) {
        if (Changes.since(since, table, noneThat).mayTouch(held.look().where(), FileGroups.ALL)) {
            throw refusal(held.look());
        }
    }

    /**
     * For an overwrite of {@code files}, which removes the rows that it is not given. It would undo the application's own
     * changes too, but a job that has deleted all of those files may put their rows back.
     */
    EarlierRows requireComplete(FileSelection files) {
        for (TableMemory.Held held : oldestOfEachKind()) {
            String where = Read.both(files.where(), held.look().where());
            if (mayHaveMissed(held, where)
                    || (files.files() > 0
                            && latest.contains(held)
                            && ownChangesSince(held).mayTouch(where, FileGroups.ALL))) {
                throw refusal(held.look());
            }
        }
        return this;
    }

    /** @param where the files that the statement replaces. Null is all */
    void requireUnwritten(@Nullable String where) {
        for (TableMemory.Held held : looks) {
            if (mayHaveMissed(held, where)) {
                throw refusal(held.look());
            }
        }
    }

    /** Others may go on writing other files for as long as the job runs, so each check begins where the last ended. */
    private boolean mayHaveMissed(TableMemory.Held held, @Nullable String where) {
        if (unseenBy(held).isEmpty()) {
            return false;
        } else if (where == null) {
            return true;
        }
        TableMemory.Part part = new TableMemory.Part(where, latest.contains(held));
        long since = Math.max(completeUntil(held), held.partCompleteUntil.getOrDefault(part, 0L));
        if (Changes.mayTouchSince(since, table, commit -> isUnseen(commit, held), where)) {
            return true;
        }
        held.partCompleteUntil.merge(part, table.version(), Math::max);
        return false;
    }

    private long completeUntil(TableMemory.Held held) {
        return Math.max(held.completeUntil, latest.contains(held) ? 0 : held.completeButForOwnUntil);
    }

    /** Apart from the earlier rounds of a loop of overwrites. */
    private Changes ownChangesSince(TableMemory.Held held) {
        Changes changes = Changes.since(
                held.unrevisedUntil,
                table,
                commit -> isOwn(commit) && !memory.isOwn(commit.version(), Effect.OVERWRITE));
        if (changes.isEmpty()) {
            held.unrevisedUntil = Math.max(held.unrevisedUntil, table.version());
        }
        return changes;
    }

    /**
     * For a rewrite of {@code files}, which must hold no rows that came after a read.
     *
     * @param upsertFrom if it only updates and inserts, the newest version that its source holds
     * @param goesByKeys whether it touches only rows whose keys it is given. A loop that collects new rows and marks them
     *     reaches what its earlier reads lacked, but cannot take a row for being absent from them
     */
    void requireUnreached(FileSelection files, @Nullable Long upsertFrom, boolean goesByKeys) {
        for (TableMemory.Held held : oldestOfEachKind()) {
            if ((upsertFrom != null && upsertFrom <= held.look().version())
                    || (goesByKeys && held.isUsed && !latest.contains(held))) {
                continue;
            }
            Changes unseen = unseenBy(held);
            if (unseen.isEmpty()) {
                continue;
            }
            // Any commit may have moved such rows into another file, but for the rounds that have passed this check.
            Changes since = Changes.withRearrangements(
                    held.completeUntil, table, commit -> !held.isUsed || !isOwn(commit) || isUnseen(commit, held));
            if (since.mayTouch(Read.both(files.where(), held.look().where()), files.groups())
                    && unseen.mayTouch(held.look().where(), files.groups().plus(movedSince(held)))) {
                throw refusal(held.look());
            }
        }
    }

    /** The files whose rows packing or the application itself has put into others. */
    private FileGroups movedSince(TableMemory.Held held) {
        return Changes.withRearrangements(
                        held.completeUntil,
                        table,
                        commit -> commit.endsRows() && !(commit.dataChange() && isUnseen(commit, held)))
                .removedFiles();
    }

    /** Comes after the last check. */
    void letThrough() {
        looks.forEach(held -> held.isUsed = true);
    }

    private Changes unseenBy(TableMemory.Held held) {
        boolean isLatest = latest.contains(held);
        long since = completeUntil(held);
        Changes changes = Changes.since(since, table, commit -> isUnseen(commit, held));
        if (changes.isEmpty() && isLatest) {
            held.completeUntil = Math.max(since, table.version());
        } else if (changes.isEmpty()) {
            held.completeButForOwnUntil = Math.max(since, table.version());
        }
        return changes;
    }

    private boolean isUnseen(CommitInfo commit, TableMemory.Held held) {
        return !isOwn(commit)
                || (!isRound(commit, held)
                        && (held.look().way() == Source.Way.RDD
                                || (latest.contains(held) && memory.isOwnInsert(commit.version()))));
    }

    private boolean isOwn(CommitInfo commit) {
        return memory.isOwn(commit.version());
    }

    /** A loop of overwrites or merges must pass its earlier rounds. */
    private boolean isRound(CommitInfo own, TableMemory.Held held) {
        return held.isUsed
                && (memory.isOwn(own.version(), Effect.OVERWRITE) || memory.isOwn(own.version(), Effect.MERGE));
    }

    /** What passes these passes the later ones, of which a job that polls has many. */
    private List<TableMemory.Held> oldestOfEachKind() {
        Set<Kind> seen = new HashSet<>();
        return looks.stream()
                .sorted(Comparator.comparingLong(held -> held.look().version()))
                .filter(held ->
                        seen.add(new Kind(held.look().way(), held.look().where(), held.isUsed, latest.contains(held))))
                .toList();
    }

    private LedgerlineException refusal(Look look) {
        memory.refuse();
        return LedgerlineException.conflict(
                "This application read " + table.name() + " at version " + look.version() + ", and that read is out of"
                        + " date. Spark cannot tell whether these rows were made from it, so later writes might be lost or"
                        + " doubled. Nothing was committed. If they were, repeat that read and make them anew. If not, "
                        + Isolation.howToState("none", table)
                        + ". If they were made from a later read, give its version in place of none.",
                table.version());
    }
}
