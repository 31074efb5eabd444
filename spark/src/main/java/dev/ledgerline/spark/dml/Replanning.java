package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.PlanScan;
import java.util.Optional;
import org.apache.spark.sql.ExperimentalMethods;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;

/**
 * An optimizer rule that starts a {@link Rewrite} or an {@link InsertOnlyMerge} over with its {@link FixedSources}. A catalog can add a rule only to
 * the optimizer's end, where the copies of a source are no longer alike. It also clears the way for a DELETE of all rows, and
 * leaves all other plans alone.
 */
public final class Replanning extends Rule<LogicalPlan> {
    private static final Replanning RULE = new Replanning();

    private Replanning() {}

    public static synchronized void install() {
        ExperimentalMethods additions = SparkSession.active().experimental();
        if (!additions.extraOptimizations().contains(RULE)) {
            additions.extraOptimizations_$eq(
                    additions.extraOptimizations().toList().$colon$colon(RULE));
        }
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        // Spark takes only a bare scan here, but itself puts a projection on one whose columns are reordered or padded.
        if (plan instanceof DeleteFromTable delete
                && delete.table() instanceof Project columns
                && columns.child() instanceof DataSourceV2ScanRelation scan
                && scan.scan() instanceof PlanScan) {
            return new DeleteFromTable(scan, delete.condition());
        }
        return Trees.nodes(plan, RowLevelWrite.class).stream()
                .flatMap(
                        write -> write.operation() instanceof Rewrite rewrite ? rewrite.takeFixedPlan().stream() : null)
                .findFirst()
                .or(() -> plan instanceof AppendData append
                                && append.table() instanceof DataSourceV2Relation target
                                && target.table() instanceof LedgerlineTable table
                        ? table.insertOnlyMerge().flatMap(InsertOnlyMerge::takeFixedPlan)
                        : Optional.empty())
                .map(SparkSession.active().sessionState().optimizer()::execute)
                .orElse(plan);
    }
}
