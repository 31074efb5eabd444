package dev.ledgerline.spark.transaction.provenance;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.View;

/** Knows the queries whose rows all remain when their inputs grow, so that none can rest on what an input lacks. */
final class Monotonic {
    private static final List<Class<?>> STEPS = List.of(
            LeafNode.class,
            Project.class,
            Filter.class,
            Generate.class,
            Union.class,
            Distinct.class,
            Deduplicate.class,
            Sort.class,
            RepartitionOperation.class,
            ResolvedHint.class,
            SubqueryAlias.class,
            View.class,
            V2WriteCommand.class);

    private Monotonic() {}

    /** False for any query with a step that is not known to be so. */
    static boolean holdsFor(LogicalPlan query) {
        return !query.exists(step -> !isMonotonic(step) || step.expressions().exists(SubqueryExpression::hasSubquery));
    }

    private static boolean isMonotonic(LogicalPlan step) {
        return step instanceof Join join
                ? join.joinType() instanceof InnerLike || join.joinType() instanceof LeftSemi$
                : STEPS.stream().anyMatch(kind -> kind.isInstance(step));
    }
}
