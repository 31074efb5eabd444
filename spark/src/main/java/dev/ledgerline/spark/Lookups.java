package dev.ledgerline.spark;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.SubExprUtils;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.optimizer.BooleanSimplification;
import org.apache.spark.sql.catalyst.optimizer.ConstantFolding;
import org.apache.spark.sql.catalyst.optimizer.NullPropagation;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.optimizer.SimplifyConditionals;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.types.AtomicType;

/**
 * Some of an expression's subqueries, and what becomes of a row for which they find nothing.
 *
 * @param counts picks them by their plans
 */
record Lookups(Predicate<LogicalPlan> counts) {
    private static final int FOLDING_ROUNDS = 4;

    boolean areIn(Expression value) {
        return value.exists(this::isOne);
    }

    /** Leaves out a subquery that gives all rows one plain value, which is as good as a literal. */
    boolean varyByRow(Expression value) {
        return value.exists(part -> isOne(part)
                && !(part instanceof ScalarSubquery scalar
                        && !scalar.isCorrelated()
                        && scalar.dataType() instanceof AtomicType));
    }

    /** Whether some test of a condition may hold for a row because they lack something. */
    boolean passUnmatched(Expression condition) {
        return holdWithoutMatch(condition)
                || tests(condition)
                        .anyMatch(
                                test -> liesBeyondAll(test) || test.exists(part -> part instanceof Not && areIn(part)));
    }

    /** Whether some test of a condition looks a row up, and may hold if it finds nothing. */
    boolean holdWithoutMatch(Expression condition) {
        return tests(condition).anyMatch(test -> varyByRow(test) && !isNeverTrue(withoutMatch(test)));
    }

    private static Stream<Expression> tests(Expression condition) {
        return condition instanceof And || condition instanceof Or
                ? Trees.list(condition.children()).stream().flatMap(Lookups::tests)
                : Stream.of(condition);
    }

    private boolean isOne(Expression part) {
        return part instanceof SubqueryExpression subquery && counts.test(subquery.plan());
    }

    /** To be above their greatest value, or below their least, is to be none of them. */
    private boolean liesBeyondAll(Expression test) {
        boolean isGreater = test instanceof GreaterThan || test instanceof GreaterThanOrEqual;
        return (isGreater || test instanceof LessThan || test instanceof LessThanOrEqual)
                && test instanceof BinaryComparison sides
                && (takes(sides.right(), isGreater ? Max.class : Min.class)
                        || takes(sides.left(), isGreater ? Min.class : Max.class));
    }

    private boolean takes(Expression value, Class<?> function) {
        return value.exists(part -> part instanceof ScalarSubquery scalar
                && isOne(scalar)
                && scalar.plan().expressions().exists(result -> result.exists(function::isInstance)));
    }

    /** A subquery stays if its answer is not known. */
    private Expression withoutMatch(Expression test) {
        return test.transformDown(Trees.each(Expression.class, part -> {
            if (part instanceof InSubquery in && isOne(in.query())) {
                return valueOfNoRows(in.query()).filter(Lookups::isNull).isPresent() ? Literal.FalseLiteral() : part;
            } else if (part instanceof Exists exists && isOne(exists)) {
                return alwaysHasARow(exists.plan()) ? part : Literal.FalseLiteral();
            }
            return part instanceof ScalarSubquery scalar && isOne(scalar)
                    ? valueOfNoRows(scalar).orElse(part)
                    : part;
        }));
    }

    /** Whether it may have one for each outer row, by an aggregate without groups. */
    static boolean alwaysHasARow(LogicalPlan subquery) {
        return subquery.exists(step -> isTotal(step) && SubExprUtils.hasOuterReferences(step));
    }

    private static boolean isTotal(LogicalPlan step) {
        return step instanceof Aggregate total && total.groupingExpressions().isEmpty();
    }

    private static Optional<Expression> valueOfNoRows(SubqueryExpression subquery) {
        LogicalPlan plan = subquery.plan();
        if (isTotal(plan)
                && (subquery.isCorrelated() || subquery instanceof ScalarSubquery)
                && ((Aggregate) plan).aggregateExpressions().head() instanceof Alias result) {
            return Optional.of(result.child().transformDown(Trees.each(AggregateExpression.class, Lookups::ofNoRows)));
        }
        return alwaysHasARow(plan)
                ? Optional.empty()
                : Optional.of(new Literal(null, plan.output().head().dataType()));
    }

    private static Expression ofNoRows(AggregateExpression total) {
        return total.aggregateFunction().defaultResult().getOrElse(() -> new Literal(null, total.dataType()));
    }

    private static boolean isNull(Expression value) {
        return folded(value) instanceof Literal constant && constant.value() == null;
    }

    private static boolean isNeverTrue(Expression test) {
        return folded(test) instanceof Literal constant && !Boolean.TRUE.equals(constant.value());
    }

    private static Expression folded(Expression value) {
        LogicalPlan plan = new Filter(value, new OneRowRelation());
        try {
            plan = ReplaceExpressions.apply(plan);
            for (int round = 0; round < FOLDING_ROUNDS; round++) {
                plan = BooleanSimplification.apply(
                        SimplifyConditionals.apply(ConstantFolding.apply(NullPropagation.apply(plan))));
            }
        } catch (RuntimeException divisionByZeroOrTheLike) {
            return value;
        }
        return ((Filter) plan).condition();
    }
}
