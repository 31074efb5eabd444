package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.Average;
import org.apache.spark.sql.catalyst.expressions.aggregate.BoolAnd;
import org.apache.spark.sql.catalyst.expressions.aggregate.BoolOr;
import org.apache.spark.sql.catalyst.expressions.aggregate.Count;
import org.apache.spark.sql.catalyst.expressions.aggregate.CountIf;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Except;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Intersect;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;

/** What is known to give the same rows each time that it runs, in whatever order its input comes. */
final class Repeatable {
    private static final Set<Class<?>> STEPS = Set.of(
            Aggregate.class,
            Distinct.class,
            Except.class,
            Filter.class,
            Generate.class,
            Intersect.class,
            Join.class,
            LocalRelation.class,
            OneRowRelation.class,
            Project.class,
            Range.class,
            ResolvedHint.class,
            Sort.class,
            SubqueryAlias.class,
            Union.class,
            View.class);

    private static final Set<Class<?>> AGGREGATES =
            Set.of(BoolAnd.class, BoolOr.class, Count.class, CountIf.class, Max.class, Min.class);

    private Repeatable() {}

    static boolean isPlan(LogicalPlan plan) {
        return Trees.nodes(plan, LogicalPlan.class).stream().allMatch(Repeatable::isStep);
    }

    /** Spark takes a user's function to be deterministic unless told otherwise, which few think of. */
    static boolean callsUsersCode(Expression expression) {
        return expression.exists(UserDefinedExpression.class::isInstance);
    }

    /** Judges one node, as if its children and subqueries were repeatable. */
    static boolean isStep(LogicalPlan step) {
        if (step instanceof DataSourceV2Relation relation) {
            return relation.table() instanceof LedgerlineTable;
        }
        return STEPS.contains(step.getClass())
                && !step.expressions().exists(Repeatable::callsUsersCode)
                && Trees.list(step.expressions()).stream()
                        .allMatch(expression -> expression.deterministic() && !expression.exists(Repeatable::varies));
    }

    private static boolean varies(Expression expression) {
        if (expression instanceof Sum || expression instanceof Average) {
            // Floating-point sums depend on the order of their terms.
            Object terms = expression.children().head().dataType();
            return !(terms instanceof IntegralType || terms instanceof DecimalType);
        }
        return expression instanceof WindowExpression
                || (expression instanceof AggregateFunction && !AGGREGATES.contains(expression.getClass()));
    }
}
