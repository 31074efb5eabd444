package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.Trees;
import org.apache.spark.sql.catalyst.expressions.DynamicPruning;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoop;

/** Spark analyzes the parts of a WITH RECURSIVE again for each round, and fails on the runtime filters that it has put there. */
public final class Recursions {
    private Recursions() {}

    /** For an optimized plan. Such filters only prune, and any WITH query may yet be put into a recursion. */
    public static LogicalPlan withoutRuntimeFilters(LogicalPlan plan) {
        if (Trees.nodes(plan, UnionLoop.class).isEmpty()) {
            return plan;
        }
        return plan.transformDownWithSubqueries(Trees.each(
                LogicalPlan.class,
                step -> step instanceof UnionLoop || step instanceof CTERelationDef ? unfiltered(step) : step));
    }

    private static LogicalPlan unfiltered(LogicalPlan part) {
        return part.transformAllExpressionsWithSubqueries(
                Trees.each(Expression.class, test -> test instanceof DynamicPruning ? Literal.TrueLiteral() : test));
    }
}
