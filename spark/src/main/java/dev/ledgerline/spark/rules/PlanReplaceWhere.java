package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.write.LedgerlineWrite;
import java.util.Optional;
import java.util.UUID;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.write.LogicalWriteInfoImpl;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DistributionAndOrderingUtils;
import scala.Option;

/**
 * An optimizer rule that builds the write of an overwrite with a condition, just before Spark would. Spark hands a table
 * only a translation of the condition, which many have none of, and which cannot be tested on rows.
 */
public final class PlanReplaceWhere extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.transformDown(Trees.each(OverwriteByExpression.class, PlanReplaceWhere::planned));
    }

    private static LogicalPlan planned(OverwriteByExpression command) {
        if (command.write().isDefined()
                || command.deleteExpr().equals(Literal.TrueLiteral())
                || !(command.table() instanceof DataSourceV2Relation target)
                || !(target.table() instanceof LedgerlineTable table)) {
            return command;
        }
        LedgerlineWrite write = table.newWriteBuilder(new LogicalWriteInfoImpl(
                        UUID.randomUUID().toString(),
                        command.query().schema(),
                        Options.of(command, target),
                        Optional.empty(),
                        Optional.empty()))
                .replaceWhere(ofColumns(command.deleteExpr(), target));
        return command.copy(
                target,
                command.deleteExpr(),
                DistributionAndOrderingUtils.prepareQuery(write, command.query(), Option.empty()),
                command.writeOptions(),
                command.isByName(),
                Option.apply(write),
                command.analyzedQuery());
    }

    /** Spark leaves a column's name as it was typed. */
    private static Expression ofColumns(Expression condition, DataSourceV2Relation target) {
        if (!condition.dataType().equals(Literal.TrueLiteral().dataType())
                || !condition.deterministic()
                || !condition.references().subsetOf(target.outputSet())
                || condition.exists(part -> part instanceof Unevaluable && !(part instanceof Attribute))) {
            throw LedgerlineException.badRequest(
                    "An overwrite's condition must be true or false by a row's own columns,"
                            + " without subqueries, aggregates or Python functions. Nothing was written. Use MERGE.");
        }
        return condition.transformUp(Trees.each(Attribute.class, typed -> target.output()
                .find(column -> column.exprId().equals(typed.exprId()))
                .get()));
    }
}
