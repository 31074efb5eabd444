package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.dml.Rewrite;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;

/**
 * An analyzer rule that lets a MERGE's ON name {@code _file}. Spark makes a subquery of that condition to choose the
 * files, and marks only the target's visible columns as coming from outside it.
 */
public final class HiddenMergeKeys extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(ReplaceData.class, HiddenMergeKeys::marked));
    }

    private static LogicalPlan marked(ReplaceData write) {
        if (!(write.resolved()
                && write.operation() instanceof Rewrite
                && write.groupFilterCondition().isDefined()
                && write.groupFilterCondition().get() instanceof Exists choice
                && choice.plan() instanceof Filter on
                && on.missingInput().nonEmpty())) {
            return write;
        }
        List<Attribute> hidden = Trees.list(on.missingInput().toSeq());
        Expression condition = on.condition()
                .transformUp(Trees.<Expression, Attribute>each(
                        Attribute.class,
                        column -> on.missingInput().contains(column) ? new OuterReference(column) : column));
        Expression marked = choice.withNewPlan(new Filter(condition, on.child()))
                .withNewOuterAttrs(Trees.seq(Stream.concat(Trees.list(choice.outerAttrs()).stream(), hidden.stream())
                        .toList()));
        return new ReplaceData(
                write.table(),
                write.condition(),
                write.query(),
                write.originalTable(),
                write.projections(),
                Option.apply(marked),
                write.write());
    }
}
