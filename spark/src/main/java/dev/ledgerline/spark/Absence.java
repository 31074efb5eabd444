package dev.ledgerline.spark;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Count;
import org.apache.spark.sql.catalyst.optimizer.EliminateOuterJoin;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Except;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LateralJoin;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a statement may act on rows of a table because an earlier read of that table lacks them.
 *
 * <p>It knows only forms that say so: a negated subquery, an anti join, EXCEPT, an outer join that is tested for null,
 * and a lookup whose test holds for a row without a match. Wider guesses stop ordinary upserts.
 */
final class Absence {
    private final LogicalPlan statement;
    private final Function<LogicalPlan, Optional<Read>> reads;

    /** @param reads the versions of the table that are behind a leaf of the statement */
    Absence(LogicalPlan statement, Function<LogicalPlan, Optional<Read>> reads) {
        this.statement = statement;
        this.reads = reads;
    }

    /** Whether it asks outright for the target's rows that are lacking, and so can run on the earlier version. */
    boolean namesRowsOfTarget(ReplaceData write, long present) {
        return write.operation().command() == Command.MERGE
                ? RunningStatement.changesRowsThatItsSourceLacks()
                : lookups(present).areNegatedIn(write.condition());
    }

    /** Whether it reaches them in another way, by which it may be meant to reach other appended rows too. */
    boolean reachesRowsOfTarget(ReplaceData write, long present) {
        // An upsert's keys must meet the present rows, however it has chosen them.
        if (!RunningStatement.insertsUnmatchedRows() && steps().anyMatch(step -> picksUnmatchedKeys(step, present))) {
            return true;
        }
        Lookups lookups = lookups(present);
        Expression condition = write.condition();
        return switch (write.operation().command()) {
            case MERGE -> false;
            case DELETE -> lookups.holdWithoutMatch(condition) || lookups.areExceededIn(condition);
            case UPDATE ->
                lookups.holdWithoutMatch(condition)
                        || (!lookups.restrict(condition)
                                && write.query()
                                        .exists(step -> step instanceof Project
                                                && hasAny(
                                                        step,
                                                        column -> overwritesUnmatched(column, condition, lookups))));
        };
    }

    /** Spark writes an assignment as IF(condition, new, old). To fill in nulls takes nothing away. */
    private static boolean overwritesUnmatched(Expression column, Expression condition, Lookups lookups) {
        return column instanceof Alias alias
                && alias.child() instanceof If assignment
                && !condition.exists(new IsNull(assignment.falseValue())::semanticEquals)
                && (lookups.denyMatchIn(assignment.trueValue()) || lookups.giveConstant(assignment.trueValue()));
    }

    /** From rows of other origin, which then name those of the target. */
    private boolean picksUnmatchedKeys(LogicalPlan step, long present) {
        if (anyTest(
                step,
                (rows, test) -> (isOther(rows, present)
                                && lookups(present).holdWithoutMatch(spelledOut(test, rows, null)))
                        || findsNoPartner(
                                rows,
                                test,
                                (join, kept, optional) -> isOther(kept, present) && isEarlier(optional, present)))) {
            return true;
        }
        return isDifference(step)
                && isOther(step.children().head(), present)
                && isEarlier(step.children().last(), present);
    }

    private boolean isOther(LogicalPlan rows, long present) {
        return !isEarlier(rows, present)
                && leaves(rows)
                        .noneMatch(leaf -> leaf instanceof DataSourceV2Relation scan
                                && scan.table() instanceof RowLevelOperationTable);
    }

    /** Among those that its source or a subquery scans of the table. */
    boolean selectsRowsOfSource() {
        return steps().anyMatch(
                        step -> subtracts(step) || marksUnmatched(step) || anyTest(step, this::passesUnmatched));
    }

    /** The same, but only by NOT IN, NOT EXISTS, an anti join or EXCEPT. */
    boolean namesRowsOfSource() {
        return steps().anyMatch(this::subtracts);
    }

    private Stream<LogicalPlan> steps() {
        // An outer join whose unmatched rows are filtered out is an inner one.
        LogicalPlan plain = statement.transformUpWithSubqueries(Trees.<LogicalPlan, Filter>each(
                Filter.class, filter -> filter.child() instanceof Join ? EliminateOuterJoin.apply(filter) : filter));
        return Trees.nodes(plain, LogicalPlan.class).stream();
    }

    private boolean subtracts(LogicalPlan step) {
        if (isDifference(step)) {
            return meets(step.children().head(), step.children().last());
        }
        return step instanceof Filter filter
                && scanned(filter.child()).anyMatch(version -> lookups(version).areNegatedIn(filter.condition()));
    }

    private boolean marksUnmatched(LogicalPlan step) {
        return !(step instanceof ReplaceData || step instanceof Filter || isDifference(step))
                && children(step)
                        .anyMatch(rows -> hasAny(
                                step,
                                value -> SubqueryExpression.hasSubquery(value)
                                        && scanned(rows).anyMatch(version -> lookups(version)
                                                .denyMatchIn(value))
                                        && isFromTable(rows, value)));
    }

    private static boolean isDifference(LogicalPlan step) {
        return step instanceof Except || (step instanceof Join join && join.joinType() instanceof LeftAnti$);
    }

    private boolean passesUnmatched(LogicalPlan rows, Expression test) {
        Expression whole = spelledOut(test, rows, null);
        return (SubqueryExpression.hasSubquery(whole)
                        && scanned(rows).anyMatch(version -> lookups(version).holdWithoutMatch(whole))
                        && isFromTable(rows, test))
                || findsNoPartner(
                        rows,
                        test,
                        (join, kept, optional) -> meets(kept, optional)
                                && join.condition()
                                        .exists(on -> isFromTable(kept, on) && !hasOnlyKeysOf(kept, optional, on)))
                || (countedAsZero(whole).isPresent()
                        && Trees.nodes(rows, LateralJoin.class).stream()
                                .anyMatch(join -> test.references()
                                                .subsetOf(join.right().plan().outputSet())
                                        && meets(join.left(), join.right().plan())));
    }

    /** Whether a semi join or an IN has cut {@code rows} down to the keys by which they are joined to {@code other}. */
    private boolean hasOnlyKeysOf(LogicalPlan rows, LogicalPlan other, Expression on) {
        if (rows instanceof Join semi && semi.joinType() instanceof LeftSemi$) {
            return semi.condition()
                    .exists(test -> isEquality(test) && isSameMatch(test.references(), semi.right(), on, other));
        }
        return (rows instanceof Filter filter
                        && filter.condition() instanceof InSubquery in
                        && isSameMatch(
                                in.references().$plus$plus(in.query().plan().outputSet()),
                                in.query().plan(),
                                on,
                                other))
                || (rows.children().size() == 1 && hasOnlyKeysOf(rows.children().head(), other, on));
    }

    private static boolean isEquality(Expression test) {
        return test instanceof And both ? isEquality(both.left()) && isEquality(both.right()) : test instanceof EqualTo;
    }

    private boolean isSameMatch(AttributeSet keys, LogicalPlan keysFrom, Expression on, LogicalPlan other) {
        return names(keys).equals(names(on.references())) && origins(keysFrom).equals(origins(other));
    }

    private static Set<String> names(AttributeSet columns) {
        return Trees.list(columns.toSeq()).stream().map(Attribute::name).collect(Collectors.toSet());
    }

    private List<Object> origins(LogicalPlan rows) {
        return leaves(rows)
                .<Object>map(leaf -> leaf instanceof LogicalRDD stored ? stored.rdd() : leaf)
                .toList();
    }

    /** @param kind is given the rows and each test of a filter, or of the WHEN clauses of a MERGE */
    private static boolean anyTest(LogicalPlan step, BiPredicate<LogicalPlan, Expression> kind) {
        Stream<Expression> conditions = step instanceof Filter filter
                ? Stream.of(filter.condition())
                : step instanceof MergeRows merge
                        ? Trees.list(merge.matchedInstructions()).stream().map(MergeRows.Instruction::condition)
                        : Stream.empty();
        return conditions
                .flatMap(Lookups::tests)
                .anyMatch(test -> kind.test(step.children().head(), test));
    }

    private interface OuterJoinTest {
        boolean test(Join join, LogicalPlan kept, LogicalPlan optional);
    }

    /** Whether a test asks for the rows that such an outer join has filled up with nulls. */
    private static boolean findsNoPartner(LogicalPlan rows, Expression test, OuterJoinTest kind) {
        return Trees.nodes(rows, Join.class).stream()
                .anyMatch(join -> isOuter(
                        join,
                        (kept, optional) -> Lookups.tests(spelledOut(test, rows, optional))
                                        .anyMatch(part -> isEmpty(part, optional))
                                && kind.test(join, kept, optional)));
    }

    private static boolean isEmpty(Expression test, LogicalPlan side) {
        return (test instanceof IsNull isNull ? Optional.of(isNull.child()) : countedAsZero(test))
                .filter(value ->
                        value instanceof Attribute column && side.outputSet().contains(column))
                .isPresent();
    }

    private static Optional<Expression> countedAsZero(Expression test) {
        return test instanceof EqualTo equal
                ? countedAsZero(equal.left(), equal.right()).or(() -> countedAsZero(equal.right(), equal.left()))
                : Optional.empty();
    }

    private static Optional<Expression> countedAsZero(Expression value, Expression equalTo) {
        return value instanceof AggregateExpression total
                        && total.aggregateFunction() instanceof Count count
                        && Lookups.isZero(equalTo)
                ? Trees.list(count.children()).stream().findFirst()
                : Optional.empty();
    }

    /** With the definitions in {@code rows} in the place of their names, down to the columns of {@code base}. */
    private static Expression spelledOut(Expression value, LogicalPlan rows, @Nullable LogicalPlan base) {
        return value.transformUp(Trees.<Expression, Attribute>each(
                Attribute.class,
                column -> base != null && base.outputSet().contains(column)
                        ? column
                        : Trees.nodes(rows, LogicalPlan.class).stream()
                                .flatMap(step -> definition(step, column).stream()
                                        .filter(unused -> step.children().size() == 1)
                                        .map(made -> isCopyOrTest(made)
                                                ? spelledOut(
                                                        made, step.children().head(), base)
                                                : column))
                                .findFirst()
                                .orElse(column)));
    }

    /** Other definitions stay names, since a chain of them could grow without bound. */
    private static boolean isCopyOrTest(Expression made) {
        return made.collectLeaves().size() <= 1 || SubqueryExpression.hasSubquery(made);
    }

    private static Optional<Expression> definition(LogicalPlan step, Attribute column) {
        return Trees.list(step.expressions()).stream()
                .filter(value -> value instanceof Alias alias && alias.exprId().equals(column.exprId()))
                .findFirst()
                .map(alias -> ((Alias) alias).child());
    }

    /** @param sides tests the one that keeps its unmatched rows, and the other */
    private static boolean isOuter(Join join, BiPredicate<LogicalPlan, LogicalPlan> sides) {
        boolean isFull = join.joinType() instanceof FullOuter$;
        return ((isFull || join.joinType() instanceof LeftOuter$) && sides.test(join.left(), join.right()))
                || ((isFull || join.joinType() instanceof RightOuter$) && sides.test(join.right(), join.left()));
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
        return definition(rows, column)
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
