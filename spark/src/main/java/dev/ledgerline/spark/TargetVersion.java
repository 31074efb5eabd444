package dev.ledgerline.spark;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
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
        // Earlier rows, a checkpoint's or a cache's, meet the present table unless that would take away others'
        // appends.
        if (read == null
                || !actsOnAbsence(write, target.at(version))
                || !hasAppends(read.oldest(), target.at(version), commit -> !memory.isOwn(commit.version()))) {
            return version;
        }
        if (hasAppends(read.oldest(), target.at(read.newest()), commit -> true)
                || hasAppends(read.oldest(), target.at(version), commit -> memory.isOwn(commit.version()))) {
            throw LedgerlineException.conflict(
                    "This statement changes the rows that its source lacks, but some of that source was read from "
                            + target.name() + " at version " + read.oldest()
                            + ", and that read is out of date. Rows that"
                            + " others have appended since might be lost. Nothing was committed. Make the source anew,"
                            + " from one version.",
                    version);
        }
        return read.oldest();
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

    private static boolean hasAppends(long since, TableRef until, Predicate<CommitInfo> count) {
        return !Changes.since(since, until, count.and(Changes::isAppend))
                .stretches()
                .isEmpty();
    }

    private static boolean actsOnAbsence(ReplaceData write, TableRef present) {
        if (write.operation().command() == Command.MERGE) {
            return RunningStatement.changesRowsThatItsSourceLacks();
        }
        return write.condition()
                .exists(test -> test instanceof Not
                        && test.exists(part -> part instanceof SubqueryExpression subquery
                                && Trees.nodes(subquery.plan(), LeafNode.class).stream()
                                        .anyMatch(leaf -> mayBeEarlier(leaf, present))));
    }

    private static boolean mayBeEarlier(LeafNode rows, TableRef present) {
        if (rows instanceof DataSourceV2Relation scan && scan.table() instanceof LedgerlineTable table) {
            return table.ref().isSameTable(present) && table.ref().version() < present.version();
        }
        return rows instanceof LogicalRDD || rows instanceof ExternalRDD || rows instanceof CTERelationRef;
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
