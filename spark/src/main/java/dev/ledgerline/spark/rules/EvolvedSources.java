package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.dml.Rewrite;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.V2TableRefreshUtil;
import org.apache.spark.sql.util.SchemaValidationMode;

/**
 * An analyzer rule that lets a MERGE add columns to the table that its source frame reads. Spark refuses a command whose
 * frame is older than a column. So the frame is refreshed first as for a query, and keeps the columns that it had.
 */
public final class EvolvedSources extends Rule<LogicalPlan> {
    private final SparkSession session;

    public EvolvedSources(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        if (plan instanceof RowLevelWrite write
                && plan.resolved()
                && write.operation() instanceof Rewrite rewrite
                && rewrite.command() == Command.MERGE
                && write.originalTable() instanceof DataSourceV2Relation target) {
            return refreshed(plan, target);
        }
        // A MERGE that only inserts is an append that scans the very table which it has loaded to write to.
        if (plan instanceof AppendData write
                && write.table() instanceof DataSourceV2Relation target
                && target.table() instanceof LedgerlineTable table
                && write.query()
                        .exists(step -> step instanceof DataSourceV2Relation scan && scan.table() == target.table())) {
            // Spark has loaded it as if to read it, and would put a cached version in its place.
            if (!table.isTarget() && isCachedWithFewerColumns(target)) {
                table.markTarget();
            }
            return refreshed(plan, target);
        }
        return plan;
    }

    private boolean isCachedWithFewerColumns(DataSourceV2Relation target) {
        return target.catalog().isDefined()
                && target.identifier().isDefined()
                && CatalogV2Util.lookupCachedRelation(
                                session.sharedState().relationCache(),
                                target.catalog().get(),
                                target.identifier().get(),
                                target.table(),
                                conf())
                        .exists(cached -> lacksColumns(cached, target));
    }

    private LogicalPlan refreshed(LogicalPlan merge, DataSourceV2Relation target) {
        if (Trees.nodes(merge, DataSourceV2Relation.class).stream().noneMatch(scan -> lacksColumns(scan, target))) {
            return merge;
        }
        return merge.transformUpWithSubqueries(Trees.<LogicalPlan, DataSourceV2Relation>each(
                DataSourceV2Relation.class,
                scan -> lacksColumns(scan, target)
                        ? V2TableRefreshUtil.refresh(
                                (org.apache.spark.sql.classic.SparkSession) session,
                                scan,
                                true,
                                SchemaValidationMode.ALLOW_NEW_FIELDS$.MODULE$)
                        : scan));
    }

    private static boolean lacksColumns(DataSourceV2Relation scan, DataSourceV2Relation target) {
        return scan.table() instanceof LedgerlineTable read
                && target.table() instanceof LedgerlineTable written
                && read.ref().isSameTable(written.ref())
                && read.layout().schema().size() < written.layout().schema().size();
    }
}
