package dev.ledgerline.spark;

import org.apache.spark.sql.ExperimentalMethods;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;

/**
 * An optimizer rule that starts a {@link Rewrite} over with its {@link FixedSources}. A catalog can add a rule only to
 * the optimizer's end, where the copies of a source are no longer alike. It leaves all other plans alone.
 */
final class Replanning extends Rule<LogicalPlan> {
    private static final Replanning RULE = new Replanning();

    private Replanning() {}

    static synchronized void install() {
        ExperimentalMethods additions = SparkSession.active().experimental();
        if (!additions.extraOptimizations().contains(RULE)) {
            additions.extraOptimizations_$eq(
                    additions.extraOptimizations().toList().$colon$colon(RULE));
        }
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return Trees.nodes(plan, ReplaceData.class).stream()
                .flatMap(
                        write -> write.operation() instanceof Rewrite rewrite ? rewrite.takeFixedPlan().stream() : null)
                .findFirst()
                .map(SparkSession.active().sessionState().optimizer()::execute)
                .orElse(plan);
    }
}
