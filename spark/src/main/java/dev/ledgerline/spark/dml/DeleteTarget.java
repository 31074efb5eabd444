package dev.ledgerline.spark.dml;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Spark runs a DELETE on any view that it can optimize into one scan. It then forgets what was pushed into that scan,
 * and hands over the condition by the names of the view's columns.
 */
public final class DeleteTarget {
    private DeleteTarget() {}

    /** Refuses a running DELETE unless its target has all rows of the table, and the tested columns as they are. */
    public static void requireWhole(LedgerlineTable table) {
        RunningStatement.find().stream()
                .flatMap(statement -> Trees.nodes(statement.analyzed(), DeleteFromTable.class).stream())
                .filter(delete -> !isWhole(
                        delete.table(),
                        Trees.list(delete.condition().references().toSeq())))
                .filter(delete -> Trees.nodes(delete.table(), DataSourceV2Relation.class).stream()
                        .anyMatch(scan -> scan.table() instanceof LedgerlineTable))
                .findAny()
                .ifPresent(delete -> {
                    throw LedgerlineException.badRequest(
                            "Spark cannot delete through a view or WITH query that filters or changes" + " the rows of "
                                    + table.name()
                                    + ". Nothing was deleted. Name the table itself, with the whole condition.");
                });
    }

    private static boolean isWhole(LogicalPlan target, List<Attribute> tested) {
        LogicalPlan step = Trees.withoutAliases(target);
        if (step instanceof View view) {
            return isWhole(view.child(), tested);
        } else if (step instanceof Project columns) {
            return columns.projectList()
                            .forall(column -> tested.stream()
                                            .noneMatch(other -> other.name().equalsIgnoreCase(column.name()))
                                    || isColumn((Expression) column, column.name()))
                    && isWhole(columns.child(), tested);
        }
        return step instanceof DataSourceV2Relation;
    }

    private static boolean isColumn(Expression value, String name) {
        if (value instanceof Alias alias) {
            return isColumn(alias.child(), name);
        } else if (value instanceof Cast cast) {
            return cast.dataType().equals(cast.child().dataType()) && isColumn(cast.child(), name);
        }
        return value instanceof Attribute column && column.name().equalsIgnoreCase(name);
    }
}
