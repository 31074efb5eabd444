package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.dml.Rewrite;
import dev.ledgerline.spark.scan.PaddedRows;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.optimizer.RewritePredicateSubquery;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.DomainJoin;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;

/**
 * An optimizer rule that saves an UPDATE or DELETE which Spark would fail to plan. It leaves all other plans alone.
 *
 * <p>For a subquery with an aggregate that refers to the outer row by an inequality, Spark gathers the distinct outer
 * values from a copy of the target. It then refuses the copy as one more scan of the files to rewrite. So the copy
 * becomes an ordinary scan of the same version. The rows that are rewritten never pass through an aggregate, which
 * tells the two apart.
 */
public final class TargetCopies extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.transformDown(Trees.each(ReplaceData.class, TargetCopies::separated));
    }

    private static LogicalPlan separated(ReplaceData write) {
        if (!(write.operation() instanceof Rewrite rewrite) || rewrite.command() == Command.MERGE) {
            return write;
        }
        // For IN and EXISTS, Spark would make the copy only after the last chance to change it.
        LogicalPlan query = Trees.nodes(write.query(), DomainJoin.class).isEmpty()
                ? write.query()
                : RewritePredicateSubquery.apply(write.query());
        List<DataSourceV2Relation> scans = Trees.nodes(query, DataSourceV2Relation.class);
        int mostScans = rewrite.command() == Command.UPDATE ? 2 : 1;
        if (scans.stream().filter(scan -> isTarget(scan, rewrite)).count() <= mostScans) {
            return write;
        }
        return write.withNewQuery(query.transformDown(Trees.each(
                Aggregate.class,
                values -> values.transformDown(Trees.each(
                        DataSourceV2Relation.class, scan -> isTarget(scan, rewrite) ? ordinary(scan) : scan)))));
    }

    public static boolean isTarget(DataSourceV2Relation scan, RowLevelOperation rewrite) {
        return scan.table() instanceof RowLevelOperationTable target && rewrite.equals(target.operation());
    }

    /** A rewrite's scan pads its CHAR columns, and the copy's values must match its rows. */
    private static LogicalPlan ordinary(DataSourceV2Relation scan) {
        LedgerlineTable table = (LedgerlineTable) ((RowLevelOperationTable) scan.table()).table();
        DataSourceV2Relation stored = over(table, scan).newInstance();
        List<NamedExpression> columns = new ArrayList<>();
        for (int i = 0; i < scan.output().size(); i++) {
            Attribute column = scan.output().apply(i);
            columns.add(new Alias(
                    PaddedRows.padded(stored.output().apply(i), table.layout()),
                    column.name(),
                    column.exprId(),
                    column.qualifier(),
                    Option.apply(column.metadata()),
                    Trees.seq(List.of())));
        }
        return new Project(Trees.seq(columns), stored);
    }

    public static DataSourceV2Relation over(Table table, DataSourceV2Relation scan) {
        return scan.copy(
                table, scan.output(), scan.catalog(), scan.identifier(), scan.options(), scan.timeTravelSpec());
    }
}
