package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.optimizer.ConvertToLocalRelation;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.AtomicType;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An optimizer rule that lets the small side of a join narrow the scan of a key column. Values that the plan itself holds
 * become a filter. Others come by Spark's runtime filtering, which reuses the join's broadcast.
 */
public final class JoinKeys extends Rule<LogicalPlan> {
    private static final int MOST_VALUES = 10_000;

    /** Two inputs, of which {@code keyed} has only rows to offer whose key is one of {@code values}'. */
    private record Sides(LogicalPlan keyed, LogicalPlan values) {}

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        boolean hasKeys = tablesOf(plan)
                .anyMatch(table -> !table.definition().keyColumns().isEmpty());
        // The copies of a statement's source must stay alike, and a stream's scan takes no filter.
        return !hasKeys
                        || plan.isStreaming()
                        || tablesOf(plan).anyMatch(LedgerlineTable::isTarget)
                        || !Trees.nodes(plan, RowLevelWrite.class).isEmpty()
                ? plan
                : plan.transformUp(Trees.each(Join.class, JoinKeys::ofJoin))
                        .transformUp(Trees.each(Filter.class, JoinKeys::ofSubqueries));
    }

    private static LogicalPlan ofJoin(Join join) {
        JoinType type = join.joinType();
        boolean needsPair = type instanceof InnerLike || type == LeftSemi$.MODULE$;
        LogicalPlan left = join.left();
        LogicalPlan right = join.right();
        for (Expression term :
                join.condition().isDefined() ? termsOf(join.condition().get()) : List.<Expression>of()) {
            if (term instanceof EqualTo equal) {
                for (EqualTo pair : List.of(equal, new EqualTo(/* left= */ equal.right(), /* right= */ equal.left()))) {
                    if (needsPair || type == RightOuter$.MODULE$) {
                        Sides sides = narrowed(new Sides(left, right), pair.left(), pair.right());
                        left = sides.keyed;
                        right = sides.values;
                    }
                    if (needsPair || type == LeftOuter$.MODULE$) {
                        Sides sides = narrowed(new Sides(right, left), pair.left(), pair.right());
                        right = sides.keyed;
                        left = sides.values;
                    }
                }
            }
        }
        return join.withNewChildren(Trees.seq(List.of(left, right)));
    }

    /** Spark makes joins of these only later. */
    private static LogicalPlan ofSubqueries(Filter filter) {
        LogicalPlan rows = filter.child();
        List<Expression> terms = new ArrayList<>(termsOf(filter.condition()));
        for (int i = 0; i < terms.size(); i++) {
            if (terms.get(i) instanceof InSubquery in
                    && in.values().size() == 1
                    && in.query().outerAttrs().isEmpty()) {
                LogicalPlan list = in.query().plan();
                Sides sides = narrowed(
                        new Sides(rows, list), in.values().head(), list.output().head());
                rows = sides.keyed;
                terms.set(i, in.copy(in.values(), in.query().withNewPlan(sides.values)));
            }
        }
        return rows == filter.child() && terms.equals(termsOf(filter.condition()))
                ? filter
                : new Filter(terms.stream().reduce(And::new).orElseThrow(), rows);
    }

    private static Sides narrowed(Sides sides, Expression key, Expression value) {
        if (!value.deterministic()
                || !value.references().subsetOf(sides.values.outputSet())
                || withScanOf(sides.keyed, key, (relation, column) -> relation).isEmpty()) {
            return sides;
        }
        Alias named = new Alias(
                value, "key", NamedExpression.newExprId(), Trees.seq(List.of()), Option.empty(), Trees.seq(List.of()));
        if (folded(new Project(Trees.seq(List.of(named)), sides.values)) instanceof LocalRelation local
                && !sides.values.exists(step -> step.expressions().exists(each -> !each.deterministic()))) {
            Set<Object> values = Trees.list(local.data()).stream()
                    .filter(row -> !row.isNullAt(0))
                    .map(row -> row.get(0, value.dataType()))
                    .collect(Collectors.toSet());
            Optional<LogicalPlan> keyed = withScanOf(
                    sides.keyed,
                    key,
                    (relation, column) -> new Filter(
                            values.isEmpty()
                                    ? Literal.FalseLiteral()
                                    : new InSet(
                                            column,
                                            CollectionConverters.asScala(values).toSet()),
                            relation));
            return values.size() > MOST_VALUES ? sides : new Sides(keyed.orElseThrow(), sides.values);
        }
        return filesOf(sides.values) < filesOf(sides.keyed)
                ? new Sides(sides.keyed, withComparison(sides.values, value.references()))
                : sides;
    }

    private static LogicalPlan folded(LogicalPlan plan) {
        LogicalPlan next = ConvertToLocalRelation.apply(plan);
        return next.fastEquals(plan) ? plan : folded(next);
    }

    private static long filesOf(LogicalPlan plan) {
        return tablesOf(plan).mapToLong(LedgerlineTable::likelyFiles).sum();
    }

    private static Stream<LedgerlineTable> tablesOf(LogicalPlan plan) {
        return Trees.nodes(plan, DataSourceV2Relation.class).stream()
                .flatMap(relation -> relation.table() instanceof LedgerlineTable table ? Stream.of(table) : null);
    }

    /**
     * Spark filters at runtime only by a side that has some comparison of its own. This adds one that every row passes,
     * of a column that is used anyway. Later rules would move one that is not at a leaf, and fold one of constants. The
     * side would then differ from Spark's copy of it, and the broadcast would not be reused.
     */
    private static LogicalPlan withComparison(LogicalPlan plan, AttributeSet used) {
        LogicalPlan leaf = plan instanceof Filter filter ? filter.child() : plan;
        if (leaf.children().isEmpty()) {
            Option<Attribute> column = leaf.output().find(each -> used.contains(each) && isComparable(each));
            if (column.isEmpty()) {
                return plan;
            }
            Expression same = new EqualNullSafe(column.get(), column.get());
            return new Filter(plan instanceof Filter filter ? new And(filter.condition(), same) : same, leaf);
        }
        AttributeSet usedBelow = used.$plus$plus(plan.references());
        List<LogicalPlan> children = new ArrayList<>(Trees.list(plan.children()));
        children.set(0, withComparison(children.get(0), usedBelow));
        return plan.withNewChildren(Trees.seq(children));
    }

    /** A variant is atomic, but has no equality. */
    private static boolean isComparable(Attribute column) {
        return column.dataType() instanceof AtomicType && RowOrdering.isOrderable(column.dataType());
    }

    /** Changes the table whose key column this is. Empty if there is none, or if its rows affect others on their way up. */
    private static Optional<LogicalPlan> withScanOf(
            LogicalPlan plan, Expression key, BiFunction<LogicalPlan, Attribute, LogicalPlan> change) {
        if (!(key instanceof Attribute column) || !plan.outputSet().contains(column)) {
            return Optional.empty();
        } else if (plan instanceof DataSourceV2Relation relation && relation.table() instanceof LedgerlineTable table) {
            Attribute own = relation.output()
                    .find(each -> each.exprId().equals(column.exprId()))
                    .get();
            boolean isKey = table.definition().keyColumns().contains(own.name());
            return isKey ? Optional.of(change.apply(relation, own)) : Optional.empty();
        } else if (plan.expressions().exists(each -> !each.deterministic())) {
            return Optional.empty();
        }
        Expression below = column;
        if (plan instanceof Project project) {
            NamedExpression named = project.projectList()
                    .find(each -> each.exprId().equals(column.exprId()))
                    .get();
            below = named instanceof Alias alias ? alias.child() : column;
        }
        List<LogicalPlan> children = new ArrayList<>(Trees.list(plan.children()));
        for (int i = 0; i < sidesPassedOn(plan); i++) {
            Optional<LogicalPlan> changed = withScanOf(children.get(i), below, change);
            if (changed.isPresent()) {
                children.set(i, changed.get());
                return Optional.of(plan.withNewChildren(Trees.seq(children)));
            }
        }
        return Optional.empty();
    }

    /** How many of its first inputs have rows that it hands on or drops, each by itself. */
    private static int sidesPassedOn(LogicalPlan plan) {
        if (plan instanceof Join join) {
            boolean keepsLeft = join.joinType() == LeftOuter$.MODULE$ || join.joinType() == LeftSemi$.MODULE$;
            return join.joinType() instanceof InnerLike ? 2 : keepsLeft ? 1 : 0;
        }
        return plan instanceof Project || plan instanceof Filter ? 1 : 0;
    }

    private static List<Expression> termsOf(Expression condition) {
        return condition instanceof And and
                ? Stream.concat(termsOf(and.left()).stream(), termsOf(and.right()).stream())
                        .toList()
                : List.of(condition);
    }
}
