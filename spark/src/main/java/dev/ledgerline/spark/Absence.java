package dev.ledgerline.spark;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.optimizer.EliminateOuterJoin;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.BinaryNode;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Except;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Intersect;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LateralJoin;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Finds where a statement may act on rows of a table because an earlier read of that table lacks them.
 *
 * <p>That is wherever the two meet, and a present row comes through although the earlier rows hold no match for it.
 */
final class Absence {
    private final LogicalPlan statement;
    private final Function<LogicalPlan, Optional<Read>> reads;

    /** @param reads the versions of the table that are behind a leaf of the statement */
    Absence(LogicalPlan statement, Function<LogicalPlan, Optional<Read>> reads) {
        this.statement = statement;
        this.reads = reads;
    }

    /** Among the rows that it rewrites. */
    boolean selectsRowsOfTarget(ReplaceData write, long present) {
        // An upsert's keys must meet the present rows, however it has chosen them.
        if (!RunningStatement.insertsUnmatchedRows()
                && Trees.nodes(statement, LogicalPlan.class).stream()
                        .anyMatch(step -> picksUnmatchedKeys(step, present))) {
            return true;
        }
        if (write.operation().command() == Command.MERGE) {
            return RunningStatement.changesRowsThatItsSourceLacks();
        }
        Lookups lookups = lookups(present);
        if (lookups.passUnmatched(write.condition())) {
            return true;
        }
        // What an UPDATE looks up for a row that its condition has not matched is a null or a zero.
        return !lookups.areIn(write.condition())
                && write.query().exists(step -> step instanceof Project && hasAny(step, lookups::varyByRow));
    }

    /** From rows of other origin, which then name those of the target. */
    private boolean picksUnmatchedKeys(LogicalPlan step, long present) {
        if (step instanceof Filter filter) {
            return (isOther(filter.child(), present) && lookups(present).holdWithoutMatch(filter.condition()))
                    || Trees.nodes(filter.child(), Join.class).stream()
                            .anyMatch(join -> isOuter(
                                    join,
                                    (kept, optional) -> isOther(kept, present)
                                            && isEarlier(optional, present)
                                            && testsForNull(filter.condition(), optional)));
        }
        return (step instanceof Except || (step instanceof Join join && join.joinType() instanceof LeftAnti$))
                && isOther(step.children().head(), present)
                && isEarlier(step.children().last(), present);
    }

    private boolean isOther(LogicalPlan rows, long present) {
        return !isEarlier(rows, present)
                && leaves(rows)
                        .noneMatch(leaf -> leaf instanceof DataSourceV2Relation scan
                                && scan.table() instanceof RowLevelOperationTable);
    }

    private static boolean testsForNull(Expression condition, LogicalPlan rows) {
        return condition.exists(
                test -> test instanceof IsNull && test.references().subsetOf(rows.outputSet()));
    }

    /** Among those that its source or a subquery scans of the table. */
    boolean selectsRowsOfSource() {
        // An outer join whose unmatched rows are filtered out is an inner one.
        LogicalPlan plain = statement.transformUpWithSubqueries(Trees.<LogicalPlan, Filter>each(
                Filter.class, filter -> filter.child() instanceof Join ? EliminateOuterJoin.apply(filter) : filter));
        return Trees.nodes(plain, LogicalPlan.class).stream().anyMatch(this::passesUnmatched);
    }

    private boolean passesUnmatched(LogicalPlan step) {
        if (step instanceof Join join) {
            return keepsUnmatched(join) || join.condition().exists(test -> passesUnmatched(join, test));
        } else if (step instanceof Filter filter) {
            return passesUnmatched(filter.child(), filter.condition()) || testsCountOfBoth(filter);
        } else if (step instanceof Except except) {
            return meets(except.left(), except.right());
        } else if (step instanceof BinaryNode pair) {
            return !(step instanceof Intersect)
                    && (meets(pair.left(), pair.right()) || meets(pair.right(), pair.left()));
        } else if (step instanceof LateralJoin join
                && join.joinType() instanceof InnerLike
                && !Lookups.alwaysHasARow(join.right().plan())) {
            return false;
        }
        return !(step instanceof ReplaceData)
                && children(step).anyMatch(input -> hasAny(step, value -> looksUp(input, value)));
    }

    private boolean looksUp(LogicalPlan rows, Expression value) {
        return SubqueryExpression.hasSubquery(value)
                && scanned(rows).anyMatch(version -> lookups(version).varyByRow(value))
                && isFromTable(rows, value);
    }

    private boolean passesUnmatched(LogicalPlan rows, Expression condition) {
        return scanned(rows).anyMatch(version -> lookups(version).passUnmatched(condition));
    }

    private boolean keepsUnmatched(Join join) {
        if (join.joinType() instanceof LeftAnti$) {
            return meets(join.left(), join.right());
        }
        // An upsert may look up the keys of its new rows both in the table and in earlier rows.
        return isOuter(
                join,
                (kept, optional) -> meets(kept, optional) && join.condition().exists(test -> isFromTable(kept, test)));
    }

    /** @param sides tests the one that keeps its unmatched rows, and the other */
    private static boolean isOuter(Join join, BiPredicate<LogicalPlan, LogicalPlan> sides) {
        boolean isFull = join.joinType() instanceof FullOuter$;
        return ((isFull || join.joinType() instanceof LeftOuter$) && sides.test(join.left(), join.right()))
                || ((isFull || join.joinType() instanceof RightOuter$) && sides.test(join.right(), join.left()));
    }

    /** As in a union of the two, whose keys are wanted if they occur once. */
    private boolean testsCountOfBoth(Filter filter) {
        return Trees.nodes(filter.child(), LogicalPlan.class).stream()
                .filter(step -> hasAny(
                        step,
                        value -> value instanceof Alias total
                                && total.exists(AggregateExpression.class::isInstance)
                                && filter.condition().references().contains(total.toAttribute())))
                .flatMap(step -> Trees.nodes(step, Union.class).stream())
                .anyMatch(union -> meets(union, union));
    }

    private boolean meets(LogicalPlan scans, LogicalPlan earlier) {
        return scanned(scans).anyMatch(version -> isEarlier(earlier, version));
    }

    private Lookups lookups(long version) {
        return new Lookups(subquery -> isEarlier(subquery, version));
    }

    /** Whether a value is made from columns of {@code rows} that may come from a scan of the table. */
    private boolean isFromTable(LogicalPlan rows, Expression value) {
        List<Attribute> columns = Trees.list(rows.output());
        for (int i = 0; i < columns.size(); i++) {
            if (value.references().contains(columns.get(i)) && isFromTable(rows, i)) {
                return true;
            }
        }
        return false;
    }

    private boolean isFromTable(LogicalPlan rows, int position) {
        Attribute column = rows.output().apply(position);
        if (rows instanceof CTERelationRef name) {
            return clause(name).anyMatch(clause -> isFromTable(clause, position));
        } else if (rows instanceof Union) {
            return children(rows).anyMatch(part -> isFromTable(part, position));
        } else if (children(rows).anyMatch(input -> input.outputSet().contains(column))) {
            return children(rows).anyMatch(input -> isFromTable(input, column));
        }
        return Trees.list(rows.expressions()).stream()
                .filter(value -> value instanceof Alias alias && alias.exprId().equals(column.exprId()))
                .findFirst()
                .map(value -> children(rows).anyMatch(input -> isFromTable(input, value)))
                .orElseGet(() -> scanned(rows).findAny().isPresent());
    }

    private static boolean hasAny(LogicalPlan step, Predicate<Expression> kind) {
        return Trees.list(step.expressions()).stream().anyMatch(kind);
    }

    private static Stream<LogicalPlan> children(LogicalPlan step) {
        return Trees.list(step.children()).stream();
    }

    /** The versions at which these rows scan the table. */
    private Stream<Long> scanned(LogicalPlan rows) {
        return leaves(rows)
                .filter(DataSourceV2Relation.class::isInstance)
                .flatMap(scan -> reads.apply(scan).stream())
                .map(Read::newest);
    }

    private boolean isEarlier(LogicalPlan rows, long than) {
        return leaves(rows).flatMap(leaf -> reads.apply(leaf).stream()).anyMatch(read -> read.oldest() < than);
    }

    /** With those of the WITH clauses that it names. */
    private Stream<LogicalPlan> leaves(LogicalPlan rows) {
        return Trees.nodes(rows, LeafNode.class).stream()
                .flatMap(leaf -> leaf instanceof CTERelationRef name
                        ? clause(name).flatMap(this::leaves)
                        : Stream.of((LogicalPlan) leaf));
    }

    private Stream<LogicalPlan> clause(CTERelationRef name) {
        return Trees.nodes(statement, CTERelationDef.class).stream()
                .filter(clause -> clause.id() == name.cteId())
                .limit(1)
                .map(CTERelationDef::child);
    }
}
