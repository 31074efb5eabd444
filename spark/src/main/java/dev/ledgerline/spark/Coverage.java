package dev.ledgerline.spark;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;

/**
 * How far a read of a table decides which of its rows a query gives. Where it does not, another source may stand in for
 * the rest, and may be an older copy.
 */
enum Coverage {
    /** The query's rows are chosen by another source, or are only totals or recent changes. */
    NONE,
    /** It leaves rows out, and nothing takes their place. */
    FILTERED,
    WHOLE;

    static Coverage of(LogicalPlan query, Function<LogicalPlan, Coverage> ofLeaf) {
        return of(query, ofLeaf, new HashMap<>());
    }

    static Coverage widest(Stream<Coverage> all) {
        return all.max(Comparator.naturalOrder()).orElse(NONE);
    }

    private static Coverage of(LogicalPlan step, Function<LogicalPlan, Coverage> ofLeaf, Map<Long, Coverage> named) {
        if (step instanceof CTERelationRef name) {
            return named.getOrDefault(name.cteId(), NONE);
        } else if (step.children().isEmpty()) {
            return ofLeaf.apply(step);
        }
        List<Coverage> inputs = Trees.list(step.children()).stream()
                .map(input -> of(input, ofLeaf, named))
                .toList();
        Coverage widest = widest(inputs.stream());
        if (step instanceof CTERelationDef definition) {
            named.put(definition.id(), widest);
        } else if (step instanceof WithCTE) {
            return inputs.get(inputs.size() - 1);
        } else if (isTotal(step) || (unites(step) && widest == FILTERED && inputs.contains(NONE))) {
            return NONE;
        }
        return widest == WHOLE && leavesRowsOut(step) ? FILTERED : widest;
    }

    private static boolean isTotal(LogicalPlan step) {
        return step instanceof Aggregate totals && totals.groupingExpressions().isEmpty();
    }

    private static boolean unites(LogicalPlan step) {
        return step instanceof Union || (step instanceof Join join && join.joinType() instanceof FullOuter$);
    }

    private static boolean leavesRowsOut(LogicalPlan step) {
        return (step instanceof Filter filter && !isJoin(filter.condition()))
                || step instanceof GlobalLimit
                || step instanceof Offset
                || step instanceof Sample;
    }

    private static boolean isJoin(Expression condition) {
        return condition instanceof And both
                ? isJoin(both.left()) && isJoin(both.right())
                : SubqueryExpression.hasInOrCorrelatedExistsSubquery(condition);
    }
}
