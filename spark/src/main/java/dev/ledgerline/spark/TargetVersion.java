package dev.ledgerline.spark;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Lets a MERGE, UPDATE or DELETE rewrite the version that its source has read of the same table.
 *
 * <p>Spark loads the two apart, and appends in between never conflict. A row that only the source has would be inserted
 * again, and one that only the target has would count as missing from the source.
 */
final class TargetVersion {
    private TargetVersion() {}

    /** @param target as Spark has loaded it for the running statement */
    static long choose(TableRef target, ReplaceData write) {
        long version = scannedBySource(target);
        Read read = RunningStatement.versionsRead(target).orElse(null);
        TableMemory memory = Provenance.memory(target);
        TableRef present = target.at(version);
        // Earlier rows, a checkpoint's or a cache's, meet the present table unless that would take away others'
        // appends.
        if (read == null || read.oldest() >= version) {
            return version;
        }
        LogicalPlan statement = RunningStatement.find().orElseThrow().normalized();
        Absence absence = new Absence(statement, leaf -> RunningStatement.versionsRead(present, leaf));
        // A list in a foreachBatch may have been collected from the batch, but only the outright forms assume so.
        Absence traced = new Absence(
                statement,
                leaf -> Provenance.isList(leaf) ? Optional.empty() : RunningStatement.versionsRead(present, leaf));
        boolean inSource = absence.namesRowsOfSource()
                || traced.selectsRowsOfSource()
                || RunningStatement.readsUnmatchedRows(present);
        boolean mayMove = !inSource && absence.namesRowsOfTarget(write, version);
        if (!(mayMove
                        || inSource
                        || (traced.reachesRowsOfTarget(write, version) && absence.reachesRowsOfTarget(write, version)))
                || !hasAppends(read.oldest(), present, commit -> !memory.isOwn(commit.version()))) {
            return version;
        }
        // A scan in the source would not move along, and an insert would not see that its key has been appended.
        // A job must see the rows that it has written itself, by whatever statement.
        if (!mayMove
                || RunningStatement.insertsUnmatchedRows()
                || hasAppends(read.oldest(), target.at(read.newest()), commit -> true)
                || hasCommits(read.oldest(), present, commit -> memory.isOwn(commit.version()) && commit.added() > 0)) {
            throw outOfDate(read, present);
        }
        return read.oldest();
    }

    private static LedgerlineException outOfDate(Read read, TableRef present) {
        return LedgerlineException.conflict(
                "This statement changes the rows that its source lacks, but some of that source was read from "
                        + present.name() + " at version " + read.oldest()
                        + ", and that read is out of date. Rows that others have appended since might be lost or"
                        + " doubled. Nothing was committed. Make the source anew, from one version.",
                present.version());
    }

    /** Spark refreshes a frame after it has loaded the target, and loads the target again after it has added columns. */
    private static long scannedBySource(TableRef target) {
        return RunningStatement.scanned(target)
                .map(Read::newest)
                .filter(refreshed -> refreshed > target.version())
                .or(() -> RunningStatement.scanned(target, LedgerlineTable::isTarget)
                        .map(Read::newest)
                        .filter(firstLoad -> hasAppends(firstLoad, target, commit -> true)))
                .orElse(target.version());
    }

    /** A commit's label tells nothing, since its writer chooses it. */
    private static boolean hasAppends(long since, TableRef until, Predicate<CommitInfo> count) {
        return hasCommits(since, until, count.and(commit -> commit.removed() == 0));
    }

    private static boolean hasCommits(long since, TableRef until, Predicate<CommitInfo> count) {
        return !Changes.since(since, until, count).stretches().isEmpty();
    }

    /** The statement with {@code target} wherever it has the table that the same operation rewrites. */
    static LogicalPlan retarget(LogicalPlan statement, RowLevelOperationTable target) {
        return statement.transformUp(Trees.each(LogicalPlan.class, step -> {
            if (step instanceof ReplaceData write && target.operation().equals(write.operation())) {
                return write.withNewTable(TargetCopies.over(target, (DataSourceV2Relation) write.table()));
            }
            return step instanceof DataSourceV2Relation scan && TargetCopies.isTarget(scan, target.operation())
                    ? TargetCopies.over(target, scan)
                    : step;
        }));
    }
}
