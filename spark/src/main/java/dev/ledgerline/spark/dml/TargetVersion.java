package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.rules.TargetCopies;
import dev.ledgerline.spark.transaction.Changes;
import dev.ledgerline.spark.transaction.Read;
import dev.ledgerline.spark.transaction.RunningStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Lets a MERGE, UPDATE or DELETE rewrite the version that its source scans of the same table.
 *
 * <p>Spark loads the two apart, and appends in between never conflict. A row that only the source has would be inserted
 * again, and one that only the target has would count as missing from the source.
 */
final class TargetVersion {
    private TargetVersion() {}

    /**
     * Spark refreshes a frame after it has loaded the target, and loads the target again after it has added columns.
     *
     * @param held later than the target's version if Spark has reached that through a view, and so without a hold
     */
    static long choose(TableRef target, long held) {
        if (RunningStatement.scanned(target).isEmpty()) {
            return held;
        }
        return RunningStatement.scanned(target)
                .map(Read::newest)
                .filter(refreshed -> refreshed > target.version())
                .or(() -> RunningStatement.scanned(target, LedgerlineTable::isTarget)
                        .map(Read::newest)
                        .filter(firstLoad -> hasAppends(firstLoad, target)))
                .orElse(target.version());
    }

    /** A commit's label tells nothing, since its writer chooses it. */
    private static boolean hasAppends(long since, TableRef until) {
        return !Changes.since(since, until, commit -> !commit.endsRows())
                .stretches()
                .isEmpty();
    }

    /** The statement with {@code target} wherever it has the table that the same operation rewrites. */
    static LogicalPlan retarget(LogicalPlan statement, RowLevelOperationTable target) {
        return statement.transformUp(Trees.each(LogicalPlan.class, step -> {
            if (step instanceof RowLevelWrite write && target.operation().equals(write.operation())) {
                return (LogicalPlan)
                        write.withNewTable(TargetCopies.over(target, (DataSourceV2Relation) write.table()));
            }
            return step instanceof DataSourceV2Relation scan && TargetCopies.isTarget(scan, target.operation())
                    ? TargetCopies.over(target, scan)
                    : step;
        }));
    }
}
