package dev.ledgerline.spark.dml;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubExprUtils;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.optimizer.ComputeCurrentTime;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.DoNotCleanup$;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import scala.Option;
import scala.PartialFunction;

/**
 * Gives a MERGE, UPDATE or DELETE one evaluation of its source and of its condition's subqueries.
 *
 * <p>Spark plans several copies of them: one to choose the files, and for an UPDATE one each for the rows that change
 * and those that stay. Copies that disagree lose or double rows. So whatever is not {@link Repeatable} runs first, and
 * executors keep its rows, which all copies then read. Rows that are lost with an executor are not made again: the
 * statement fails.
 */
final class FixedSources {
    /** All copies of a subquery have its id and its shape, so they meet their parts in the same order. */
    private record Part(ExprId subquery, int number) {}

    private final SparkSession session;
    private final Command command;
    private final Map<Part, LogicalRDD> kept = new HashMap<>();
    private boolean copiesAgree = true;

    FixedSources(SparkSession session, Command command) {
        this.session = session;
        this.command = command;
    }

    /** The analyzed statement, with kept rows in place of what might vary. */
    LogicalPlan fix(LogicalPlan statement, Rewrite rewrite) {
        // What runs first must see the same current_timestamp() as the rest.
        return fixWithin(ComputeCurrentTime.apply(statement), rewrite, List.of());
    }

    /** The same for a source that stands alone. */
    LogicalPlan fixWhole(LogicalPlan source) {
        return Repeatable.isPlan(source) ? source : rowsOf(source, new Part(NamedExpression.newExprId(), 0), List.of());
    }

    boolean keepsRows() {
        return !kept.isEmpty();
    }

    /** False if a subquery may still vary, so that Spark must not run it a second time to choose the files. */
    boolean copiesAgree() {
        return copiesAgree;
    }

    void release() {
        kept.values().forEach(rows -> rows.rdd().unpersist(false));
    }

    private LogicalPlan fixWithin(LogicalPlan plan, Rewrite rewrite, List<CTERelationDef> named) {
        if (plan instanceof ReplaceData write && rewrite.equals(write.operation())) {
            return command == Command.MERGE ? fixSource(write, named) : fixCondition(write, named);
        }
        if (plan instanceof WriteDelta write && rewrite.equals(write.operation())) {
            // Spark runs each part once, but a source's keys are read beforehand.
            boolean hasKeys = command == Command.MERGE && !RunningStatement.changesUnmatchedRows(write);
            return hasKeys && !Repeatable.isPlan(sourceIn(write.query()))
                    ? (LogicalPlan) write.withNewQuery(
                            withKeptSource(write.query(), new Part(NamedExpression.newExprId(), 0), named))
                    : write;
        }
        return plan.mapChildren(child -> fixWithin(child, rewrite, visibleIn(plan, named)));
    }

    private static List<CTERelationDef> visibleIn(LogicalPlan plan, List<CTERelationDef> outer) {
        return plan instanceof WithCTE with
                ? Stream.concat(outer.stream(), Trees.list(with.cteDefs()).stream())
                        .toList()
                : outer;
    }

    /** The source is under a projection on the right of the topmost join, and under a filter that chooses the files. */
    private LogicalPlan fixSource(ReplaceData write, List<CTERelationDef> named) {
        if (write.groupFilterCondition().isEmpty()) {
            return write;
        }
        Exists choice = (Exists) write.groupFilterCondition().get();
        LogicalPlan copy = choice.plan().children().head();
        if (Repeatable.isPlan(sourceIn(write.query())) && Repeatable.isPlan(copy)) {
            return write;
        }
        Part whole = new Part(choice.exprId(), 0);
        LogicalPlan query = withKeptSource(write.query(), whole, named);
        Expression fixedChoice = choice.withNewPlan(withChild(choice.plan(), rowsOf(copy, whole, named)));
        return new ReplaceData(
                write.table(),
                write.condition(),
                query,
                write.originalTable(),
                write.projections(),
                Option.apply(fixedChoice),
                write.write());
    }

    private static LogicalPlan sourceIn(LogicalPlan merge) {
        return ((Join) merge.find(Join.class::isInstance).get())
                .right()
                .children()
                .head();
    }

    private LogicalPlan withKeptSource(LogicalPlan merge, Part whole, List<CTERelationDef> named) {
        Join join = (Join) merge.find(Join.class::isInstance).get();
        LogicalPlan right = withChild(join.right(), rowsOf(sourceIn(merge), whole, named));
        LogicalPlan fixedJoin = join.withNewChildren(Trees.seq(List.of(join.left(), right)));
        return merge.transformUp(Trees.each(Join.class, other -> other.equals(join) ? fixedJoin : other));
    }

    private static LogicalPlan withChild(LogicalPlan parent, LogicalPlan child) {
        return parent.withNewChildren(Trees.seq(List.of(child)));
    }

    private LogicalPlan fixCondition(ReplaceData write, List<CTERelationDef> named) {
        if (command == Command.UPDATE
                && SubqueryExpression.hasSubquery(write.condition())
                && Repeatable.callsUsersCode(write.condition())) {
            throw LedgerlineException.badRequest(
                    "Spark would test each row twice, since this UPDATE's condition has a subquery, and the UDF beside it"
                            + " may answer differently each time. Nothing was written. Use MERGE, or move the UDF"
                            + " into a subquery that does not refer to the outer row.");
        }
        return write.transformAllExpressions(Trees.each(SubqueryExpression.class, subquery -> {
            boolean isInCondition = write.condition()
                    .exists(part -> part instanceof SubqueryExpression original
                            && original.exprId().equals(subquery.exprId()));
            return isInCondition ? fixSubquery(subquery, named) : subquery;
        }));
    }

    private Expression fixSubquery(SubqueryExpression subquery, List<CTERelationDef> named) {
        return subquery.withNewPlan(
                fixPart(subquery.plan(), subquery.exprId(), new AtomicInteger(), subquery instanceof Exists, named));
    }

    /**
     * A part that refers to the outer row cannot run first, so it has to be repeatable itself.
     *
     * @param anyRowWillDo whether it only matters if the part has a row, which no limit makes vary
     */
    private LogicalPlan fixPart(
            LogicalPlan part, ExprId subquery, AtomicInteger parts, boolean anyRowWillDo, List<CTERelationDef> named) {
        if (Repeatable.isPlan(part)) {
            return part;
        }
        if (!(part instanceof CTERelationDef) && !SubExprUtils.hasOuterReferences(withDefinitions(part, named))) {
            return rowsOf(part, new Part(subquery, parts.getAndIncrement()), named);
        }
        boolean isHarmlessLimit = anyRowWillDo && (part instanceof GlobalLimit || part instanceof LocalLimit);
        boolean isName = part instanceof WithCTE || part instanceof CTERelationDef || part instanceof CTERelationRef;
        if (!isHarmlessLimit && !isName && !Repeatable.isStep(part)) {
            acceptVarying(part);
        }
        List<CTERelationDef> visible = visibleIn(part, named);
        PartialFunction<Expression, Expression> nested =
                Trees.each(SubqueryExpression.class, inner -> fixSubquery(inner, visible));
        return part.mapChildren(child -> fixPart(child, subquery, parts, isHarmlessLimit, visible))
                .transformExpressions(nested);
    }

    private void acceptVarying(LogicalPlan part) {
        if (command == Command.UPDATE) {
            throw LedgerlineException.badRequest(
                    "Spark would run this UPDATE's correlated subquery several times, and its "
                            + part.nodeName()
                            + " may give other rows each time, as a LIMIT, a UDF, first() or a sum of floats can."
                            + " Nothing was written. Use MERGE, with the subquery as its source.");
        }
        copiesAgree = false;
    }

    /** A part with the common table expressions that it uses, so that it stands alone. */
    private static LogicalPlan withDefinitions(LogicalPlan part, List<CTERelationDef> named) {
        List<CTERelationRef> uses = new ArrayList<>(Trees.nodes(part, CTERelationRef.class));
        List<CTERelationDef> used = new ArrayList<>();
        for (int i = named.size() - 1; i >= 0; i--) {
            CTERelationDef definition = named.get(i);
            if (uses.stream().anyMatch(use -> use.cteId() == definition.id())) {
                used.add(0, definition);
                uses.addAll(Trees.nodes(definition, CTERelationRef.class));
            }
        }
        return used.isEmpty() ? part : new WithCTE(part, Trees.seq(used));
    }

    private LogicalPlan rowsOf(LogicalPlan copy, Part part, List<CTERelationDef> named) {
        LogicalRDD rows = kept.computeIfAbsent(part, unused -> run(withDefinitions(copy, named)));
        return new LogicalRDD(
                copy.output(),
                rows.rdd(),
                new UnknownPartitioning(0),
                Trees.seq(List.of()),
                false,
                Option.empty(),
                session,
                Option.apply(rows.stats()),
                Option.empty());
    }

    private LogicalRDD run(LogicalPlan part) {
        return (LogicalRDD) new Dataset<Row>(query(session, part), () -> Encoders.row(part.schema()))
                .localCheckpoint(true)
                .logicalPlan();
    }

    /** Not refreshed, so that it reads its tables at the versions that the statement has. */
    static QueryExecution query(SparkSession session, LogicalPlan part) {
        return new QueryExecution(
                session,
                part,
                new QueryPlanningTracker(Option.empty()),
                CommandExecutionMode.ALL(),
                DoNotCleanup$.MODULE$,
                false);
    }
}
