package dev.ledgerline.spark;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.LessThan;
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

/**
 * Some of an expression's subqueries, and what becomes of a row for which they find nothing.
 *
 * @param counts picks them by their plans
 */
record Lookups(Predicate<LogicalPlan> counts) {
    private static final int FOLDING_ROUNDS = 4;

    private boolean areIn(Expression value) {
        return value.exists(this::isOne);
    }

    /** Whether every alternative of a condition consults one. */
    boolean restrict(Expression condition) {
        if (condition instanceof And both) {
            return restrict(both.left()) || restrict(both.right());
        }
        return condition instanceof Or either ? restrict(either.left()) && restrict(either.right()) : areIn(condition);
    }

    boolean areNegatedIn(Expression condition) {
        return condition.exists(part -> part instanceof Not && areIn(part));
    }

    /** By NOT IN or NOT EXISTS. */
    boolean denyMatchIn(Expression value) {
        return value.exists(part -> part instanceof Not not
                && (not.child() instanceof InSubquery || not.child() instanceof Exists)
                && areIn(not));
    }

    /** Whether some test of a condition looks a row up, and is sure to hold if it finds nothing. */
    boolean holdWithoutMatch(Expression condition) {
        return tests(condition)
                .anyMatch(test -> areIn(test)
                        && constantWithoutMatch(test)
                                .filter(Literal.TrueLiteral()::equals)
                                .isPresent());
    }

    /** Whether a value is the same for all rows for which they find nothing, such as a null. */
    boolean giveConstant(Expression value) {
        return areIn(value) && constantWithoutMatch(value).isPresent();
    }

    private Optional<Literal> constantWithoutMatch(Expression value) {
        Expression unmatched = withoutMatch(value);
        return !unmatched.fastEquals(value) && folded(unmatched) instanceof Literal constant
                ? Optional.of(constant)
                : Optional.empty();
    }

    static Stream<Expression> tests(Expression condition) {
        return condition instanceof And || condition instanceof Or
                ? Trees.list(condition.children()).stream().flatMap(Lookups::tests)
                : Stream.of(condition);
    }

    private boolean isOne(Expression part) {
        return part instanceof SubqueryExpression subquery && counts.test(subquery.plan());
    }

    /** To be above the greatest value of the same column, or below the least, is to be none of them. */
    boolean areExceededIn(Expression condition) {
        return tests(condition)
                .anyMatch(test -> (test instanceof GreaterThan above && isAbove(above.left(), above.right()))
                        || (test instanceof LessThan below && isAbove(below.right(), below.left())));
    }

    private boolean isAbove(Expression high, Expression low) {
        return isExtreme(low, Max.class, high) || (isExtreme(high, Min.class, low) && !isCutoff(high));
    }

    /** The least of some chosen rows says how far back to keep them. */
    private static boolean isCutoff(Expression least) {
        return least instanceof ScalarSubquery scalar && scalar.plan().exists(Filter.class::isInstance);
    }

    private boolean isExtreme(Expression value, Class<?> function, Expression of) {
        return value instanceof ScalarSubquery scalar
                && !scalar.isCorrelated()
                && isOne(scalar)
                && scalar.plan() instanceof Aggregate plan
                && plan.aggregateExpressions().head() instanceof Alias result
                && result.child() instanceof AggregateExpression total
                && function.isInstance(total.aggregateFunction())
                && total.aggregateFunction().children().head() instanceof Attribute earlier
                && of instanceof Attribute column
                && earlier.name().equalsIgnoreCase(column.name());
    }

    /** A subquery stays if its answer is not known. */
    private Expression withoutMatch(Expression test) {
        return test.transformDown(Trees.each(Expression.class, part -> {
            if (part instanceof InSubquery in && isOne(in.query())) {
                return valueOfNoRows(in.query()).filter(Lookups::isNull).isPresent() ? Literal.FalseLiteral() : part;
            } else if (part instanceof Exists exists && exists.isCorrelated() && isOne(exists)) {
                return alwaysHasARow(exists.plan()) ? part : Literal.FalseLiteral();
            }
            return part instanceof ScalarSubquery scalar && scalar.isCorrelated() && isOne(scalar)
                    ? valueOfNoRows(scalar).orElse(part)
                    : part;
        }));
    }

    /** Whether it may have one for each outer row, by an aggregate without groups. */
    private static boolean alwaysHasARow(LogicalPlan subquery) {
        return subquery.exists(step -> isTotal(step) && SubExprUtils.hasOuterReferences(step));
    }

    private static boolean isTotal(LogicalPlan step) {
        return step instanceof Aggregate total && total.groupingExpressions().isEmpty();
    }

    private static Optional<Expression> valueOfNoRows(SubqueryExpression subquery) {
        LogicalPlan plan = subquery.plan();
        if (isTotal(plan)
                && subquery.isCorrelated()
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

    static boolean isZero(Expression value) {
        return folded(value) instanceof Literal constant && Long.valueOf(0).equals(constant.value());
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
