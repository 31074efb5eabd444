package dev.ledgerline.spark;

import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Except;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/** Finds where the running statement selects rows of a table because an earlier read of that table lacks them. */
final class Absence {
    private final LogicalPlan statement = RunningStatement.find().orElseThrow().normalized();
    private final TableRef present;

    Absence(TableRef present) {
        this.present = present;
    }

    /** Among the rows that it rewrites. */
    boolean selectsRowsOfTarget(ReplaceData write) {
        return write.operation().command() == Command.MERGE
                ? RunningStatement.changesRowsThatItsSourceLacks()
                : negatesEarlierRows(write.condition(), present.version());
    }

    /** Among those that its source or a subquery scans of the table. */
    boolean selectsRowsOfSource() {
        return Trees.nodes(statement, LogicalPlan.class).stream().anyMatch(this::subtractsEarlierRows);
    }

    private boolean subtractsEarlierRows(LogicalPlan step) {
        if (step instanceof Filter filter) {
            return scanned(filter.child()).anyMatch(version -> negatesEarlierRows(filter.condition(), version));
        }
        if (step instanceof Join join && join.joinType() instanceof LeftAnti$) {
            return scanned(join.left()).anyMatch(version -> isEarlier(join.right(), version));
        }
        return step instanceof Except except
                && scanned(except.left()).anyMatch(version -> isEarlier(except.right(), version));
    }

    private boolean negatesEarlierRows(Expression condition, long than) {
        return condition.exists(test -> test instanceof Not
                && test.exists(
                        part -> part instanceof SubqueryExpression subquery && isEarlier(subquery.plan(), than)));
    }

    /** The versions at which these rows scan the table. */
    private Stream<Long> scanned(LogicalPlan rows) {
        return leaves(rows)
                .filter(DataSourceV2Relation.class::isInstance)
                .flatMap(scan -> RunningStatement.versionsRead(present, scan).stream())
                .map(Read::newest);
    }

    private boolean isEarlier(LogicalPlan rows, long than) {
        return leaves(rows)
                .flatMap(leaf -> RunningStatement.versionsRead(present, leaf).stream())
                .anyMatch(read -> read.oldest() < than);
    }

    /** With those of the WITH clauses that it names. */
    private Stream<LogicalPlan> leaves(LogicalPlan rows) {
        return Trees.nodes(rows, LeafNode.class).stream()
                .flatMap(leaf -> leaf instanceof CTERelationRef name
                        ? Trees.nodes(statement, CTERelationDef.class).stream()
                                .filter(clause -> clause.id() == name.cteId())
                                .limit(1)
                                .flatMap(clause -> leaves(clause.child()))
                        : Stream.of((LogicalPlan) leaf));
    }
}
